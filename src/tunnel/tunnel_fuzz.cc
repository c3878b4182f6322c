// Any bytes from a tunnel's other end: the reader stays within its buffers, and what it accepts is written
// back the same.
#include "tunnel/frames.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel::tunnel;
  std::string_view wire(reinterpret_cast<const char*>(data), size);
  if (const auto hello = read_hello(wire)) KEEL_ASSERT(read_hello(to_frame(*hello).body.view()) == *hello);
  if (const auto welcome = read_welcome(wire))
    KEEL_ASSERT(read_welcome(to_frame(*welcome).body.view()) == *welcome);
  std::ignore = read_farewell(wire);

  FrameReader reader;
  std::string written;
  const size_t step = 1 + size % 61;
  for (std::string_view rest = wire; !rest.empty();) {
    KEEL_ASSERT(!reader.space().empty());
    const size_t count = rest.copy(reader.space().data(), std::min(step, reader.space().size()));
    rest.remove_prefix(count);
    const auto frame = reader.filled(count);
    if (!frame) break;
    if (*frame)
      written.append((*frame)->head().data(), (*frame)->head().size()).append((*frame)->body.view());
  }
  KEEL_ASSERT(wire.starts_with(written));
  return 0;
}
