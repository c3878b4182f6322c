// The format of a memory image, and of the address space that a guest sees.
//
// An address below the VM's memory size is *direct*: it is its own offset in the image.
//
//   0          GuestState: registers and devices. The guest cannot address it.
//   0x10000    in a runner, the gate to the devices is mapped here
//   0x20000    the program, its heap (brk, growing up) and its mappings (mmap, growing down)
//
// Addresses above that, up to 8 TiB, are *sparse*. They cost nothing until they are touched, and then borrow
// a *frame* of free direct memory. Reservations and then the kernel go below 4 TiB. The stack has the upper
// half to itself, so that no stack frame is large enough to reach anything else.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/changes.h"

namespace keel::vm {

inline constexpr uint64_t kImageFormat = 0x02'6d'65'6d'6c'65'65'6b;  // "keelmem", version 2.
// The same, once the kernel may have made pages absent or started processes. A runner of 0.4.0 refuses it.
inline constexpr uint64_t kPagedImageFormat = 0x03'6d'65'6d'6c'65'65'6b;
// The same, once pages may be copied on write. A runner of 0.5.0 refuses it.
inline constexpr uint64_t kForkedImageFormat = 0x04'6d'65'6d'6c'65'65'6b;
constexpr bool is_paged(uint64_t format) {
  return format == kPagedImageFormat || format == kForkedImageFormat;
}

inline constexpr uint32_t kFirstGuestPage = 0x20;
inline constexpr uint32_t kEndOfPages = 1U << 31;

// Makes glibc keep to x86-64-v3, in guests and in the runner, which shares their vector registers. Without
// the last item, hiding RTM would make it fall back to SSE2.
inline constexpr const char* kBaselineCpu =
    "GLIBC_TUNABLES=glibc.cpu.hwcaps="
    "-AVX512F,-AVX512CD,-AVX512BW,-AVX512DQ,-AVX512VL,-AVX512ER,-RTM,-Prefer_No_VZEROUPPER";

constexpr uint64_t address_of(uint64_t page) { return page * kPageSize; }
constexpr uint32_t page_of(uint64_t address) { return static_cast<uint32_t>(address / kPageSize); }
constexpr uint32_t pages_for(uint64_t bytes) { return page_of(bytes + kPageSize - 1); }

// Whether the bytes are within the address space, so that their page numbers can be computed.
constexpr bool in_address_space(uint64_t address, uint64_t size) {
  return address <= address_of(kEndOfPages) && size <= address_of(kEndOfPages) - address;
}

struct PageRun {
  uint32_t first = 0;
  uint32_t end = 0;

  constexpr uint32_t count() const { return end - first; }
  constexpr size_t bytes() const { return address_of(count()); }
  constexpr bool empty() const { return first >= end; }
  constexpr bool contains(uint32_t page) const { return page >= first && page < end; }
  constexpr bool contains(PageRun run) const { return run.first >= first && run.end <= end; }
  // The part of this run that is in `other`, which may be empty.
  constexpr PageRun within(PageRun other) const {
    const uint32_t start = std::max(first, other.first);
    return {start, std::max(start, std::min(end, other.end))};
  }
  bool operator==(const PageRun&) const = default;
};

inline constexpr PageRun kKernelPages{(1U << 30) - (1U << 25), 1U << 30};
inline constexpr uint32_t kEndOfReservations = kKernelPages.first;

constexpr PageRun pages_of(uint64_t address, uint64_t size) {
  return {page_of(address), pages_for(address + size)};
}

// Each frame in use can be a mapping of its own on the host, which allows a process 65,530. So frames grow
// with the VM, from 64 KiB.
inline constexpr uint32_t kMaxFrames = 16'384;
constexpr uint32_t frame_pages(uint32_t memory_pages) {
  return std::max(16U, std::bit_ceil(memory_pages) / kMaxFrames);
}

constexpr uint32_t stack_pages(uint32_t memory_pages) {
  return std::min(pages_for(8 * MiB), memory_pages / 16);
}

// The x87, SSE and AVX parts of an XSAVE area, whose layout is the same on every x86-64-v3 processor.
struct alignas(64) VectorState {
  uint16_t x87_control = 0x37f;
  uint16_t x87_status = 0;
  std::array<char, 20> x87_last_instruction{};
  uint32_t mxcsr = 0x1f80;
  std::array<char, 484> x87_and_sse{};
  uint64_t parts_in_use = 0;
  std::array<char, 56> reserved{};
  std::array<char, 256> avx{};
};

inline constexpr uint64_t kLegacyParts = 0x3;  // x87 and SSE.

struct Selectors {
  uint16_t cs = 0x33;  // Linux gives every process the same segments.
  uint16_t ds = 0;
  uint16_t es = 0;
  uint16_t fs = 0;
  uint16_t gs = 0;
};

// The general registers are in the order of a signal frame. runner/switch.S knows these offsets.
struct Registers {
  uint64_t r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, flags;
  uint64_t fs_base;
  // Stopped in a call through the gate. Of the vector state, only the control and status words are alive.
  uint64_t in_call;
  uint64_t gs_base;
  Selectors selectors;
  VectorState vectors;
};

// What a page is mapped as: bits of PROT_READ, PROT_WRITE and PROT_EXEC, and these.
inline constexpr uint32_t kUnmapped = 0;
inline constexpr uint32_t kAnyAccess = PROT_READ | PROT_WRITE | PROT_EXEC;
inline constexpr uint32_t kMapped = 8;
inline constexpr uint32_t kFromFile = 16;  // A copy of one, such as the program's.
inline constexpr uint32_t kShared = 32;
// Direct pages that are not the guest's to map: the page table, and frames that are lent.
inline constexpr uint32_t kWithheld = 64;
// The page allows nothing until the kernel has put the right bytes there, which it does at the first touch.
inline constexpr uint32_t kAbsent = 128;
// A copy of a file that allows no writes now, but may have had some.
inline constexpr uint32_t kWasWritable = 256;
// Another process has the same bytes here. The page may be read, but to a write it is absent.
inline constexpr uint32_t kCopyOnWrite = 512;

// The bits with which a page needs the kernel before it allows this access.
constexpr uint32_t absent_for(uint32_t access) {
  return access == PROT_WRITE ? kAbsent | kCopyOnWrite : kAbsent;
}

// What mprotect makes of a kind.
constexpr uint32_t with_protection(uint32_t kind, uint64_t protection) {
  const bool was_writable = (kind & kFromFile) != 0 && (kind & (PROT_WRITE | kWasWritable)) != 0;
  return (kind & ~(kAnyAccess | kWasWritable)) | (protection & kAnyAccess) |
         (was_writable && (protection & PROT_WRITE) == 0 ? kWasWritable : 0);
}

struct Region {
  PageRun pages;
  uint32_t kind = kUnmapped;
};

// The page table is in the image. It has a u32 for each frame, which is the first sparse page that has
// borrowed it or else 0, and then the regions in no order. The rest is zeros.
struct PageTable {
  PageRun place;
  uint32_t regions = 0;
  PageRun untouched;  // Direct pages that were never handed out, and so are still zeros.
};

// The place of a small VM's page table.
inline constexpr PageRun kPagesBeforeGuest{1, kFirstGuestPage};

// A page table has room for at least so many regions: one for each page, up to Linux's limit.
constexpr uint32_t most_regions(uint32_t memory_pages) { return std::clamp(memory_pages, 8192U, 65'536U); }

inline constexpr int64_t kNever = INT64_MAX;

// When one of the program's threads must return to the kernel.
struct TurnLimits {
  int64_t deadline = kNever;
  uint8_t stop_for_input = 0;  // Bits of InputKind.
  uint8_t may_wait = 0;        // No other thread can run, so the runner may wait for this one's next event.
};

struct KernelState {
  Registers resting{};  // The kernel's, while a thread runs.
  uint64_t turn = 0;    // The address of that thread's Turn, or else 0.
  TurnLimits limits;
  uint64_t heap_start = 0;  // 0 until the kernel is loaded.
  uint64_t heap_end = 0;
  uint64_t with_services = 0;  // It needs the larger kernel, which has files and HTTP.
  uint64_t mirrors = 0;        // The address of its list of them.
  uint64_t mirror_count = 0;
};

// A long call can be cut in the middle. A guest that resumes from there makes the call again, which passes
// over what is noted here. Otherwise a call that takes longer than the guest stays on a host would never end.
struct CallProgress {
  PageRun zeroed;
  uint64_t copied = 0;  // Pages, blocks or bytes, from the first.
};

// See KernelCall::take_piece.
enum class PieceWait : uint64_t { between_copies, amid_copy, told };

// Whether the kernel is serving a thread's call to exit. Up to 0.6.0, a kernel then takes the exit for the
// end of each response without a length, though its handler may not have finished.
enum class ExitCall : uint64_t { none, begun, has_replied };

// A time in which the guest could not run, as in a stop, a pause or a failover.
struct Standstill {
  int64_t ended_ns = 0;  // By the wall clock.
  int64_t length_ns = 0;
};

// Everything about a guest besides its memory and page table. Nothing here names a host resource.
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
  PageTable page_table;
  uint64_t blocked_signals = 0;
  uint64_t pending_signals = 0;
  PageRun being_freed;  // Sparse pages that were just unmapped, and may still have frames.
  uint64_t clear_tid = 0;
  uint64_t first_stack = 0;
  uint64_t asked_for_path = 0;  // Of its own program, as static glibc does once.
  KernelState kernel;
  // Pages that the guest cannot reach have a copy of its program's file, if it may have to be loaded again.
  uint64_t spare_address = 0;
  uint64_t spare_size = 0;
  CallProgress call;
  uint64_t signaller = 0;       // The kernel's function for KernelCall::set_signaller, if it has named one.
  uint64_t terminated_for = 0;  // The restart that last sent SIGTERM.
  uint64_t not_serving = 0;     // The program has a port, and has yet to listen there.
  uint64_t kernel_version = 0;
  uint64_t robust_list = 0;     // The first thread's, from before the kernel was loaded.
  uint64_t took_term = 0;       // See KernelCall::takes_term. Only a host of 0.6.0 or before reads it.
  uint64_t held_outlets = 0;    // A bit for each at which the kernel has been refused a swap, by a hold.
  uint64_t expects_caller = 0;  // See KernelCall::expects_caller.
  uint64_t killed = 0;          // The kernel has been given a SIGKILL.
  // By these two, a host of 0.4.0 tells a job from a worker.
  uint64_t made_swap = 0;
  uint64_t awaited_request = 0;  // It has taken one, or waited for an event with no swap open.
  uint64_t owed_table = 0;       // See KernelCall::set_owed_table.
  uint64_t has_processes = 0;    // See KernelCall::start_processes.
  PieceWait piece_wait = PieceWait::between_copies;
  uint64_t transfer = 0;                    // Only a runner of 0.6.0 uses this, and `transfer_resumes_by`.
  std::array<Standstill, 8> standstills{};  // The latest long ones, the oldest first.
  int64_t transfer_resumes_by = 0;
  int64_t left_out_ns = 0;                // By the monotonic clock. CLOCK_BOOTTIME counts this too.
  uint64_t sleep_counts_standstills = 0;  // The sleep that is under way is not on the monotonic clock.
  uint64_t has_untold_standstill = 0;     // Since the kernel last heard of one.
  int64_t next_cut_by = 0;                // On the guest's clock, unless it stands still.
  ExitCall exit_call = ExitCall::none;
  uint64_t kernel_has_tcp = 0;
};

// The first page of the image.
struct alignas(kPageSize) StatePage {
  GuestState state;
  std::array<char, kPageSize - sizeof(GuestState)> unused{};

  char* bytes() { return reinterpret_cast<char*>(this); }
};

}  // namespace keel::vm
