#include "vm/runner/cpuid.h"

#include <asm/prctl.h>
#include <cpuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>

namespace keel::vm {
namespace {

constexpr uint32_t kMoreFeatures = 7;
constexpr uint32_t kAmdFeatures = 0x8000'0001;
// These two only say that string instructions are fast.
constexpr uint32_t kErmsInB = 1 << 9;
constexpr uint32_t kFsrmInD = 1 << 4;
constexpr uint32_t kMisalignedSseInC = 1 << 7;

void allow_cpuid(bool allowed) { syscall(SYS_arch_prctl, ARCH_SET_CPUID, allowed ? 1L : 0L); }

// To ask takes several exits under a hypervisor, and glibc repeats its questions at each program's start.
std::array<uint32_t, 4> hosts_answer(uint32_t leaf, uint32_t part) {
  constexpr size_t kRemembered = 256;
  static std::map<std::pair<uint32_t, uint32_t>, std::array<uint32_t, 4>> answers;
  if (answers.size() == kRemembered) answers.clear();
  const auto [entry, is_new] = answers.try_emplace({leaf, part});
  if (is_new) {
    auto& [a, b, c, d] = entry->second;
    allow_cpuid(true);
    __cpuid_count(leaf, part, a, b, c, d);
    allow_cpuid(false);
  }
  return entry->second;
}

}  // namespace

void trap_cpuid() { allow_cpuid(false); }

void answer_cpuid(Registers& registers) {
  const auto leaf = static_cast<uint32_t>(registers.rax);
  const auto part = static_cast<uint32_t>(registers.rcx);
  std::array<uint32_t, 4> answer = hosts_answer(leaf, part);
  auto& [a, b, c, d] = answer;
  if (leaf == kMoreFeatures) {
    const uint32_t baseline = bit_FSGSBASE | bit_BMI | bit_AVX2 | bit_BMI2 | kErmsInB;
    answer = part == 0 ? std::array{0U, b & baseline, 0U, d & kFsrmInD} : std::array<uint32_t, 4>{};
  } else if (leaf == kAmdFeatures) {
    c &= ~(bit_SSE4a | bit_XOP | bit_FMA4 | bit_TBM | bit_MWAITX | kMisalignedSseInC);
  }
  registers.rax = a;
  registers.rbx = b;
  registers.rcx = c;
  registers.rdx = d;
  registers.rip += kCpuidCode.size();
}

}  // namespace keel::vm
