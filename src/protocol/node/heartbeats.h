// Renews the leases of all this host's VMs, with one heartbeat to each peer, and grants those of others.
#pragma once

#include "protocol/node/disk_witness.h"
#include "protocol/node/vm.h"

namespace keel {

using Vms = std::map<VmId, std::unique_ptr<Vm>>;

class Heartbeats {
 public:
  Heartbeats(Context& context, Vms& vms, DiskWitness& witness)
      : context_(context), vms_(vms), witness_(witness) {}

  bool tick();  // Whether it was time to send them.
  void on(const HostId& from, const Heartbeat& heartbeat);
  void on(const HostId& from, const HeartbeatAnswer& answer);

 private:
  void compare_marks(const HostId& from, const DiskMark& theirs, const std::vector<DiskMark>& mine);
  void check_outlet();
  Vm* find(VmId id) const;

  Context& context_;
  Vms& vms_;
  DiskWitness& witness_;
  Time sent_at_ = kLongAgo;
  bool disk_prompt_ = true;
  Time next_ping_ = kLongAgo;
  Time outlet_answered_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
