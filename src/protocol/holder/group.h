// A VM's replicas, as the holder of one generation sees them: their promises, the lease that they grant,
// and the log that they commit. The holder's own replica is one follower among the others.
#pragma once

#include <boost/container/small_vector.hpp>

#include "protocol/lease/held.h"
#include "protocol/records/quorum.h"
#include "protocol/replica/feeder.h"

namespace keel {

// Which replicas need a checkpoint at once. To the rest it may go at the next tick: see Convoy.
enum class Haste : uint8_t { none, majority, all };

// How soon a host's replica could be the second copy of a commit, the least fit first.
enum class Fitness : uint8_t { stalled, filling, slow, well };

struct Follower {
  const Peer* peer = nullptr;
  std::optional<Promise> promise;
  // Its host's newest life has been read since the claim. Any later one knows of this generation.
  bool life_known = false;
  std::optional<Promise> early;  // It came before that.
  Time enlisted_at;
  Time fenced_at = kLongAgo;      // When it was last asked for one.
  Time earlier_until = kLongAgo;  // Its grants to earlier generations have run out by then.
  Time granted_at = kLongAgo;     // When its latest grant arrived.
  HeldLease lease;
  std::unique_ptr<Feeder> feeder;  // Once a log is adopted.
};

class Group {
 public:
  Group(Context& context, Replica& local, VmRecord record, Generation released);

  // From the holder of the generation before, which has counted no newer ones.
  void inherit(const std::vector<KnownLife>& lives);
  std::vector<KnownLife> lives() const;
  void read_lives();               // Those that it does not know yet.
  std::function<void()> on_lives;  // Promises that came early now count. It may destroy this.

  void tick();
  void update(const VmRecord& record);  // A later record of the same generation.
  void on(const HostId& from, const Promise& promise);
  // The feeder that an answer is for, if it is still wanted.
  Feeder* feeder_for(const HostId& from, const Route& route);
  void add_renewals(std::map<HostId, Heartbeat>& heartbeats) const;
  void on_granted(const HostId& from, const Renewal& renewal, Time sent_at, Terms terms);
  void extend_lease();  // By what the pulse has gained since the last tick.

  // Takes the local replica's log as this generation's, and starts to feed it to the others.
  void adopt();
  void append(Bytes guest, Bytes devices, Haste haste);
  // Advances the commit point to what a quorum holds. `each` sees every newly committed checkpoint.
  void commit(const std::function<void(CheckpointNumber)>& each);
  bool can_commit() const { return quorum_vote() > feed_.committed; }
  void tell_commit();
  void note_answered() { feed_.answered_at = context_.now(); }
  void leave_convoy();  // Sends now whatever no replica has been sent.
  // Frees the checkpoints that no replica worth waiting for still needs.
  void trim();

  // From now on a quorum is a majority of these members too. Empty ends that.
  void also_require(std::vector<Member> members);
  // Whether those members alone would uphold every commit and lease so far.
  bool next_members_suffice() const;

  // Announces a swap that would make these members, or with none, that no such swap can land.
  void propose(std::vector<Seat> newcomers);
  // Announces that a proposal may follow, of which only this host is sure to know. A member that has stored
  // this need not store that proposal.
  void forewarn();
  bool proposal_is_durable() const;
  // A takeover must hear from these too, to know that an earlier holder's proposal came to nothing.
  std::vector<HostId> awaited_witnesses() const;

  // For when the lease store cannot unmark a member. It counts again once both others have stored this.
  // It covers the mark of a change whose fate is unknown, too.
  void void_mark();
  bool may_void_mark() const;
  bool mark_is_void() const { return mark_is_void_; }  // By this holder's word, or an earlier one's.

  bool settled() const { return quorum_vote().has_value(); }
  bool waits_for_copy() const { return feed_.urgent; }  // No majority of members can take a checkpoint.
  // The member that is out, if a majority could take one only with it.
  const Member* waits_for_unmarking() const;
  // What a member's promise is worth in a takeover.
  Standing standing(const Member& member) const;
  // When a quorum of these members' grants to earlier generations will have run out.
  Time earlier_leases_end(const std::vector<Member>& members) const;
  std::optional<CheckpointNumber> damaged() const { return damaged_; }  // See Feed::on_damage.
  Time lease_deadline();

  const VmRecord& record() const { return record_; }
  Generation generation() const { return record_.generation; }
  const Log& log() const { return log_; }
  CheckpointNumber committed() const { return feed_.committed; }
  // The latest commit that the lease store is known to have a note of, or zeros.
  Position noted_commit() const { return later_commit(record_.committed, lone_commit()); }
  const std::map<HostId, Follower>& followers() const { return followers_; }
  const Follower* follower(const Member& member) const;  // If that very replica has promised.
  bool votes(const Member& member) const;  // It is in touch, has this generation's stamp and is not suspect.
  bool is_member(const HostId& host) const;
  ReplicaState state_of(const HostId& host) const;
  Fitness fitness(const HostId& host) const;
  // The other members take data many times as fast. A guest that keeps to the slowest of three slow hosts
  // leaves the other two well, so their fitness does not show that.
  bool is_much_slower(const HostId& host) const;
  bool fully_protected() const;
  // For a request that arrived then, and that this checkpoint's commit has just released.
  WaitStages stages_of(CheckpointNumber number, Time arrived) const;
  std::vector<FollowerStatus> describe() const;

 private:
  void fence(const HostId& host, Follower& follower);
  void enlist(const HostId& host);
  void reseat(std::vector<Seat> newcomers);
  void on_seating(const Seating& stored);
  void end_needless_void();
  const std::vector<Member>& marked_members() const;
  void note_void(const HostId& from, const Seating& stored);
  bool counts(const Member& member) const { return !member.out || pair_knows_void_; }
  void pump();
  Position lone_commit() const;  // The latest that any of the VM's hosts has noted, or zeros.
  void note_lone_commit();
  void release(const Feeder* spare = nullptr);  // Sends what was held back, to all but that one.
  const Feeder* spare_backup();
  void start_feeding(const HostId& host, Follower& follower);

  // The greatest value that a majority of `members` have reached. One that does not count, or has no promise,
  // has `none`.
  template <class Value, class Read>
  Value majority(const std::vector<Member>& members, Value none, Read read) const;
  std::optional<CheckpointNumber> majority_vote(const std::vector<Member>& members) const;
  std::optional<CheckpointNumber> quorum_vote() const;

  // In group_lease.cc.
  void begin_lease(Follower& follower, const Promise& promise);  // From a replica that is new to it.
  void take_lease(Follower& follower, const Promise& promise);
  void take_lease(Follower& follower, Life life, Time asked_at, Terms terms);
  Time majority_lease(const std::vector<Member>& members) const;
  bool next_members_uphold_lease() const;

  Context& context_;
  Replica& local_;
  VmRecord record_;
  std::vector<Member> next_;
  Seating seating_;
  std::optional<Seating> warning_;  // Until it is withdrawn.
  bool mark_is_void_ = false;       // Until no mark is left, or can land.
  bool pair_knows_void_ = false;
  Generation released_;
  bool adopted_ = false;
  Log log_;
  Feed feed_;
  Time lease_deadline_ = kLongAgo;
  Time extended_at_ = kLongAgo;
  std::map<HostId, Follower> followers_;
  std::optional<CheckpointNumber> held_from_;    // The first that is held back from some replica,
  std::optional<CheckpointNumber> unsent_from_;  // and from all.
  HostId spare_;
  std::deque<std::pair<CheckpointNumber, Convoy::Reminder>>
      awaited_;  // Uncommitted, and not sent to the spare.
  Time next_read_ = kLongAgo;
  // A commit that some member lacks, and since when.
  std::optional<std::pair<CheckpointNumber, Time>> unshared_;
  CheckpointNumber noted_ = 0;      // The latest lone commit.
  CheckpointNumber inherited_ = 0;  // That of earlier holders, whose hosts may leave the VM.
  std::optional<CheckpointNumber> damaged_;
  Lifetime life_;
};

template <class Value, class Read>
Value Group::majority(const std::vector<Member>& members, Value none, Read read) const {
  boost::container::small_vector<Value, kReplicas> values;
  for (const Member& member : members) {
    const Follower* promised = follower(member);
    values.push_back(promised && counts(member) ? read(*promised) : none);
  }
  std::sort(values.begin(), values.end());
  return values.empty() ? none : values[(values.size() - 1) / 2];
}

}  // namespace keel
