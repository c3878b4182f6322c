// An output passes other VMs' bulk, but never that of its own VM. So a guest that is cut mostly for its
// outputs keeps less bulk under way than others do, and leaves gaps in it while its outputs are late. See
// journal/decisions/replication/writers-that-pay.md.
#pragma once

#include <bitset>

#include "protocol/flow/quickest.h"

namespace keel::flow {

class OutputsFirst {
 public:
  // A guest that has just come to this host is taken for a payer.
  explicit OutputsFirst(Time now) : paid_at_(now) {}

  void cut(bool has_output, Time now);
  void output_committed(Time cut_at, Time now);

  // It has lately had an output, so it is likely to have more.
  bool pays(Time now) const;
  // For Window::epoch_bytes. Large epochs save nothing if the guest is cut often in any case.
  uint64_t cheap_epoch(Time now) const { return applies(now) ? kLeastBytes : kCheapEpoch; }
  bool holds_bulk(Time now) const { return applies(now) && now < gap_ends_; }

 private:
  bool applies(Time now) const;

  std::bitset<16> had_output_;  // The latest checkpoints.
  Time paid_at_;
  Time burst_at_ = kLongAgo;  // When most of those last had outputs.
  Quickest quickest_;         // Of its commits.
  Time gap_ends_ = kLongAgo;
};

}  // namespace keel::flow
