// Seeded choices that the bench and its guest share. The standard distributions are left out because
// their results differ between libraries, and a seed must mean the same everywhere.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

namespace keel::load {

// SplitMix64's finaliser, over two words.
constexpr uint64_t mix(uint64_t a, uint64_t b = 0) {
  uint64_t x = a + (b + 1) * 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Both ends are included.
struct Range {
  uint32_t min = 1;
  uint32_t max = 1;

  bool operator==(const Range&) const = default;
};

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(mix(seed)) {}

  uint64_t next() { return mix(seed_, drawn_++); }
  uint64_t below(uint64_t bound) { return static_cast<uint64_t>((__uint128_t{next()} * bound) >> 64); }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  bool chance(double share) { return share > 0 && unit() < share; }
  double exponential() { return -std::log1p(-unit()); }
  uint32_t uniform(Range range) {
    return range.min + static_cast<uint32_t>(below(range.max - range.min + 1));
  }

  uint32_t log_uniform(Range range) {
    if (range.min == range.max) return range.min;
    const double drawn = range.min * std::pow((range.max + 1.0) / range.min, unit());
    return std::min(static_cast<uint32_t>(drawn), range.max);
  }

 private:
  uint64_t seed_;
  uint64_t drawn_ = 0;
};

// The area under x^-exponent from 1, and its inverse.
struct PowerLaw {
  double exponent = 0;

  double area(double x) const {
    const double rest = 1 - exponent;
    return rest == 0 ? std::log(x) : std::expm1(rest * std::log(x)) / rest;
  }
  double reach(double area) const {
    const double rest = 1 - exponent;
    return std::exp(rest == 0 ? area : std::log1p(std::max(rest * area, -1.0)) / rest);
  }
};

// Draws ranks from 0 to count - 1 with weights (rank + 1)^-exponent, by Hörmann and Derflinger's
// rejection-inversion: exact, and without a table that would grow with the VM.
class Zipf {
 public:
  Zipf(uint64_t count, double exponent)
      : count_(std::max<uint64_t>(count, 1)),
        law_{exponent},
        low_(law_.area(1.5) - 1),
        high_(law_.area(static_cast<double>(count_) + 0.5)) {}

  uint64_t draw(Random& random) const {
    if (law_.exponent == 0) return random.below(count_);
    for (;;) {
      const double area = random.between(low_, high_);
      const double rank = std::clamp(std::round(law_.reach(area)), 1.0, static_cast<double>(count_));
      if (area >= law_.area(rank + 0.5) - std::pow(rank, -law_.exponent)) {
        return static_cast<uint64_t>(rank) - 1;
      }
    }
  }

 private:
  uint64_t count_;
  PowerLaw law_;
  double low_;
  double high_;
};

// A shuffle of 0 to count - 1 that takes no memory. Each round is a bijection on the next power of two,
// and a result out of range goes round again.
class Shuffle {
 public:
  Shuffle(uint64_t count, uint64_t seed)
      : count_(count),
        mask_(std::bit_ceil(count) - 1),
        shift_(std::popcount(mask_) / 2 + 1),
        key_(mix(seed)) {}

  uint64_t operator[](uint64_t index) const {
    do {
      for (int round = 0; round < 3; ++round) {
        index = (index * 0x9e3779b97f4a7c15 + std::rotr(key_, 21 * round)) & mask_;
        index ^= index >> shift_;
      }
    } while (index >= count_);
    return index;
  }

 private:
  uint64_t count_;
  uint64_t mask_;
  int shift_;
  uint64_t key_;
};

}  // namespace keel::load
