// The lease that a VM's replicas grant to its holder.
#include "protocol/holder/group.h"

namespace keel {

void Group::begin_lease(Follower& follower, const Promise& promise) {
  follower.granted_at = kLongAgo;
  follower.lease = {};
  follower.earlier_until = context_.now() + timing::on_slowest_clock(promise.earlier_leases);
  take_lease(follower, promise);
}

void Group::take_lease(Follower& follower, const Promise& promise) {
  take_lease(follower, promise.route.life, promise.sent_at, promise.terms);
}

void Group::take_lease(Follower& follower, Life life, Time asked_at, Terms terms) {
  // A distant replica is in touch, as long as some lease could span the way there and back.
  if (context_.now() - asked_at < timing::held(timing::kLongestLease)) follower.granted_at = context_.now();
  follower.lease.take(life, asked_at, terms);
  extend_lease();
}

void Group::extend_lease() {
  extended_at_ = context_.now();
  for (auto& [host, follower] : followers_) follower.lease.extend(follower.peer->pulse);
}

void Group::add_renewals(std::map<HostId, Heartbeat>& heartbeats) const {
  const Time now = context_.now();
  for (const auto& [host, follower] : followers_) {
    Heartbeat& heartbeat = heartbeats[host];
    if (follower.promise && follower.peer->deserves_renewal(now)) {
      heartbeat.renewals.push_back({record_.id, follower.promise->route.replica, generation()});
    }
  }
}

void Group::on_granted(const HostId& from, const Renewal& renewal, Time sent_at, Terms terms) {
  if (renewal.generation != generation() || follower({from, renewal.replica}) == nullptr) return;
  take_lease(followers_[from], context_.peers[from].life, sent_at, terms);
}

Time Group::majority_lease(const std::vector<Member>& members) const {
  return majority(members, kLongAgo, [](const Follower& follower) { return follower.lease.until(); });
}

Time Group::lease_deadline() {
  Time granted = std::min(majority_lease(record_.members), extended_at_ + timing::kGivenAhead);
  if (!next_.empty()) granted = std::min(granted, majority_lease(next_));
  return lease_deadline_ = std::max(lease_deadline_, granted);
}

bool Group::next_members_uphold_lease() const { return majority_lease(next_) >= lease_deadline_; }

Time Group::earlier_leases_end(const std::vector<Member>& members) const {
  Time soonest = Time::max();
  for (const auto& [host, last] : followers_) {
    const auto by_then = [&, then = last.earlier_until](const Member& member) {
      const Follower* promised = follower(member);
      return promised != nullptr && promised->earlier_until > then ? Standing::absent : standing(member);
    };
    if (last.promise && is_quorum(members, by_then)) soonest = std::min(soonest, last.earlier_until);
  }
  return soonest;
}

}  // namespace keel
