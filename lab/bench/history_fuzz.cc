// Any history that decodes must be safe to judge.
#include "base/codec.h"
#include "bench/report.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  // The file's checksum would turn nearly every input away, so the history is made first and then saved.
  Decoder decoder(Bytes(std::string(reinterpret_cast<const char*>(data), size)));
  const auto history = bench::decode_history(bench::encode_history(decoder.next<bench::History>()));
  if (!history) return 0;
  bench::report_text(bench::judge(*history, true));
  std::ignore = bench::timeline_text(*history, "all");
  return 0;
}
