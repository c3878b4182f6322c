// Signals: who gets each one, and when.
#pragma once

#include <csignal>
#include <vector>

#include "kernel/process.h"
#include "kernel/user.h"

namespace keel::kernel {

struct Process;
struct Thread;

using SignalSet = uint64_t;

using vm::set_of;
constexpr bool is_signal(int number) { return number > 0 && number < NSIG; }
inline constexpr SignalSet kUnblockable = set_of(SIGKILL) | set_of(SIGSTOP);

// As the system call has it, which is not as libc does.
struct SignalAction {
  uint64_t handler = 0;
  uint64_t flags = 0;
  uint64_t restorer = 0;
  SignalSet mask = 0;
};

struct ThreadSignals {
  SignalSet blocked = 0;
  std::optional<SignalSet> blocked_before_call;  // While a call such as ppoll has a mask of its own.
  SignalSet awaited = 0;                         // By sigtimedwait.
  std::vector<siginfo_t> pending;
  stack_t stack{.ss_flags = SS_DISABLE};
};

siginfo_t signal_info(int signal, int code = SI_USER);
// False if too many are queued.
bool send_signal(const siginfo_t& info, Thread& thread);
bool send_signal(const siginfo_t& info, Process& process);
// Ends the guest as a crash of the current thread.
[[noreturn]] void end_guest(int signal, Ending ending = Ending::signal);
void reset_signals_for_exec();
// Makes the fault that stopped the thread its next signal.
void raise_fault(Thread& thread);

// Gives the current call a mask of its own, unless `mask` is null.
void use_mask(User<SignalSet> mask, size_t size);
void restore_mask(Thread& thread);

// These are for the scheduler.
bool has_signal_to_take(Thread& thread);
// Ends the thread's process if that has been sent a fatal signal, and says whether it did.
bool end_if_doomed(Thread& thread);
bool next_handler_restarts(Thread& thread);
// Sets the thread up to run the handlers of its pending signals. A fatal one ends its process.
void deliver_signals(Thread& thread);
// Finds another thread for the process's signals, when the current one may no longer take them.
void pass_on_signals();

}  // namespace keel::kernel
