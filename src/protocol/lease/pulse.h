// The short half of every lease. Heartbeats renew each VM's lease for a second or more, from the thread that
// does the VM's work. But a guest may use that only as far as its host's pulse reaches: a short lease between
// two hosts, which a thread with no other work renews for all their VMs at once. So a dead host is soon
// replaced, and a busy one is not.
//
// A replica's host extends a VM's lease only in the *term* in which it granted it. To stop extending one, it
// begins a new term, and the holder's other VMs join that with their next heartbeat.
#pragma once

#include <mutex>
#include <set>

#include "protocol/lease/length.h"
#include "protocol/lease/vigour.h"
#include "protocol/peers.h"
#include "protocol/ports/evidence.h"

namespace keel {

// The only part of the protocol that two threads use. Each `now` is read after the message it goes with came.
class Pulse {
 public:
  using Beats = std::vector<std::pair<HostId, Beat>>;

  explicit Pulse(LeasePolicy policy = {}) : policy_(policy) {}

  // For the pulse's own thread. Every timing::kBeat it passes on all that has arrived, and then ticks.
  void receive(const HostId& from, const Beat& beat, Time now);
  struct Ticked {
    Beats beats;
    bool news = false;  // A host has lapsed, ended or sent an invitation, so the Node should tick at once.
  };
  Ticked tick(Time now);
  // To be sent by whoever has seen this daemon and all its guests end.
  Beats last_beats() const;

  // Of the hosts that have lately answered this one.
  struct Summary {
    Duration longest{};  // The lease that it asks of them.
    size_t without_beats = 0;
  };
  Summary summary(Time now) const;

  // For the Node.
  void tell(Life own, Peers& peers, Time now);  // On each tick, which shows that the daemon makes progress.
  void note_carried(uint64_t bytes, Time now);  // Of data, to or from other hosts.
  size_t just_gone(Time now) const;             // How many hosts have stopped beating a moment ago.
  Vigour vigour(Time now) const;
  Duration ask(const HostId& host, Time now);  // The length to ask of that host. It also starts the beats.
  // The two backups of each VM that this host holds. A VM runs while either of them grants a lease, and fails
  // over only once both leases have ended. So one path's past is no reason for a longer lease than any of its
  // partners has.
  using Pairs = std::set<std::pair<HostId, HostId>>;
  void note_partners(const Pairs& backups, Time now);
  // Without a `length`, that which the holder last asked for.
  Terms grant(const HostId& holder, Life life, std::optional<Duration> length, Time now);
  void take(const HostId& from, Life life, Time asked_at, Terms terms, Time now);
  // Extends nothing more that was granted in this term. Returns when the last of that runs out.
  Time end_term(const HostId& holder, Life life, uint64_t term);
  PulseStatus status(const HostId& host) const;
  // From now on `evidence` shows, before any grant leaves, how much longer this life's grants can last.
  void keep_evidence_in(EvidenceKeeper* evidence);
  void answer_for_grants(Duration length, Time now);  // Those that a replica has had to assume.
  // Beats repeat it for as long as a lease can last. A connection that loses packets can stall for longer.
  void invite(const HostId& host, Invitation invitation, Time now);
  std::vector<std::pair<HostId, Invitation>> take_invitations();

 private:
  struct Path {
    Life life;  // The newest of the other host.
    Life ended;
    Time needed_at = kLongAgo;
    Time latest_beat = kLongAgo;  // By the other host's clock.

    // What this host has granted to the other.
    uint64_t term = 1;
    Time granted_until = kLongAgo;
    Time heard_until =
        kLongAgo;  // The other is not suspected sooner. Only a distant one is before its grant ends.
    Time earlier_terms_until = kLongAgo;
    Duration length = timing::kLease;
    Duration unheard_after{};       // This much more listening in vain, and the grant has lapsed.
    std::optional<Duration> asked;  // By `latest_beat`, if the next tick is to answer that.

    // What the other has granted to this one.
    uint64_t held_term = 0;
    Time held_until = kLongAgo;
    PathRecord record;

    Chart chart;
    std::vector<std::pair<Invitation, Time>> inviting;  // And until when. They take turns.
    std::optional<Duration> longest_of_partners;
  };

  Path* newest(const HostId& host, Life life);  // Null for a life that a later one has replaced.
  static void next_term(Path& path);
  Terms extend(Path& path, Duration length, Time now);
  void note_grant(Duration length, Time now);
  void examine_all(Time now);
  static std::vector<Invitation> next_invitations(Path& path, Time now);
  void hold(Path& path, Time asked_at, Terms terms, Time now) const;
  Duration wanted(const Path& path, Time now) const;
  PulseStatus status_of(const Path& path) const;

  const LeasePolicy policy_;
  mutable std::mutex mutex_;
  std::map<HostId, Path> paths_;
  Life life_;
  Time progress_at_ = kLongAgo;
  Time ticked_at_ = kLongAgo;
  Time hung_at_ = kLongAgo;  // If it makes no more progress.
  Strain strain_;
  VigourGauge vigour_;
  LinkLoad load_;
  Time grants_end_ = kLongAgo;
  EvidenceKeeper* evidence_ = nullptr;
  std::vector<std::pair<HostId, Invitation>> invitations_;
  bool news_ = false;
};

}  // namespace keel
