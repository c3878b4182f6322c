#pragma once

#include <map>
#include <utility>

#include "base/lifetime.h"
#include "protocol/ports/ports.h"

namespace keel {

// While several VMs on a host are cutting checkpoints, lets one that no swap needs at some replica wait a
// moment for others that are going to the same host. They then share packets, wake-ups and syncs, which cost
// far more than their bytes.
class Convoy {
 public:
  static constexpr Duration kWait = 2ms;

  explicit Convoy(Clock& clock) : clock_(clock) {}

  // Notes a checkpoint, and says whether it is likely to find company.
  bool has_company(VmId vm) {
    const Time now = clock_.now();
    if (std::exchange(last_vm_, vm) != vm) other_cut_at_ = last_cut_at_;
    last_cut_at_ = now;
    return now - other_cut_at_ < kWait;
  }

  void wait(const HostId& to, std::function<void()> depart) {
    waiting_[to].push_back(std::move(depart));
    if (std::exchange(alarm_set_, true)) return;
    clock_.set_alarm(kWait, life_.guard([this] {
      alarm_set_ = false;
      while (!waiting_.empty()) leave(HostId(waiting_.begin()->first));
    }));
  }

  // Something has just been sent there.
  void leave(const HostId& to) {
    const auto group = waiting_.extract(to);
    if (!group) return;
    for (const auto& depart : group.mapped()) depart();
  }

 private:
  Clock& clock_;
  VmId last_vm_;
  Time last_cut_at_ = kLongAgo;
  Time other_cut_at_ = kLongAgo;  // By a VM other than the last.
  std::map<HostId, std::vector<std::function<void()>>> waiting_;
  bool alarm_set_ = false;
  Lifetime life_;
};

}  // namespace keel
