// Checks that backups keep up during a run, or its figures would say nothing of what they cost.
#pragma once

#include <thread>

#include "bench/site.h"

namespace keel::bench {

// Until each of so many VMs has a backup that is not late.
Result<> await_backups(const Site& site, size_t vms, const std::function<bool()>& cancelled);

class BackupWatch {
 public:
  explicit BackupWatch(const Site& site);

  void finish(History& history);  // A lag above the promised one is a mishap.

 private:
  double longest_lag_s_ = 0;
  bool was_late_ = false;
  std::jthread thread_;
};

}  // namespace keel::bench
