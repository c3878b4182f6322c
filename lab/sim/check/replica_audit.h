// One host's replica of one VM, judged by what its store was told and what the host said. Promise 3 is
// checked here, with the rule under all five: nothing is acknowledged that a power cut could take back.
#pragma once

#include <deque>
#include <set>

#include "protocol/wire/messages.h"
#include "sim/check/lineage.h"
#include "sim/simulation.h"

namespace keel::sim {

inline HostId clone_of(const HostId& host) { return {host.value + "'"}; }

class ReplicaAudit {
 public:
  ReplicaAudit(Simulation& sim, const Lineage& lineage, HostId host)
      : sim_(sim), lineage_(lineage), host_(std::move(host)) {}

  // Calls on the store, and their completions.
  void saved(const ReplicaMeta& meta);
  // A void from under an earlier roster was about other members.
  bool has_void_mark(uint64_t roster) const {
    return latest_seating_.mark_is_void && latest_seating_.roster >= roster;
  }
  void appending(Position position) { tip_ = position; }
  void appended(Position position);
  void cutting(CheckpointNumber last_kept);
  void cut();
  void restarted_at(Position applied);
  void applied(Position position) { applied_ = position; }
  void removing();
  void written_for(Generation generation);

  // What the host says under a replica's id.
  void named(ReplicaId id);
  void promised(const Promise& promise);
  void acknowledged(const Appended& appended, bool by_newest_life);
  void granted_lease(const Renewal& renewal);

  void recovered(const RecoveredReplica* found, bool may_be_damaged);
  void renamed() { id_ = {}; }
  // Its disk was emptied or damaged, so none of the ids that it has had may vote again.
  void lost();
  // Its disk went back. What it has said under its id still binds it.
  void put_back();
  // Another machine, or an operator, has begun a life of its host, and commits may go on without it.
  void superseded() { outdated_ = true; }
  void forget_promises() { promised_.clear(); }

  ReplicaId id() const { return id_; }
  bool outdated() const { return outdated_; }  // Until a holder has brought it up to date.
  Position tip() const { return tip_; }        // Of the log, once all calls so far take effect.
  Position durable() const { return durable_; }
  Position applied() const { return applied_; }
  bool ever_held(Position position) const;
  // What it would be worth in a takeover after a power cut now.
  Freshness freshness() const;

 private:
  void note_held();

  Simulation& sim_;
  const Lineage& lineage_;
  HostId host_;
  ReplicaId id_;
  bool outdated_ = false;
  std::map<ReplicaId, Generation> promised_;  // On the wire, by each id that it has had.
  std::set<ReplicaId> lost_ids_;
  std::optional<ReplicaMeta> meta_;  // Durable.
  Seating latest_seating_;           // That was ever durable.
  Position tip_;
  Position durable_;
  Position applied_;
  std::deque<CheckpointNumber> pending_cuts_;
  std::map<Generation, CheckpointNumber> held_;
};

}  // namespace keel::sim
