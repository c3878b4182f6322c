#include "control/site_risks.h"

#include <algorithm>
#include <span>

namespace keel {
namespace {

std::string first_few(const std::vector<std::string>& names) {
  constexpr size_t kShown = 3;
  const std::span shown(names.data(), std::min(names.size(), kShown));
  const size_t more = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

// `sites` has that of each voter that works. One of no known site might be lost with any.
bool needs_for_majority(const std::vector<std::string_view>& sites, size_t voters, std::string_view site) {
  const size_t left =
      std::ranges::count_if(sites, [&](std::string_view other) { return !other.empty() && other != site; });
  return 2 * left <= voters && left < sites.size();
}

void assess_vm(const VmRecord& vm, const std::map<HostId, HostRecord>& hosts, const std::set<HostId>& down,
               std::vector<SiteRisk>& sites) {
  std::vector<std::string_view> working;
  for (const Member& member : vm.members) {
    const auto host = hosts.find(member.host);
    if (host != hosts.end() && !member.out && !down.contains(member.host))
      working.emplace_back(host->second.site);
  }
  const auto holder = hosts.find(vm.holder);
  for (SiteRisk& site : sites) {
    if (holder != hosts.end() && holder->second.site == site.name) ++site.primaries;
    if (vm.members.size() == kReplicas && needs_for_majority(working, kReplicas, site.name))
      site.would_pause.push_back(vm.name);
  }
}

void assess_lease_store(const std::vector<LeaseMemberPlace>& members, std::vector<SiteRisk>& sites) {
  if (members.empty() || std::ranges::count(members, "", &LeaseMemberPlace::site) > 0) return;
  std::vector<std::string_view> working;
  for (const LeaseMemberPlace& member : members) {
    if (member.answers) working.emplace_back(member.site);
  }
  for (SiteRisk& site : sites) {
    site.lease_members = std::ranges::count(members, site.name, &LeaseMemberPlace::site);
    site.would_stop_lease_store = needs_for_majority(working, members.size(), site.name);
  }
}

std::vector<std::string> warnings_of(const std::vector<SiteRisk>& sites,
                                     const std::map<HostId, HostRecord>& hosts) {
  if (const Sites named(hosts); !named.one_for_each_replica()) {
    constexpr std::array kCounts{"no site is named", "only one site stands", "only two sites stand"};
    return {fmt::format(
        "{}, and no majority outlasts the loss of each with fewer than three: keep backups elsewhere, as "
        "backups.md shows",
        kCounts.at(named.standing().size()))};
  }
  std::vector<std::string> warnings;
  std::vector<std::string> unplaced;
  for (const auto& [name, host] : hosts) {
    if (host.site.empty()) unplaced.push_back(name.value);
  }
  if (!unplaced.empty()) warnings.push_back("these hosts name no site: " + first_few(unplaced));
  if (!sites.front().would_stop_lease_store.has_value())
    warnings.emplace_back("the sites of the lease store's members are unknown: set lease_store.sites");
  for (const SiteRisk& site : sites) {
    if (site.hosts_up == 0 && !site.lost)
      warnings.push_back(
          fmt::format("{0} is down: if it will not return, run `keel site lost {0}`", site.name));
    if (site.would_stop_lease_store.value_or(false))
      warnings.push_back(fmt::format("the loss of {} would stop the lease store", site.name));
    if (!site.would_pause.empty())
      warnings.push_back(
          fmt::format("the loss of {} would pause {}", site.name, first_few(site.would_pause)));
  }
  return warnings;
}

}  // namespace

SiteRisks assess_sites(const std::map<HostId, HostRecord>& hosts, const std::set<HostId>& down,
                       std::set<HostId> unfit, const std::vector<VmRecord>& vms,
                       const std::vector<LeaseMemberPlace>& lease_members) {
  std::map<std::string, SiteRisk> by_name;
  for (const auto& [name, host] : hosts) {
    if (host.site.empty()) continue;
    SiteRisk& site = by_name.try_emplace(host.site, SiteRisk{.name = host.site, .lost = true}).first->second;
    site.lost = site.lost && host.site_lost;
    ++site.hosts;
    if (!down.contains(name)) ++site.hosts_up;
  }
  SiteRisks risks;
  for (auto& [name, site] : by_name) risks.sites.push_back(std::move(site));
  unfit.insert(down.begin(), down.end());
  for (const VmRecord& vm : vms) {
    if (!vm.goal.deleted) assess_vm(vm, hosts, unfit, risks.sites);
  }
  assess_lease_store(lease_members, risks.sites);
  risks.warnings = warnings_of(risks.sites, hosts);
  return risks;
}

}  // namespace keel
