#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "base/lifetime.h"
#include "protocol/flow/constants.h"
#include "protocol/ports/ports.h"
#include "protocol/timing.h"

namespace keel {

// While several VMs on a host are cutting checkpoints, those that no output needs at some replica leave
// together at the next tick. They then share messages, wake-ups and syncs, which cost far more than their
// bytes. This says when the host is that busy, and when an output has waited too long for the others.
class Convoy {
 public:
  static constexpr Duration kPatience = 3ms;
  // More than this would hold up the outputs behind it, and leave the link idle in a burst.
  static constexpr uint64_t kMostHeld = flow::kLeastBytes;

  using Reminder = std::shared_ptr<std::function<void()>>;

  explicit Convoy(Clock& clock) : clock_(clock) {}

  // Notes a checkpoint, and says whether it is likely to find company.
  bool has_company(VmId vm) {
    const Time now = clock_.now();
    if (std::exchange(last_vm_, vm) != vm) other_cut_at_ = last_cut_at_;
    last_cut_at_ = now;
    return now - other_cut_at_ < timing::kTick;
  }

  // Calls `overdue` after kPatience, unless the result has been dropped by then. Nearly all are, so they
  // share one alarm.
  [[nodiscard]] Reminder remind(std::function<void()> overdue) {
    auto reminder = std::make_shared<std::function<void()>>(std::move(overdue));
    reminders_.push_back({clock_.now() + kPatience, reminder});
    if (reminders_.size() == 1) set_alarm();
    return reminder;
  }

 private:
  struct Due {
    Time at;
    Reminder::weak_type reminder;
  };

  void set_alarm() {
    clock_.set_alarm(reminders_.front().at - clock_.now(), life_.guard([this] { ring(); }));
  }

  // The alarm was set for the first.
  void ring() {
    const Time now = std::max(clock_.now(), reminders_.front().at);
    for (; !reminders_.empty(); reminders_.pop_front()) {
      const Reminder overdue = reminders_.front().reminder.lock();
      if (!overdue) continue;
      if (reminders_.front().at > now) return set_alarm();
      (*overdue)();
    }
  }

  Clock& clock_;
  VmId last_vm_;
  Time last_cut_at_ = kLongAgo;
  Time other_cut_at_ = kLongAgo;  // By a VM other than the last.
  std::deque<Due> reminders_;     // The alarm is set while there are any.
  Lifetime life_;
};

}  // namespace keel
