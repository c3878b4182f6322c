#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "base/lifetime.h"
#include "protocol/flow/constants.h"
#include "protocol/flow/window.h"
#include "protocol/ports/ports.h"
#include "protocol/timing.h"

namespace keel {

// While several VMs on a host are cutting checkpoints, those that no output needs at some replica leave
// together at the next tick. They then share messages, wake-ups and syncs, which cost far more than their
// bytes. This says when the host is that busy, and when an output has waited too long for the others.
// See journal/decisions/cost/sharing-a-turn.md.
class Convoy {
 public:
  static constexpr Duration kLeastPatience = 3ms;
  static constexpr Duration kMostPatience = timing::kTick / 2;
  // More than this would hold up the outputs behind it, and leave the link idle in a burst.
  static constexpr uint64_t kMostUnsent = flow::kLeastBytes;

  using Reminder = std::shared_ptr<std::function<void()>>;

  explicit Convoy(Clock& clock) : clock_(clock) {}

  // How much of a log may be kept from the backup that commits can do without.
  static uint64_t most_held(const flow::Window& to_spare);

  // Notes a checkpoint, and says whether it is likely to find company.
  bool has_company(VmId vm);

  // The slower of the two replicas that committed an output took this long over it.
  void note_passage(Duration took);
  // Twice the usual passage, so that load alone does not end the sharing when it is needed most.
  Duration patience() const;

  // Calls `overdue` once patience has run out, unless the result has been dropped by then. Nearly all are, so
  // they share one alarm.
  [[nodiscard]] Reminder remind(std::function<void()> overdue);

 private:
  struct Due {
    Time at;
    Reminder::weak_type reminder;
  };

  void set_alarm();
  void ring();

  Clock& clock_;
  VmId last_vm_;
  Time last_cut_at_ = kLongAgo;
  Time other_cut_at_ = kLongAgo;  // By a VM other than the last.
  Duration usual_passage_{};
  std::deque<Due> reminders_;  // The alarm is set while there are any.
  Lifetime life_;
};

}  // namespace keel
