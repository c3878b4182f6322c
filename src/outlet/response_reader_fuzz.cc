// Whatever a service sends, and in whatever pieces, the program gets nothing or exactly one whole response.
#include "outlet/response_reader.h"
#include "protocol/limits.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  if (size == 0) return 0;
  const bool head_only = data[0] % 2 == 1;
  const size_t piece = data[0] < 128 ? 1 + data[0] / 2 : size;
  const std::string_view sent(reinterpret_cast<const char*>(data) + 1, size - 1);

  ResponseReader reader(head_only);
  Attempt attempt;
  for (size_t at = 0; at < sent.size() && attempt.delivery == Delivery::pending; at += piece)
    attempt = reader.add(sent.substr(at, piece));
  if (attempt.delivery == Delivery::pending) attempt = reader.end(true);
  if (attempt.delivery != Delivery::answered) {
    KEEL_ASSERT(attempt.delivery == Delivery::unknown && !attempt.why.empty() && attempt.response.empty());
    return 0;
  }
  KEEL_ASSERT(attempt.retry_after >= 0s && attempt.status >= 200);
  if (attempt.response.empty()) return 0;  // It was too large.

  const std::string_view text = attempt.response.view();
  const std::string_view head = text.substr(0, text.find("\r\n\r\n"));
  KEEL_ASSERT(head.find("\nKeel-Error:") == std::string_view::npos);
  if (head.size() > limits::kCallHead / 2) return 0;  // Written anew, it may be over the limit.
  ResponseReader program(head_only);
  const Attempt read = program.add(text);
  KEEL_ASSERT(read.status == attempt.status && read.response.view() == text && program.keeps_connection());
  return 0;
}
