#include "control/sites.h"

#include "protocol/limits.h"
#include "protocol/records/record.h"
#include "protocol/wire/reasons.h"

namespace keel {

bool same_rack(const HostRecord& one, const HostRecord& other) {
  return one.rack == other.rack && (one.site == other.site || one.site.empty() || other.site.empty());
}

bool same_site(const HostRecord& one, const HostRecord& other) {
  return !one.site.empty() && one.site == other.site;
}

std::string full_rack_name(const HostRecord& host) {
  return host.site.empty() ? host.rack : host.site + "/" + host.rack;
}

Sites::Sites(const std::map<HostId, HostRecord>& hosts) {
  for (const auto& [name, host] : hosts) add(host);
}

void Sites::add(const HostRecord& host) {
  if (!host.site.empty() && !host.site_lost) standing_.insert(host.site);
}

bool Sites::one_for_each_replica() const { return standing_.size() >= kReplicas; }

std::string Sites::domain_of(const HostRecord& host) const {
  return one_for_each_replica() && !host.site.empty() ? host.site + "/" : full_rack_name(host);
}

bool Sites::far_enough_apart(const HostRecord& one, const HostRecord& other) const {
  return !same_rack(one, other) && !(one_for_each_replica() && same_site(one, other));
}

std::map<HostId, HostRecord> decode_hosts(const std::vector<Entry>& entries) {
  std::map<HostId, HostRecord> hosts;
  for (const Entry& entry : entries) {
    if (const Result<HostRecord> host = decode_host(entry)) hosts[host->name] = *host;
  }
  return hosts;
}

Result<std::vector<HostId>> hosts_in_site(const std::map<HostId, HostRecord>& hosts,
                                          const std::string& site) {
  if (!limits::valid_name(site)) return fail(Errc::invalid, "a site's name is {}", limits::kNameRule);
  std::vector<HostId> names;
  for (const auto& [name, host] : hosts) {
    if (host.site == site) names.push_back(name);
  }
  if (names.empty()) return fail(Errc::not_found, reason::kNoSuchSite, "no host is in a site named {}", site);
  return names;
}

}  // namespace keel
