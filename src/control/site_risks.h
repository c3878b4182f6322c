// What the loss of each site would do to a cluster, for `keel status` and `keel doctor`. No I/O.
#pragma once

#include "control/sites.h"
#include "protocol/records/record.h"

namespace keel {

struct LeaseMemberPlace {
  std::string site;  // Empty if the configuration does not say.
  bool answers = false;
};

struct SiteRisk {
  std::string name;
  bool lost = false;  // As an operator has declared.
  size_t hosts = 0;
  size_t hosts_up = 0;
  size_t primaries = 0;
  size_t lease_members = 0;
  // Without this site, as things stand.
  std::vector<std::string> would_pause;
  std::optional<bool> would_stop_lease_store;  // Nothing if some member's site is unknown.
};

struct SiteRisks {
  std::vector<SiteRisk> sites;
  // A sentence for each reason why the cluster might not outlast the loss of any one site.
  std::vector<std::string> warnings;
};

// Hosts that are `down` do not answer. Those that are `unfit` do, but their replicas have no vote.
SiteRisks assess_sites(const std::map<HostId, HostRecord>& hosts, const std::set<HostId>& down,
                       std::set<HostId> unfit, const std::vector<VmRecord>& vms,
                       const std::vector<LeaseMemberPlace>& lease_members);

}  // namespace keel
