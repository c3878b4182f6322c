#pragma once

#include <memory>

#include "base/time.h"

namespace keel {

// Limits the catch-up copies that one host sends, so that repair does not starve running VMs. The rate halves
// while commits take longer than usual, here or at a receiver, and creeps back after. It has a floor, so a
// copy ends whatever else is slowing them.
class CopyBudget {
 public:
  using Slot = std::shared_ptr<const void>;

  explicit CopyBudget(uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // Null if all are taken. A few copies that finish protect more VMs sooner than many that crawl.
  Slot take_slot() const { return slots_.use_count() > kSlots ? nullptr : slots_; }

  bool has_room(Time now) const { return spent_until_ <= now; }
  // A copy that does not yield pays only for the full rate.
  void spend(size_t bytes, Time now, bool yields);

  void tick(Time now);
  // How long a commit, or a write to this host's log, took.
  void observe(Duration took) {
    waited_ += took;
    ++waits_;
  }
  // Whether they have lately taken longer than usual.
  bool strained() const { return strained_; }
  void note_strained_receiver() { receiver_strained_ = true; }

 private:
  static constexpr long kSlots = 4;

  uint64_t bytes_per_s_;
  double share_ = 1;  // Of that.
  Time spent_until_ = kLongAgo;
  Slot slots_ = std::make_shared<char>();

  Duration usual_ = Duration::max();
  bool strained_ = false;
  // The present sample.
  Time sampled_at_ = kLongAgo;
  Duration waited_{};
  int64_t waits_ = 0;
  bool receiver_strained_ = false;
};

}  // namespace keel
