#include "control/original.h"

#include "protocol/records/life_record.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;
constexpr uint64_t kLessThanARebuild = 10'000;  // Generations: a rebuild of the lease store leaps further.

// The original has had no forced recovery after this generation.
Generation last_recovery(const VmRecord& record, const device::Origin& origin) {
  // A later VM of its name began above all of its generations.
  if (record.id != origin.id) return {record.generation.value - 1};
  // A rebuilt record may have forgotten one.
  return rebuilt_between(origin.generation, record.generation) ? record.generation : record.forced;
}

void take_status(const VmStatus& vm, Original& original) {
  if (vm.has_fault) return;  // It may yet be started.
  if (vm.state == VmState::halted && vm.committed == vm.last) original.fate = Original::Fate::ended;
  for (const StreamStatus& stream : vm.streams) {
    if (stream.checked) original.senders[stream.outlet] = vm.generation;
  }
  original.no_calls_since = vm.no_calls_since;
  if (!vm.program || !vm.restarting.empty()) return;
  // Calls can outlast the program that had their outlet.
  const OutletNames outlets = http_outlets_in(vm.program->environment);
  if (!outlets.empty() || vm.open_calls == 0) original.call_outlets = outlets;
}

void ask_holder(Node& node, const VmRecord& record, Callback<Original> done) {
  const auto answered = [record, done = std::move(done)](const std::map<HostId, HostReport>& reports) {
    Original original{.fate = Original::Fate::present, .has_rules = !record.goal.network.empty()};
    for (const auto& [host, report] : reports) {
      for (const VmStatus& vm : report.vms) {
        if (vm.id == record.id && vm.generation == record.generation) take_status(vm, original);
      }
    }
    done(std::move(original));
  };
  node.survey({record.holder}, record.name, kSurveyWait, answered);
}

void ask_hosts(Node& node, const VmRecord& record, VmId id, const Callback<Original>& done) {
  // The name was given to another VM only after the burial.
  if (record.id != id)
    return done(Original{.fate = record.shows_deleted(id) ? Original::Fate::ended : Original::Fate::unknown});
  if (!record.goal.deleted) return ask_holder(node, record, done);
  node.await_burial(record, [hosts = record.hosts(), done](const Result<>& buried) {
    done(buried ? Original{.fate = Original::Fate::ended}
                : Original{.fate = Original::Fate::cut_off, .hosts = hosts});
  });
}

// What its present hosts say is not true of a history that a forced recovery gave up.
void allow_for_given_up(const std::vector<HostId>& hosts, Original& original) {
  if (hosts.empty()) return;
  if (original.fate == Original::Fate::ended) original.fate = Original::Fate::cut_off;
  original.hosts.insert(original.hosts.end(), hosts.begin(), hosts.end());
  original.call_outlets.reset();
  original.no_calls_since.reset();
}

bool is_lost(const HostId& host, const std::vector<Entry>& lives) {
  const auto life = std::ranges::find(lives, life_key(host), &Entry::key);
  return life != lives.end() && decode_life(*life).value_or(LifeRecord{}).lost;
}

// Any later holder finds the word in the record that it claims. So only the present one matters, and an
// earlier one that still has a quorum.
Unaware unaware_of(const VmRecord& replaced, const std::map<HostId, HostReport>& reports,
                   const std::vector<Entry>& lives) {
  const auto is_open = [&](const VmStatus& vm) {
    // A holder of 0.7.0 does not say, and closes all but TCP.
    return vm.id == replaced.id &&
           !vm.is_replaced.value_or(vm.state != VmState::running || replaced.goal.network.empty());
  };
  const auto holder = reports.find(replaced.holder);
  if (holder != reports.end() && std::ranges::any_of(holder->second.vms, is_open))
    return {.holder_answers = true, .hosts = {replaced.holder}};
  const auto follows_an_earlier = [&](const ReplicaStatus& replica) {
    return replica.vm == replaced.id && replica.promised < replaced.generation;
  };
  std::vector<HostId> hosts = replaced.hosts();
  std::erase_if(hosts, [&](const HostId& host) {
    return reports.contains(host) ? std::ranges::none_of(reports.at(host).replicas, follows_an_earlier)
                                  : is_lost(host, lives);
  });
  const bool holder_is_silent = holder == reports.end() && !is_lost(replaced.holder, lives);
  if (!holder_is_silent && hosts.size() <= kReplicas / 2) hosts.clear();
  return {.hosts = std::move(hosts)};
}

}  // namespace

bool rebuilt_between(Generation earlier, Generation later) {
  return later.value >= earlier.value + kLessThanARebuild;
}

void find_original(Node& node, Ports ports, const device::Origin& origin, Callback<Original> done) {
  const auto read = [&node, ports, origin, done = std::move(done)](const Result<Entry>& entry) {
    if (!entry) return done(pass_on(entry));
    const Result<VmRecord> record = decode_record(*entry);
    if (!record) return done(Original{});
    VmRecord its_own = record->id == origin.id ? *record : VmRecord{.name = origin.name};
    its_own.id = origin.id;
    its_own.forced = last_recovery(*record, origin);
    ask_hosts(node, *record, origin.id, [&node, ports, its_own, done](Result<Original> original) {
      original->forced = its_own.forced;
      original->labels = its_own.goal.labels;
      original->prefer_site = its_own.goal.prefer_site;
      if (!its_own.forced || original->fate == Original::Fate::unknown) return done(std::move(original));
      find_given_up(node, ports, its_own, [original, done](const Result<std::vector<HostId>>& hosts) mutable {
        if (!hosts) return done(pass_on(hosts));
        allow_for_given_up(*hosts, *original);
        done(std::move(original));
      });
    });
  };
  ports.leases.get(vm_key(origin.name), read);
}

void find_unaware(Node& node, Ports ports, const VmRecord& replaced, Callback<Unaware> done) {
  const auto listed = [&node, replaced, done = std::move(done)](const Result<std::vector<Entry>>& lives) {
    if (!lives) return done(pass_on(lives));
    node.survey(replaced.hosts(), replaced.name, kSurveyWait, [replaced, lives, done](const auto& reports) {
      done(unaware_of(replaced, reports, *lives));
    });
  };
  ports.leases.list(std::string(kLifeKeyPrefix), listed);
}

// No record says who the members were, so any host may have been one until it has answered.
void find_given_up(Node& node, Ports ports, const VmRecord& recovered, Callback<std::vector<HostId>> done) {
  const auto listed = [&node, known = ports.network.hosts(), recovered,
                       done = std::move(done)](const Result<std::vector<Entry>>& lives) {
    if (!lives) return done(pass_on(lives));
    std::vector<HostId> hosts = known;
    std::erase_if(hosts, [&](const HostId& host) {
      return recovered.member_on(host) != nullptr || is_lost(host, *lives);
    });
    if (hosts.empty()) return done(hosts);
    node.survey(hosts, recovered.name, kSurveyWait, [hosts, recovered, done](const auto& reports) mutable {
      const auto is_given_up = [&](const ReplicaStatus& replica) {
        return replica.vm == recovered.id && replica.promised < recovered.forced;
      };
      std::erase_if(hosts, [&](const HostId& host) {
        return reports.contains(host) && std::ranges::none_of(reports.at(host).replicas, is_given_up);
      });
      if (hosts.size() <= kReplicas / 2) hosts.clear();
      done(hosts);
    });
  };
  ports.leases.list(std::string(kLifeKeyPrefix), listed);
}

}  // namespace keel
