#include "protocol/holder/health.h"

#include "protocol/holder/primary.h"

namespace keel {
namespace {

constexpr Duration kOutletAnswered = 1500ms;

Duration write_delay(const Group& group, const HostId& host, Time now) {
  const Feeder* feeder = group.followers().at(host).feeder.get();
  return feeder != nullptr ? feeder->delay(now) : Duration{};
}

BackupHealth backup_health(Context& context, const Group& group, const Member& member) {
  const Time now = context.now();
  const VmRecord& record = group.record();
  const Peer& peer = context.peers[member.host];
  const Follower* follower = group.follower(member);
  BackupHealth health{.host = member.host,
                      .wanted = std::ranges::count(record.goal.hosts, member.host) > 0,
                      .able = peer.able,
                      .fresh = peer.answered >= context.vigour.since &&
                               peer.memory_offered > uint64_t{record.sizes.memory_pages} * kPageSize,
                      .services = {peer.lease_store_reachable, peer.reachable_outlets},
                      .state = group.state_of(member.host),
                      .promised = follower != nullptr,
                      .could_claim = !member.out && follower != nullptr &&
                                     follower->promise->route.life == peer.life &&
                                     (!follower->feeder || follower->feeder->vote()) && !peer.silent(now),
                      .write_delay = write_delay(group, member.host, now),
                      .delay = peer.link.delay(now),
                      .usual_delay = peer.link.usual()};
  const auto is_other = [&](const HostId& host) {
    return host != context.self() && record.member_on(host) != nullptr;
  };
  health.hears_other = std::ranges::any_of(peer.heard_hosts, is_other);
  for (const auto& [other, delay] : peer.delays) {
    // What it said may be old, if this host has not heard the other for long either.
    if (is_other(other) && (now - peer.answered < timing::kSilence ||
                            now - context.peers[other].heard_at < timing::kLongestLease))
      health.delay_to_other = std::min(health.delay_to_other.value_or(delay), delay);
  }
  return health;
}

// Only a holder marks a member out or back, or replaces it, and each takes the lease store.
bool members_need_change(const Group& group) {
  const VmRecord& record = group.record();
  const auto needs_mark = [&](const Member& member) {
    return group.state_of(member.host) == (member.out ? ReplicaState::current : ReplicaState::unreachable);
  };
  const auto needs_seat = [&](const HostId& host) { return record.member_on(host) == nullptr; };
  return std::ranges::any_of(record.members, needs_mark) ||
         std::ranges::any_of(record.goal.hosts, needs_seat);
}

OwnHealth own_health(Context& context, const Replica& local, const Group& group, const Primary* primary) {
  const Time now = context.now();
  const HostId& self = context.self();
  const Goal& goal = group.record().goal;
  const Log& log = group.log();
  const Feeder* feeder = group.followers().at(self).feeder.get();
  // A queue shows the disk's speed. If that is near the backups', it only has more to do than they have.
  // But a disk that seldom answers shows no new speed, and flow control keeps a busy one's queue short.
  const bool is_only_busy = feeder != nullptr && feeder->vote() && local.backlog(now) < flow::kStalled &&
                            log.bytes_after(*feeder->vote()) >= flow::kLeastBytes &&
                            !group.is_much_slower(self);
  OwnHealth own{
      .out_of_service = !context.trouble.empty() || !local.whole(),
      .cannot_run = primary != nullptr && primary->cannot_run(),
      .unwanted = context.leaving || (!goal.primary && std::ranges::count(goal.hosts, self) == 0),
      .vigour = context.vigour.level,
      .services = {context.leases.reachable(), context.peers[self].reachable_outlets},
      .members_need_change = goal.primary != self && members_need_change(group),
      .state = group.state_of(self),
      // Flow control keeps the queue of a slow disk short, by holding the guest back. And a quiet VM has no
      // queue at all.
      .disk_plainly_slower = context.disk_stalled() ||
                             (feeder != nullptr && feeder->held_guest_lately() && group.is_much_slower(self)),
      .write_delay = is_only_busy ? Duration{} : write_delay(group, self, now),
      .write_wait = local.backlog(now),
      .commit_wait = primary != nullptr && group.committed() < log.last().number
                         ? now - log.pushed_at(group.committed() + 1)
                         : Duration{},
      .bulk_flows = context.bulk_flows};
  OutletNames held_up = primary != nullptr ? primary->held_up_outlets() : OutletNames{};
  std::ranges::sort(held_up);
  for (const std::string& outlet :
       primary != nullptr ? primary->outlets_in_use() : context.ports.outlets.names()) {
    const auto heard = context.outlet_heard_at.find(outlet);
    own.outlets.push_back({outlet, std::ranges::binary_search(held_up, outlet),
                           heard != context.outlet_heard_at.end() && now - heard->second < kOutletAnswered});
  }
  return own;
}

}  // namespace

Health take_stock(Context& context, const Replica& local, const Group& group, const Primary* primary) {
  const std::vector<Member>& members = group.record().members;
  Health health{group.record().id, own_health(context, local, group, primary)};
  const size_t own_place = std::ranges::find(members, context.self(), &Member::host) - members.begin();
  for (size_t step = 0; step < members.size(); ++step) {
    const Member& member = members[(own_place + step) % members.size()];
    if (member.host != context.self()) health.backups.push_back(backup_health(context, group, member));
  }
  return health;
}

}  // namespace keel
