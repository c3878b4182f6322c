// Reads every page of every replica in turn, at a set rate, so that damage is found while the other
// replicas can still repair it.
#pragma once

#include "storage/stored_replica.h"

namespace keel::storage {

using StoredReplicas = std::map<VmId, StoredReplica>;

// For the core thread.
class Scrubber {
 public:
  Scrubber(Disk& disk, StoredReplicas& replicas, const Options& options);

 private:
  void wait();
  void step();
  void checked(VmId vm, const Result<std::optional<uint32_t>>& next);
  void next_replica();

  Disk& disk_;
  StoredReplicas& replicas_;
  const uint64_t bytes_per_s_;
  const std::function<void(VmId, const std::string&)> on_corrupt_;
  VmId vm_;
  size_t space_ = 0;
  uint32_t page_ = 0;
};

}  // namespace keel::storage
