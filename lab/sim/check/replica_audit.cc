#include "sim/check/replica_audit.h"

#include "sim/describe.h"

namespace keel::sim {

void ReplicaAudit::saved(const ReplicaMeta& meta) {
  if (meta_ && id_ && meta_->salt == meta.salt && meta.promised < meta_->promised) {
    sim_.fail("promise 3: {} lowered its promise from g{} to g{}", host_, meta_->promised, meta.promised);
  }
  meta_ = meta;
  latest_seating_ = std::max(latest_seating_, meta.seating);
  note_held();
}

void ReplicaAudit::appended(Position position) {
  durable_ = position;
  note_held();
}

void ReplicaAudit::note_held() {
  if (!meta_ || meta_->copying_over) return;
  CheckpointNumber& held = held_[durable_.generation];
  held = std::max(held, durable_.number);
}

void ReplicaAudit::cutting(CheckpointNumber last_kept) {
  pending_cuts_.push_back(last_kept);
  tip_ = lineage_.ancestor(tip_, last_kept);
}

void ReplicaAudit::cut() {
  durable_ = lineage_.ancestor(durable_, pending_cuts_.front());
  pending_cuts_.pop_front();
}

void ReplicaAudit::restarted_at(Position applied) { durable_ = applied_ = applied; }

void ReplicaAudit::lost() {
  for (const auto& [id, generation] : promised_) lost_ids_.insert(id);
  removing();
}

void ReplicaAudit::put_back() {
  const ReplicaId id = id_;
  removing();
  id_ = id;
  outdated_ = true;
  lost_ids_.clear();  // The copy may be from before the disk was emptied.
}

void ReplicaAudit::removing() {
  id_ = {};
  meta_.reset();
  tip_ = durable_ = applied_ = {};
  pending_cuts_.clear();
}

void ReplicaAudit::written_for(Generation generation) {
  if (id_ && generation < promised_[id_]) {
    sim_.fail("promise 3: {} took a write from g{} after promising g{}", host_, generation, promised_[id_]);
  }
}

void ReplicaAudit::named(ReplicaId id) {
  if (lost_ids_.contains(id))
    return sim_.fail("{} votes as a replica whose disk was emptied or put back", host_);
  promised_.try_emplace(id);
  id_ = id;
}

void ReplicaAudit::promised(const Promise& promise) {
  const Generation generation = promise.route.generation;
  named(promise.route.replica);
  if (generation < promised_[id_]) {
    return sim_.fail("promise 3: {} promised g{} after g{}", host_, generation, promised_[id_]);
  }
  if (!meta_ || meta_->promised < generation) {
    return sim_.fail("promise 3: {} promised g{} before that was durable", host_, generation);
  }
  promised_[id_] = generation;
}

void ReplicaAudit::acknowledged(const Appended& appended, bool by_newest_life) {
  if (appended.stamped && by_newest_life) outdated_ = false;
  const Generation generation = appended.route.generation;
  named(appended.route.replica);
  written_for(generation);
  if (appended.durable > durable_.number) {
    sim_.fail("promise 1: {} acknowledged #{} when only #{} was durable", host_, appended.durable,
              durable_.number);
  }
  if (appended.stamped && (!meta_ || meta_->stamp != generation)) {
    sim_.fail("{} claims the stamp of g{} before that is durable", host_, generation);
  }
}

void ReplicaAudit::granted_lease(const Renewal& renewal) {
  named(renewal.replica);
  if (renewal.generation < promised_[id_]) {
    sim_.fail("promise 4: {} renewed the lease of g{} after promising g{}", host_, renewal.generation,
              promised_[id_]);
  }
}

void ReplicaAudit::recovered(const RecoveredReplica* found, bool may_be_damaged) {
  Position owed = durable_;
  for (const CheckpointNumber last_kept : std::exchange(pending_cuts_, {})) {
    owed = lineage_.ancestor(owed, last_kept);
  }
  if (found == nullptr) {
    if (meta_) sim_.fail("{} lost a replica in a restart", host_);
    return removing();
  }
  const Position tip = found->log.empty() ? found->applied : found->log.back().position;
  // One that has lost its log must still vote with all of it.
  const std::optional<CheckpointNumber> vouched = found->meta.copying_over;
  const bool excused =
      may_be_damaged && vouched && (vouched >= owed.number || (meta_ && meta_->copying_over));
  if (!excused && !lineage_.leads_to(owed, tip)) {
    sim_.fail("{} had {} durably, but restarted with {}", host_, describe(owed), describe(tip));
  }
  if (tip.number > durable_.number) ++sim_.counters[Sight::unacknowledged_write_survived];
  tip_ = durable_ = tip;
  applied_ = found->applied;
  saved(found->meta);
}

bool ReplicaAudit::ever_held(Position position) const {
  return std::any_of(held_.lower_bound(position.generation), held_.end(), [&](const auto& tip) {
    return lineage_.leads_to(position, {tip.first, tip.second});
  });
}

Freshness ReplicaAudit::freshness() const {
  if (!meta_) return {};
  return {meta_->stamp, meta_->copying_over.value_or(durable_.number), !meta_->copying_over};
}

}  // namespace keel::sim
