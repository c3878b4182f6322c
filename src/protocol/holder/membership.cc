#include "protocol/holder/membership.h"

namespace keel {
namespace {

// Commits may be waiting for the new members, so an unsent change is soon given up.
constexpr Duration kPatience = 300ms;

}  // namespace

void Membership::advance() {
  const Time now = context_.now();
  // The swap names a revision, so any later record decides it.
  if (change_ && group_.record().revision != change_->before.revision) end_change();
  if (now < next_try_) return;
  if (!change_) {
    std::vector<Member> members = propose();
    if (members == group_.record().members) return;
    local_.note(EventKind::members_changing, group_.generation(), host_list(members));
    group_.also_require(members);
    change_ = {group_.record(), std::move(members), now};
  }
  if (change_->sent || group_.next_members_suffice()) {
    send_swap();
  } else if (now - change_->began > kPatience) {
    end_change();
    next_try_ = now + timing::kLease;
  }
}

std::vector<Member> Membership::propose() const {
  const VmRecord& record = group_.record();
  const auto wanted = [&](const HostId& host) { return std::ranges::count(record.goal.hosts, host) > 0; };
  const auto& moving_to = record.goal.primary;
  if (!wanted(context_.self()) ||
      (moving_to && !record.member_on(*moving_to) && moving_to != context_.self())) {
    return record.members;
  }
  std::vector<Member> members = record.members;
  for (const HostId& host : record.goal.hosts) {
    if (group_.is_member(host) || group_.state_of(host) != ReplicaState::current) continue;
    const Member joining{host, group_.followers().at(host).promise->route.replica};
    // It replaces its own host's lost replica, or else an unwanted one, the sickest first.
    const auto leaving = std::ranges::max_element(members, {}, [&](const Member& member) {
      return std::tuple(member.host == host, !wanted(member.host), group_.state_of(member.host));
    });
    if (leaving->host != host && members.size() < kReplicas) {
      members.push_back(joining);
    } else if (leaving->host == host || !wanted(leaving->host)) {
      *leaving = joining;
      break;
    }
  }
  return members.size() == kReplicas ? members : record.members;
}

void Membership::send_swap() {
  change_->sent = true;
  next_try_ = Time::max();
  VmRecord next = change_->before;
  next.members = change_->members;
  context_.directory.swap(next, life_.guard([this](const Result<VmRecord>&) {
    // The same swap again is harmless, and its answer settles the first one too.
    next_try_ = context_.now() + timing::kLease / 2;
  }));
}

void Membership::end_change() {
  if (group_.record().members == change_->members) {
    local_.note(EventKind::members_changed, group_.generation(), host_list(change_->members));
    context_.directory.announce(change_->before, group_.record());
  }
  group_.also_require({});
  change_.reset();
  next_try_ = kLongAgo;
  life_.renew();
}

}  // namespace keel
