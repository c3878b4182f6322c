#pragma once

#include <utility>

#include "base/lifetime.h"
#include "protocol/ports/ports.h"

namespace keel {

// While other VMs on a host are cutting checkpoints too, lets one that holds no swap wait a moment for one
// that does. They then share packets, wake-ups and syncs, which cost far more than their bytes.
class Convoy {
 public:
  static constexpr Duration kWait = 2ms;

  explicit Convoy(Clock& clock) : clock_(clock) {}

  void send(VmId vm, bool urgent, std::function<void()> depart) {
    const Time now = clock_.now();
    if (std::exchange(last_vm_, vm) != vm) other_cut_at_ = last_cut_at_;
    last_cut_at_ = now;
    if (urgent || now - other_cut_at_ >= kWait) {
      depart();
      return leave();
    }
    waiting_.push_back(std::move(depart));
    if (std::exchange(alarm_set_, true)) return;
    clock_.set_alarm(kWait, life_.guard([this] {
      alarm_set_ = false;
      leave();
    }));
  }

 private:
  void leave() {
    for (const auto& depart : std::exchange(waiting_, {})) depart();
  }

  Clock& clock_;
  VmId last_vm_;
  Time last_cut_at_ = kLongAgo;
  Time other_cut_at_ = kLongAgo;  // By a VM other than the last.
  std::vector<std::function<void()>> waiting_;
  bool alarm_set_ = false;
  Lifetime life_;
};

}  // namespace keel
