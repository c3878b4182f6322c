#include "host/api/chosen_places.h"

#include "control/sites.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

using Records = std::map<HostId, HostRecord>;

// The address book can be a minute behind.
void judge_by_listing(const Services& services, std::function<Result<>(const Records&)> judge,
                      const Callback<>& done) {
  services.leases.list(std::string(kHostKeyPrefix),
                       [judge = std::move(judge), done](const Result<std::vector<Entry>>& entries) {
                         done(entries.map(decode_hosts).and_then(judge));
                       });
}

void check_apart(const Services& services, const std::vector<HostRecord>& chosen, const Callback<>& done) {
  std::string shared_site;
  for (auto one = chosen.begin(); one != chosen.end(); ++one) {
    if (std::any_of(chosen.begin(), one, std::bind_front(same_rack, *one)))
      return done(fail(Errc::conflict, "the hosts must be on three racks, and two are on {}", one->rack));
    if (std::any_of(chosen.begin(), one, std::bind_front(same_site, *one))) shared_site = one->site;
  }
  if (shared_site.empty()) return done({});
  const auto judge = [shared_site](const Records& all) -> Result<> {
    if (!Sites(all).one_for_each_replica()) return {};
    return fail(Errc::conflict, reason::kSharedSite, "the hosts must be in three sites, and two are in {}",
                shared_site);
  };
  judge_by_listing(services, judge, done);
}

void look_up_rest(const Services& services, const std::vector<HostId>& hosts,
                  const std::vector<HostRecord>& found, const Callback<>& done) {
  if (found.size() == hosts.size()) return check_apart(services, found, done);
  services.addresses.look_up(hosts[found.size()], [=, &services](const Result<HostRecord>& host) {
    if (!host) return done(pass_on(host));
    std::vector<HostRecord> more = found;
    more.push_back(*host);
    look_up_rest(services, hosts, more, done);
  });
}

}  // namespace

void check_preferred_site(const Services& services, const std::string& site, const Callback<>& done) {
  if (site.empty()) return done({});
  if (hosts_in_site(services.addresses.records(), site)) return done({});
  judge_by_listing(
      services, [site](const Records& all) { return hosts_in_site(all, site).map([](const auto&) {}); },
      done);
}

void check_chosen_hosts(const Services& services, const std::vector<HostId>& hosts, const Callback<>& done) {
  if (hosts.size() != kReplicas || !std::ranges::all_of(hosts, limits::valid_name, &HostId::value))
    return done(fail(Errc::invalid, "hosts must name three hosts, with commas between"));
  look_up_rest(services, hosts, {}, done);
}

}  // namespace keel::host
