// Sequence numbers with 64 bits, so that only the edge of the stack has to think of wrapping.
#pragma once

#include <cstdint>

namespace keel::tcp {

using Position = uint64_t;

// Far enough from zero that nothing before it underflows.
inline Position first_position(uint32_t initial) { return (Position{1} << 33) + initial; }
inline uint32_t on_wire(Position position) { return static_cast<uint32_t>(position); }
// The position with this number that is nearest to a known one.
inline Position widen(uint32_t number, Position near) {
  return near + static_cast<int32_t>(number - on_wire(near));
}

}  // namespace keel::tcp
