#include "control/rebuild.h"

#include <algorithm>

namespace keel {
namespace {

// Passes any generation that only a lost host has heard of. Each would have taken a claim of its own.
constexpr uint64_t kGenerationLeap = 100'000;
constexpr ReplicaId kNoReplica{1};
constexpr Duration kSurveyWait = 3s;

struct Found {
  HostId host;
  const ReplicaStatus* replica;
};

// All that is known under one name.
struct Traces {
  std::optional<VmRecord> snapshot;
  std::vector<Found> replicas;
};

class Rebuild : public std::enable_shared_from_this<Rebuild> {
 public:
  Rebuild(Node& node, LeaseStore& store, RebuildOptions options, Callback<Rebuilt> done)
      : node_(node), store_(store), options_(std::move(options)), done_(std::move(done)) {}

  // The records are read before the survey, so a claim since then fails either the survey or a swap.
  void start() {
    list(
        kHostKeyPrefix, decode_host, [this](const HostRecord& host) { racks_[host.name] = host.rack; },
        [this] {
          list(
              kVmKeyPrefix, decode_record, [this](const VmRecord& vm) { names_[vm.name].snapshot = vm; },
              [this] { survey(); });
        });
  }

 private:
  template <class Decode, class Take>
  void list(std::string_view prefix, Decode decode, Take take, const std::function<void()>& next) {
    store_.list(std::string(prefix),
                [=, this, self = shared_from_this()](const Result<std::vector<Entry>>& entries) {
                  if (!entries) return done_(pass_on(entries));
                  for (const Entry& entry : *entries) {
                    if (const auto taken = decode(entry).map(take); !taken) return done_(pass_on(taken));
                  }
                  next();
                });
  }

  void survey() {
    std::set<HostId> hosts = options_.expected;
    for (const auto& [host, rack] : racks_) hosts.insert(host);
    node_.survey({hosts.begin(), hosts.end()}, {}, kSurveyWait,
                 [this, hosts, self = shared_from_this()](std::map<HostId, HostReport> reports) {
                   reports_ = std::move(reports);
                   const Result<> ready = check_hosts(hosts);
                   ready ? write_all() : done_(pass_on(ready));
                 });
  }

  // A host that has restarted holds nothing, and cannot claim until this is done. So the replicas stand
  // still.
  Result<> check_hosts(const std::set<HostId>& hosts) {
    std::vector<HostId> silent;
    std::vector<HostId> running_on;
    for (const HostId& host : hosts) {
      const auto report = reports_.find(host);
      const bool answers =
          report != reports_.end() && report->second.trouble.empty() && racks_.contains(host);
      if (answers && options_.lost.contains(host))
        return fail(Errc::conflict, "{} is not lost: it answers", host);
      if (!answers && !options_.lost.contains(host)) silent.push_back(host);
      if (report != reports_.end() && report->second.knows_records) running_on.push_back(host);
      if (!answers) reports_.erase(host);
    }
    if (!running_on.empty()) {
      return fail(Errc::conflict,
                  "{} still know records from before the restore: stop every host, then start them",
                  fmt::join(running_on, ", "));
    }
    if (silent.empty()) return {};
    return fail(Errc::unavailable, "no answer from {}: start them, or name them as lost",
                fmt::join(silent, ", "));
  }

  void write_all() {
    for (const auto& [host, report] : reports_) {
      for (const ReplicaStatus& replica : report.replicas)
        names_[replica.name].replicas.push_back({host, &replica});
    }
    for (auto& [name, traces] : names_) rebuild(name, std::move(traces));
    written({});
  }

  void rebuild(const std::string& name, Traces traces) {
    auto& [snapshot, replicas] = traces;
    Generation highest = snapshot ? snapshot->generation : Generation{};
    for (const Found& each : replicas) highest = std::max(highest, each.replica->promised);
    keep_latest_vm(traces);
    if (!snapshot && replicas.empty()) return;

    VmRecord record = snapshot.value_or(VmRecord{});
    if (!replicas.empty()) {
      record = from_replicas(traces);
    } else if (!record.goal.deleted) {
      outcome_.gone.push_back(name);
      // Lost hosts may have all of it. They would obey a tombstone, and a missing record deletes nothing.
      if (!options_.lost.empty()) return write(name, record.revision, std::nullopt);
      record.goal.deleted = true;
    }
    record.generation = {highest.value + kGenerationLeap};
    write(name, record.revision, encode_record(record));
  }

  // Leaves the replicas that hold data of the latest VM of this name, the freshest first. A name's
  // generations go on rising when it is reused.
  static void keep_latest_vm(Traces& traces) {
    auto& [snapshot, replicas] = traces;
    std::erase_if(replicas, [](const Found& each) { return !each.replica->stamp; });
    std::ranges::stable_sort(replicas, [](const Found& a, const Found& b) {
      return a.replica->freshness() > b.replica->freshness();
    });
    if (replicas.empty()) return;
    const ReplicaStatus& freshest = *replicas.front().replica;
    const VmId latest = snapshot && snapshot->generation >= freshest.stamp ? snapshot->id : freshest.vm;
    const bool deleted = snapshot && snapshot->id == latest && snapshot->goal.deleted;
    std::erase_if(replicas, [&](const Found& each) { return deleted || each.replica->vm != latest; });
  }

  // Which replicas were members is not known. With the freshest, one more and a third that does not exist,
  // every majority includes the freshest. The VM then takes the third back in, as it does an emptied one.
  VmRecord from_replicas(const Traces& traces) {
    const auto& [snapshot, replicas] = traces;
    const ReplicaStatus& freshest = *replicas.front().replica;
    const bool known = snapshot && snapshot->id == freshest.vm;
    VmRecord record = known ? *snapshot : VmRecord{freshest.name, freshest.vm, freshest.sizes};
    record.revision = snapshot ? snapshot->revision : 0;
    record.holder = replicas.front().host;
    record.holder_boot = {};
    // One that is not in the snapshot may be an imported copy, which must not start by itself.
    record.goal = {.run = known && snapshot->goal.run && !options_.stopped};
    record.members.clear();

    std::set<std::string> racks;
    const auto add = [&](const HostId& host, ReplicaId replica) {
      const auto rack = racks_.find(host);
      if (racks.size() == kReplicas || rack == racks_.end() || !racks.insert(rack->second).second) return;
      record.members.push_back({host, replica});
      record.goal.hosts.push_back(host);
    };
    // Lost hosts on two racks can have been a majority, and then only two of one generation are evidence.
    const bool any_will_do = lost_racks() < 2;
    for (const auto& [host, replica] : replicas) {
      const bool votes = record.members.size() < 2 && (any_will_do || replica->stamp == freshest.stamp);
      add(host, votes ? replica->id : kNoReplica);
    }
    for (const HostId& host : known ? snapshot->goal.hosts : std::vector<HostId>{}) add(host, kNoReplica);
    for (const auto& [host, rack] : racks_) add(host, kNoReplica);

    (known ? outcome_.restored : outcome_.found).push_back(record.name);
    const auto exists = [](const Member& member) { return member.replica != kNoReplica; };
    if (std::ranges::count_if(record.members, exists) < 2) outcome_.no_majority.push_back(record.name);
    if (record.members.size() < kReplicas)
      failure_ = fail(Errc::conflict, "the hosts are on fewer than three racks");
    return record;
  }

  size_t lost_racks() const {
    std::set<std::string> racks;
    for (const HostId& host : options_.lost)
      racks.insert(racks_.contains(host) ? racks_.at(host) : "?" + host.value);
    return racks.size();
  }

  void write(const std::string& name, Revision revision, const std::optional<std::string>& value) {
    if (!failure_) return;
    ++writing_;
    store_.swap(vm_key(name), revision, value,
                [=, this, self = shared_from_this()](const Result<Swapped>& swapped) {
                  if (!swapped) return written(pass_on(swapped));
                  if (swapped->now.value == value.value_or("")) return written({});
                  written(fail(Errc::conflict, "the record of {} changed meanwhile; try again", name));
                });
  }

  void written(const Result<>& result) {
    if (!result) failure_ = result;
    if (--writing_ == 0) done_(failure_.map([this] { return outcome_; }));
  }

  Node& node_;
  LeaseStore& store_;
  RebuildOptions options_;
  Callback<Rebuilt> done_;
  std::map<HostId, std::string> racks_;
  std::map<HostId, HostReport> reports_;
  std::map<std::string, Traces> names_;
  Rebuilt outcome_;
  Result<> failure_;
  size_t writing_ = 1;  // And one for `write_all` itself.
};

}  // namespace

void rebuild_records(Node& node, LeaseStore& store, RebuildOptions options, Callback<Rebuilt> done) {
  std::make_shared<Rebuild>(node, store, std::move(options), std::move(done))->start();
}

}  // namespace keel
