#include "control/rebuild.h"

#include <algorithm>

#include "control/rebuild_plan.h"
#include "control/sites.h"
#include "protocol/records/life_record.h"
#include "protocol/timing.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 3s;
// Each host sees the seal at its next check, and then finishes its writes.
constexpr Duration kHoldWait = timing::kStoreCheck + 5s;

// The store may have forgotten that a site was declared lost. To name all its hosts as lost says so again.
std::vector<Entry> marks_of_lost_sites(const std::map<HostId, HostRecord>& hosts,
                                       const std::set<HostId>& lost) {
  std::set<std::string> standing;
  for (const auto& [name, host] : hosts) {
    if (!lost.contains(name)) standing.insert(host.site);
  }
  std::vector<Entry> marks;
  for (auto [name, host] : hosts) {
    if (host.site.empty() || standing.contains(host.site) || std::exchange(host.site_lost, true)) continue;
    marks.push_back({host_key(name), encode_host(host), host.revision});
  }
  return marks;
}

class Rebuild : public std::enable_shared_from_this<Rebuild> {
 public:
  Rebuild(Node& node, LeaseStore& store, Later later, RebuildOptions options, Callback<Rebuilt> done)
      : node_(node),
        store_(store),
        later_(std::move(later)),
        options_(std::move(options)),
        done_(std::move(done)) {
    for (const auto& [host, rack] : options_.remembered_racks) {
      if (options_.lost.contains(host)) racks_[host] = rack;
    }
  }

  // Nothing is stopped until it is known that the rebuild is needed, and can finish.
  void start() {
    list_hosts([this] { survey(false, [this] { check_need(); }); });
  }

 private:
  template <class T, class Next>
  Callback<T> then(Next next) {
    return [this, self = shared_from_this(), next = std::move(next)](const Result<T>& result) {
      result ? next(*result) : done_(pass_on(result));
    };
  }

  void list_hosts(const std::function<void()>& next) {
    store_.list(std::string(kHostKeyPrefix), then<std::vector<Entry>>([this, next](const auto& entries) {
                  const std::map<HostId, HostRecord> hosts = decode_hosts(entries);
                  const Sites sites(hosts);
                  for (const auto& [name, host] : hosts) {
                    racks_[name] = full_rack_name(host);
                    options_.domains[name] = sites.domain_of(host);
                    versions_[name] = host.version;
                  }
                  site_marks_ = marks_of_lost_sites(hosts, options_.lost);
                  for (const auto& [host, rack] : racks_) options_.expected.insert(host);
                  next();
                }));
  }

  void survey(bool held, const std::function<void()>& next) {
    std::vector<HostId> hosts;
    std::ranges::copy_if(options_.expected, std::back_inserter(hosts),
                         [&](const HostId& host) { return !held || !options_.lost.contains(host); });
    node_.survey(
        hosts, {}, held ? kHoldWait : kSurveyWait,
        [this, next, held, self = shared_from_this()](std::map<HostId, HostReport> reports) {
          reports_ = std::move(reports);
          ready_ = check_hosts(held);
          ready_ || !held ? next() : done_(pass_on(ready_));
        },
        held);
  }

  Result<> check_hosts(bool held) {
    for (const auto& [host, report] : reports_) {
      if (report.may_hold_still || options_.lost.contains(host)) continue;
      if (!report.disk_stalled && !report.disk_is_full()) continue;
      return fail(Errc::unavailable,
                  "{} cannot finish its writes: mend its disk or make room on it, or name it as lost", host);
    }
    std::erase_if(reports_, [&](const auto& report) { return !report.second.may_hold_still; });
    std::vector<HostId> silent;
    for (const HostId& host : options_.expected) {
      const bool lost = options_.lost.contains(host);
      if (lost && reports_.contains(host)) return fail(Errc::conflict, "{} is not lost: it answers", host);
      if (!lost && !reports_.contains(host)) silent.push_back(host);
    }
    if (silent.empty()) return {};
    return fail(Errc::unavailable, "no answer from {}: {}, or name them as lost", fmt::join(silent, ", "),
                held ? "let them reach the lease store" : "start them and let them reach the lease store");
  }

  // The records are read after the survey, so a VM that is being created has one.
  void check_need() {
    node_.leases().list(std::string(kVmKeyPrefix), [this, self = shared_from_this()](
                                                       const Result<std::vector<Entry>>& entries) {
      if (!entries && !node_.lease_store_is_old()) return done_(pass_on(entries));
      if (entries && all_explained(*entries)) {
        return done_(fail(Errc::conflict, reason::kStoreInService,
                          "the lease store is in service: it was not restored, or has been rebuilt"));
      }
      ready_ ? try_plan() : done_(pass_on(ready_));
    });
  }

  // Hosts that an emptied store has yet to hear of will have joined by the time that the plan is made for
  // good.
  void try_plan() {
    std::map<HostId, std::string> racks = racks_;
    for (const auto& [host, report] : reports_) racks.try_emplace(host, "?" + host.value);
    const Result<RebuildPlan> plan = plan_rebuild({}, racks, reports_, options_);
    plan ? hold_hosts() : done_(pass_on(plan));
  }

  bool all_explained(const std::vector<Entry>& entries) const {
    std::map<std::string, VmRecord> records;
    for (const Entry& entry : entries) {
      if (const auto record = decode_record(entry)) records[record->name] = *record;
    }
    const auto can_do_better = [&](const auto& named) { return has_better_replicas(named.second, reports_); };
    if (std::ranges::any_of(records, can_do_better)) return false;
    const auto lacks_record = [&](const ReplicaStatus& replica) {
      const auto record = records.find(replica.name);
      return unexplained(replica, record == records.end() ? nullptr : &record->second);
    };
    return std::ranges::none_of(reports_, [&](const auto& report) {
      return std::ranges::any_of(report.second.replicas, lacks_record);
    });
  }

  void hold_hosts() {
    store_.get(kSealKey, then<Entry>([this](const Entry& entry) {
                 seal_ = decode_seal(entry);
                 seal_.state = Seal::State::rebuilding;
                 write({kSealKey, encode_seal(seal_), entry.revision}, then<Entry>([this](const Entry& held) {
                         held_ = held;
                         survey(true, [this] { confirm_held(); });
                       }));
               }));
  }

  // An early answer may be from before another rebuild finished. The seal would show that, unless the store
  // has gone back again. A host that stops holding still begins a new life, so all are asked once more.
  // One that has restarted since has no life to show, but its disk has the new era.
  void confirm_held() {
    std::vector<HostId> hosts;
    hosts.reserve(reports_.size());
    for (const auto& [host, report] : reports_) hosts.push_back(host);
    node_.survey(
        hosts, {}, kSurveyWait, [this, self = shared_from_this()](const std::map<HostId, HostReport>& now) {
          for (const auto& [host, report] : reports_) {
            const auto again = now.find(host);
            if (again == now.end() || again->second.life != report.life || again->second.era != report.era)
              return done_(fail(Errc::busy, "{} has not held still meanwhile; try again", host));
          }
          list_hosts([this] { write_records(); });
        });
  }

  // A host that the store had forgotten writes its record again when it sees the seal change.
  void write_records() {
    for (const HostId& host : options_.expected) {
      if (!options_.lost.contains(host) && !(racks_.contains(host) && reports_.contains(host)))
        return done_(fail(Errc::busy, "{} is still joining; try again", host));
    }
    store_.list(std::string(kVmKeyPrefix), then<std::vector<Entry>>([this](const auto& stored) {
                  auto plan = plan_rebuild(stored, racks_, reports_, options_);
                  if (!plan) return done_(pass_on(plan));
                  plan_ = std::move(*plan);
                  std::ranges::copy(site_marks_, std::back_inserter(plan_.writes));
                  store_.get(kFloorKey, then<Entry>([this](const Entry& floor) {
                               const Generation before = decode_floor(floor).value_or(Generation{});
                               plan_.writes.push_back(
                                   {kFloorKey, encode_floor(std::max(before, plan_.floor)), floor.revision});
                               write_all();
                             }));
                }));
  }

  void write_all() {
    unwritten_ = plan_.writes.size();
    for (const Entry& entry : plan_.writes) {
      write(entry, [this, self = shared_from_this()](const Result<Entry>& written) {
        if (!written) ready_ = pass_on(written);
        if (--unwritten_ == 0) ready_ ? renew_seal() : done_(pass_on(ready_));
      });
    }
  }

  void renew_seal() {
    for (const auto& [host, report] : reports_) seal_.era = std::max(seal_.era, report.era);
    ++seal_.era.value;
    seal_.state = Seal::State::intact;
    seal_.cluster = store_.cluster();
    // The store may have lost a rise of its level, so assume the highest that these hosts could have reached.
    Version common = own_versions().newest;
    for (const auto& [host, report] : reports_) common = std::min(common, versions_[host]);
    seal_.level = std::max({seal_.level, common, own_versions().oldest});
    seal_.least = std::max(seal_.least, seal_.level);
    write({kSealKey, encode_seal(seal_), held_.revision},
          then<Entry>([this](const Entry&) { await_lives(2 * timing::kStoreCheck / timing::kRetry); }));
  }

  // Another rebuild may have finished after the hosts' last answers, and the store have gone back to this
  // one's seal. Only the hosts can tell, and they then break the new seal instead of beginning their lives
  // under it.
  void await_lives(int64_t looks_left) {
    store_.list(std::string(kLifeKeyPrefix), then<std::vector<Entry>>([this, looks_left](const auto& lives) {
                  const auto has_begun = [&](const auto& report) {
                    const auto entry = std::ranges::find(lives, life_key(report.first), &Entry::key);
                    return entry != lives.end() &&
                           era_of(decode_life(*entry).value_or(LifeRecord{}).serial) >= seal_.era;
                  };
                  const bool over = looks_left == 0 || std::ranges::all_of(reports_, has_begun);
                  store_.get(kSealKey, then<Entry>([this, looks_left, over](const Entry& entry) {
                               if (const Seal now = decode_seal(entry);
                                   now.state != Seal::State::intact || now.era < seal_.era)
                                 return done_(fail(
                                     Errc::busy, "the lease store has gone back again meanwhile; try again"));
                               if (over) return done_(plan_.outcome);
                               later_(timing::kRetry, [this, self = shared_from_this(), looks_left] {
                                 await_lives(looks_left - 1);
                               });
                             }));
                }));
  }

  // If another rebuild has finished, the hosts have moved on from what this one heard.
  void write(const Entry& entry, Callback<Entry> done) {
    std::vector<Entry> conditions;
    if (!held_.key.empty()) conditions.push_back(held_);  // The first write is the one that holds the hosts.
    store_.swap_if(std::move(conditions), entry.key, entry.revision,
                   entry.value.empty() ? std::nullopt : std::optional(entry.value),
                   [entry, done = std::move(done)](const Result<Swapped>& swapped) {
                     if (!swapped) return done(pass_on(swapped));
                     if (swapped->now.value == entry.value) return done(swapped->now);
                     done(fail(Errc::busy, "{} changed meanwhile; try again", entry.key));
                   });
  }

  Node& node_;
  LeaseStore& store_;
  const Later later_;
  RebuildOptions options_;
  Callback<Rebuilt> done_;
  std::map<HostId, std::string> racks_;
  std::map<HostId, Version> versions_;
  std::map<HostId, HostReport> reports_;
  std::vector<Entry> site_marks_;
  Result<> ready_;  // For the next step.
  Seal seal_;
  Entry held_;  // The seal, once it holds the hosts still.
  RebuildPlan plan_;
  size_t unwritten_ = 0;
};

}  // namespace

void rebuild_records(Node& node, LeaseStore& store, Later later, RebuildOptions options,
                     Callback<Rebuilt> done) {
  std::make_shared<Rebuild>(node, store, std::move(later), std::move(options), std::move(done))->start();
}

}  // namespace keel
