// Looks up names for guests, and keeps track of the addresses that no guest may reach.
#pragma once

#include <list>

#include "host/address_book.h"
#include "net/names.h"
#include "net/timer.h"

namespace keel::host {

// The IPv4 addresses of this machine's interfaces, less those that the filter never allows anyway.
network::ClusterAddresses interface_addresses();

// For the core thread.
class HostResolver final : public Resolver {
 public:
  // `servers` are the lease store's. `background` is for what may block.
  HostResolver(Executor core, Executor background, const AddressBook& hosts, std::vector<Address> servers);

  void look_up(const std::string& name, Callback<std::vector<network::Ipv4>> done) override;
  const network::ClusterAddresses& cluster_addresses() const override { return cluster_; }

  void note_hosts();  // After the address book has changed.

 private:
  void renew();
  void note(const std::string& host);

  const Executor core_;
  const Executor background_;
  const AddressBook& hosts_;
  const std::vector<Address> servers_;
  // None is ever removed. One that a host has lost may have floated to another, as with keepalived.
  network::ClusterAddresses cluster_;
  std::set<std::string> sought_;  // The cluster's names that are being looked up.
  std::list<std::optional<NameLookup>> lookups_;
  Timer timer_;
  Lifetime life_;
};

}  // namespace keel::host
