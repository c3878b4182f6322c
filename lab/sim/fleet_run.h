// A whole fleet, placed by its controller, that loses a rack or a site together with the lease store's
// leader.
#pragma once

#include "sim/simulation.h"

namespace keel::sim {

struct FleetPlan {
  size_t hosts = 200;
  size_t racks = 10;
  size_t sites = 0;  // With any, it loses one of those.
  size_t vms_per_host = 20;
  uint64_t seed = 1;
};

struct Spread {
  double median = 0;
  double most = 0;
};

// Across the hosts that are up, leaving out the controller. All but `peers` are for each second.
struct HostLoad {
  Spread peers;
  Spread heartbeats;
  Spread messages;
  Spread lease_calls;
  double controller_messages = 0;
  double controller_lease_calls = 0;
};

struct FleetReport {
  std::string failure;
  HostLoad steady;
  HostLoad during_loss;
  size_t failed_over = 0;
  Spread outage_ms;  // From the loss to the answer to a request sent at that instant.
  uint64_t claims_won = 0;
  size_t on_two_racks = 0;  // VMs that have no stand-in for a lost member 3 s after the loss.
  uint64_t claims_lost = 0;

  std::string text() const;
};

FleetReport run_fleet(const FleetPlan& plan);

}  // namespace keel::sim
