#include "control/rebuild_plan.h"

#include <algorithm>

#include "base/growth.h"

namespace keel {
namespace {

// Passes any generation that only a lost host has heard of. Each would have taken a claim of its own.
constexpr uint64_t kGenerationLeap = 100'000;
constexpr ReplicaId kNoReplica{1};

struct Found {
  HostId host;
  const ReplicaStatus* replica;
  Life life;  // None if the host has restarted and could begin none. It has then yet to judge its replicas.
};

// All that is known under one name.
struct Traces {
  Revision stored_at = 0;
  std::vector<VmRecord> records;   // The store's, and those that hosts remember.
  std::optional<VmRecord> record;  // The latest of them.
  std::vector<Found> replicas;
  std::vector<Found> witnesses;  // Those, and the VM's replicas that hold no data yet.
  std::vector<Seat> staying;     // Not empty if the members are to be as they were.
  bool end_unknown = false;      // They cannot be, and damage may have taken the only copy of a commit.
};

// Of records that do not know of each other, the one with the higher generation was made after a rebuild,
// whose floor passes all that a missing host can have.
std::optional<VmRecord> latest_of(const std::vector<VmRecord>& records) {
  if (records.empty()) return std::nullopt;
  return std::ranges::max(records, {}, [&](const VmRecord& record) {
    const auto is_later = [&](const VmRecord& other) { return other.follows(record); };
    return std::tuple(std::ranges::none_of(records, is_later), record.generation, record.revision);
  });
}

// A copy in a new cluster begins above its instant's generation, which its original may have passed. The
// original's replicas are then left unexplained.
void drop_replaced(Traces& traces) {
  std::set<VmId> replaced;
  for (const Found& heir : traces.replicas) {
    if (!heir.replica->stamp) continue;
    replaced.insert(heir.replica->originals.begin(), heir.replica->originals.end());
  }
  std::erase_if(traces.replicas, [&](const Found& each) { return replaced.contains(each.replica->vm); });
  std::erase_if(traces.records, [&](const VmRecord& each) { return replaced.contains(each.id); });
}

// Leaves the replicas that hold data of the latest VM of this name, the freshest first. A name's generations
// go on rising when it is reused.
void keep_latest_vm(Traces& traces) {
  const std::optional<VmRecord>& record = traces.record;
  std::vector<Found>& replicas = traces.replicas;
  traces.witnesses = replicas;
  std::erase_if(replicas, [&](const Found& each) {
    return !each.replica->stamp || (record && record->shows_deleted(each.replica->vm));
  });
  std::ranges::stable_sort(replicas, std::greater(),
                           [](const Found& each) { return each.replica->freshness(); });
  if (replicas.empty()) return;
  const ReplicaStatus& freshest = *replicas.front().replica;
  const bool recorded =
      record && !record->goal.deleted && record->generation >= freshest.stamp &&
      std::ranges::any_of(replicas, [&](const Found& each) { return each.replica->vm == record->id; });
  const VmId latest = recorded ? record->id : freshest.vm;
  for (std::vector<Found>* some : {&replicas, &traces.witnesses})
    std::erase_if(*some, [&](const Found& each) { return each.replica->vm != latest; });
}

const ReplicaStatus& with_latest_roster(const std::vector<Found>& all) {
  const auto age = [](const Found& each) {
    return std::pair(each.replica->roster, each.replica->members.size());
  };
  return *std::ranges::max(all, {}, age).replica;
}

// Whether the freshest replica is shown to have every commit: if a majority of the latest members are there,
// nothing can have been committed or changed without one of them. Nothing if the hosts are too old to say.
std::optional<bool> include_a_majority(const std::vector<Found>& all) {
  const auto has_most = [&](const std::vector<Seat>& seats) {
    const auto found = [&](const Seat& seat) {
      return std::ranges::any_of(all, [&](const Found& each) { return each.replica->id == seat.replica; });
    };
    return 2 * std::ranges::count_if(seats, found) > std::ssize(seats);
  };
  const ReplicaStatus& latest = with_latest_roster(all);
  if (latest.members.empty()) return std::nullopt;
  // A swap that they know only as a proposal may have landed.
  const auto leaves_them_most = [&](const Found& each) {
    if (each.replica->roster < latest.roster) return true;
    const std::vector<Seat>& proposed = each.replica->proposed;
    std::vector<Seat> next = latest.members;
    std::erase_if(next, [&](const Seat& seat) {
      return std::ranges::count(proposed, Seat{seat.host, {}}) > 0;
    });
    std::ranges::copy_if(proposed, std::back_inserter(next),
                         [](const Seat& seat) { return bool(seat.replica); });
    return has_most(next);
  };
  return has_most(latest.members) && std::ranges::all_of(all, leaves_them_most);
}

// A takeover would wait for a damaged replica that is the freshest. But a majority that is whole and not
// suspect has every commit, which is known only until the rebuild makes suspects of all.
bool prefer_sound_majority(std::vector<Found>& replicas, std::vector<Found> witnesses) {
  std::erase_if(witnesses, [](const Found& each) {
    return each.replica->copying || each.replica->suspect || !each.life;
  });
  if (witnesses.empty() || !include_a_majority(witnesses).value_or(false)) return false;
  std::ranges::stable_partition(replicas, [](const Found& each) { return !each.replica->copying; });
  return true;
}

// Among suspects, no pair will do if a member is damaged. Without it an old disk could undo commits, and with
// it a sound replica would lose its vote. So all three keep their seats, if it is certain who they are.
// Damage may also be why a host has no trace of its replica. It will tell the takeover whether it is.
std::vector<Seat> members_beside_damage(const Traces& traces, const std::map<HostId, HostReport>& reports) {
  const ReplicaStatus& latest = with_latest_roster(traces.witnesses);
  size_t found = std::ranges::count_if(latest.members, [&](const Seat& seat) {
    return seat.replica != kNoReplica && reports.contains(seat.host) &&
           std::ranges::count(traces.witnesses, seat.host, &Found::host) == 0;
  });
  bool any_damaged = found > 0;
  for (const auto& [host, replica, life] : traces.witnesses) {
    if (replica->roster == latest.roster && !replica->proposed.empty()) return {};
    const auto seat = std::ranges::find(latest.members, host, &Seat::host);
    const bool damaged = replica->copying || replica->end_unknown;
    if (seat != latest.members.end() && seat->replica != kNoReplica &&
        (replica->end_unknown || seat->replica == replica->id)) {
      ++found;
      any_damaged = any_damaged || damaged;
    } else if (replica == traces.replicas.front().replica) {
      return {};
    }
  }
  return any_damaged && found == kReplicas ? latest.members : std::vector<Seat>{};
}

// Whether one who was or may have become a member cannot show how far its log went.
bool any_end_is_unknown(const std::vector<Found>& witnesses, const std::map<HostId, HostReport>& reports) {
  const ReplicaStatus& latest = with_latest_roster(witnesses);
  std::vector<Seat> seats = latest.members;
  for (const Found& each : witnesses) {
    if (each.replica->roster == latest.roster)
      std::ranges::copy(each.replica->proposed, std::back_inserter(seats));
  }
  return std::ranges::any_of(seats, [&](const Seat& seat) {
    if (!seat.replica || seat.replica == kNoReplica || !reports.contains(seat.host)) return false;
    const auto found = std::ranges::find(witnesses, seat.host, &Found::host);
    const bool has_trace =
        found != witnesses.end() && (found->replica->id == seat.replica || found->replica->stamp);
    return has_trace ? found->replica->end_unknown : reports.at(seat.host).lost_records;
  });
}

// A takeover allows for damage only among its members. What it will not see must count here.
void allow_for_damage(Traces& traces, const std::map<HostId, HostReport>& reports) {
  if (traces.replicas.empty() || prefer_sound_majority(traces.replicas, traces.witnesses)) return;
  traces.staying = members_beside_damage(traces, reports);
  traces.end_unknown = traces.staying.empty() && any_end_is_unknown(traces.witnesses, reports);
}

// The nearest to that for older hosts: another followed the same holder under the same roster, if it has one.
bool include_a_pair(const std::vector<Found>& replicas) {
  const ReplicaStatus& freshest = *replicas.front().replica;
  return std::any_of(replicas.begin() + 1, replicas.end(), [&](const Found& each) {
    const ReplicaStatus& other = *each.replica;
    return freshest.stamp == other.stamp &&
           (freshest.roster == other.roster || freshest.roster == 0 || other.roster == 0);
  });
}

// A host that has restarted has no record, but may have kept the labels.
Labels latest_labels(const VmRecord* record, const std::vector<Found>& replicas) {
  Labels labels = record != nullptr ? record->goal.labels : Labels();
  std::pair<Generation, Revision> as_of;
  if (record != nullptr) as_of = {record->generation, record->revision};
  for (const Found& each : replicas) {
    const std::optional<KeptLabels>& kept = each.replica->labels;
    if (!kept || std::pair(kept->generation, kept->revision) <= as_of) continue;
    as_of = {kept->generation, kept->revision};
    labels.clear();
    for (const auto& [key, value] : kept->labels) labels[key] = value;
  }
  return labels;
}

network::Rules latest_rules(const VmRecord* record, const std::vector<Found>& replicas) {
  RulesChange latest;
  if (record != nullptr) latest = {record->generation, record->revision, record->goal.network};
  for (const Found& each : replicas) {
    if (each.replica->rules_change.follows(latest)) latest = each.replica->rules_change;
  }
  return latest.rules;
}

bool lacks_majority(const VmRecord& record) {
  return std::ranges::count(record.members, kNoReplica, &Member::replica) > 1;
}

struct Planner {
  const std::map<HostId, std::string>& racks;
  const std::map<HostId, HostReport>& reports;
  const RebuildOptions& options;
  std::set<HostId> empty;              // Hosts with no replica at all, whose disks may have been replaced.
  std::map<VmId, std::string> copies;  // By the originals whose place they have taken.
  RebuildPlan plan;

  void note_originals(const std::string& name, const Traces& traces) {
    for (const VmRecord& record : traces.records) {
      for (const VmId original : record.goal.originals) copies.emplace(original, name);
    }
    for (const Found& each : traces.replicas) {
      for (const VmId original : each.replica->originals) copies.emplace(original, name);
    }
  }

  Result<> add(const std::string& name, Traces traces) {
    Generation highest;
    for (const VmRecord& each : traces.records) highest = std::max(highest, each.generation);
    for (const Found& each : traces.replicas) highest = std::max(highest, each.replica->promised);
    const Generation generation{highest.value + kGenerationLeap};
    plan.floor = std::max(plan.floor, generation);
    drop_replaced(traces);
    traces.record = latest_of(traces.records);
    keep_latest_vm(traces);
    allow_for_damage(traces, reports);
    if (traces.replicas.empty() && !(traces.record && traces.record->goal.deleted)) {
      // A host that was left out may have all of it. It would obey a tombstone, and a missing record deletes
      // nothing.
      if (traces.record) plan.outcome.gone.push_back(name);
      if (traces.stored_at != 0) plan.writes.push_back({vm_key(name), {}, traces.stored_at});
      return {};
    }
    VmRecord record = traces.replicas.empty() ? *traces.record : from_replicas(traces);
    if (!record.goal.deleted && record.members.size() < kReplicas)
      return fail(Errc::conflict, "the hosts are on fewer than three racks");
    record.generation = generation;
    record.raise_roster();
    plan.writes.push_back({vm_key(name), encode_record(record), traces.stored_at});
    return {};
  }

  // Which replicas were members is not known. With the freshest, one more and a third that does not exist,
  // every quorum includes the freshest. The VM then takes the third back in, as it does an emptied one.
  VmRecord from_replicas(const Traces& traces) {
    const std::optional<VmRecord>& old = traces.record;
    const ReplicaStatus& freshest = *traces.replicas.front().replica;
    const bool known = old && old->id == freshest.vm;
    VmRecord record = known ? *old : VmRecord{freshest.name, freshest.vm, freshest.sizes};
    if (old && !known) record.buried = old->goal.deleted ? old->buried_after_it() : old->buried;
    if (old && !known) record.name_reused = old->has_used_name();
    record.holder = traces.replicas.front().host;
    record.holder_life = {};
    // Without a record, nothing is sure to say that an operator had stopped it.
    // A rebuild that lacked a majority could only guess that it was running.
    const bool guessed = known && old->goal.run && lacks_majority(*old);
    RunChange latest =
        known && !guessed ? RunChange{old->generation, old->revision, !old->goal.run} : RunChange{};
    for (const Found& each : traces.replicas) latest = std::max(latest, each.replica->run_change);
    record.goal = {.run =
                       !options.stopped && !latest.stopped && (known ? old->goal.run : options.start_found)};
    record.goal.labels = latest_labels(known ? &*old : nullptr, traces.witnesses);
    record.goal.network = latest_rules(known ? &*old : nullptr, traces.witnesses);
    if (known) record.goal.prefer_site = old->goal.prefer_site;
    if (known) record.goal.replaced_by = old->goal.replaced_by;
    if (record.goal.replaced_by.empty() && copies.contains(record.id))
      record.goal.replaced_by = copies.at(record.id);
    if (known) record.goal.originals = old->goal.originals;
    for (const Found& each : traces.witnesses) record.goal.add_originals(each.replica->originals);
    // It may have grown since that record, and since some of the replicas last heard.
    for (const Found& each : traces.replicas) record.sizes = larger_of(record.sizes, each.replica->sizes);
    record.members.clear();

    std::set<std::string> used;
    const auto seat = [&](const HostId& host, ReplicaId replica, bool on_any_rack = false) {
      const auto rack = racks.find(host);
      if (record.members.size() == kReplicas || rack == racks.end() || record.member_on(host) != nullptr)
        return;
      const std::string& domain = options.domains.contains(host) ? options.domains.at(host) : rack->second;
      if (!used.insert(domain).second && !on_any_rack) return;
      record.members.push_back(
          {host, replica, replica == kNoReplica && record.members.size() == kReplicas - 1});
      record.goal.hosts.push_back(host);
    };
    // Disks that are gone on two racks can have been a majority, and then only another one is evidence.
    const bool complete = !traces.end_unknown && include_a_majority(traces.witnesses)
                                                     .value_or(racks_without_data(traces.replicas) < 2 ||
                                                               include_a_pair(traces.replicas));
    for (const Seat& member : complete ? traces.staying : std::vector<Seat>{})
      seat(member.host, member.replica, true);
    // Repair parts two of one rack or site later.
    for (const bool on_any_rack : {false, true}) {
      for (const auto& [host, replica, life] : traces.replicas) {
        if (record.members.size() < (complete ? 2 : 1)) seat(host, replica->id, on_any_rack);
      }
    }
    for (const auto& [host, replica, life] : traces.replicas) seat(host, kNoReplica);
    // Two members share a site while another site is lost.
    for (const auto& [host, replica, life] : traces.replicas) {
      if (std::ranges::count(freshest.members, Seat{host, replica->id}) > 0) seat(host, kNoReplica, true);
    }
    for (const HostId& host : known ? old->goal.hosts : std::vector<HostId>{}) seat(host, kNoReplica);
    // Repair then chooses a host with room.
    for (const HostId& host : options.lost) seat(host, kNoReplica);
    for (const auto& [host, rack] : racks) seat(host, kNoReplica);

    (known ? plan.outcome.restored : plan.outcome.found).push_back(record.name);
    if (lacks_majority(record)) plan.outcome.no_majority.push_back(record.name);
    return record;
  }

  // An empty host counts only if the replicas look like what is left of several sets of members.
  size_t racks_without_data(const std::vector<Found>& replicas) const {
    std::set<uint64_t> rosters;
    for (const Found& each : replicas) rosters.insert(each.replica->roster);
    std::set<HostId> without_data = options.lost;
    if (rosters.size() == replicas.size() && !rosters.contains(0))
      without_data.insert(empty.begin(), empty.end());
    std::set<std::string> lost;
    for (const HostId& host : without_data)
      lost.insert(racks.contains(host) ? racks.at(host) : "?" + host.value);
    return lost.size();
  }
};

}  // namespace

Result<RebuildPlan> plan_rebuild(const std::vector<Entry>& stored, std::map<HostId, std::string> racks,
                                 const std::map<HostId, HostReport>& reports, const RebuildOptions& options) {
  std::map<std::string, Traces> names;
  for (const Entry& entry : stored) {
    Traces& traces = names[entry.key.substr(kVmKeyPrefix.size())];
    traces.stored_at = entry.revision;
    // One that cannot be read is as good as missing.
    if (const auto record = decode_record(entry)) traces.records.push_back(*record);
  }
  for (const auto& [host, report] : reports) {
    for (const ReplicaStatus& replica : report.replicas)
      names[replica.name].replicas.push_back({host, &replica, report.life});
    for (const VmRecord& record : report.records) names[record.name].records.push_back(record);
  }
  // After a rebuild without it, nobody knows a lost host's rack.
  for (const HostId& host : options.lost) racks.try_emplace(host, "?" + host.value);
  Planner planner{racks, reports, options};
  for (const auto& [host, report] : reports) {
    if (report.replicas.empty()) planner.empty.insert(host);
  }
  // Each earlier rebuild may have raised the generation of a VM that only a lost host still has.
  for (const auto& [host, report] : reports)
    planner.plan.floor = std::max(planner.plan.floor, Generation{report.era.value * kGenerationLeap});
  for (const auto& [name, traces] : names) planner.note_originals(name, traces);
  for (auto& [name, traces] : names) {
    if (const Result<> added = planner.add(name, std::move(traces)); !added) return pass_on(added);
  }
  return std::move(planner.plan);
}

bool has_better_replicas(const VmRecord& record, const std::map<HostId, HostReport>& reports) {
  if (record.goal.deleted || !lacks_majority(record)) return false;
  Traces traces{.record = record};
  for (const auto& [host, report] : reports) {
    for (const ReplicaStatus& replica : report.replicas) {
      if (replica.vm == record.id) traces.replicas.push_back({host, &replica, report.life});
    }
  }
  keep_latest_vm(traces);
  if (traces.replicas.empty()) return false;
  const ReplicaStatus& freshest = *traces.replicas.front().replica;
  const auto voter = std::ranges::find_if(
      traces.replicas, [&](const Found& each) { return record.has_member(each.host, each.replica->id); });
  if (voter != traces.replicas.end() && voter->replica->freshness() < freshest.freshness()) return true;
  allow_for_damage(traces, reports);
  return traces.replicas.size() > 1 && !traces.end_unknown &&
         include_a_majority(traces.witnesses).value_or(include_a_pair(traces.replicas));
}

}  // namespace keel
