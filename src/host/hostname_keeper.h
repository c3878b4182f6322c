// Keeps three accounts of a hostname together: the lease store's record, this host's copy of it, and the
// terms that its VM has committed (protocol/devices/hostname_table.h). All of it is for the core thread.
#pragma once

#include "gateway/hostnames.h"
#include "host/services.h"

namespace keel::host {

// Succeeds once the VM has committed this record, or no longer exists. If the VM has a later one, this host's
// copy takes that, and the error is Errc::conflict.
void tell_vm(const Services& services, const gateway::Exposure& exposure, Callback<> done);

// Writes the lease store and then the VM. `last` is what Hostnames::read gave.
void change_hostname(const Services& services, const std::optional<gateway::Exposure>& last,
                     const gateway::Exposure& next, std::vector<Entry> conditions, Callback<> done);

class HostnameKeeper {
 public:
  explicit HostnameKeeper(const Services& services) : services_(services) {}

  // Tells the VMs of this host what no command has: one may have died half way, or have run on an older host.
  void tell_own_vms();

  // A host that reaches the lease store, for as long as this one does not.
  void set_relay(std::optional<HostId> relay) { relay_ = std::move(relay); }
  // Once it succeeds, the copy has every change of the hostname that was confirmed before the call.
  void look_up(const std::string& hostname, Callback<> done);

 private:
  using Told = std::pair<Generation, int64_t>;  // To which holder, and which edition.

  void read_by_relay(const std::string& hostname, Callback<> done);

  const Services& services_;
  std::map<std::string, Told> told_;  // By hostname.
  size_t telling_ = 0;
  std::optional<HostId> relay_;
  std::map<std::string, std::vector<Callback<>>> next_reads_;  // For each hostname that is being read.
  Lifetime lifetime_;
};

}  // namespace keel::host
