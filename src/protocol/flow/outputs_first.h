// An output passes other VMs' bulk, but never that of its own VM. So a guest that is cut mostly for its
// outputs keeps less bulk under way than others do, and leaves gaps in it while its outputs are late. See
// journal/decisions/replication/writers-that-pay.md.
#pragma once

#include <bitset>

#include "protocol/flow/quickest.h"

namespace keel::flow {

class OutputsFirst {
 public:
  void cut(bool has_output);
  void output_committed(Time cut_at, Time now);

  // For Window::epoch_bytes. Large epochs save nothing if the guest is cut often in any case.
  uint64_t cheap_epoch() const { return applies() ? kLeastBytes : kCheapEpoch; }
  bool holds_bulk(Time now) const { return applies() && now < gap_ends_; }

 private:
  bool applies() const { return 4 * had_output_.count() >= 3 * had_output_.size(); }

  std::bitset<16> had_output_;  // The latest checkpoints.
  Quickest quickest_;           // Of its commits.
  Time gap_ends_ = kLongAgo;
};

}  // namespace keel::flow
