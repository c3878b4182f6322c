#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/time.h"

namespace keel::sim {

// SplitMix64. The standard distributions differ between libraries, and a seed must outlast an upgrade.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix(seed)) {}

  static constexpr uint64_t mix(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  uint32_t between(uint32_t low, uint32_t high) { return low + static_cast<uint32_t>(below(high - low + 1)); }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return probability > 0 && unit() < probability; }

  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

  // Each power of two in the range is about as likely as any other.
  Duration spread(Duration low, Duration high) {
    const auto doublings = std::bit_width(static_cast<uint64_t>(high / low));
    const Duration from = low * (int64_t{1} << below(doublings));
    return between(from, std::min(high, 2 * from));
  }

  template <class Range>
  decltype(auto) pick(Range&& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(below(std::size(range))));
  }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return pick(choices);
  }

  template <class Range>
  void shuffle(Range& range) {
    for (size_t left = range.size(); left > 1; --left) std::swap(range[left - 1], range[below(left)]);
  }

 private:
  uint64_t state_;
};

}  // namespace keel::sim
