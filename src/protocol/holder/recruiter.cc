#include "protocol/holder/recruiter.h"

namespace keel {
namespace {

// A speed is that of a single answer, which may have waited behind a burst.
constexpr Duration kSlowerFor = 500ms;
// A spare that has been away too has probably come back with its site, and the backup is just behind it.
constexpr Duration kReturnTogether = 3s;
// Once both are back, each is busy catching up for all its VMs, and a whole copy would only add to that.
constexpr Duration kCatchUpTogether = 60s;

}  // namespace

void Recruiter::advance() {
  const Time now = context_.now();
  seeks_relief_ = false;
  if (const auto spare = spare_for_laggard(); std::exchange(candidate_, spare) != spare)
    candidate_since_ = now;
  // Only a candidate is sure to be sent heartbeats.
  if (candidate_ && now - candidate_since_ > timing::kSilence &&
      context_.peers[candidate_->host].silent(now)) {
    if (absence_.spare != *candidate_) absence_ = {*candidate_};
    absence_.until = now;
    if (context_.peers[candidate_->seat].silent(now)) absence_.with_seat_until = now;
  }
  if (!candidate_ || !group_.is_much_slower(candidate_->seat)) kept_up_at_ = now;
  const std::optional<Spare>& stand_in = group_.record().goal.stand_in;
  const bool idle = stand_in && is_idle(*stand_in);
  idle_since_ = idle ? std::optional(idle_since_.value_or(now)) : std::nullopt;
  if (!needs_second_stand_in()) one_sufficed_at_ = now;
  if (now < next_try_ || context_.claims_come_first()) return;
  if (now - one_sufficed_at_ > kSlowerFor) return keep_stand_in();
  if (candidate_ && (!stand_in || idle) && may_call(*candidate_)) {
    if (group_.fitness(candidate_->seat) != Fitness::stalled) context_.copies.note_recruit(now);
    record(candidate_);
  } else if (idle && now - *idle_since_ > flow::kDismissAfter) {
    record(std::nullopt);
  }
}

// A backup that has just slowed can need minutes for what it lacks, and a spare a second for the whole VM.
// Both are fed, and the first to have it all makes the majority.
void Recruiter::relieve(Duration waited) {
  const Time now = context_.now();
  const VmRecord& vm = group_.record();
  const auto heard_at = [this](const HostId& host) { return context_.peers[host].heard_at; };
  const auto laggard = std::ranges::find_if(vm.members, [&](const Member& member) {
    return member.host != context_.self() && now - heard_at(member.host) < flow::kAbsent;
  });
  seeks_relief_ = waited > flow::kAbsent && laggard != vm.members.end() && !vm.goal.stand_in &&
                  !vm.goal.primary &&
                  std::ranges::is_permutation(vm.members, vm.goal.hosts, {}, &Member::host);
  if (!seeks_relief_ || now < next_try_) return;
  // Unless it says itself that its disk is slow, all hosts may only be busy.
  const Peer& peer = context_.peers[laggard->host];
  const bool admits_it = !peer.able && now - peer.answered < flow::kAbsent;
  if (admits_it ? waited < flow::kRecruitForStalled
                : waited < flow::kStalled || !context_.copies.may_recruit(now))
    return;
  // The seat of the host that has failed is the better one to fill, but its spare may have failed with it.
  const Spare* best = nullptr;
  for (const Spare& spare : vm.goal.spares) {
    if (spare.seat == context_.self() || !is_well(spare)) continue;
    if (best == nullptr || heard_at(spare.seat) < heard_at(best->seat)) best = &spare;
  }
  if (best == nullptr) return;
  context_.copies.note_recruit(now);
  record(*best);
}

std::span<const Spare> Recruiter::candidates() const {
  if (seeks_relief_) return group_.record().goal.spares;
  return candidate_ ? std::span(&*candidate_, 1) : std::span<const Spare>();
}

// No load explains a host's silence, or a disk that writes nothing. But with both backups alike, no seat
// could change hands.
const Member* Recruiter::failed_backup() const {
  const std::vector<Member>& members = group_.record().members;
  const auto harm = [this](const Member& member) {
    if (member.host == context_.self()) return 0;
    const Peer& peer = context_.peers[member.host];
    return context_.now() - peer.heard_at > flow::kAbsent ? 2 : peer.disk_stalled ? 1 : 0;
  };
  const auto worst = std::ranges::max_element(members, {}, harm);
  return std::ranges::count(members, harm(*worst), harm) == 1 ? &*worst : nullptr;
}

// For one that is merely slow, only while the other two members are well: where many hosts are slow, a copy
// would only add to their work.
std::optional<Spare> Recruiter::spare_for_laggard() const {
  const VmRecord& record = group_.record();
  if (record.goal.primary || record.members.size() != kReplicas) return std::nullopt;
  const Member* failed = failed_backup();
  std::optional<Spare> found;
  for (const Member& member : record.members) {
    // The spares are for the racks of the goal.
    const auto spare = std::ranges::find(record.goal.spares, member.host, &Spare::seat);
    if (std::ranges::count(record.goal.hosts, member.host) == 0) return std::nullopt;
    const Fitness fitness = group_.fitness(member.host);
    if (fitness == Fitness::well || (failed != nullptr && failed != &member)) continue;
    if (found || member.host == context_.self() || spare == record.goal.spares.end()) return std::nullopt;
    // One that is being filled will be whole no later than a stand-in, unless it is slow too.
    if (fitness == Fitness::filling && !group_.followers().at(member.host).feeder->held_guest_lately())
      return std::nullopt;
    found = *spare;
  }
  return found;
}

bool Recruiter::is_well(const Spare& spare) const {
  const Peer& peer = context_.peers[spare.host];
  return peer.able && context_.now() - peer.answered <= flow::kAbsent;
}

bool Recruiter::returned_with_seat(const Spare& spare) const {
  const Time now = context_.now();
  const Peer& seat = context_.peers[spare.seat];
  const bool catches_up =
      now - absence_.with_seat_until < kCatchUpTogether && !seat.silent(now) && !seat.disk_stalled;
  return absence_.spare == spare && (now - absence_.until < kReturnTogether || catches_up);
}

bool Recruiter::may_call(const Spare& spare) const {
  const Time now = context_.now();
  if (!is_well(spare) || returned_with_seat(spare)) return false;
  if (group_.fitness(spare.seat) == Fitness::stalled)
    return now - candidate_since_ > flow::kRecruitForStalled;
  // One that is being filled is far behind already.
  const bool lasts =
      group_.fitness(spare.seat) == Fitness::filling || now - candidate_since_ > flow::kRecruitForSlow;
  return lasts && context_.copies.may_recruit(now) && now - kept_up_at_ > kSlowerFor;
}

// The stand-in has a silent host's seat, and the other backup still holds the guest back. The controller
// sees to one that is lost, but to it a backup that sets the pace looks current.
bool Recruiter::needs_second_stand_in() const {
  const VmRecord& vm = group_.record();
  const std::optional<Spare>& stand_in = vm.goal.stand_in;
  if (!stand_in || vm.goal.primary || !vm.stand_in_has_seat_of(stand_in->seat) ||
      !context_.peers[stand_in->seat].silent(context_.now()))
    return false;
  return std::ranges::all_of(vm.members, [&](const Member& member) {
    const bool is_well = group_.fitness(member.host) == Fitness::well;
    if (member.host == context_.self() || member.host == stand_in->host) return is_well && !member.out;
    return !is_well && !context_.peers[member.host].silent(context_.now()) &&
           group_.is_much_slower(member.host);
  });
}

// A VM has one at a time. The controller then names new spares.
void Recruiter::keep_stand_in() {
  VmRecord next = group_.record();
  const Spare kept = *next.goal.stand_in;
  next.goal.keep_stand_in();
  swap(next, EventKind::goal_changed, fmt::format("keeping {}: the other backup is slow", kept.host));
}

// The host that it stands in for has its seat, and does not need it.
bool Recruiter::is_idle(const Spare& stand_in) const {
  return group_.record().member_on(stand_in.host) == nullptr &&
         (stand_in.seat == context_.self() ||
          (group_.is_member(stand_in.seat) && group_.fitness(stand_in.seat) == Fitness::well));
}

void Recruiter::record(std::optional<Spare> stand_in) {
  VmRecord next = group_.record();
  const Spare spare = stand_in ? *stand_in : *next.goal.stand_in;
  next.goal.stand_in = std::move(stand_in);
  swap(next, next.goal.stand_in ? EventKind::stand_in_recruited : EventKind::stand_in_dismissed,
       fmt::format("{} for {}", spare.host, spare.seat));
}

// Only the members count in a quorum, so an unknown outcome needs no care.
void Recruiter::swap(const VmRecord& next, EventKind kind, const std::string& detail) {
  next_try_ = Time::max();
  const auto swapped = [this, before = group_.record(), next, kind, detail](const Result<VmRecord>& now) {
    next_try_ = context_.now() + (now ? timing::kRetry : timing::kLease / 2);
    if (!now || now->id != next.id || now->goal.stand_in != next.goal.stand_in) return;
    local_.note(kind, group_.generation(), detail);
    context_.directory.announce(before, *now);
  };
  context_.directory.swap(next, life_.guard(swapped));
}

}  // namespace keel
