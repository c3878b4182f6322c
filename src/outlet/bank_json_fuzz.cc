// Any body is refused, or read as something that survives being written and read again.
#include "outlet/bank_json.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel::bank;
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  if (const auto send = parse(body, read_send)) {
    KEEL_ASSERT(parse(send_text(send->token, send->batch), read_send).value().batch.requests ==
                send->batch.requests);
  }
  if (const auto opened = parse(body, read_opened)) {
    KEEL_ASSERT(read_opened(write_opened(*opened)).outcomes == opened->outcomes);
  }
  return 0;
}
