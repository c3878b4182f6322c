// Scenarios about the processor's state.
#include <asm/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cfenv>
#include <cstdio>
#include <ctime>

#include "native.h"

namespace {

constexpr uint64_t kDirection = 1 << 10;
constexpr uint64_t kNestedTask = 1 << 14;
constexpr uint64_t kAlignmentCheck = 1 << 18;
constexpr uint64_t kIdentification = 1 << 21;
constexpr uint16_t kUserData = 0x2b;

// The ways in which a guest can be stopped.
enum Stop : uint64_t { kInDeviceCall, kInSystemCall, kAnywhere };

[[gnu::always_inline]] inline void stop(uint64_t how) {
  if (how == kInDeviceCall) {
    wait_for_move();
  } else if (how == kInSystemCall) {
    static const timespec kTime{0, 200'000'000};
    uint64_t number = SYS_nanosleep;
    asm volatile("syscall" : "+a"(number) : "D"(&kTime), "S"(0) : "rcx", "r11", "memory");
  } else {
    for (uint64_t i = 0; i < 500'000'000; ++i) asm volatile("");
  }
}

void floating_point(uint64_t how) {
  ask_for_move();
  std::fesetround(FE_TOWARDZERO);
  volatile long double extended = 0;
  volatile double narrow = 3;
  extended = 1 / extended;  // An x87 flag.
  narrow = 1 / narrow;      // An SSE one.
  feenableexcept(FE_OVERFLOW);
  stop(how);
  std::fenv_t state;
  std::fegetenv(&state);
  std::printf("%x %x %x\n", state.__control_word, state.__status_word & 0xff, state.__mxcsr);
}

// The runner computes with floats when it serves a call, and must not take the guest's traps.
void unmasked_exceptions(uint64_t) {
  ask_for_move();
  feenableexcept(FE_ALL_EXCEPT);
  wait_for_move();
  write_some_blocks();
  std::printf("%x\n", fegetexcept());
}

void flags(uint64_t how) {
  const uint64_t wanted =
      kAlignmentCheck | kIdentification | kNestedTask | (how == kInDeviceCall ? 0 : kDirection);
  ask_for_move();
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | wanted);
  stop(how);
  const uint64_t after = __builtin_ia32_readeflags_u64();
  __builtin_ia32_writeeflags_u64(after & ~wanted);
  std::printf("%lx\n", after & wanted);
}

void unaligned(uint64_t) {
  alignas(8) static std::array<char, 16> bytes;
  rest();
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | kAlignmentCheck);
  asm volatile("movq $1, 1(%0)" : : "r"(bytes.data()) : "memory");
}

void single_step(uint64_t) { __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | 1 << 8); }

void segments(uint64_t how) {
  static const uint64_t kWord = 77;
  ask_for_move();
  asm volatile("mov %0, %%ds; mov %0, %%es; mov %0, %%gs; wrgsbase %1" : : "r"(kUserData), "r"(&kWord));
  stop(how);
  std::array<uint16_t, 3> selectors{};
  uint64_t word = 0;
  asm volatile("mov %%ds, %0; mov %%es, %1; mov %%gs, %2; mov %%gs:0, %3"
               : "=r"(selectors[0]), "=r"(selectors[1]), "=r"(selectors[2]), "=r"(word));
  std::printf("%x %x %x %lu\n", selectors[0], selectors[1], selectors[2], word);

  std::printf("%ld", syscall(SYS_arch_prctl, ARCH_SET_GS, 0x1234));
  syscall(SYS_arch_prctl, ARCH_GET_GS, &word);
  std::printf(" %lx\n", word);
}

// Counts in 32-bit mode, where the byte 0x48 is an instruction and not a prefix.
void compatibility_mode(uint64_t) {
  ask_for_move();
  uint64_t count = 0;
  asm volatile(
      "mov %%rsp, %%rbx; pushq $0x23; pushq $1f; lretq\n"
      "1: .code32; dec %%eax; loop 1b; ljmp $0x33, $2f\n"
      "2: .code64; mov %%rbx, %%rsp"
      : "+a"(count)
      : "c"(200'000'000)
      : "rbx", "memory");
  std::printf("%x\n", static_cast<uint32_t>(count));
}

// Leaves AVX-512 registers as they began, but marked as in use.
void zeroed_avx512(uint64_t) {
  if (!__builtin_cpu_supports("avx512f")) return;
  asm volatile("vpternlogd $255, %zmm20, %zmm20, %zmm20; vpxord %zmm20, %zmm20, %zmm20");
  asm volatile("kxnorw %k1, %k1, %k1; kxorw %k1, %k1, %k1");
  rest();
}

const Scenarios kScenarios{{"floating-point", floating_point},
                           {"unmasked-exceptions", unmasked_exceptions},
                           {"flags", flags},
                           {"unaligned", unaligned},
                           {"single-step", single_step},
                           {"segments", segments},
                           {"compatibility-mode", compatibility_mode},
                           {"zeroed-avx512", zeroed_avx512}};

}  // namespace
