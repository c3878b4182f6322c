// Declaring that hosts, or whole sites, will never return, which lets VMs that wait for them go on.
#pragma once

#include "control/fleet_reader.h"

namespace keel {

// What follows from the loss of some hosts.
struct LossPlan {
  std::vector<HostId> hosts;
  std::vector<HostId> declared;  // Those of `hosts` that are already declared lost.
  // The newest revision of their life records. A host that starts or stops writes a later one.
  Revision as_of = 0;
  std::vector<std::string> waiting;    // VMs that are paused, and whose other two replicas answer.
  std::vector<std::string> no_quorum;  // VMs that are paused, and have fewer replicas than that.
  size_t replicas = 0;                 // That are to be made anew on other hosts.
  std::set<std::string> sites_left;    // If a site is lost.
};

// Errc::conflict if a host answers or is still heard by another. `fleet` has asked them and their peers.
Result<> check_silent(const Fleet& fleet, const std::vector<HostId>& hosts);
// Fills in all but `declared`, `as_of` and `sites_left`.
LossPlan plan_loss(const Fleet& fleet, const std::vector<HostId>& hosts);
// From a listing of life records.
std::set<HostId> lost_hosts(const std::vector<Entry>& lives);

class LostHosts {
 public:
  LostHosts(LeaseStore& leases, FleetReader& reader) : leases_(leases), reader_(reader) {}

  // Changes nothing.
  void plan(std::vector<HostId> hosts, Callback<LossPlan> done);
  // `as_of` comes from the plan that the operator accepted, so that a late repeat of the request cannot
  // declare a host lost that has been back since.
  void declare(std::vector<HostId> hosts, Revision as_of, Callback<LossPlan> done);
  // The same for all of a site's hosts. The site then no longer stands (control/sites.h).
  void plan_site(const std::string& site, Callback<LossPlan> done);
  void declare_site(const std::string& site, Revision as_of, Callback<LossPlan> done);

 private:
  struct Inquiry;

  void find_hosts(const std::shared_ptr<Inquiry>& inquiry);
  void begin(const std::shared_ptr<Inquiry>& inquiry);
  void listen(const std::shared_ptr<Inquiry>& inquiry, int surveys);
  void write_next(const std::shared_ptr<Inquiry>& inquiry);
  void mark_site(const std::shared_ptr<Inquiry>& inquiry, size_t marked);

  LeaseStore& leases_;
  FleetReader& reader_;
  Lifetime lifetime_;
};

}  // namespace keel
