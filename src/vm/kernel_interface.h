// What the runner offers the guest's kernel (guest/kernel). The kernel is part of a VM's memory and outlives
// the release that loaded it, so every later runner must keep these calls and layouts as they are.
//
// To the runner, the kernel is a static program like any other. It has the devices of keel/guest.h and the
// basic system calls, and these calls through the same gate.
#pragma once

#include <keel/guest.h>

#include <csignal>
#include <optional>

#include "vm/layout.h"
#include "vm/owed_table.h"

namespace keel::vm {

enum class KernelCall : uint32_t {
  // (Handover*)
  take_over = 0x100,
  // (Turn*). Runs one of the program's threads until it stops.
  run_thread,
  // (deadline, InputKinds). Returns 1 if there is such an input, or kHasPieces or kStoodStill.
  idle,
  // (address, size, PROT_READ or PROT_WRITE). Returns 1 if the program may use the bytes that way.
  allows,
  // (SystemCall*). Serves a basic system call as if the program had made it, or refuses it on the console.
  forward,
  // (address, stack). Starts the program's heap there, and notes where its argc is.
  set_heap,
  // (address, size). Marks pages as a copy of a file, which MADV_DONTNEED must not make zeros.
  note_file_pages,
  // (Turn*, signal). Ends the guest as a crash of that thread.
  crash,
  // (page, Region*). Gives the region, or the gap between regions, that holds the page.
  region_at,
  // (BlockWrite*, count). Writes blocks of the disk, so that each checkpoint has all of them or none.
  write_blocks,
  // (). The program's files are on the disk. It ends the epoch.
  root_laid,
  // (Mirror*, count). Replaces the list of mirrors, which is in order of address and must then stay as it is.
  set_mirrors,

  // A runner older than wire version 5 gives -ENOSYS for these.
  // (InputKinds). Returns 1 if there is such an input.
  has_input = 0x120,
  // (). Returns the ticket of a request that an operator has ended, or 0.
  take_abandoned,
  // (function). Names the handler of kill, an int64_t(const SystemCall&). To send a signal, the runner makes
  // `run_thread` or `idle` a jump to it. It returns 0, which to their callers means that nothing happened.
  // From kFirstToSeeToEnd on, a jump with exit_group kills the program at once, from within any system call.
  set_signaller = 0x140,
  // (). The program listens on its port, and so is up.
  serving,

  // A runner older than wire version 6 gives -ENOSYS for these.
  // (). The files are about to take a step from one release to another, so the program has not begun.
  switching = 0x190,
  // (address). Returns 0 if the page has never been touched, so that even to read it would take memory.
  is_backed,
  // (size). Returns 0 if to touch so many more bytes would end the guest.
  can_back,
  // (block). Makes it zeros. A program on trial gets -EAGAIN, since its runner holds all that it writes.
  discard_block,
  // (). The program takes a SIGTERM, so an exit may be its answer to that.
  takes_term = 0x198,
  // (). Only the kernel of 0.4.0 makes these two calls, about a hold of its swaps. Both return 0.
  holds_swaps,
  passes_hold,
  // (bool). Whether the program has yet to have an outcome that the kernel has taken. A host of 0.4.0 refuses
  // a
  // restart for that.
  expects_caller,

  // A runner older than wire version 7 gives -ENOSYS for these.
  // (OwedTable*). The runner may read it, and its entries, at any of the kernel's instructions.
  set_owed_table = 0x1c0,
  // (serial, OwedRecord*). Gives the next that earlier programs were owed. Returns 1, or 0 if there is none,
  // or -EAGAIN while the list is being changed.
  next_inherited,
  // (). Comes before the next two. Returns 0.
  start_paging = 0x1e0,
  // (address, size, kind). Changes the kind of mapped pages, and not what they hold. Returns 1 if that
  // changed
  // anything, or -ENOMEM. A thread whose call to the runner names an absent page stops as if it had touched
  // it.
  set_kind,
  // (Heap*). Gives the program's heap. From now on brk and getpid go to the kernel.
  start_processes,
  // (CallOrder*). Returns 0. A runner of 0.6.0 or before gives -EAGAIN while a restart holds back new calls.
  outlet_call = 0x1d8,
  // (address, size, amid a copy). Takes the next piece of files (files/copy_steps.h), and returns how much of
  // it
  // fitted. Gives -ECANCELED if the copy began on another runner. After 0, for none, the runner tells of the
  // next.
  take_piece = 0x200,

  // A runner older than wire version 8 gives -ENOSYS for these.
  // (). Comes before `set_kind` is given kCopyOnWrite. Returns 0.
  start_copying_on_write = 0x1e3,
  // (). Returns 1 if the holder takes protocol/ports/kernel_notes.h, as every later one then will.
  takes_notes = 0x1d9,
  // (time on the wall clock, on the monotonic clock). Returns for how many nanoseconds the guest has been
  // kept
  // from running since, as the one clock or the other has counted them.
  stood_still_since = 0x210,

  // A runner older than wire version 9 gives -ENOSYS for these.
  // (). The program is ending, and no last reply will make a request that has paid seem finished (ExitCall).
  vouches_for_last_replies = 0x1c2,
  // (address, size). Takes the next packet or note (protocol/network/guest_notes.h), and returns how much of
  // it fitted, or 0 if there is none.
  take_packet = 0x220,
  // (Span*, count). Sends one packet or note, of these bytes together. It may be lost, as on a wire, but only
  // after the checkpoint has it. Returns 0.
  send_packet,
  // (port). The program has begun to listen there for TCP.
  listens,
};

inline constexpr int64_t kHasPieces = 2;
// The monotonic clock has left some time out, which other clocks count. Only a kernel of version 4 on gets
// this.
inline constexpr int64_t kStoodStill = 3;

struct Span {
  uint64_t address = 0;
  uint64_t size = 0;
};
inline constexpr size_t kMostSpans = 16;

struct Heap {
  uint64_t start = 0;
  uint64_t end = 0;
};

// (keel_event*, size, keel_owner*). As keel_wait_with_owner with no wait, for an event whose data runs on to
// fill `size` bytes in all. If the next event needs more, it takes nothing and returns the size that it
// needs. The other calls cut a request off at KEEL_MAX_REQUEST. A runner older than wire version 7 gives
// -ENOSYS.
inline constexpr uint32_t kTakeAnyEventCall = 0x1d0;

// A bit of mprotect's protection, for a change that the kernel is about to undo, and for the undoing. Those
// may use the page table's spare room. A runner older than wire version 6 gives -EINVAL.
inline constexpr uint64_t kBriefly = uint64_t{1} << 40;

// Rises with each release whose kernel a running guest should be restarted for. Those before it have 0.
inline constexpr uint64_t kKernelVersion = 4;
inline bool has_old_kernel(const GuestState& state) {
  return state.kernel.heap_start != 0 && state.kernel_version < kKernelVersion;
}
// From this one on, a kernel tells of a SIGTERM, and frees its mutexes at the end. This one alone may then
// still have swaps to send.
inline constexpr uint64_t kFirstToSeeToEnd = 2;
inline constexpr uint64_t kFirstToTakePieces = 3;
// From this one on, a jump with exit_group(1) may come amid `malloc`. The kernel then only frees its mutexes.
inline constexpr uint64_t kFirstToEndAnywhere = 4;

// Bits that say what a guest is waiting for. To an older runner, any of them means kAnyEvent.
enum InputKind : uint8_t {
  kNoInput = 0,
  kAnyEvent = 1,
  kOutcomes = 2,
  kRequests = 4,
  kAbandonments = 8,
  kPackets = 16,  // They are no events, and have a ring of their own.
};
constexpr bool wants_events(uint32_t kinds) { return (kinds & ~uint32_t{kPackets}) != 0; }

// Pages that each checkpoint also writes to blocks of the disk, if they have changed.
struct Mirror {
  uint32_t page;
  uint32_t block;
  uint64_t bytes;
};

struct BlockWrite {
  uint64_t block;
  uint64_t address;
};
inline constexpr size_t kMostBlockWrites = 16384;

// For the vDSO, which outlives its release too. Returns CLOCK_REALTIME in nanoseconds.
inline constexpr uint32_t kWallClockCall = 0x80;

inline int64_t call_gate(uint64_t call, uint64_t a = 0, uint64_t b = 0, uint64_t c = 0) {
  using Gate = int64_t (*)(uint64_t, uint64_t, uint64_t, uint64_t);
  return reinterpret_cast<Gate>(KEEL_GATE_ADDRESS)(call, a, b, c);  // NOLINT(performance-no-int-to-ptr)
}

struct SystemCall {
  uint64_t number;
  std::array<uint64_t, 6> arguments;

  static SystemCall in(const Registers& r) { return {r.rax, {r.rdi, r.rsi, r.rdx, r.r10, r.r8, r.r9}}; }
};

inline constexpr uint64_t kSystemCallSize = 2;  // Of the instruction.

// What the program did before it first needed the kernel.
struct Handover {
  Registers registers;  // `rip` is 0 if the kernel is to load the program.
  uint64_t blocked_signals;
  uint64_t pending_signals;
  uint64_t clear_tid;
  uint64_t first_stack;  // Where argc is, or 0 if that is not known.
};

// Whether a wait on this clock goes on while the guest stands still. As in Linux, one for a duration on the
// wall clock is measured on the monotonic one.
constexpr bool counts_standstills(clockid_t clock, bool until_a_time) {
  if (clock == CLOCK_REALTIME) return until_a_time;
  return clock == CLOCK_BOOTTIME || clock == CLOCK_BOOTTIME_ALARM || clock == CLOCK_REALTIME_ALARM ||
         clock == CLOCK_TAI;
}

constexpr uint64_t set_of(int signal) { return uint64_t{1} << (signal - 1); }

// Those whose default is to do nothing. Nothing could continue a stopped guest, so the signals of job control
// are among them, as in an orphaned process group.
inline constexpr uint64_t kHarmlessSignals = set_of(SIGCHLD) | set_of(SIGCONT) | set_of(SIGURG) |
                                             set_of(SIGWINCH) | set_of(SIGTSTP) | set_of(SIGTTIN) |
                                             set_of(SIGTTOU);

// What rt_sigprocmask makes of a mask, with or without a kernel. Nothing if `how` is invalid.
constexpr std::optional<uint64_t> change_signal_mask(uint64_t mask, int how, uint64_t given) {
  if (how < SIG_BLOCK || how > SIG_SETMASK) return std::nullopt;
  mask = how == SIG_BLOCK ? mask | given : how == SIG_UNBLOCK ? mask & ~given : given;
  return mask & ~(set_of(SIGKILL) | set_of(SIGSTOP));
}

enum class Stop : uint32_t {
  deadline,
  input,
  system_call,  // `rip` is at the instruction.
  waiting,      // In keel_wait_until, with its deadline in `rdx`. It makes the call again when it is resumed.
  fault,
  pieces,       // See KernelCall::take_piece.
  stood_still,  // See kStoodStill.
};

struct Turn {
  Registers registers;
  TurnLimits limits;
  // For a fault, what Linux would put in the signal.
  int32_t signal;
  int32_t code;
  uint64_t address;
  uint64_t trap_number;
  uint64_t error_code;
};

}  // namespace keel::vm
