// Blocking and waking.
//
// The kernel has one stack, and nothing else runs while a handler does. A system call that must wait says
// what for and returns. When any of that happens, its handler runs again from the top, with the same
// arguments:
//
//   if (queue.empty()) {
//     wake_on(changed);
//     return block(Restart::if_asked);
//   }
//
// So a handler must change nothing before it blocks, or else note its progress in `current_call()`.
#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>

#include "kernel/machine.h"

namespace keel::kernel {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using SizeNotKept = boost::intrusive::constant_time_size<false>;

// Hears of one queue's events, until either is destroyed.
struct Watch : boost::intrusive::list_base_hook<AutoUnlink> {
  std::function<void(uint32_t events)> on_change;  // It must not destroy a Watch.
};

class WaitQueue {
 public:
  void add(Watch& watch) { watches_.push_back(watch); }
  // For a file, `events` are the bits of poll that may have become true.
  void wake(uint32_t events = UINT32_MAX) {
    for (Watch& watch : watches_) watch.on_change(events);
  }
  // Takes the oldest watch out of the queue, and wakes it. False if there is none.
  bool release_one() {
    if (watches_.empty()) return false;
    const Watch& oldest = watches_.front();
    watches_.pop_front();
    oldest.on_change(UINT32_MAX);
    return true;
  }

 private:
  boost::intrusive::list<Watch, SizeNotKept> watches_;
};

// Calls a function once, between system calls, when its deadline has passed. Destroying it cancels that.
// One that throws std::bad_alloc is called again a little later, so it must be able to go on from there.
class Timer : public boost::intrusive::set_base_hook<AutoUnlink> {
 public:
  static constexpr int64_t kRetryAfter = 10'000'000;

  explicit Timer(std::function<void()> on_due) : on_due_(std::move(on_due)) {}

  void set(int64_t deadline);  // kNever cancels it.
  int64_t deadline() const { return is_linked() ? deadline_ : kNever; }

  static int64_t next_deadline();
  static void run_due(int64_t time);

  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  int64_t deadline_ = kNever;
  std::function<void()> on_due_;
};

// What happens to a blocked call when a signal's handler must run.
enum class Restart : uint8_t { never, if_asked };  // It fails with EINTR, or obeys SA_RESTART.

// Results of `block` that never reach the program.
inline constexpr int64_t kBlocked = -4096;
inline constexpr int64_t kRestartIfAsked = -4097;

void wake_on(WaitQueue& queue);
// The handler returns this. It is -EINTR or kRestartIfAsked if a signal is pending.
int64_t block(Restart restart, int64_t deadline = kNever);
// A deadline that many nanoseconds after the current call's first try. A negative timeout is kNever.
int64_t deadline_after(int64_t timeout);

}  // namespace keel::kernel
