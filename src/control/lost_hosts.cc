#include "control/lost_hosts.h"

#include <algorithm>

#include "protocol/records/life_record.h"

namespace keel {
namespace {

// A busy host can miss one survey, and the peers of one that has just died take a second to give it up.
constexpr int kLeastSurveys = 3;
constexpr int kMostSurveys = 10;

// What the VM's other hosts say of `host`.
Result<> check_unheard(const Fleet& fleet, const VmRecord& vm, const HostId& host) {
  const auto heard_by = [&](const HostId& other) {
    return fail(Errc::conflict, "{} is not lost: {} still hears it", host, other);
  };
  if (const VmStatus* status = fleet.status(vm)) {
    const auto follower = std::ranges::find(status->replicas, host, &FollowerStatus::host);
    if (follower == status->replicas.end() || follower->state == ReplicaState::unreachable) return {};
    return heard_by(vm.holder);
  }
  for (const Member& member : vm.members) {
    const ReplicaStatus* replica = fleet.replica(vm, member);
    if (replica == nullptr || !replica->waiting.empty()) continue;
    if (vm.holder == host) return heard_by(member.host);
    if (const FleetHost* holder = fleet.host(vm.holder); holder != nullptr && holder->report) return {};
    return fail(Errc::conflict,
                "{} may still hear {}, and is running but does not answer this host; ask another", vm.holder,
                host);
  }
  return {};
}

tl::unexpected<Error> has_run(const HostId& host) {
  return fail(Errc::conflict, "{} has run since the plan was made; look again", host);
}

}  // namespace

Result<> check_silent(const Fleet& fleet, const std::vector<HostId>& hosts) {
  for (const HostId& name : hosts) {
    if (const FleetHost* host = fleet.host(name); host != nullptr && host->report)
      return fail(Errc::conflict, "{} is not lost: it answers", name);
    for (const auto& vm : fleet.vms) {
      if (vm->goal.deleted || !vm->involves(name)) continue;
      if (Result<> unheard = check_unheard(fleet, *vm, name); !unheard) return unheard;
    }
  }
  return {};
}

LossPlan plan_loss(const Fleet& fleet, const std::vector<HostId>& hosts) {
  LossPlan plan{.hosts = hosts};
  const auto named = [&](const Member& member) { return std::ranges::count(hosts, member.host) > 0; };
  for (const auto& vm : fleet.vms) {
    const size_t there = vm->goal.deleted ? 0 : std::ranges::count_if(vm->members, named);
    plan.replicas += there;
    const VmStatus* status = there == 0 ? nullptr : fleet.status(*vm);
    if (there == 0 || (status != nullptr && status->state != VmState::paused)) continue;
    const size_t whole = std::ranges::count_if(vm->members, [&](const Member& member) {
      const ReplicaStatus* replica = fleet.replica(*vm, member);
      return replica != nullptr && !replica->copying;
    });
    (2 * whole > vm->members.size() ? plan.waiting : plan.no_quorum).push_back(vm->name);
  }
  return plan;
}

std::set<HostId> lost_hosts(const std::vector<Entry>& lives) {
  std::set<HostId> lost;
  for (const Entry& entry : lives) {
    if (const Result<LifeRecord> life = decode_life(entry); life && life->lost)
      lost.insert({entry.key.substr(kLifeKeyPrefix.size())});
  }
  return lost;
}

struct LostHosts::Inquiry {
  std::vector<HostId> hosts;
  std::optional<Revision> accepted;
  Callback<LossPlan> done;
  std::string site;  // If `hosts` are all of one.
  std::map<HostId, LifeRecord> to_declare;
  LossPlan plan;
};

void LostHosts::plan(std::vector<HostId> hosts, Callback<LossPlan> done) {
  begin(std::make_shared<Inquiry>(Inquiry{std::move(hosts), std::nullopt, std::move(done)}));
}

void LostHosts::declare(std::vector<HostId> hosts, Revision as_of, Callback<LossPlan> done) {
  begin(std::make_shared<Inquiry>(Inquiry{std::move(hosts), as_of, std::move(done)}));
}

void LostHosts::plan_site(const std::string& site, Callback<LossPlan> done) {
  find_hosts(std::make_shared<Inquiry>(Inquiry{{}, std::nullopt, std::move(done), site}));
}

void LostHosts::declare_site(const std::string& site, Revision as_of, Callback<LossPlan> done) {
  find_hosts(std::make_shared<Inquiry>(Inquiry{{}, as_of, std::move(done), site}));
}

void LostHosts::find_hosts(const std::shared_ptr<Inquiry>& inquiry) {
  const auto listed = [this, inquiry](const Result<std::vector<Entry>>& entries) {
    if (!entries) return inquiry->done(pass_on(entries));
    auto hosts = hosts_in_site(decode_hosts(*entries), inquiry->site);
    if (!hosts) return inquiry->done(pass_on(hosts));
    inquiry->hosts = std::move(*hosts);
    begin(inquiry);
  };
  leases_.list(std::string(kHostKeyPrefix), lifetime_.guard(listed));
}

// The lives are read before the surveys, so a host that starts too late to answer those fails the swap.
void LostHosts::begin(const std::shared_ptr<Inquiry>& inquiry) {
  std::vector<HostId>& hosts = inquiry->hosts;
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  const auto listed = [this, inquiry](const Result<std::vector<Entry>>& entries) {
    if (!entries) return inquiry->done(pass_on(entries));
    for (const HostId& host : inquiry->hosts) {
      const auto entry = std::ranges::find(*entries, life_key(host), &Entry::key);
      const Result<LifeRecord> life = decode_life(entry == entries->end() ? Entry{} : *entry);
      if (!life) return inquiry->done(pass_on(life));
      if (!life->lost) inquiry->to_declare[host] = *life;
    }
    listen(inquiry, 1);
  };
  leases_.list(std::string(kLifeKeyPrefix), lifetime_.guard(listed));
}

void LostHosts::listen(const std::shared_ptr<Inquiry>& inquiry, int surveys) {
  const auto judge = [this, inquiry, surveys](const Result<FleetView>& view) {
    if (!view) return inquiry->done(pass_on(view));
    const Fleet& fleet = **view;
    bool answers = false;
    for (const HostId& name : inquiry->hosts) {
      const FleetHost* host = fleet.host(name);
      const auto has_part = [&](const auto& vm) { return vm->involves(name); };
      if (host == nullptr && std::ranges::none_of(fleet.vms, has_part))
        return inquiry->done(fail(Errc::not_found, "there is no host named {}", name));
      answers = answers || (host != nullptr && host->report);
    }
    const Result<> silent = check_silent(fleet, inquiry->hosts);
    if (!answers && surveys < (silent ? kLeastSurveys : kMostSurveys)) return listen(inquiry, surveys + 1);
    if (!silent) return inquiry->done(pass_on(silent));

    LossPlan& plan = inquiry->plan = plan_loss(fleet, inquiry->hosts);
    if (!inquiry->site.empty()) plan.sites_left = fleet.sites().standing();
    plan.sites_left.erase(inquiry->site);
    for (const HostId& host : plan.hosts) {
      const auto life = inquiry->to_declare.find(host);
      if (life == inquiry->to_declare.end()) {
        plan.declared.push_back(host);
        continue;
      }
      plan.as_of = std::max(plan.as_of, life->second.first_revision());
      if (inquiry->accepted && plan.as_of > *inquiry->accepted) return inquiry->done(has_run(host));
    }
    inquiry->accepted ? write_next(inquiry) : inquiry->done(plan);
  };
  reader_.read(with_peers(inquiry->hosts), lifetime_.guard(judge));
}

void LostHosts::write_next(const std::shared_ptr<Inquiry>& inquiry) {
  if (inquiry->to_declare.empty()) return mark_site(inquiry, 0);
  const auto next = inquiry->to_declare.extract(inquiry->to_declare.begin());
  const auto written = [this, inquiry, host = next.key(),
                        life = next.mapped().life](const Result<Swapped>& swapped) {
    if (!swapped) return inquiry->done(fail(Errc::unknown, "{}", swapped.error().message));
    const Result<LifeRecord> now = decode_life(swapped->now);
    if (!now || (!now->lost && now->life != life)) return inquiry->done(has_run(host));
    // Another attempt of the same request may have written it. A host that is cut from all others may still
    // reach the lease store, and then its latest record is the one to keep.
    if (now->lost) {
      inquiry->plan.declared.push_back(host);
    } else {
      inquiry->to_declare[host] = *now;
    }
    write_next(inquiry);
  };
  leases_.swap(life_key(next.key()), next.mapped().revision, encode_life(next.mapped().declared_lost()),
               lifetime_.guard(written));
}

// The site stands until the last of its hosts has the mark, so a declaration that is cut short does no harm.
void LostHosts::mark_site(const std::shared_ptr<Inquiry>& inquiry, size_t marked) {
  if (inquiry->site.empty() || marked == inquiry->hosts.size()) return inquiry->done(inquiry->plan);
  const auto mark = [site = inquiry->site](HostRecord& record) -> Result<> {
    if (record.site == site) record.site_lost = true;
    return {};
  };
  const auto written = [this, inquiry, marked](const Result<HostRecord>& record) {
    if (!record) return inquiry->done(fail(Errc::unknown, "{}", record.error().message));
    mark_site(inquiry, marked + 1);
  };
  change_host(leases_, inquiry->hosts[marked], mark, lifetime_.guard(written));
}

}  // namespace keel
