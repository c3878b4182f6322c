#include "vm/runner/cpu.h"

#include <immintrin.h>
#include <linux/audit.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <cstring>

#include "vm/channel.h"
#include "vm/runner/system.h"

// Shared with switch.S and the linker.
extern "C" {
volatile bool keel_in_guest;
volatile bool keel_interrupted;
uint64_t keel_runner_fs_base;
keel::vm::TrapKind keel_enter_guest(keel::vm::Registers*);
[[noreturn]] void keel_leave_guest(keel::vm::TrapKind);
extern const char keel_entering[], keel_entered[], keel_gate_entry[];
extern const char __executable_start[], etext[];  // NOLINT(bugprone-reserved-identifier)
}

namespace keel::vm {
namespace {

static_assert(offsetof(Registers, rip) == REG_RIP * sizeof(greg_t) && offsetof(Registers, vectors) == 192);
static_assert(sizeof(VectorState) == 832);

// The gate is `jmp *2(%rip); ret; int3` and the runner's address. A guest stopped in a call is at one of
// those two instructions, which have the same addresses on every host.
constexpr std::array<uint8_t, 8> kGateCode{0xff, 0x25, 2, 0, 0, 0, 0xc3, 0xcc};
constexpr uint64_t kGateReturn = KEEL_GATE_ADDRESS + 6;
constexpr uint64_t kSystemCallSize = 2;
constexpr uint64_t kBaselineParts = 0x7;  // x87, SSE and AVX.
constexpr uint64_t kAvx512Parts = 0xe0;
constexpr greg_t kPageFaultVector = 14;
constexpr greg_t kFaultWasWrite = 2;

Registers* guest_registers;
Trap trap_details;
alignas(64) std::array<char, 64 * KiB> signal_stack;

bool within(uint64_t address, const char* first, const char* end) {
  return address >= reinterpret_cast<uint64_t>(first) && address < reinterpret_cast<uint64_t>(end);
}

TrapKind save_guest(int signal, const siginfo_t& info, const mcontext_t& context) {
  Registers& registers = *guest_registers;
  std::memcpy(&registers.r8, context.gregs, offsetof(Registers, fs_base));
  registers.fs_base = _readfsbase_u64();
  registers.in_call = 0;
  std::memcpy(static_cast<void*>(&registers.vectors), context.fpregs, sizeof registers.vectors);
  const bool uses_avx512 = (registers.vectors.parts_in_use & kAvx512Parts) != 0;
  registers.vectors.parts_in_use &= kBaselineParts;

  trap_details.signal = signal;
  trap_details.address = reinterpret_cast<uint64_t>(info.si_addr);
  trap_details.write = (context.gregs[REG_ERR] & kFaultWasWrite) != 0;
  if (uses_avx512) {  // Those registers cannot be restored on every host. Stop, rather than lose them.
    trap_details.signal = SIGILL;
    return TrapKind::crash;
  }
  if (signal == kInterruptSignal) return TrapKind::interrupt;
  if (signal == SIGSYS) {
    registers.rip -= kSystemCallSize;
    return info.si_arch == AUDIT_ARCH_X86_64 ? TrapKind::system_call : TrapKind::crash;
  }
  return context.gregs[REG_TRAPNO] == kPageFaultVector ? TrapKind::page_fault : TrapKind::crash;
}

// May run with the guest's FS base, so it uses no thread-local storage. When it stops the guest it never
// returns: no signal is blocked, so there is nothing for sigreturn to undo.
void on_signal(int signal, siginfo_t* info, void* raw_context) {
  const mcontext_t& context = static_cast<ucontext_t*>(raw_context)->uc_mcontext;
  const auto rip = static_cast<uint64_t>(context.gregs[REG_RIP]);
  const bool in_runner = !keel_in_guest || within(rip, __executable_start, etext);
  if (signal == kInterruptSignal) {
    keel_interrupted = true;
    if (within(rip, keel_entering, keel_entered)) keel_leave_guest(TrapKind::interrupt);
    if (in_runner) return;
  } else if (in_runner || info->si_code <= 0 ||
             (signal == SIGBUS && info->si_code >= BUS_MCEERR_AR && info->si_code <= BUS_MCEERR_AO)) {
    // The runner's own fault, another process's signal and bad RAM are none of the guest's doing.
    _writefsbase_u64(keel_runner_fs_base);
    give_up(Errc::io, "the runner got signal %d", signal);
  }
  keel_leave_guest(save_guest(signal, *info, context));
}

void map_gate() {
  char* gate = map_at(KEEL_GATE_ADDRESS, kPageSize, PROT_READ | PROT_WRITE);
  const char* target = keel_gate_entry;
  std::memcpy(gate, kGateCode.data(), kGateCode.size());
  std::memcpy(gate + kGateCode.size(), &target, sizeof target);
  must(mprotect(gate, kPageSize, PROT_READ | PROT_EXEC), "protect the gate");
}

void catch_signals() {
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_size = signal_stack.size()};
  must(sigaltstack(&stack, nullptr), "set a signal stack");
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  for (const int signal : {kInterruptSignal, SIGSYS, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP}) {
    must(sigaction(signal, &action, nullptr), "catch a signal");
  }
  must(sigprocmask(SIG_SETMASK, &action.sa_mask, nullptr), "unblock signals");
}

}  // namespace

Cpu::Cpu(Registers& registers) : registers_(registers) {
  guest_registers = &registers;
  keel_runner_fs_base = _readfsbase_u64();
  map_gate();
  catch_signals();
  sigevent event{};
  event.sigev_signo = kInterruptSignal;
  must(timer_create(CLOCK_MONOTONIC, &event, &timer_), "create a timer");
}

Trap Cpu::run() {
  trap_details.kind = keel_enter_guest(&registers_);
  if (trap_details.kind == TrapKind::call) registers_.rip = KEEL_GATE_ADDRESS;
  return trap_details;
}

void Cpu::complete(const Trap& trap, int64_t result) {
  registers_.rax = result;
  registers_.rip = trap.kind == TrapKind::call ? kGateReturn : registers_.rip + kSystemCallSize;
}

bool Cpu::interrupted() { return keel_interrupted; }

void Cpu::interrupt() { keel_interrupted = true; }

void Cpu::take_interrupt() { keel_interrupted = false; }

// Setting the timer costs microseconds under a hypervisor, so one that is early enough is left alone.
void Cpu::interrupt_by(Time when, Time now) {
  if (timer_due_ <= now || timer_due_ > when) set_timer(when);
}

void Cpu::no_interrupt_before(Time when) {
  if (timer_due_ < when && timer_due_ > host_now()) set_timer({});
}

void Cpu::set_timer(Time when) {
  const itimerspec setting{.it_value = to_timespec(when.time_since_epoch())};
  must(timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr), "set the timer");
  timer_due_ = when;
}

}  // namespace keel::vm
