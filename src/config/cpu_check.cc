// Keel is compiled for x86-64-v3, so on an older CPU it would die of an illegal instruction before main.
// This file alone is compiled for any x86-64, and runs before every other initialiser.
#include <cstdio>
#include <cstdlib>

namespace {

[[gnu::constructor(101)]] void require_x86_64_v3() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("fma") &&
      __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul"))
    return;
  std::fputs("keel: this CPU is below x86-64-v3 (AVX2, BMI2 and FMA) or lacks AES-NI, and Keel needs both\n",
             stderr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace
