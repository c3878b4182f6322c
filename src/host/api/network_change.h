// What a request wants of a VM's network rules: the parameters `listen`, `connect` and `address`.
#pragma once

#include "host/api/exchange.h"
#include "host/services.h"

namespace keel::host {

// What is not given stays as it is.
struct NetworkChange {
  std::optional<std::vector<std::string>> listen;
  std::optional<std::vector<std::string>> connect;
  bool wants_address = false;
  std::optional<network::Ipv4> address;  // Nothing for "auto".

  static Result<NetworkChange> read(const Exchange& exchange);
  Result<network::Rules> applied_to(const network::Rules& old) const;  // They keep their old address.
};

// The rest are for the core thread.

// For a VM whose program has this environment. It changes nothing, and so comes before an address is used up.
void check_network(const Services& services, const NetworkChange& change, const network::Rules& old,
                   const Environment& environment, const Callback<>& done);
// With `starts` it also starts the VM, if this gives it its address.
void change_network(const Services& services, const Exchange& exchange, const NetworkChange& change,
                    const VmRecord& vm, bool starts, const Callback<VmRecord>& done);

}  // namespace keel::host
