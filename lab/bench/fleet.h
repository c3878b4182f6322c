// A run's VMs: making them before it, and examining them after it.
#pragma once

#include "bench/generator.h"
#include "bench/site.h"

namespace keel::bench {

struct Fleet {
  std::string run;  // Random, so that runs can share a cluster and a bank.
  Names names;
  Names streams;
  std::vector<VmRoute> routes;
};

using Cancelled = std::function<bool()>;

// Names them, and creates nothing.
Fleet name_fleet(const Site& site, const Workload& workload);
Result<> create_vms(const Site& site, const Workload& workload, Fleet& fleet, const Cancelled& cancelled);
// Gives each guest its plan and waits for it to fill its data.
Result<> set_up_guests(const Site& site, const Workload& workload, const Fleet& fleet, Generator& generator,
                       const Cancelled& cancelled);
// Fails, with the reason, unless each of the fleet's VMs is running and protected.
Result<> all_protected(ApiClient& api, const Fleet& fleet);
void delete_vms(const Site& site, const Fleet& fleet);

}  // namespace keel::bench
