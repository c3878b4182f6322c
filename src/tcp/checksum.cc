#include "tcp/checksum.h"

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstring>

namespace keel::tcp {
namespace {

// Since 2^16 is 1 in this arithmetic, wide words can be added first and folded last.
uint16_t fold(uint64_t sum) {
  sum = (sum + std::rotl(sum, 32)) >> 32;
  const auto half = static_cast<uint32_t>(sum);
  return (half + std::rotl(half, 16)) >> 16;
}

template <class Word>
Word load(const char* from) {
  Word word;
  std::memcpy(&word, from, sizeof word);
  return word;
}

// Each lane adds whole 64-bit words, which overflow, and their upper halves, which cannot. The sum of the
// lower halves is the difference, so that 32 bytes take three instructions.
struct Lanes {
  __m256i whole = _mm256_setzero_si256();
  __m256i upper = _mm256_setzero_si256();

  void add(const char* from) {
    const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
    whole = _mm256_add_epi64(whole, words);
    upper = _mm256_add_epi64(upper, _mm256_srli_epi64(words, 32));
  }
  __m256i halves() const {
    return _mm256_add_epi64(upper, _mm256_sub_epi64(whole, _mm256_slli_epi64(upper, 32)));
  }
};

uint64_t sum_of(const char* next, size_t size) {
  uint64_t sum = 0;
  if (size >= 64) {
    Lanes first;
    Lanes second;
    for (; size >= 64; next += 64, size -= 64) {
      first.add(next);
      second.add(next + 32);
    }
    const auto lanes =
        std::bit_cast<std::array<uint64_t, 4>>(_mm256_add_epi64(first.halves(), second.halves()));
    for (const uint64_t lane : lanes) sum += lane;
  }
  for (; size >= 4; next += 4, size -= 4) sum += load<uint32_t>(next);
  if (size >= 2) sum += load<uint16_t>(next);
  if (size % 2 == 1) sum += load<uint8_t>(next + size - 1);
  return sum;
}

}  // namespace

void Checksum::add(std::string_view bytes) {
  const uint16_t sum = fold(sum_of(bytes.data(), bytes.size()));
  sum_ += odd_ ? std::rotl(sum, 8) : sum;
  odd_ ^= bytes.size() % 2 == 1;
}

uint16_t Checksum::finish() const { return ~std::rotl(fold(sum_), 8); }

}  // namespace keel::tcp
