#include "bench/schedule.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel::bench;
  const auto workload = parse_workload({reinterpret_cast<const char*>(data), size}, "fuzz.toml");
  if (workload) setup_for(*workload, Rates(*workload), 0, "fuzz");
  return 0;
}
