// Which VM has which address. The cluster has one plan, which changes only by compare-and-swap.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "protocol/network/ipv4.h"
#include "protocol/records/life_record.h"

namespace keel::network {

// A call that fails changes nothing.
class AddressPlan {
 public:
  // These keep it within a quarter of what one value of etcd may hold.
  static constexpr size_t kMostVms = 4096;
  static constexpr size_t kMostRuns = 4096;

  static Result<AddressPlan> decode(std::string_view text);  // The empty text is a plan with no prefix.
  std::string encode() const;

  std::optional<Prefix> prefix() const { return prefix_; }
  Result<> set_prefix(Prefix prefix, const ClusterAddresses& cluster);

  // With nothing `wanted`, it gives an address that no VM has ever had: a peer's firewall, or a client that
  // still dials, would take the new VM for the old. An operator may name a used one, once its VM has given it
  // back. Asking again gives the same, so a command can be repeated.
  Result<Ipv4> give(VmId vm, std::optional<Ipv4> wanted, const ClusterAddresses& cluster);
  // The records decide. A VM that is not among `live` gives its address back, and one whose record has an
  // address, as after a rebuild of the lease store, has it here too. The others are mapped to 0.
  void follow(const std::map<VmId, Ipv4>& live);

  // A lease store that was rebuilt may have forgotten the addresses of deleted VMs.
  bool knows_all_used(Era present) const { return era_ == present; }
  // On an operator's word that no VM has had an address from `first` on, but for those that the plan knows.
  Result<> resume_from(Ipv4 first, Era present);

 private:
  std::optional<Ipv4> first_unused(const ClusterAddresses& cluster) const;
  bool is_used(Ipv4 address) const;
  void note_used(Ipv4 address);

  std::optional<Prefix> prefix_;
  std::map<VmId, Ipv4> addresses_;
  std::map<Ipv4, Ipv4> used_;  // Every address ever given, of any prefix, in runs from a first to a last.
  Era era_{1};
  std::string unknown_;
};

}  // namespace keel::network
