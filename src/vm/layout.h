// The format of a memory image. A guest's address is its offset in the image.
//
//   0          GuestState: registers and devices. The guest cannot address it.
//   0x10000    nothing; in a runner, the gate to the devices is mapped here
//   0x20000    the program, its heap (brk, growing up) and its mappings (mmap, growing down)
//   then       a guard that faults, and the stack up to the end
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/changes.h"

namespace keel::vm {

inline constexpr uint64_t kImageFormat = 0x01'6d'65'6d'6c'65'65'6b;  // "keelmem", version 1.
inline constexpr uint32_t kFirstGuestPage = 0x20;
inline constexpr uint32_t kGuardPages = 16;

// Makes glibc keep to x86-64-v3, in guests and in the runner, which shares their vector registers. Without
// the last item, hiding RTM would make it fall back to SSE2.
inline constexpr const char* kBaselineCpu =
    "GLIBC_TUNABLES=glibc.cpu.hwcaps="
    "-AVX512F,-AVX512CD,-AVX512BW,-AVX512DQ,-AVX512VL,-AVX512ER,-RTM,-Prefer_No_VZEROUPPER";

constexpr uint64_t address_of(uint64_t page) { return page * kPageSize; }
constexpr uint32_t page_of(uint64_t address) { return static_cast<uint32_t>(address / kPageSize); }
constexpr uint32_t pages_for(uint64_t bytes) { return page_of(bytes + kPageSize - 1); }

struct PageRun {
  uint32_t first = 0;
  uint32_t end = 0;

  constexpr uint32_t count() const { return end - first; }
  constexpr size_t bytes() const { return address_of(count()); }
  constexpr bool contains(uint32_t page) const { return page >= first && page < end; }
  bool operator==(const PageRun&) const = default;
};

constexpr PageRun stack_guard(uint32_t memory_pages) {
  const uint32_t stack = memory_pages - std::min(pages_for(8 * MiB), memory_pages / 16);
  return {stack - kGuardPages, stack};
}

// The x87, SSE and AVX parts of an XSAVE area, whose layout is the same on every x86-64-v3 processor.
struct alignas(64) VectorState {
  uint16_t x87_control = 0x37f;
  std::array<char, 22> x87_status{};
  uint32_t mxcsr = 0x1f80;
  std::array<char, 484> x87_and_sse{};
  uint64_t parts_in_use = 0;
  std::array<char, 56> reserved{};
  std::array<char, 256> avx{};
};

// The general registers are in the order of a signal frame. runner/switch.S knows these offsets.
struct Registers {
  uint64_t r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, flags;
  uint64_t fs_base;
  uint64_t in_call;  // Stopped in a call through the gate, where flags and vector registers are dead.
  VectorState vectors;
};

// Which pages brk and mmap may hand out.
struct FreePages {
  static constexpr size_t kMaxRuns = 1800;

  PageRun untouched;  // Never handed out, so still zeros.
  uint32_t count = 0;
  std::array<PageRun, kMaxRuns> runs;  // Ascending, and never adjacent.
};

// Everything about a guest besides its own memory. Nothing here names a host resource.
struct GuestState {
  uint64_t format = kImageFormat;
  int64_t monotonic_ns = 0;    // The guest's clock when this was saved,
  int64_t wall_ns = 0;         // and the host's wall clock at that moment.
  int64_t sleep_until_ns = 0;  // Not 0 inside a sleep.
  uint64_t heap_start = 0;
  uint64_t heap_end = 0;
  uint32_t exited = 0;
  uint16_t exit_code = 0;
  uint16_t exit_signal = 0;
  Registers registers{};
  FreePages free;
};

inline constexpr uint32_t kStatePages = pages_for(sizeof(GuestState));

// The first pages of the image.
struct alignas(kPageSize) StatePages {
  GuestState state;
  std::array<char, address_of(kStatePages) - sizeof(GuestState)> unused{};

  char* page(uint32_t index) { return reinterpret_cast<char*>(this) + address_of(index); }
};

}  // namespace keel::vm
