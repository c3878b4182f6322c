// A VM's part in messages and ticks.
#include "protocol/node/vm.h"

#include "protocol/records/salvage.h"

namespace keel {
namespace {

// By then a majority would have agreed, so the members may not be those that this host knows of.
constexpr Duration kDoubtRecord = 300ms;

}  // namespace

Vm::Source::Source(Context& context, Replica& replica, const HostId& to, const Fetch& fetch)
    : claimant(fetch.claimant),
      whole(replica.whole()),
      feed{
          .context = context,
          .local = replica,
          .log = replica.log(),
          .on_damage = [&replica](CheckpointNumber) { replica.disown("a checkpoint has changed in memory"); },
          .own_vote = replica.log().last().number,
          .adopted = replica.log().last().number,
          .committed = replica.committed(),
          .urgent = true},
      feeder(feed, to, fetch.claimant, fetch.log) {}

const VmRecord* Vm::record() const {
  const VmRecord* known = context_.directory.find(replica_.meta().name);
  return known != nullptr && known->id == replica_.meta().vm ? known : nullptr;
}

bool Vm::unwanted() const {
  const VmRecord* known = context_.directory.find(replica_.meta().name);
  return known != nullptr && unwanted_by(*known);
}

// A record older than the promise proves nothing.
bool Vm::unwanted_by(const VmRecord& record) const {
  const ReplicaMeta& meta = replica_.meta();
  return record.shows_deleted(meta.vm) ||
         (record.generation >= meta.promised && (record.id != meta.vm || !record.involves(context_.self())));
}

// A holder goes on renewing at its own replica even when it has lost its majority.
bool Vm::holder_silent() const {
  return holder_ ? holder_->has_resumed() && holder_->lease_lost_for() > timing::kLease
                 : watchdog_.holder_silent();
}

void Vm::tick() {
  if (const VmRecord* known = record()) {
    replica_.grow_to(known->sizes);
    replica_.note_originals(known->goal);
    replica_.note_rules(*known);
  }
  if (source_ && (context_.now() - source_->asked_at > timing::kLease || source_->whole != replica_.whole()))
    source_.reset();
  if (source_) {
    source_->feeder.tick();
  } else if (!watchdog_.holder_silent()) {
    replica_.forget_old();
  }
  if (offer_) tend_offer();
  warmup_.tick();
  replica_.keep_mending();
  if (holder_) {
    tend_holder();
  } else if (context_.trouble.empty()) {
    watch();
  }
}

void Vm::begin_life(bool suspect) {
  replica_.begin_life(suspect);
  source_.reset();
  offer_.reset();
  watchdog_.forget_answers();
  removable_ = false;
  if (!replica_.votes()) refresh_record();
}

// Only a rebuild lets the same daemon have another life. Its holder may have heard of that a little sooner.
void Vm::end_life() {
  constexpr Duration kJustNow = 3s;
  const Time leased_until = holder_ ? holder_->group().lease_deadline() : replica_.granted_until();
  ran_until_rebuild_ = !replica_.suspect() && leased_until > context_.now() - kJustNow;
  stop_holding();
}

bool Vm::at_rest(Time now) const {
  if (source_ || offer_ || !replica_.votes()) return false;
  return holder_ ? holder_->at_rest() : watchdog_.at_ease(now);
}

void Vm::watch() {
  const VmRecord* known = record();
  if (known == nullptr || unwanted() || !replica_.votes()) return refresh_record();
  // The only copy is damaged, so no takeover could finish. Unless it was forced, the VM has not run, and its
  // creator was never told that it would.
  if (!replica_.whole() && known->members == std::vector<Member>{{context_.self(), replica_.id()}}) {
    if (!known->forced && replica_.beyond_mending() && !swapping_ && context_.now() >= next_read_)
      bury(*known);
    return;
  }
  const bool unfenced = known->generation > replica_.meta().promised;
  const Peer& claimant = context_.peers[known->holder];
  if (unfenced && claimant.lost && claimant.life > known->holder_life) watchdog_.stop_holding_off();
  watchdog_.tick(*known);
  if (!swapping_ && watchdog_.should_claim(*known)) return fail_over(*known);
  if (!watchdog_.has_quorum() && watchdog_.suspected_for() > kDoubtRecord) refresh_record();
}

void Vm::on_record() {
  const VmRecord* known = record();
  if (!unwanted()) removable_ = false;
  if (known != nullptr && !known->goal.deleted) replica_.note_goal(*known);
  if (known != nullptr && seen_ < known->generation) {
    // Someone has claimed. It gets a lease's time to make itself heard.
    if (seen_ && known->holder != context_.self()) watchdog_.hold_off(context_.now() + timing::kLease);
    seen_ = known->generation;
  }
  if (!holder_) return;
  // A claim for a stand-in leaves out the host that it stood in for, which may have yet to hand over to it.
  const bool moving_away =
      known != nullptr && !known->goal.deleted && holder_->has_resumed() && holder_->has_lease();
  if (unwanted() && !moving_away) return depose("it was deleted, or has moved away");
  if (known == nullptr) return;
  if (known->forced > holder_->group().generation()) return depose("it was recovered by force");
  holder_->on_record(*known);
  holder_->tick();
}

void Vm::on(const HostId& from, const Ask& ask) {
  if (!replica_.votes()) return;
  // A holder that has let go holds back its own claim for a while, but must not hold up the others'.
  // That lasts until it is fenced, since an heir may claim and then die.
  const bool held_last = record() != nullptr && released_ &&
                         (replica_.meta().promised == released_ ||
                          (record()->holder == context_.self() && record()->generation == released_));
  const bool let_go = !holder_silent() && !holder_ && !offer_ && held_last;
  // An older host would rank the members differently, and each might then wait for the other.
  const bool starved = context_.vigour.level >= Vigour::Level::starved && context_.level() >= kTenthLevel;
  context_.send(from, AskAnswer{ask.vm, ask.asked_at, replica_.id(),
                                holder_silent() || watchdog_.holder_sick() || let_go, able() && !let_go,
                                replica_.freshness(), replica_.suspect(), starved});
  if (const VmRecord* known = record(); known != nullptr && !holder_) watchdog_.on_asked(from, *known);
}

// A host that lost the VM to its own hung data path has the freshest log, and must not be first to claim.
bool Vm::able() const {
  const Time now = context_.now();
  const auto hangs = [&](const Member& member) { return context_.peers[member.host].data_hangs(now); };
  return !context_.leaving && replica_.backlog(now) < timing::kSilence &&
         (record() == nullptr || std::ranges::none_of(record()->members, hangs));
}

void Vm::on(const HostId& from, const AskAnswer& answer) {
  watchdog_.on(from, answer);
  const VmRecord* known = record();
  if (known == nullptr || holder_ || swapping_ || !watchdog_.should_claim(*known)) return;
  fail_over(*known);
}

void Vm::on(const HostId& from, const Fence& fence) {
  const Generation generation = fence.record.generation;
  // The guest stops for good before its own replica follows another holder.
  if (holder_ && generation > holder_->group().generation()) give_way(fmt::format("fenced by {}", from));
  if (generation > replica_.meta().promised) {
    source_.reset();
    offer_.reset();
    if (from != context_.self()) warmup_.cool_down();
  }
  replica_.on(from, fence);
  // Every claim that was won with this one has now asked for its members' lives.
  if (from == context_.self()) context_.leases.tick();
}

void Vm::on(const HostId& from, const Promise& promise) {
  if (!holder_) return;
  holder_->group().on(from, promise);
  holder_->on_promise();
}

void Vm::on(const HostId& from, const Refusal& refusal) {
  if (!holder_ || refusal.promised <= holder_->group().generation()) return;
  give_way(fmt::format("{} has promised generation {}", from, refusal.promised));
  watchdog_.hold_off(context_.now() + timing::kLease / 2);
  refresh_record();
}

void Vm::on(const HostId& from, const Fetch& fetch) {
  if (!replica_.admit(from, fetch.route) || !replica_.can_supply(fetch.log)) return;
  // Once the holder has written here, this is no longer the log that the promise described.
  if (replica_.has_accepted() || replica_.meta().stamp == fetch.route.generation) return;
  if (!source_ || source_->claimant != fetch.claimant)
    source_ = std::make_unique<Source>(context_, replica_, from, fetch);
  source_->asked_at = context_.now();
}

ReplicaStatus Vm::replica_status() const {
  const auto wait_for = [](const HostId& host) {
    return fmt::format(
        "a host has restarted, and only {0} can show that its disk is not an old copy: start {0}, or if it "
        "will never return, run `keel host lost {0}`",
        host);
  };
  ReplicaStatus status = replica_.status();
  status.roster = replica_.meta().seating.roster;
  status.run_change = replica_.meta().run_change;
  status.promised_to = replica_.meta().promised_to;
  if (holder_) status.awaited = holder_->awaited();
  if (!status.awaited.empty()) status.waiting = wait_for(status.awaited.front());
  if (holder_ || !watchdog_.holder_silent()) return status;
  if (const VmRecord* known = record()) {
    status.awaited = watchdog_.awaited(*known);
    status.outdated_record = !replaced_ && service_disagrees_ == known->generation;
  }
  if (!context_.trouble.empty()) {
    status.waiting = context_.trouble;
  } else if (const VmRecord* forced = record();
             forced != nullptr && forced->forced && !replica_.whole() &&
             forced->members == std::vector<Member>{{context_.self(), replica_.id()}}) {
    status.waiting =
        status.mending
            ? "its only replica is being read again after an error, which has a minute to pass"
            : fmt::format("{}: unless the disk reads again, import an export", kOnlyReplicaDamaged);
  } else if (!store_trouble_.empty() && (watchdog_.has_quorum() || record() == nullptr)) {
    status.waiting = store_trouble_;
  } else if (replaced_) {
    status.waiting =
        "it has been replaced by a copy, and can make no swap again: delete it with --accept-loss";
  } else if (status.outdated_record) {
    status.waiting =
        "the external service has seen a later generation than the lease store has: if that was restored, "
        "run "
        "`keel lease-store rebuild`";
  } else if (watchdog_.has_quorum()) {
    status.waiting =
        service_trouble_.empty() ? "its holder is silent, and a backup is claiming it" : service_trouble_;
  } else if (const VmRecord* known = record();
             known != nullptr && known->members.size() == 1 && !known->forced) {
    status.waiting = fmt::format(
        "its creation waits for the replica on {}: if that is lost, delete the VM with --accept-loss and "
        "create it again",
        known->holder);
  } else if (!status.awaited.empty()) {
    status.waiting = wait_for(status.awaited.front());
  } else {
    status.waiting = "its holder is silent, and no majority of its replicas answers and agrees";
  }
  return status;
}

}  // namespace keel
