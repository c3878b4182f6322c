// How a host comes to hold a VM, and how it ceases to.
#include "protocol/devices/inquiry.h"
#include "protocol/node/vm.h"
#include "protocol/records/salvage.h"

namespace keel {
namespace {

constexpr Duration kCreatePatience = 10s;
constexpr Duration kHeirPatience = 400ms;
constexpr Duration kMostPatience = 16s;
constexpr Duration kFormerOutletWait = 1s;
constexpr size_t kLongestFault = 300;

OutletNames outlets_ever_used(const DeviceState& state) {
  OutletNames used = state.outlets;
  for (const auto& [outlet, stream] : state.streams) add_missing(used, {outlet});
  return used;
}

// Those that a later generation would have opened. It may have gone on from before a restart that has yet to
// end, and below level 5 nothing shows whether one has.
OutletNames outlets_used(const DeviceState& state) {
  return has_releases(state) && !restart_in(state) ? state.outlets_in_use() : outlets_ever_used(state);
}

// The hosts of both other members answer, with new replicas.
bool is_sole_survivor(const Group& group, const HostId& self) {
  const std::vector<Member>& members = group.record().members;
  return members.size() == kReplicas && std::ranges::all_of(members, [&](const Member& member) {
           if (member.host == self) return group.follower(member) != nullptr;
           // One that has applied nothing for want of commits counts as behind.
           const ReplicaState state = group.state_of(member.host);
           return group.standing(member) == Standing::gone &&
                  (state == ReplicaState::current || state == ReplicaState::behind);
         });
}

}  // namespace

void Vm::create(VmRecord record, Replica::Seed seed, std::vector<Entry> conditions, Callback<VmRecord> done) {
  swapping_ = true;
  record.members = {{context_.self(), replica_.id()}};
  replica_.seed(record.generation, std::move(seed),
                [this, record, conditions = std::move(conditions), done = std::move(done)] {
                  publish(record, conditions, context_.now() + kCreatePatience, done);
                });
}

void Vm::publish(const VmRecord& record, const std::vector<Entry>& conditions, Time give_up_at,
                 const Callback<VmRecord>& done) {
  const auto swapped = [this, record, conditions, give_up_at, done](const Result<VmRecord>& now) {
    // The tombstone that it was to replace has been swept, or a condition has failed. The next try learns
    // which.
    const bool missing = !now && now.error().code == Errc::not_found;
    if (!now && !missing && context_.now() < give_up_at) return publish(record, conditions, give_up_at, done);
    swapping_ = false;
    if (!now && !missing) return done(now);
    if (missing || (now->id != record.id && now->goal.deleted)) {
      return done(fail(Errc::busy, "an earlier VM named {} was being cleared away; try again", record.name));
    }
    if (now->id != record.id) return done(fail(Errc::conflict, "a VM named {} already exists", record.name));
    if (now->generation == record.generation && !unwanted()) hold(*now, {}, Reason::create);
    done(now);
  };
  context_.directory.swap(record, life_.guard(swapped), conditions);
}

// Ends a creation that cannot finish.
void Vm::bury(VmRecord record) {
  swapping_ = true;
  record.goal.deleted = true;
  context_.directory.swap(record, life_.guard([this](const Result<VmRecord>& now) {
    swapping_ = false;
    next_read_ = context_.now() + timing::kRetry;
    if (now) context_.directory.announce(*now, *now);
  }));
}

// With one member the VM is as it is during its creation: an ordinary takeover adopts the log, and nothing
// runs or leaves until two more replicas have joined.
void Vm::force(const VmRecord& seen, Callback<VmRecord> done, bool holder_is_stuck) {
  if (swapping_ || !replica_.votes() || !replica_.whole() || !seen.involves(context_.self())) {
    return done(fail(Errc::unavailable, "the replica on {} cannot take over just now", context_.self()));
  }
  // A holder that is stuck in its takeover has no guest, and no lease to lose.
  const bool stuck = holder_ ? !holder_->has_resumed() : holder_is_stuck;
  if (!stuck && !holder_silent()) {
    return done(fail(Errc::conflict, "the primary of {} had a lease a moment ago", seen.name));
  }
  stop_holding();
  offer_.reset();
  VmRecord wanted = seen.claimed_by(context_.self(), context_.life, replica_.meta().promised);
  wanted.members = {{context_.self(), replica_.id()}};
  wanted.raise_roster();
  wanted.forced = wanted.generation;
  if (may_have_forked(seen, context_.self(), replica_.status())) wanted.doubted = wanted.generation;
  // A move may have been taking this replica away.
  if (std::ranges::count(seen.goal.hosts, context_.self()) == 0 && seen.members.size() == kReplicas)
    std::ranges::transform(seen.members, wanted.goal.hosts.begin(), &Member::host);
  wanted.goal.spares.clear();
  wanted.goal.stand_in.reset();
  swapping_ = true;
  context_.directory.swap(
      wanted, life_.guard([this, seen, wanted, done = std::move(done)](const Result<VmRecord>& now) {
        swapping_ = false;
        if (!now) return done(now);
        if (now->id != wanted.id || now->forced != wanted.forced || now->holder != context_.self())
          return done(fail(Errc::conflict, "the record of {} changed meanwhile", wanted.name));
        context_.directory.announce(seen, *now);
        if (won(*now) && !unwanted()) hold(*now, released_, Reason::forced);
        done(now);
      }));
}

// Hosts that have all restarted may agree with a lease store that is as old as they are.
void Vm::fail_over(const VmRecord& record) {
  if (record.goal.run) warmup_.begin();
  if (ran_until_rebuild_) return claim(record, released_, Reason::failover);
  const bool unwitnessed = record.members.size() == kReplicas && watchdog_.only_suspects_answer(record);
  if (unwitnessed && service_agrees_ != record.generation) return ask_services(record);
  if (unwitnessed && awaits_former_outlets(record)) return;
  claim(record, released_, Reason::failover);
}

bool Vm::awaits_former_outlets(const VmRecord& record) const {
  const auto& [generation, until, unanswered, fenced] = former_outlets_;
  return generation == record.generation && (fenced || (unanswered > 0 && context_.now() < until));
}

// Only the VM's own outlets are asked, so that another's outage does not hold it up.
void Vm::ask_services(const VmRecord& record) {
  if (context_.now() < next_question_) return;
  next_question_ = Time::max();
  std::vector<Checkpoint> log;
  for (CheckpointNumber at = replica_.applied(); replica_.whole() && at < replica_.log().last().number;)
    log.push_back(replica_.log().at(++at));
  context_.ports.store.read_state(record.id, life_.guard([this, record, log](const Result<Bytes>& image) {
    const OutletNames known = context_.ports.outlets.names();
    const Result<Journal> journal =
        image.and_then([&](const Bytes& whole) { return Journal::replay(whole, log); });
    // A fresher log may have a restart onto another outlet.
    const bool readable = journal && replica_.whole() && !watchdog_.another_is_fresher();
    // A halt is for good, so nothing could be repeated. And an import may have fenced the stream.
    if (readable && !journal->state().halted.empty() && !journal->state().origin) {
      service_agrees_ = record.generation;
      next_question_ = context_.now();
      return;
    }
    OutletNames used = readable ? outlets_used(journal->state()) : known;
    // A restart may have taken the VM off an outlet, which has since been removed.
    std::erase_if(used, [&](const std::string& outlet) { return std::ranges::count(known, outlet) == 0; });
    OutletNames former = readable ? outlets_ever_used(journal->state()) : OutletNames{};
    std::erase_if(former, [&](const std::string& outlet) {
      return std::ranges::count(known, outlet) == 0 || std::ranges::count(used, outlet) > 0;
    });
    // For a VM that only makes calls, any bank is at most one that a later generation was given.
    const bool makes_no_swaps = readable && used.empty() && journal->state().outlets_in_use().empty();
    ask_former_outlets(record, makes_no_swaps ? known : former);
    ask_in_turn(record, used.empty() && !makes_no_swaps ? known : used);
  }));
}

// A later generation may have gone back to one, without reaching those in use. But it may be retired, so its
// silence is not waited out. It is asked again for as long as the others are.
void Vm::ask_former_outlets(const VmRecord& record, const OutletNames& outlets) {
  if (awaits_former_outlets(record)) return;
  former_outlets_ = {record.generation, context_.now() + kFormerOutletWait, outlets.size()};
  const auto take = [this, record, until = former_outlets_.until](const std::string& outlet,
                                                                  const Result<Opened>& opened) {
    if (former_outlets_.generation != record.generation) return;
    if (former_outlets_.until == until) --former_outlets_.unanswered;
    if (opened || opened.error().code != Errc::fenced) return;
    former_outlets_.fenced = true;
    check_disagreement(record, outlet);
  };
  for (const std::string& outlet : outlets) ask_outlet(record, outlet, std::bind_front(take, outlet));
}

void Vm::check_disagreement(const VmRecord& record, const std::string& outlet) {
  const auto compare = life_.guard([this, generation = record.generation](const Result<VmRecord>& now) {
    if (now && now->generation == generation) service_disagrees_ = generation;
  });
  ask_if_replaced(context_.ports.outlets.named(outlet), stream_name(record.id, outlet),
                  life_.guard([this, name = record.name, compare](bool replaced) {
                    replaced_ = replaced_ || replaced;
                    if (!replaced_) context_.directory.read(name, compare);
                  }));
}

// A holder's attempts count from 1, so this token is refused exactly if a later generation has opened the
// stream.
void Vm::ask_outlet(const VmRecord& record, const std::string& outlet, Callback<Opened> done) {
  context_.ports.outlets.named(outlet).open(stream_name(record.id, outlet),
                                            {{record.generation.value + 1}, 0}, life_.guard(std::move(done)));
}

void Vm::ask_in_turn(const VmRecord& record, OutletNames outlets) {
  if (outlets.empty()) {  // An HTTP outlet has no stream that could tell.
    service_agrees_ = record.generation;
    next_question_ = context_.now();
    return;
  }
  next_question_ = Time::max();
  const std::string outlet = std::move(outlets.back());
  outlets.pop_back();
  const auto take = [this, record, outlet, outlets](const Result<Opened>& opened) {
    if (opened && !outlets.empty()) return ask_in_turn(record, outlets);
    const bool fenced = !opened && opened.error().code == Errc::fenced;
    next_question_ = context_.now() + (opened ? Duration{} : fenced ? timing::kLease : timing::kRetry);
    service_trouble_ = opened ? ""
                              : fmt::format("its hosts have all restarted, so it waits for {}: {}",
                                            service_of(outlet), opened.error().message);
    if (opened) service_agrees_ = record.generation;
    if (fenced) check_disagreement(record, outlet);
  };
  ask_outlet(record, outlet, take);
}

void Vm::claim(const VmRecord& seen, Generation released, Reason why) {
  if (seen.goal.deleted || !replica_.votes() || replica_.given_up_by(seen)) return;
  VmRecord wanted = seen.claimed_by(context_.self(), context_.life, replica_.meta().promised);
  // A later holder has either met the fault for itself, or shown that the VM can run.
  if (seen.generation == fault_.generation) wanted.goal.fault = fault_.text;
  swapping_ = true;
  context_.directory.swap(wanted, life_.guard([this, seen, wanted, released, why,
                                               began = context_.now()](const Result<VmRecord>& now) {
    claim_took_ = context_.now() - began;
    swapping_ = false;
    on_claimed(seen, wanted, now, released, why);
  }));
}

void Vm::on_claimed(const VmRecord& seen, const VmRecord& wanted, const Result<VmRecord>& now,
                    Generation released, Reason why) {
  store_trouble_ = now ? "" : now.error().message;
  if (!now || now->id != wanted.id) return;
  const bool mine = now->generation == wanted.generation && won(*now);
  // A claim can take seconds to land. If the holder has been heard meanwhile, it keeps the VM.
  if (why == Reason::failover && context_.now() < replica_.granted_until() && !watchdog_.holder_sick()) {
    replica_.note(EventKind::claim_lost, wanted.generation, "the holder was heard again");
    if (!mine) return;
    released_ = now->generation;
    return context_.send(seen.holder, Handover{*now, released_});
  }
  if (mine && !unwanted()) return hold(*now, released, why);
  // A change of goal alone takes nothing from the reason to claim.
  if (now->generation == seen.generation && now->members == seen.members && now->involves(context_.self())) {
    return claim(*now, released, why);
  }
  replica_.note(EventKind::claim_lost, wanted.generation, fmt::format("to {}", now->holder));
  // A host that has been declared lost can still win a claim, but will never follow it up.
  context_.leases.check({now->holder}, [](const Result<>&) {});
  watchdog_.hold_off(context_.now() + Duration(context_.ports.clock.random() % timing::kRetry.count()));
}

// The record's generation is this host's to hold, and it has neither held it nor given it up.
bool Vm::won(const VmRecord& record) const {
  return record.holder == context_.self() && record.holder_life == context_.life &&
         record.generation > replica_.meta().promised && record.generation > released_;
}

void Vm::hold(const VmRecord& record, Generation released, Reason why, const std::vector<KnownLife>& lives) {
  if (holder_ || !replica_.votes() || record.holder_life != context_.life) return;
  replica_.note(EventKind::claimed, record.generation, boost::describe::enum_to_string(why, ""));
  offer_.reset();
  // They were about the last holder. After a prompt hand-over they would have this host claim the VM back.
  watchdog_.forget_answers();
  if (context_.now() - abandoned_at_ > 2 * kMostPatience) patience_ = timing::kTakeoverStep;
  const auto resumed = [this] {
    patience_ = timing::kTakeoverStep;
    on_primary_(replica_.meta().name);
  };
  // It must read from the lease store, and if that is slow, the next claimant would need it twice.
  const Duration patience = patience_ + std::exchange(claim_took_, {});
  holder_ = std::make_unique<Holder>(
      context_, replica_, warmup_, record, std::max(released, given_up_), patience,
      Holder::Hooks{resumed, [this](std::optional<Handover> offer) { on_ended(std::move(offer)); }});
  Group& group = holder_->group();
  group.on_lives = [this] { holder_->advance(); };
  group.inherit(lives);
  group.read_lives();
  // The directory may have heard of a later change while the claim's answer was on its way.
  if (const VmRecord* known = this->record()) holder_->on_record(*known);
}

void Vm::tend_holder() {
  Group& group = holder_->group();
  if (const auto number = group.damaged()) {
    // Only this holder could commit one of its own. Any other may be committed, and must come from a peer.
    const bool uncommitted =
        *number > group.committed() && group.log().position(*number).generation == group.generation();
    const std::string why = fmt::format("checkpoint {} has changed in memory", *number);
    replica_.note(EventKind::checkpoint_damaged, group.generation(), why);
    depose(why);
    return uncommitted ? replica_.retract(*number) : replica_.disown(why);
  }
  if (const VmRecord* known = record(); known != nullptr && known->generation == group.generation() &&
                                        known->revision > group.record().revision) {
    holder_->on_record(*known);
  }
  // Its renewals would keep the members from taking over, although it can never finish a change of members.
  const bool outbid = record() != nullptr && record()->generation > group.generation();
  if (outbid && holder_->has_resumed() && !holder_->has_lease()) {
    const VmRecord claimed = *record();
    depose("it has no lease, and a later generation has been claimed");
    // The claimant may have heard this host again and stood back, and would now wait out a long lease.
    return context_.send(claimed.holder, Handover{claimed, released_});
  }
  // Two members cannot be replaced one at a time. But a primary that has run on has every commit, so it loses
  // nothing by going on alone. The swap fails if any later generation has been claimed.
  if (holder_->has_resumed() && holder_silent() && is_sole_survivor(group, context_.self()) && !swapping_ &&
      replica_.votes() && replica_.whole() && !replica_.writing() &&
      replica_.log().last() == group.log().last() && context_.leases.reachable() &&
      context_.leases.in_service())
    return force(VmRecord(group.record()), [](const Result<VmRecord>&) {});
  // A takeover can unmark the member, where this holder cannot.
  if (const Member* out = group.waits_for_unmarking()) {
    if (outbid || (!context_.leases.reachable() && context_.peers[out->host].lease_store_reachable))
      return depose(fmt::format("it needs {}, and cannot change the record that has it out", out->host));
  }
  // If the invitations are lost too, the lease runs out, and an ordinary failover follows.
  if (const auto rescue = holder_->rescue()) {
    const VmRecord latest = outbid ? *record() : group.record();
    if (rescue->out_of_patience) grow_patient();
    depose(rescue->why);
    watchdog_.hold_off(context_.now() + 2 * timing::kLongestLease);
    for (const HostId& host : rescue->invited) {
      context_.send(host, Handover{latest, released_});
      context_.ports.pulse.invite(host, {latest.id, released_}, context_.now());
    }
    return;
  }
  // If only a question from suspects has fenced its stream, no later generation has run, and the next one
  // may.
  const OutletNames fenced =
      holder_->primary() != nullptr ? holder_->primary()->fenced_outlets() : OutletNames{};
  if (!fenced.empty() && service_agrees_ == group.generation()) {
    holder_->on_claim_given_up();
  } else if (!fenced.empty() && context_.now() >= next_question_) {
    ask_in_turn(group.record(), fenced);
  }
  holder_->tick();
}

void Vm::stop_holding() {
  if (!holder_) return;
  released_ = holder_->group().generation();
  if (const std::optional<std::string>& fault = holder_->fault()) {
    fault_ = {released_, fault->empty() ? "unknown" : fault->substr(0, kLongestFault)};
    replica_.note(EventKind::halted, released_, fmt::format("{}: {}", kFaultInState, fault_.text));
  }
  holder_.reset();
  replica_.release(released_);
  on_primary_(replica_.meta().name);
}

void Vm::depose(const std::string& why) {
  replica_.note(EventKind::deposed, holder_->group().generation(), why);
  stop_holding();
}

// The successor may be waiting out a long lease. Beats tell it, since this host's connections may be bad.
void Vm::give_way(const std::string& why) {
  const std::vector<Member> members = holder_->group().record().members;
  depose(why);
  for (const Member& member : members) {
    if (member.host != context_.self())
      context_.ports.pulse.invite(member.host, {replica_.meta().vm, released_}, context_.now());
  }
}

void Vm::on_ended(std::optional<Handover> offer) {
  if (offer) {
    offer->lives = holder_->group().lives();
    // Its times count from when a distant heir's fence could first be here.
    const Duration round_trip = context_.peers[offer->record.holder].link.round_trip();
    offer_ = {std::move(*offer), context_.now() + round_trip};
  }
  stop_holding();
  offer_ ? tend_offer() : grow_patient();
}

// If every disk is slower than the patience, only more patience ends the round of takeovers.
void Vm::grow_patient() {
  patience_ = std::min(2 * patience_, kMostPatience);
  abandoned_at_ = context_.now();
}

void Vm::tend_offer() {
  const Time now = context_.now();
  const VmRecord* known = record();
  if (known == nullptr || now - offer_->made_at > timing::kLease) return offer_.reset();
  // The heir has not fenced this replica, and may be dead. Taking the VM back is quicker than a failover.
  // But no heir fences a host that has no part in the VM any more.
  const VmRecord& offered = offer_->handover.record;
  const bool take_back = now - offer_->made_at > kHeirPatience && known->generation == offered.generation;
  if (unwanted() && offered.holder == context_.self()) return offer_.reset();
  if (offered.holder == context_.self() || (take_back && !unwanted())) {
    if (!swapping_) claim(*known, released_, Reason::handover);
  } else if (now - offer_->sent_at >= timing::kRetry) {
    offer_->sent_at = now;
    context_.send(offered.holder, offer_->handover);
  }
}

void Vm::on(const HostId& from, const Prepare& prepare) {
  if (holder_ || !replica_.votes()) return;
  if (!prepare.claim || prepare.claim->holder == context_.self()) warmup_.on(from, prepare);
  // It is the holder's own swap, so it is as harmless from here. The route shows that it is meant for this
  // life.
  if (!prepare.claim || prepare.route != replica_.route() || std::exchange(swapping_for_holder_, true))
    return;
  context_.directory.swap(*prepare.claim, life_.guard([this, from](const Result<VmRecord>& now) {
    swapping_for_holder_ = false;
    if (now) context_.send(from, Announce{*now});
  }));
}

void Vm::on(const HostId& from, const Prepared& prepared) {
  if (holder_) holder_->on(from, prepared);
}

// A claim that is already on its way then neither stands back for that holder, nor waits out its lease.
void Vm::note_release(const HostId& from, Generation generation) {
  if (generation != replica_.meta().promised || from != replica_.meta().promised_to) return;
  given_up_ = generation;
  replica_.release(generation);
}

// It comes again with each beat, so a claim that a late change of the record has foiled is repeated.
void Vm::on(const HostId& from, const Invitation& invitation) {
  note_release(from, invitation.released);
  if (Takeover* takeover = holder_ ? holder_->takeover() : nullptr) {
    takeover->on_release(from, invitation.released);
    return holder_->advance();
  }
  const VmRecord* known = record();
  if (known == nullptr || holder_ || swapping_ || known->generation != given_up_) return;
  if (known->has_member(context_.self(), replica_.id())) claim(*known, given_up_, Reason::handover);
}

void Vm::on(const HostId& from, const Handover& handover) {
  note_release(from, handover.released);
  const VmRecord* known = record();
  if (known == nullptr || swapping_ || unwanted() || known->generation != handover.record.generation) return;
  if (holder_) {
    if (holder_->group().generation() < handover.released) holder_->on_claim_given_up();
    return;
  }
  if (!won(*known)) return claim(*known, handover.released, Reason::handover);
  if (replica_.votes()) replica_.learn_commit(handover.released, handover.committed);
  const bool next = known->generation.value == handover.released.value + 1;
  hold(*known, handover.released, Reason::handover, next ? handover.lives : std::vector<KnownLife>{});
}

}  // namespace keel
