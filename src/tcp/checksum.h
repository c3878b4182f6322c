// The Internet checksum (RFC 1071).
#pragma once

#include <cstdint>
#include <string_view>

namespace keel::tcp {

class Checksum {
 public:
  // Pieces may have any length and alignment.
  void add(std::string_view bytes);
  // What belongs in a checksum field, which must have been zero. It is zero if the field was right.
  uint16_t finish() const;

 private:
  uint64_t sum_ =
      0;  // Of words in this machine's byte order, which gives the same sum with its bytes swapped.
  bool odd_ = false;  // The next byte is the second of its word.
};

inline uint16_t checksum_of(std::string_view bytes) {
  Checksum sum;
  sum.add(bytes);
  return sum.finish();
}

}  // namespace keel::tcp
