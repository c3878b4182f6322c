#include "protocol/state/journal.h"

// Whatever loads must also survive being written out again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto journal =
      keel::Journal::load(keel::Bytes(std::string(reinterpret_cast<const char*>(data), size)));
  if (journal) journal->state().snapshot([](const keel::DeviceEvent& event) { keel::encode(event); });
  return 0;
}
