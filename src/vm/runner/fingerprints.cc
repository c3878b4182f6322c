#include "vm/runner/fingerprints.h"

#include <immintrin.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

namespace keel::vm {
namespace {

// It is no larger than one call gives.
using Key = std::array<char, kPartSize>;

Key random_key() {
  Key key;
  if (getentropy(key.data(), key.size()) != 0) std::abort();
  return key;
}

__m128i load(const char* bytes) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes)); }

// The sum of (a + k)(b + l) in GF(2^64), over the pairs of words a, b of the part and k, l of the key. If a
// changes, the difference of two sums is l times that change, plus terms without l: zero for just one l.
uint64_t fingerprint(const char* part, const Key& key) {
  __m128i sum{};
#pragma GCC unroll 16
  for (size_t at = 0; at < kPartSize; at += sizeof sum) {
    const __m128i pair = load(part + at) ^ load(key.data() + at);
    sum ^= _mm_clmulepi64_si128(pair, pair, 0x01);
  }
  // Modulo x^64 + x^4 + x^3 + x + 1. Folding the upper half down overflows by four bits, which fold again.
  const __m128i rest = _mm_cvtsi32_si128(0b11011);
  const __m128i folded = _mm_clmulepi64_si128(sum, rest, 0x01);
  return _mm_cvtsi128_si64(sum ^ folded ^ _mm_clmulepi64_si128(folded, rest, 0x01));
}

}  // namespace

Parts Fingerprints::renew(const char* content, const std::array<Upcoming, 2>& upcoming) {
  static const Key kKey = random_key();
  unsigned changed = 0;
  for (size_t part = 0; part < of_parts_.size(); ++part) {
#pragma GCC unroll 2
    for (const auto [page, parts] : upcoming) {
      // An index, since no branch would be predicted.
      const char* wanted = std::array{content, page}[parts >> part & 1] + part * kPartSize;
#pragma GCC unroll 4
      for (size_t at = 0; at < kPartSize; at += kLine) __builtin_prefetch(wanted + at);
    }
    const uint64_t now = fingerprint(content + part * kPartSize, kKey);
    changed |= static_cast<unsigned>(std::exchange(of_parts_[part], now) != now) << part;
  }
  return changed;
}

}  // namespace keel::vm
