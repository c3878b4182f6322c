// Renews the leases of all this host's VMs, with one heartbeat to each peer, and grants those of others.
#pragma once

#include "protocol/node/lives.h"
#include "protocol/node/vm.h"

namespace keel {

using Vms = std::map<VmId, std::unique_ptr<Vm>>;

class Heartbeats {
 public:
  Heartbeats(Context& context, Vms& vms, Lives& lives) : context_(context), vms_(vms), lives_(lives) {}

  bool tick();  // Whether it was time to send them.
  void on(const HostId& from, const Heartbeat& heartbeat);
  void on(const HostId& from, const HeartbeatAnswer& answer);
  std::vector<OutletReach> outlets() const;

 private:
  struct Pings {
    Time next = kLongAgo;
    Time answered = kLongAgo;  // The latest that a holder asked for.
    std::optional<Time> unanswered_since;
    Time sent_at = kLongAgo;
  };

  // Whether the message is from the newest life of its sender's host.
  bool compare_lives(const HostId& from, Life theirs, Life mine);
  static void extend_lease(Holder& holder);
  void ping(const std::string& outlet, bool asked);
  bool reaches(const std::string& outlet);
  Vm* find(VmId id) const;

  Context& context_;
  Vms& vms_;
  Lives& lives_;
  Time sent_at_ = kLongAgo;
  bool disk_prompt_ = true;
  std::map<std::string, Pings> pings_;  // By outlet.
  Lifetime life_;
};

}  // namespace keel
