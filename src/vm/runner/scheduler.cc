#include "vm/runner/scheduler.h"

#include <unistd.h>

namespace keel::vm {
namespace {

constexpr Duration kEpoch = 25ms;

}  // namespace

bool Scheduler::epoch_full() const {
  const DaemonLink::Uncut& uncut = guest_.link.uncut();
  return guest_.memory.full() || uncut.replies >= kMaxEpochReplies ||
         uncut.console_bytes + kMaxConsoleStep > limits::kConsole;
}

void Scheduler::yield() {
  if (Cpu::interrupted() || epoch_full() || guest_.disk.full()) wait(0, false);
}

void Scheduler::wait(int64_t deadline, bool for_input) {
  DaemonLink& link = guest_.link;
  const Time until = guest_.host_time(deadline);
  for (;;) {
    Cpu::take_interrupt();
    const uint32_t seen = link.updates();
    if (link.finishing()) cut_last();
    const Time now = host_now();
    const Pace pace = link.pace();
    guest_.disk.forget_applied(pace.applied);
    const bool cut_wanted = now >= cut_due_;
    if (cut_wanted && link.may_cut(pace)) {
      guest_.cut(false);
      cut_due_ = Time::max();
      continue;
    }

    uint32_t reasons = kWakeFinish | (cut_wanted ? kWakePace : kWakeNothing);
    Time wake = cut_wanted ? Time::max() : cut_due_;
    if (now < until && !(for_input && link.peek_input())) {
      reasons |= for_input ? kWakeInput : kWakeNothing;
      wake = std::min(wake, until);
    } else if (now >= link.lease()) {
      reasons |= kWakeLease;
    } else if (epoch_full() || guest_.disk.full()) {
      reasons |= kWakePace;
    } else {
      if (!link.interrupt_for(seen, reasons)) continue;
      if (cut_due_ == Time::max()) wake = cut_due_ = now + kEpoch - (now - started_) % kEpoch;
      return guest_.cpu.interrupt_by(std::min(wake, link.lease()), now);
    }
    guest_.cpu.no_interrupt_before(wake);
    link.sleep(seen, reasons, wake);
  }
}

void Scheduler::end() {
  DaemonLink& link = guest_.link;
  for (;;) {
    const uint32_t seen = link.updates();
    if (link.finishing() || link.may_cut(link.pace())) cut_last();
    link.sleep(seen, kWakeFinish | kWakePace, Time::max());
  }
}

void Scheduler::cut_last() {
  guest_.cut(true);
  _exit(0);
}

}  // namespace keel::vm
