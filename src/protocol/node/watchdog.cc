#include "protocol/node/watchdog.h"

namespace keel {
namespace {

// The other backup's grant may end a heartbeat later, so at first ask on every tick.
constexpr Duration kEager = 2 * timing::kHeartbeat;
// Once the network is prompt again, a holder that is well renews its lease within this time.
constexpr Duration kToRecover = 4 * timing::kHeartbeat;

}  // namespace

// Once a holder has been heard, its own lease says how long to wait for it.
Time Watchdog::held_off_until() const {
  const Time heard_at = local_.grants().renewed_at();
  const Time excused =
      pulse_has_lapsed() ? std::min(excused_until_, excused_at_ + timing::kHeartbeat) : excused_until_;
  return std::max(heard_at > held_off_at_ ? kLongAgo : not_before_,
                  heard_at > excused_at_ ? kLongAgo : excused);
}

void Watchdog::hold_off(Time until) {
  if (local_.grants().renewed_at() > held_off_at_) not_before_ = kLongAgo;
  not_before_ = std::max(not_before_, until);
  held_off_at_ = context_.now();
}

// Heartbeats may be waiting behind the stall, and where datagrams are blocked nothing else renews a lease.
// But a holder that the pulse had missed before it is not excused, or a core that is short of processor time,
// and stalls again and again, would never suspect anyone.
void Watchdog::excuse(Duration stall) {
  const Time now = context_.now();
  const Time before = deadline();
  if (not_before_ > now - stall)
    not_before_ = std::max(not_before_, std::min(not_before_ + stall, now + timing::kLease));
  if (pulse_has_lapsed()) return;
  excused_until_ =
      std::clamp(before + stall, since_ ? kLongAgo : now + timing::kHeartbeat, now + timing::kLease);
  excused_at_ = now;
  answers_.clear();
}

void Watchdog::forget_answers() {
  sick_ = false;
  since_.reset();
  answers_.clear();
  lose_quorum();
}

void Watchdog::lose_quorum() {
  quorum_since_ = std::nullopt;
  if (std::exchange(others_served_by_, std::nullopt)) quorum_.renew();
}

// Where all links are narrow, a holder's own VMs could be what fills its link. A sounding shows that,
// by how much longer it takes than a heartbeat.
bool Watchdog::backups_would_do_better(const VmRecord& record) const {
  const Time now = context_.now();
  const HostId& holder = local_.meta().promised_to;
  const auto is_fit = [&](const Member& member) {
    if (member.host == context_.self()) return !member.out;
    const Peer& peer = context_.peers[member.host];
    return member.host == holder ||
           (peer.pulse.condition == Condition::well && now - peer.link.echoed_at() < flow::kAbsent &&
            peer.link.delay(now) < peer.link.round_trip() + LinkLoad::kRoomySounding);
  };
  return record.members.size() == kReplicas && std::ranges::all_of(record.members, is_fit) &&
         context_.peers[holder].outlets_in_reach && context_.leases.reachable();
}

void Watchdog::tick(const VmRecord& record) {
  const Time now = context_.now();
  // A claimant that has yet to be heard gets its time, whatever ails the holder before it.
  const bool held_off = now < held_off_until();
  sick_ = local_.grants().holders_condition() == Condition::sick && !held_off &&
          (sick_ || backups_would_do_better(record));
  if (!wants_new_holder()) return forget_answers();
  if (!since_) {
    since_ = now;
    local_.note(EventKind::suspected, record.generation,
                fmt::format("{}: {}", record.holder,
                            sick_ ? "its beats are late or missing, and those of other hosts are not"
                                  : local_.grants().why_unheard()));
  }
  const bool member = record.has_member(context_.self(), local_.id());
  if (!member || (now - *since_ > kEager && now - asked_at_ < timing::kRetry)) return;
  asked_at_ = now;
  asked_back_ = false;
  for (const Member& other : record.members) context_.send(other.host, Ask{record.id, now});
  for (const HostId& host : awaited(record)) context_.leases.watch(host);
}

// That host has now lost the holder too, so its answer need not wait for the next tick.
void Watchdog::on_asked(const HostId& by, const VmRecord& record) {
  const AskAnswer* known = answer_from(by);
  if (since_ && known != nullptr && !known->holder_silent && !std::exchange(asked_back_, true))
    context_.send(by, Ask{record.id, context_.now()});
}

void Watchdog::on(const HostId& from, const AskAnswer& answer) {
  const Time now = context_.now();
  if (now - answer.asked_at > timing::kSilence) late_at_[from] = now;
  if (!since_ || answer.asked_at < *since_ || answer.asked_at > now) return;
  // A host counts even if no lease could span the way to it. Its promise is enough to seat a spare.
  const auto [known, added] = answers_.try_emplace(from, Answer{answer, now});
  if (known->second.asked_at < answer.asked_at) known->second = {answer, now};
}

const AskAnswer* Watchdog::answer_from(const HostId& host) const {
  const auto found = answers_.find(host);
  const bool fresh = found != answers_.end() && context_.now() - found->second.came_at < timing::kSilence;
  return fresh ? &found->second : nullptr;
}

const AskAnswer* Watchdog::answer_of(const Member& member) const {
  const AskAnswer* answer = answer_from(member.host);
  return answer != nullptr && answer->replica == member.replica ? answer : nullptr;
}

Standing Watchdog::standing(const Member& member) const {
  if (const AskAnswer* answer = answer_of(member))
    return answer->suspect ? Standing::suspect : Standing::trusted;
  const bool gone = answer_from(member.host) != nullptr || context_.peers[member.host].lost;
  return gone ? Standing::gone : Standing::absent;
}

bool Watchdog::another_is_fresher() const {
  return std::ranges::any_of(answers_,
                             [&](const auto& its) { return its.second.freshness > local_.freshness(); });
}

bool Watchdog::only_suspects_answer(const VmRecord& record) const {
  return std::ranges::none_of(record.members,
                              [&](const Member& member) { return standing(member) == Standing::trusted; });
}

std::vector<HostId> Watchdog::awaited(const VmRecord& record) const {
  return awaited_members(record.members, std::bind_front(&Watchdog::standing, this));
}

bool Watchdog::answers_late(const Member& member) const {
  const auto late = late_at_.find(member.host);
  return late != late_at_.end() && context_.now() - late->second < kToRecover;
}

// A holder whose answers are overdue stops renewing, as it cannot tell whose fault that is. If this host's
// are as late, from the holder and the other backup alike, it would do no better.
bool Watchdog::shares_holders_trouble(const VmRecord& record) const {
  const Peer& holder = context_.peers[record.holder];
  const bool is_on_its_way =
      context_.now() - holder.heard_at < kEager && answer_from(record.holder) == nullptr;
  return record.holder != context_.self() && holder.life == record.holder_life &&
         record.member_on(record.holder) != nullptr &&
         std::ranges::all_of(record.members, [&](const Member& member) {
           return member.host == context_.self() || answers_late(member) ||
                  (member.host == record.holder && is_on_its_way);
         });
}

// A better member's claim may only be waiting for the lease store, which a second claim for every VM of a
// lost site would slow further. So this host reads from it first, and then waits as long again for the fence.
bool Watchdog::others_had_the_store() {
  if (others_served_by_) return context_.now() >= *others_served_by_;
  others_served_by_ = Time::max();
  context_.leases.get(kSealKey, quorum_.guard([this, asked_at = context_.now()](const Result<Entry>&) {
    const Time now = context_.now();
    others_served_by_ = now + std::min(now - asked_at, timing::kClaimStagger);
  }));
  return false;
}

bool Watchdog::should_claim(const VmRecord& record) {
  const AskAnswer* own = answer_of({context_.self(), local_.id()});
  if (own == nullptr || !own->holder_silent || !wants_new_holder()) {
    lose_quorum();
    return false;
  }
  // The hash spreads a dead host's VMs over their backups.
  const auto merit = [&](const HostId& host, const AskAnswer& answer) {
    return std::tuple(answer.freshness.whole, answer.able, !answer.starved, answer.freshness,
                      hash64(host.value, record.id.value));
  };
  // Whatever the others still hear from this host's earlier life is only late.
  const bool holder_gone = record.holder == context_.self() && record.holder_life != context_.life;
  size_t agree = 0;
  int better = 0;
  bool unheard = false;
  for (const Member& member : record.members) {
    const AskAnswer* answer = answer_of(member);
    if (answer == nullptr || !(answer->holder_silent || holder_gone)) {
      unheard = unheard || member.host != record.holder;
      continue;
    }
    ++agree;
    if (answer->holder_silent && merit(member.host, *answer) > merit(context_.self(), *own)) ++better;
  }
  if (2 * agree <= record.members.size() ||
      !is_quorum(record.members, std::bind_front(&Watchdog::standing, this))) {
    lose_quorum();
    return false;
  }
  const Time now = context_.now();
  if (!quorum_since_) quorum_since_ = now;
  // When a jam clears, the holder's late answers may be just behind the other backup's.
  const bool jammed = std::ranges::any_of(record.members, std::bind_front(&Watchdog::answers_late, this));
  const Duration for_others = jammed ? timing::kRetry : unheard ? timing::kTick : Duration{};
  return now - *quorum_since_ >= better * timing::kClaimStagger + for_others &&
         !shares_holders_trouble(record) && (better == 0 || others_had_the_store());
}

}  // namespace keel
