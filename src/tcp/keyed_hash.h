// SipHash-2-4 of two words, for numbers that nobody without the secret may predict.
#pragma once

#include <bit>

#include "tcp/settings.h"

namespace keel::tcp {

inline uint64_t keyed_hash(const Secret& key, uint64_t first, uint64_t second) {
  uint64_t a = key[0] ^ 0x736f6d6570736575;
  uint64_t b = key[1] ^ 0x646f72616e646f6d;
  uint64_t c = key[0] ^ 0x6c7967656e657261;
  uint64_t d = key[1] ^ 0x7465646279746573;
  const auto mix = [](uint64_t& sum, uint64_t& other, int bits) {
    sum += other;
    other = std::rotl(other, bits) ^ sum;
  };
  const auto stir = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      mix(a, b, 13);
      mix(c, d, 16);
      a = std::rotl(a, 32);
      mix(c, b, 17);
      mix(a, d, 21);
      c = std::rotl(c, 32);
    }
  };
  constexpr uint64_t kLength = uint64_t{16} << 56;
  for (const uint64_t word : {first, second, kLength}) {
    d ^= word;
    stir(2);
    a ^= word;
  }
  c ^= 0xff;
  stir(4);
  return a ^ b ^ c ^ d;
}

}  // namespace keel::tcp
