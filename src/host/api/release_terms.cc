#include "host/api/release_terms.h"

#include "gateway/hostnames.h"
#include "gateway/strictest_terms.h"
#include "host/hostname_keeper.h"
#include "net/run_after.h"

namespace keel::host {
namespace {

using gateway::Exposure;
using gateway::Terms;
using Names = std::vector<std::string>;

// An authority is large, so hostnames that have the same terms share them.
struct Group {
  Json settings;
  Names hostnames;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Group, settings, hostnames)

std::vector<Exposure> exposures_of(const Services& services, VmId vm) {
  std::vector<Exposure> own;
  const gateway::Hostnames::Snapshot records = services.hostnames.snapshot();
  for (const auto& [hostname, record] : *records) {
    if (record->exposure.vm_id == vm && record->exposure.exposed) own.push_back(record->exposure);
  }
  return own;
}

// An import can bring any text at all.
std::vector<Group> groups_in(const std::string& kept) try {
  return Json::parse(kept).get<std::vector<Group>>();
} catch (const Json::exception&) {
  return {};
}

// An authority that has replaced the release's own is the operator's later word, and so are headers past the
// limit.
Terms suiting(const Terms& present, const Json& settings) {
  Terms kept = gateway::change_terms({}, settings).value_or(Terms{});
  if (!gateway::strictest_of(present, {.client_ca = kept.client_ca})) kept.client_ca.clear();
  if (!gateway::strictest_of(present, kept)) kept.credential_headers = present.credential_headers;
  return gateway::strictest_of(present, kept).value_or(present);
}

// A hostname that the release never had must suit all that it did have.
Terms tightened(const Exposure& exposure, const std::vector<Group>& groups) {
  const auto own = std::ranges::find_if(
      groups, [&](const Group& group) { return std::ranges::count(group.hostnames, exposure.hostname) > 0; });
  if (own != groups.end()) return suiting(exposure.terms, own->settings);
  Terms terms = exposure.terms;
  if (groups.empty()) terms.no_effect_statuses.clear();
  for (const Group& group : groups) terms = suiting(terms, group.settings);
  return terms;
}

void tighten_each(const Services& services, std::vector<Exposure> left, const std::vector<Group>& groups,
                  Names changed, const Callback<Names>& done) {
  for (; !left.empty(); left.pop_back()) {
    const Exposure last = left.back();
    Exposure next = last;
    next.terms = tightened(last, groups);
    if (next.terms == last.terms) continue;
    next.longest_lifetime_s = std::max(next.longest_lifetime_s, next.terms.key_lifetime_s);
    changed.push_back(last.hostname);
    left.pop_back();
    return change_hostname(services, last, next, {}, [=, &services](const Result<>& stored) {
      stored ? tighten_each(services, left, groups, changed, done) : done(pass_on(stored));
    });
  }
  // Below the tenth level, no VM refuses a gateway that has yet to poll.
  run_after(services.core, changed.empty() ? Duration{} : gateway::Hostnames::kPollEvery * 5 / 4,
            [changed, done] { done(changed); });
}

}  // namespace

std::string terms_to_keep(const Services& services, VmId vm) {
  std::vector<Group> groups;
  for (const Exposure& exposure : exposures_of(services, vm)) {
    const Json settings = gateway::to_json(exposure.terms);
    auto group = std::ranges::find_if(groups, [&](const Group& each) { return each.settings == settings; });
    if (group == groups.end()) group = groups.insert(group, Group{settings, {}});
    group->hostnames.push_back(exposure.hostname);
  }
  return to_text(groups);
}

void tighten_for(const Services& services, VmId vm, const std::string& kept, const Callback<Names>& done) {
  if (kept.empty()) return done(Names{});
  // Without the lease store, a VM whose hostnames need no change can still go back.
  services.hostnames.refresh([&services, vm, groups = groups_in(kept), done](const Result<>&) {
    tighten_each(services, exposures_of(services, vm), groups, {}, done);
  });
}

}  // namespace keel::host
