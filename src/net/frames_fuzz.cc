// Any bytes from a peer: the frame reader stays within its buffers and its limits.
#include "net/frames.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel;
  constexpr QueueLimits kLimits{.bytes = 16 * MiB, .messages = 16};
  FrameReader reader(kLimits);
  std::string_view wire(reinterpret_cast<const char*>(data), size);
  const size_t step = 1 + size % 61;
  while (!wire.empty()) {
    KEEL_ASSERT(!reader.space().empty() && reader.awaited() <= kLimits.bytes);
    const size_t count = wire.copy(reader.space().data(), std::min(step, reader.space().size()));
    wire.remove_prefix(count);
    const auto message = reader.filled(count);
    if (!message) break;
    if (*message) KEEL_ASSERT((*message)->size() < size);
  }
  return 0;
}
