// What the filter of guests' packets needs to know of the hosts' network.
#pragma once

#include <string>
#include <vector>

#include "protocol/network/ipv4.h"

namespace keel {

class Resolver {
 public:
  virtual ~Resolver() = default;

  // It answers once, however late.
  virtual void look_up(const std::string& name, Callback<std::vector<network::Ipv4>> done) = 0;
  // They change as hosts come and go.
  virtual const network::ClusterAddresses& cluster_addresses() const = 0;
};

}  // namespace keel
