#include "kernel/waiting.h"

#include "kernel/threads.h"

namespace keel::kernel {
namespace {

boost::intrusive::multiset<Timer, SizeNotKept> timers;

}  // namespace

void Timer::set(int64_t deadline) {
  unlink();
  deadline_ = deadline;
  if (deadline != kNever) timers.insert(*this);
}

int64_t Timer::next_deadline() { return timers.empty() ? kNever : timers.begin()->deadline_; }

void Timer::run_due(int64_t time) {
  while (next_deadline() <= time) {
    Timer& timer = *timers.begin();
    timer.unlink();
    try {
      const auto on_due = timer.on_due_;  // It may destroy the timer.
      on_due();
    } catch (const std::bad_alloc&) {
      timer.set(time + kRetryAfter);
    }
  }
}

void wake_on(WaitQueue& queue) {
  Thread& thread = current_thread();
  Watch& watch = thread.first_watch.is_linked() ? thread.more_watches.emplace_front() : thread.first_watch;
  watch.on_change = [&thread](uint32_t) { wake(thread); };
  queue.add(watch);
}

int64_t block(Restart restart, int64_t deadline) {
  Thread& thread = current_thread();
  if (has_signal_to_take(thread)) return restart == Restart::never ? -EINTR : kRestartIfAsked;
  thread.timer.set(deadline);
  return kBlocked;
}

int64_t deadline_after(int64_t timeout) {
  std::optional<int64_t>& deadline = current_call().deadline;
  if (!deadline) deadline = timeout < 0 || timeout > kNever / 2 ? kNever : now() + timeout;
  return *deadline;
}

}  // namespace keel::kernel
