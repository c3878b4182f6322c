// When a holder hands its VM to another host, and how. While the guest still runs, the heir warms up and the
// holder claims the next generation for it. Only then does it stop the guest, commit its last checkpoint and
// give up the lease. If the heir then fails, an ordinary takeover follows.
#include "protocol/holder/holder.h"

namespace keel {
namespace {

// An heir further behind would lengthen the gap that clients see, so it gets some time to come closer.
constexpr uint64_t kHeirBehind = 256 * KiB;
constexpr Duration kCatchUp = 500ms;
// Hand-overs that begin together wait for each other with their guests stopped, so a drain spaces them.
constexpr Duration kSpacing = 5ms;
// A starved host gives its heirs this long to feel each VM, and to say if they have had enough.
constexpr Duration kReliefEvery = 250ms;
constexpr Duration kHeirSilence = 3 * timing::kHeartbeat;
constexpr Duration kLastCheckpoint = 500ms;
// The backups are asked to make a claim that has been unanswered for this long.
constexpr Duration kClaimOverdue = 250ms;
constexpr std::array kReasonsToHurry{Complaint::out_of_service, Complaint::cannot_run, Complaint::choked,
                                     Complaint::starved, Complaint::no_outlet};

}  // namespace

Health Holder::health() {
  const Time now = context_.now();
  Health health = take_stock(context_, local_, group_, primary_.get());
  OwnHealth& own = health.own;
  if (own.commit_wait > flow::kLate || std::ranges::any_of(own.outlets, &OutletHealth::held_up))
    output_late_at_ = now;
  own.output_lately_late = now - output_late_at_ < flow::kRemembered;
  own.reads_hang = takeover_ && takeover_->reads_hang();
  if (links_in_doubt(health)) links_doubted_at_ = now;
  return health;
}

std::optional<Holder::Rescue> Holder::rescue() {
  const Health present = health();
  auto verdict = complaints_.reason_to_let_go(present, context_.now());
  if (!verdict) return std::nullopt;
  return Rescue{with_its_equals(present, verdict->heir), std::move(verdict->why), present.own.reads_hang};
}

std::optional<Holder::Leaving> Holder::reason_to_leave() {
  const Time now = context_.now();
  const VmRecord& record = group_.record();
  if (outbid_since_ && now - *outbid_since_ > 2 * timing::kLease && has_lease()) {
    return Leaving{context_.self(), "a claim that no host followed up has passed its generation"};
  }
  if (outbid_since_) return std::nullopt;  // No swap of the record that it holds can succeed.
  for (const auto& to : {record.goal.primary, record.goal.stopover}) {
    if (!to || *to == context_.self() || membership_.changing()) continue;
    // A hand-over would make a rehearsal begin again, and lose the new files.
    if (primary_ && primary_->restarting() && !leaving_) continue;
    // Behind a full link an heir is current only now and then, and must not start over each time.
    const ReplicaState state = group_.state_of(*to);
    if (state == ReplicaState::current ||
        (state == ReplicaState::behind && leaving_ && leaving_->heir == *to))
      return Leaving{*to, "planned move"};
  }
  const Health present = health();
  if (present.own.cannot_run && !present.own.out_of_service) context_.runner_failed_at = now;
  if (auto verdict = complaints_.reason_to_hand_over(present, now)) {
    // A starved VM is only slow, which is no reason to undo an operator's move or a rehearsal.
    const bool occupied =
        record.goal.primary || membership_.changing() || (primary_ && primary_->restarting());
    if (verdict->complaint != Complaint::starved || !occupied)
      return Leaving{verdict->heir, std::move(verdict->why), verdict->complaint};
  }
  if (const auto relay = complaints_.way_to_lease_store(present, now))
    context_.leases.detour().go_through(*relay);
  // Its own next takeover fetches a sound copy.
  if (!local_.whole() && context_.trouble.empty() && has_lease())
    return Leaving{context_.self(), "this host's replica is damaged"};
  return std::nullopt;
}

void Holder::consider_leaving() {
  const Time now = context_.now();
  if (claim_open()) return press_claim();
  if (now < leave_after_ || (leaving_ && leaving_->began)) return;
  auto wanted = reason_to_leave();
  if (!wanted || !leaving_ || wanted->heir != leaving_->heir) leaving_ = std::move(wanted);
  if (!leaving_) return;
  if (leaving_->heir == context_.self()) return check_lease_store();
  if (now - leaving_->asked_at < timing::kRetry) return;
  if (leaving_->asked_at == kLongAgo && !takes_turn_to_leave()) {
    // Its turn may be many seconds away, and a holder that is leaving recruits no stand-in.
    if (leaving_->complaint == Complaint::starved) leaving_.reset();
    return;
  }
  leaving_->asked_at = now;
  // In a planned move the heir may first load the guest's memory, unless the guest is at risk or useless
  // here.
  const Goal& goal = group_.record().goal;
  const auto has = std::bind_front(&Complaints::has, &complaints_);
  const bool unhurried = goal.run && goal.primary && primary_ && has_lease() && !context_.leaving &&
                         std::ranges::none_of(kReasonsToHurry, has);
  const Route& route = group_.followers().at(leaving_->heir).promise->route;
  context_.send(leaving_->heir, Prepare{.route = route, .unhurried = unhurried});
}

bool Holder::takes_turn_to_leave() {
  const Time now = context_.now();
  if (!context_.trouble.empty() || leaving_->complaint == Complaint::choked) return true;
  if (context_.next_handover > now) return false;
  if (leaving_->complaint == Complaint::starved) {
    if (context_.next_relief > now) return false;
    context_.next_relief = now + kReliefEvery;
  }
  context_.next_handover = std::max(context_.next_handover, now - timing::kTick) + kSpacing;
  return true;
}

// This host is to claim anew. Without the lease store it could not, so the VM is better left running.
void Holder::check_lease_store() {
  leave_after_ = Time::max();
  context_.directory.read(group_.record().name, life_.guard([this](const Result<VmRecord>& record) {
    leave_after_ = context_.now() + (record ? Duration{} : timing::kLease);
    leaving_ = record ? reason_to_leave() : std::nullopt;
    if (!leaving_ || leaving_->heir != context_.self()) return;
    leaving_->claim = group_.record();
    begin_leaving();
    advance();
  }));
}

void Holder::on(const HostId& from, const Prepared& prepared) {
  if (!leaving_ || leaving_->warm_since || from != leaving_->heir || !group_.feeder_for(from, prepared.route))
    return;
  leaving_->warm_since = context_.now();
  // The heir may meanwhile have said that it shares the complaint.
  if (leaving_->complaint) consider_leaving();
  advance();
}

// The heir applies each commit as it comes, and the guest's bulk waits for it, so that little is left when
// the guest stops.
void Holder::keep_heir_close() {
  group_.tell_commit();
  const auto heir = group_.followers().find(leaving_->heir);
  if (!leaving_->warm_since || heir == group_.followers().end()) return;
  if (group_.state_of(heir->first) != ReplicaState::current) return;
  heir->second.feeder->keep_within(kHeirBehind / 2);
  if (leaving_->claim) return;
  const bool close = group_.log().bytes_after(heir->second.feeder->applied()) <= kHeirBehind;
  const Duration patience = group_.record().goal.primary ? kCatchUp : timing::kRetry;
  const bool late = context_.now() - *leaving_->warm_since > patience;
  if (!close && !late) return;
  leaving_->claim =
      group_.record().claimed_by(heir->first, heir->second.promise->route.life, group_.generation());
  leaving_->asked_at = context_.now();
  send_claim();
}

// This host may be cut from the lease store, and so may its heir. The guest runs on until some host's swap
// is known to be decided.
void Holder::press_claim() {
  const Time now = context_.now();
  if (now - leaving_->asked_at >= kClaimOverdue) {
    leaving_->asked_at = now;
    for (const auto& [host, follower] : group_.followers()) {
      if (host != context_.self() && follower.promise)
        context_.send(host, Prepare{follower.promise->route, leaving_->claim});
    }
  }
  if (now >= leave_after_) send_claim();
}

// The swap names a revision, so it fails if the move has been cancelled, and the same swap again is harmless.
void Holder::send_claim() {
  leave_after_ = Time::max();
  context_.directory.swap(
      *leaving_->claim,
      life_.guard([this, revision = leaving_->claim->revision](const Result<VmRecord>& now) {
        // The answer says nothing of a later claim.
        if (claim_open() && leaving_->claim->revision == revision) {
          leave_after_ = context_.now() + timing::kRetry;
          if (now) settle_claim(*now);
        }
        advance();
      }));
}

void Holder::settle_claim(const VmRecord& record) {
  leave_after_ = context_.now() + timing::kTick;
  if (record.generation != leaving_->claim->generation || record.holder != leaving_->heir)
    return leaving_.reset();
  leaving_->claim = record;
  context_.directory.announce(record, record);
  begin_leaving();
}

void Holder::begin_leaving() {
  leaving_->began = context_.now();
  local_.note(EventKind::handing_over, group_.generation(),
              fmt::format("to {}: {}", leaving_->heir, leaving_->why));
}

bool Holder::heir_silent() const {
  return context_.now() - context_.peers[leaving_->heir].heard_at > kHeirSilence;
}

// Its own record names this host, which then takes the VM back.
void Holder::leave() {
  end(Handover{heir_silent() ? group_.record() : *leaving_->claim, group_.generation(), group_.committed()});
}

bool Holder::ready_to_leave() const {
  if (context_.now() - *leaving_->began > kLastCheckpoint) return true;
  const CheckpointNumber last = group_.log().last().number;
  if ((primary_ && !primary_->at_rest()) || group_.committed() < last) return false;
  const auto heir = group_.followers().find(leaving_->heir);
  return heir == group_.followers().end() || heir->first == context_.self() || !heir->second.feeder ||
         heir->second.feeder->vote() >= last || heir_silent();
}

}  // namespace keel
