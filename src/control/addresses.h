// VMs' addresses. A VM keeps its own until it is deleted. The plan (protocol/network/address_plan.h) gives
// one first, so that no two VMs get the same, and only then does the VM's record have it.
#pragma once

#include "control/control.h"
#include "protocol/network/address_plan.h"

namespace keel {

inline constexpr const char* kAddressPlanKey = "/keel/addresses";

struct NetworkView {
  network::AddressPlan plan;
  std::vector<VmRecord> vms;  // Those that have rules or an address.
};

// On the Node's thread. Each operation is safe to repeat. `wanted` is nothing for an address never used.
class Addresses {
 public:
  Addresses(Node& node, const Resolver& resolver) : node_(node), resolver_(resolver) {}

  void read(const Callback<NetworkView>& done) const;
  void set_prefix(network::Prefix prefix, std::optional<network::Ipv4> auto_from,
                  const Callback<NetworkView>& done, const Wanted& still_wanted) const;
  // What a new VM would get at present. It changes nothing.
  void try_out(std::optional<network::Ipv4> wanted, const Callback<network::Ipv4>& done) const;
  void give(VmId vm, std::optional<network::Ipv4> wanted, const Callback<network::Ipv4>& done) const;

 private:
  using Change = std::function<Result<>(network::AddressPlan&)>;
  using Use = std::function<void(const Entry& stored, Result<NetworkView>)>;

  void load(const Use& use) const;
  void change_plan(const Change& change, const Callback<NetworkView>& done, int tries) const;
  Result<network::Ipv4> choose(network::AddressPlan& plan, VmId vm,
                               std::optional<network::Ipv4> wanted) const;

  // It has no state of its own, so callbacks keep a copy.
  Node& node_;
  const Resolver& resolver_;
};

}  // namespace keel
