#include "sim/check/vm_audit.h"

#include "sim/describe.h"

namespace keel::sim {

ReplicaAudit& VmAudit::replica(const HostId& host) {
  return replicas_.try_emplace(host, sim_, lineage_, host).first->second;
}

ReplicaAudit* VmAudit::find_replica(const HostId& host) {
  const auto found = replicas_.find(host);
  return found == replicas_.end() ? nullptr : &found->second;
}

void VmAudit::recorded(const VmRecord& record) {
  const HostId& holder = holders_.try_emplace(record.generation, record.holder).first->second;
  if (!record_in_doubt_ && (record.generation < record_.generation || holder != record.holder)) {
    sim_.fail("promise 4: the record went from {} to {}", describe(record_), describe(record));
  }
  if (record.members != record_.members) {
    if (!memberships_.empty() && !record_in_doubt_) memberships_.back().until = sim_.now();
    memberships_.push_back({record.members, record.roster});
  }
  record_ = record;
  check_recoverable();
}

void VmAudit::store_rebuilt() {
  record_in_doubt_ = false;
  for (Membership& membership : memberships_) membership.until = std::min(membership.until, sim_.now());
  memberships_.push_back({record_.members, record_.roster});
}

void VmAudit::appending(const HostId& host, const Checkpoint& checkpoint,
                        const std::vector<GuestState>& epochs) {
  const Position position = checkpoint.position;
  const Position tip = replica(host).tip();
  if (const Lineage::Cut* known = lineage_.find(position); known == nullptr) {
    add_cut(host, checkpoint, epochs);
  } else if (known->checksum != checkpoint.checksum) {
    sim_.fail("two different checkpoints are both {}", describe(position));
  } else if (lineage_.ancestor(position, position.number - 1) != tip) {
    sim_.fail("{} appends {} after {}, which is not its parent", host, describe(position), describe(tip));
  }
  if (!sim_.failed()) replica(host).appending(position);
}

void VmAudit::add_cut(const HostId& host, const Checkpoint& checkpoint,
                      const std::vector<GuestState>& epochs) {
  const Position position = checkpoint.position;
  const Position parent = replica(host).tip();
  ++sim_.counters[Sight::checkpoints_cut];
  // The first checkpoint is stored before there is a record. A namesake that an old lease store let in has
  // none that counts, and may note a client as long as its guest never runs.
  const bool never_ran = holders_.empty() && epochs.empty();
  if (position.number > first_number_ && !never_ran && !holders_.contains(position.generation)) {
    return sim_.fail("promise 4: {} was cut under a generation that nobody claimed", describe(position));
  }
  Lineage::Cut cut = parent.number == 0 ? Lineage::Cut{} : *lineage_.find(parent);
  cut.checksum = checkpoint.checksum;
  cut.at = sim_.now();
  for (const GuestState& guest : epochs) {
    if (guest.never_up) return sim_.fail("{} has a program that was never up", describe(position));
    const GuestState before = std::exchange(cut.guest, guest);
    if (guest.previous == 0) {
      if (cut_as_.contains(guest.epoch) && lineage_.leads_to(cut_as_.at(guest.epoch), parent))
        return sim_.fail("{} loads program {} for the second time", describe(position), guest.epoch);
      cut.guest.disk_digest = before.disk_digest;
      if (before.previous != 0 && !before.ended) ++cut.programs_killed;
    } else if (guest.previous != before.epoch) {
      return sim_.fail("promise 2: {} has epoch {}, which follows {} and not {}", describe(position),
                       guest.epoch, guest.previous, before.epoch);
    }
    // A guest knows only its own outlets' numbers, and a new program none.
    std::ranges::transform(guest.swaps_issued, before.swaps_issued, cut.guest.swaps_issued.begin(),
                           std::ranges::max);
    cut.guest_from = cut_as_[guest.epoch] = position;
  }
  if (!lineage_.add(position, parent, cut)) {
    sim_.fail("{} appends {} after {}, which forks a generation", host, describe(position), describe(parent));
  }
}

void VmAudit::applying(const HostId& host, Position position) {
  if (!lineage_.leads_to(position, replica(host).durable())) {
    return sim_.fail("{} applies {}, which is not in its durable log", host, describe(position));
  }
  make_final(position, 1, "promise 2: an image was changed");
  if (sim_.failed()) return;
  const Lineage::Cut& cut = *lineage_.find(position);
  for (const GuestRun* run : guests_) {
    const bool resumed = run->resumed_from.number > 0;
    if (run->host == host && resumed && !run->rehearses && !run->finished && cut.guest_from == position &&
        !std::ranges::binary_search(run->epochs, cut.guest.epoch)) {
      sim_.fail("promise 2: {} applies {} under a guest that did not cut it", host, describe(position));
    }
  }
}

void VmAudit::copying_from(Position start) {
  if (start != Position{Generation{}, 1} || lineage_.find(start) != nullptr) return;
  lineage_.add(start, {}, {});  // A new VM's root takes this number.
  first_number_ = 2;
}

void VmAudit::overwriting(const HostId& host) {
  if (std::ranges::any_of(guests_,
                          [&](const GuestRun* run) { return run->host == host && !run->finished; })) {
    sim_.fail("promise 2: {} overwrites the images under its own guest", host);
  }
}

void VmAudit::removing(const HostId& host) {
  overwriting(host);
  const Member* member = record_.member_on(host);
  if (member != nullptr && intact(*member) && !record_.goal.deleted && !record_in_doubt_) {
    sim_.fail("{} deletes its replica of {}, which is a member", host, record_.name);
  }
  replica(host).removing();
}

void VmAudit::guest_created(GuestRun& run) { guests_.push_back(&run); }

void VmAudit::guest_destroyed(GuestRun& run) { std::erase(guests_, &run); }

void VmAudit::guest_leased(const GuestRun& run) {
  for (const GuestRun* other : guests_) {
    const bool beside = other->rehearses || run.rehearses;  // A rehearsal has no effect.
    if (other != &run && !beside && std::min(other->may_run_until, run.may_run_until) > sim_.now()) {
      sim_.fail("promise 4: {} runs on both {} and {}", record_.name, other->host, run.host);
    }
  }
}

void VmAudit::guest_resumed(GuestRun& run, uint64_t memory_digest, uint64_t disk_digest,
                            const std::vector<SwapNumbers>& outlets) {
  ++sim_.counters[Sight::guests_resumed];
  const Position from = run.rehearses.value_or(replica(run.host).applied());
  const Lineage::Cut* cut = lineage_.find(from);
  if (cut == nullptr || (!run.on_trial && cut->guest.memory_digest != memory_digest) ||
      cut->guest.disk_digest != disk_digest) {
    return sim_.fail("promise 2: {} resumes {} from images that are not those of {}", run.host, record_.name,
                     describe(from));
  }
  if (run.rehearses) {
    run.resumed_from = from;
    return;
  }
  for (const SwapNumbers& numbers : outlets) {
    const uint64_t issued = cut->guest.swaps_issued.at(index_of_outlet(numbers.outlet));
    if (numbers.next == issued + 1) continue;
    return sim_.fail("promise 1: {} resumes with swap {} next at {}, after issuing {}", record_.name,
                     numbers.next, numbers.outlet, issued);
  }
  if (!doomed && final_.number > 0 && !lineage_.leads_to(lineage_.find(final_)->guest_from, from)) {
    return sim_.fail("promise 2: {} resumes {} from {}, though {} was final", run.host, record_.name,
                     describe(from), describe(final_));
  }
  run.resumed_from = from;
}

void VmAudit::guest_paced(const GuestRun& run, uint64_t epochs_applied) {
  if (epochs_applied == 0 || run.finished) return;
  const Lineage::Cut* cut = lineage_.find(replica(run.host).applied());
  if (epochs_applied > run.epochs.size() || cut == nullptr ||
      cut->guest.epoch < run.epochs[epochs_applied - 1]) {
    sim_.fail("{} tells its guest that {} epochs are in the images, and they are not", run.host,
              epochs_applied);
  }
}

void VmAudit::released(EpochId epoch, std::string_view what) {
  const auto found = cut_as_.find(epoch);
  if (found == cut_as_.end()) return sim_.fail("{} before any replica was given its checkpoint", what);
  if (lineage_.leads_to(found->second, released_)) return;
  make_final(found->second, 2, what);
  released_ = found->second;
}

void VmAudit::make_final(Position position, size_t least_copies, std::string_view what) {
  const bool known = lineage_.leads_to(position, final_);
  if (known && least_copies == 1) return;
  if (!stored_on_majority(position, least_copies)) {
    return sim_.fail("{} before a majority held {} of {}", what, describe(position), record_.name);
  }
  if (known) return;
  if (!doomed && !lineage_.leads_to(final_, position)) {
    return sim_.fail("{} for {} of {}, which drops the final {}", what, describe(position), record_.name,
                     describe(final_));
  }
  final_ = position;
  check_recoverable();
}

// Of any membership that the record has named since the checkpoint was cut.
bool VmAudit::stored_on_majority(Position position, size_t least_copies) {
  if (memberships_.empty()) return least_copies == 1 && position.number == 1;
  const Duration cut_at = lineage_.find(position)->at;
  return std::any_of(memberships_.rbegin(), memberships_.rend(), [&](const Membership& membership) {
    const bool voided = std::ranges::all_of(membership.members, [&](const Member& member) {
      return member.out || replica(member.host).has_void_mark(membership.roster) ||
             replica(clone_of(member.host)).has_void_mark(membership.roster);
    });
    const auto copies =
        static_cast<size_t>(std::ranges::count_if(membership.members, [&](const Member& member) {
          return (!member.out || voided) && (replica(member.host).ever_held(position) ||
                                             replica(clone_of(member.host)).ever_held(position));
        }));
    return membership.until >= cut_at && copies >= std::max(least_copies, membership.members.size() / 2 + 1);
  });
}

bool VmAudit::intact(const Member& member) {
  return replica(member.host).id() == member.replica && !replica(member.host).outdated();
}

void VmAudit::check_recoverable() {
  if (doomed || record_in_doubt_ || record_.goal.deleted || record_.members.size() != kReplicas) return;
  std::array<const ReplicaAudit*, kReplicas> voters{};
  for (size_t i = 0; i < kReplicas; ++i) {
    if (intact(record_.members[i])) voters[i] = &replica(record_.members[i].host);
  }
  for (size_t i = 0; i < kReplicas; ++i) {
    if (voters[i] == nullptr) continue;
    const Freshness freshness = voters[i]->freshness();
    if (!freshness.whole || lineage_.leads_to(final_, voters[i]->durable())) continue;
    for (size_t j = 0; j < kReplicas; ++j) {
      if (j == i || voters[j] == nullptr || voters[j]->freshness() > freshness) continue;
      return sim_.fail("promise 1: a takeover of {} by {} and {} would adopt {} and drop the final {}",
                       record_.name, record_.members[i].host, record_.members[j].host,
                       describe(voters[i]->durable()), describe(final_));
    }
  }
}

GuestState VmAudit::final_guest() const {
  const Lineage::Cut* cut = lineage_.find(final_);
  return cut == nullptr ? GuestState{} : cut->guest;
}

uint32_t VmAudit::programs_killed() const { return lineage_.find(final_)->programs_killed; }

const GuestRun* VmAudit::running_guest() const {
  const auto found = std::ranges::find_if(
      guests_, [this](const GuestRun* run) { return !run->rehearses && run->may_run_until > sim_.now(); });
  return found == guests_.end() ? nullptr : *found;
}

}  // namespace keel::sim
