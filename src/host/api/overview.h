// Gathers the state of the cluster, or of one VM, within a second, whatever is down.
#pragma once

#include "host/api/exchange.h"
#include "host/api/views.h"
#include "host/services.h"

namespace keel::host {

// Lets callers share a gathering, so that however many ask, the lease store has few lists to make and claims
// do not wait behind them. Each caller gets one that began after it asked. For the core thread.
class Gatherings {
 public:
  struct Caller {
    Exchange exchange;
    std::function<void(const Overview&)> done;
  };

  explicit Gatherings(const Executor& core) : next_(core) {}

  void join(const Services& services, Caller caller, bool about_store);

 private:
  void begin(const Services& services);

  std::vector<Caller> waiting_;
  bool about_store_ = false;
  size_t under_way_ = 0;
  Timer next_;
};

// Each starts on the core thread, and calls `done` on the worker. A host that was removed from the cluster
// would see all others as down, so it refuses the exchange instead.
void gather_cluster(const Services& services, const Exchange& exchange,
                    std::function<void(const Overview&)> done);
// The same with the lease store's members and the controller.
void gather_status(const Services& services, const Exchange& exchange,
                   std::function<void(const Overview&)> done);
// Of the VM in the path. Asks only its own hosts, or all if its record cannot be read.
void gather_vm(const Services& services, const Exchange& exchange, std::function<void(const Overview&)> done);

}  // namespace keel::host
