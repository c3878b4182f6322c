#include "protocol/holder/recruiter.h"

namespace keel {
namespace {

// A speed is that of a single answer, which may have waited behind a burst.
constexpr Duration kSlowerFor = 500ms;

}  // namespace

void Recruiter::advance() {
  const Time now = context_.now();
  if (const auto spare = spare_for_laggard(); std::exchange(candidate_, spare) != spare)
    candidate_since_ = now;
  if (!candidate_ || !group_.is_much_slower(candidate_->seat)) kept_up_at_ = now;
  const std::optional<Spare>& stand_in = group_.record().goal.stand_in;
  const bool idle = stand_in && is_idle(*stand_in);
  idle_since_ = idle ? std::optional(idle_since_.value_or(now)) : std::nullopt;
  if (now < next_try_) return;
  if (candidate_ && (!stand_in || idle) && may_call(*candidate_)) {
    if (group_.fitness(candidate_->seat) != Fitness::stalled) context_.copies.note_recruit(now);
    record(candidate_);
  } else if (idle && now - *idle_since_ > flow::kDismissAfter) {
    record(std::nullopt);
  }
}

// Only while the other two members are well: where many hosts are slow, a copy would only add to their work.
std::optional<Spare> Recruiter::spare_for_laggard() const {
  const VmRecord& record = group_.record();
  if (record.goal.primary || record.members.size() != kReplicas) return std::nullopt;
  std::optional<Spare> found;
  for (const Member& member : record.members) {
    // The spares are for the racks of the goal.
    const auto spare = std::ranges::find(record.goal.spares, member.host, &Spare::seat);
    if (std::ranges::count(record.goal.hosts, member.host) == 0) return std::nullopt;
    const Fitness fitness = group_.fitness(member.host);
    if (fitness == Fitness::well) continue;
    if (found || member.host == context_.self() || spare == record.goal.spares.end()) return std::nullopt;
    // One that is being filled will be whole no later than a stand-in, unless it is slow too.
    if (fitness == Fitness::filling && !group_.followers().at(member.host).feeder->held_guest_lately())
      return std::nullopt;
    found = *spare;
  }
  return found;
}

bool Recruiter::may_call(const Spare& spare) const {
  const Time now = context_.now();
  const Peer& peer = context_.peers[spare.host];
  if (!peer.able || now - peer.answered > flow::kAbsent) return false;
  if (group_.fitness(spare.seat) == Fitness::stalled)
    return now - candidate_since_ > flow::kRecruitForStalled;
  // One that is being filled is far behind already.
  const bool lasts =
      group_.fitness(spare.seat) == Fitness::filling || now - candidate_since_ > flow::kRecruitForSlow;
  return lasts && context_.copies.may_recruit(now) && now - kept_up_at_ > kSlowerFor;
}

// The host that it stands in for has its seat, and does not need it.
bool Recruiter::is_idle(const Spare& stand_in) const {
  return group_.record().member_on(stand_in.host) == nullptr &&
         (stand_in.seat == context_.self() ||
          (group_.is_member(stand_in.seat) && group_.fitness(stand_in.seat) == Fitness::well));
}

// Only the members count in a quorum, so an unknown outcome needs no care.
void Recruiter::record(std::optional<Spare> stand_in) {
  const VmRecord before = group_.record();
  VmRecord next = before;
  next.goal.stand_in = std::move(stand_in);
  next_try_ = Time::max();
  context_.directory.swap(next, life_.guard([this, before, next](const Result<VmRecord>& now) {
    next_try_ = context_.now() + (now ? timing::kRetry : timing::kLease / 2);
    if (!now || now->id != next.id || now->goal.stand_in != next.goal.stand_in) return;
    const Spare& spare = next.goal.stand_in ? *next.goal.stand_in : *before.goal.stand_in;
    local_.note(next.goal.stand_in ? EventKind::stand_in_recruited : EventKind::stand_in_dismissed,
                group_.generation(), fmt::format("{} for {}", spare.host, spare.seat));
    context_.directory.announce(before, *now);
  }));
}

}  // namespace keel
