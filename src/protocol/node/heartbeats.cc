#include "protocol/node/heartbeats.h"

namespace keel {
namespace {

constexpr Duration kPing = 300ms;
constexpr Duration kPromptDisk = 250ms;
constexpr size_t kBallast = 9 * KiB;
constexpr Duration kHeldUp = 350ms;
// A link that loses packets is often quick for half a second, and must not then pass for a good one.
constexpr Duration kWorstHolds = 3s;
constexpr Duration kStoreTestEvery = 150ms;
constexpr Duration kStoreTestHolds = 500ms;
constexpr const char* kNeverWritten = "/keel/never-written";
constexpr Duration kGreetEvery = 10s;     // Well before an idle connection is closed.
constexpr Duration kBetweenLosses = 5s;   // Hosts that come and go must not hold up repairs for good.
constexpr Duration kOutletLost = 1500ms;  // A starved host, or one on a bad link, gets its answers late.
constexpr int kTicksInMean = 8;
constexpr uint64_t kBulk = 2 * kBallast;

size_t bulk_flows_of(const Group& group, const HostId& self) {
  return std::ranges::count_if(group.followers(), [&](const auto& named) {
    const auto held = named.first != self && named.second.feeder ? named.second.feeder->vote() : std::nullopt;
    return held && group.log().bytes_after(*held) >= kBulk;
  });
}

void add_backups(Pulse::Pairs& pairs, const VmRecord& record, const HostId& self) {
  for (const Member& one : record.members) {
    for (const Member& other : record.members) {
      if (one.host < other.host && one.host != self && other.host != self)
        pairs.insert({one.host, other.host});
    }
  }
}

}  // namespace

Vm* Heartbeats::find(VmId id) const {
  const auto found = vms_.find(id);
  return found == vms_.end() ? nullptr : found->second.get();
}

// Only a holder that is not at rest is about to be ticked.
void Heartbeats::extend_lease(Holder& holder) {
  holder.group().extend_lease();
  if (!holder.at_rest()) return;
  if (!holder.has_lease()) return holder.tick();
  if (holder.primary() == nullptr || !holder.primary()->only_extend_lease()) holder.advance();
}

bool Heartbeats::tick() {
  const Time now = context_.now();
  const Duration late = now - std::exchange(ticked_at_, now).value_or(now) - timing::kTick;
  lateness_ += (std::clamp(late, Duration{}, timing::kHeartbeat) - lateness_) / kTicksInMean;
  context_.ports.pulse.tell(context_.life, context_.peers, now);
  context_.vigour = context_.ports.pulse.vigour(now);
  for (const auto& [id, vm] : vms_) {
    if (vm->holder() != nullptr) extend_lease(*vm->holder());
  }
  check_outlets_of_the_ailing();
  if (now - context_.many_lost_at > kBetweenLosses && context_.ports.pulse.just_gone(now) > 1)
    context_.many_lost_at = now;
  if (now - sent_at_ < timing::kHeartbeat - timing::kTick / 2) return false;
  const bool stalled = now - std::exchange(sent_at_, now) > timing::kHeartbeat + timing::kStall;
  for (const std::string& outlet : context_.ports.outlets.names()) {
    const Pings& pings = pings_[outlet];
    if (now - pings.sent_at >= (pings.unanswered_since ? kPing : timing::kProbe)) ping(outlet, false);
  }
  disk_prompt_ = !context_.disk_stalled();
  size_t bulk_flows = 0;
  std::map<HostId, Heartbeat> heartbeats;
  Pulse::Pairs backups;
  std::set<HostId> siblings;
  guests_memory_ = 0;
  for (const auto& [id, vm] : vms_) {
    if (vm->holder() != nullptr)
      guests_memory_ += uint64_t{vm->replica().meta().sizes.memory_pages} * kPageSize;
    if (vm->holder() != nullptr) add_backups(backups, vm->holder()->group().record(), context_.self());
    if (vm->holder() != nullptr) vm->holder()->add_heartbeats(heartbeats);
    if (vm->holder() != nullptr) bulk_flows += bulk_flows_of(vm->holder()->group(), context_.self());
    if (vm->holder() == nullptr) check_siblings(vm->replica(), heartbeats);
    if (vm->holder() == nullptr) note_siblings(vm->replica(), siblings);
    if (vm->replica().backlog(now) > kPromptDisk) disk_prompt_ = false;
  }
  // The delays that they have caused fade as slowly.
  context_.bulk_flows = std::max(bulk_flows, context_.bulk_flows * 7 / 8);
  for (const HostId& sibling : siblings) stay_in_touch(sibling, heartbeats);
  context_.ports.pulse.note_partners(backups, now);
  time_links(heartbeats, stalled);
  if (now - store_doubted_at_ < timing::kLongestLease) test_store();
  const OutletNames lost = lost_outlets();
  for (auto& [host, heartbeat] : heartbeats) {
    heartbeat.lost_outlets = lost;
    heartbeat.sent_at = now;
    heartbeat.mine = context_.life;
    heartbeat.yours = context_.peers[host].life;
    const Duration most = heartbeat.wanted > Duration{} ? heartbeat.wanted : timing::kLongestLease;
    if (host != context_.self()) heartbeat.wanted = std::min(context_.ports.pulse.ask(host, now), most);
    // It may be held up like those before it, and a long lease would then only delay the failover.
    const Peer& peer = context_.peers[host];
    if (!stalled && now - peer.answered > timing::kHeartbeat + kHeldUp + peer.link.round_trip())
      heartbeat.wanted = std::min(heartbeat.wanted, timing::kLease);
    context_.send(host, std::move(heartbeat));
  }
  for (const auto& [host, peer] : context_.peers) {
    if (peer.probed_since && !peer.silent(now)) context_.send(host, DataProbe{});
  }
  return true;
}

// A holder on a bad link may get only one question through, so the answer must be ready.
void Heartbeats::check_siblings(const Replica& replica, std::map<HostId, Heartbeat>& heartbeats) {
  const Duration unheard = context_.now() - replica.grants().renewed_at();
  const bool ails = replica.grants().holders_condition() >= Condition::ailing;
  if (!ails && (unheard < 2 * timing::kHeartbeat || unheard > timing::kLongestLease)) return;
  const VmRecord* record = context_.directory.find(replica.meta().name);
  if (record == nullptr) return;
  for (const Member& member : record->members) {
    if (member.host == record->holder) continue;
    checked_at_[member.host] = context_.now();
    if (ails && member.host != context_.self())
      heartbeats.try_emplace(member.host);  // To learn its distance.
  }
  if (replica.granted_until() <= context_.now()) return;
  store_doubted_at_ = context_.now();
  for (const std::string& outlet : http_outlets_[record->holder]) {
    if (context_.ports.outlets.for_calls(outlet) != nullptr) ping(outlet, true);
  }
}

// A VM that left a sick host for one that lacks its outlet would only be handed back.
void Heartbeats::check_outlets_of_the_ailing() {
  for (auto& [host, peer] : context_.peers) {
    peer.outlets_in_reach = peer.pulse.condition >= Condition::ailing;
    if (!peer.outlets_in_reach) continue;
    // An earlier answer is not enough, since the holder may be the only host that still reaches it.
    const auto answers = [this](const std::string& outlet) {
      ping(outlet, true);
      return !pings_[outlet].unanswered_since;
    };
    for (const std::string& outlet : context_.ports.outlets.names())
      peer.outlets_in_reach &= answers(outlet) || std::ranges::count(lost_outlets_[host], outlet) > 0;
    for (const std::string& outlet : http_outlets_[host])
      peer.outlets_in_reach &= context_.ports.outlets.for_calls(outlet) != nullptr && answers(outlet);
  }
}

OutletNames Heartbeats::lost_outlets() const {
  OutletNames lost;
  for (const auto& [outlet, silence] : outlets()) {
    if (silence > kOutletLost) lost.push_back(outlet);
  }
  return lost;
}

// The rest is for the VMs that it may inherit.
uint64_t Heartbeats::memory_to_offer() const {
  const uint64_t most = context_.config.memory_bytes / 4 * 3;
  const bool is_fresh = context_.ports.pulse.vigour(context_.now()).level == Vigour::Level::fresh;
  return is_fresh ? most - std::min(guests_memory_, most) : 0;
}

// A holder that lets go cannot go on again without the lease store, so it must not rely on an old answer, nor
// on a read, as a claim is a write. This swap changes nothing, as its key has no such revision.
void Heartbeats::test_store() {
  const Time began = context_.now();
  if (began < next_store_test_) return;
  next_store_test_ = Time::max();
  context_.ports.leases.swap(
      kNeverWritten, 1, "test", life_.guard([this, began](const Result<Swapped>& tried) {
        next_store_test_ = began + kStoreTestEvery;
        // A slow store's next answer is as long in coming.
        const Duration took = context_.now() - began;
        store_writable_until_ = tried ? context_.now() + took + kStoreTestHolds : kLongAgo;
      }));
}

void Heartbeats::note_siblings(const Replica& replica, std::set<HostId>& siblings) const {
  const VmRecord* record = context_.directory.find(replica.meta().name);
  if (record == nullptr) return;
  for (const Member& member : record->members) {
    if (member.host != record->holder && member.host != context_.self()) siblings.insert(member.host);
  }
}

// A VM's backups judge its holder's beats by each other's, whose keys a heartbeat and its answer carry.
// They need connections only in a failover, but by then one may have no descriptor left. A probe and its echo
// use one connection of each kind.
void Heartbeats::stay_in_touch(const HostId& sibling, std::map<HostId, Heartbeat>& heartbeats) {
  context_.ports.pulse.ask(sibling, context_.now());
  Time& greeted_at = greeted_at_.try_emplace(sibling, kLongAgo).first->second;
  if (context_.now() - greeted_at < kGreetEvery) return;
  greeted_at = context_.now();
  heartbeats.try_emplace(sibling);
  context_.send(sibling, DataProbe{});
}

// Its sender can use little of such a grant, which would still keep the others waiting for its whole length.
bool Heartbeats::held_up(const HostId& from, Life life, Time sent_at) {
  const Time now = context_.now();
  const Duration ahead = now - sent_at;
  Offset& offset = offsets_[from];
  // It rises faster than clocks drift apart, so a lasting delay comes to be taken as usual.
  const Duration least = offset.life == life ? offset.least + (now - offset.noted_at) / 8 : ahead;
  offset = {life, std::min(least, ahead), now};
  return ahead - offset.least > kHeldUp;
}

void Heartbeats::time_links(const std::map<HostId, Heartbeat>& heartbeats, bool stalled) {
  const Time now = context_.now();
  std::erase_if(checked_at_, [&](const auto& its) { return now - its.second > timing::kLongestLease; });
  for (auto& [host, peer] : context_.peers) {
    const bool beats = heartbeats.contains(host);
    const bool checked = checked_at_.contains(host);
    if (host == context_.self()) continue;
    if (!beats && !checked) {
      peer.link = {};
      continue;
    }
    if (stalled) peer.link.excuse();
    if (!beats) peer.link.end_heartbeats();
    // What this host's own waits for a processor explain is not held against the link.
    if (const Duration delay = peer.link.delay(now);
        delay <= peer.link.usual() || delay > flow::kWakeUps * lateness_)
      peer.link.sample(now);
    if (Worst& worst = worst_[host];
        checked && (peer.link.delay(now) >= worst.delay || now - worst.at > kWorstHolds))
      worst = {peer.link.delay(now), now};
    if (beats) peer.link.heartbeat_sent(sent_at_);  // As its answer will have it.
    if (checked || !peer.silent(now)) sound(host, checked);
    if (beats) context_.paths[host].note_round_trip(peer.link.round_trip());
  }
}

void Heartbeats::sound(const HostId& host, bool eagerly) {
  static const Bytes ballast(std::string(kBallast, '\0'));
  const Time now = context_.now();
  if (context_.peers[host].link.sounds(now, eagerly)) context_.send(host, Sounding{now, false, ballast});
}

void Heartbeats::on(const HostId& from, Sounding sounding) {
  if (!std::exchange(sounding.echo, true)) return context_.send(from, std::move(sounding));
  if (sounding.sent_at <= context_.now()) context_.peers[from].link.echoed(sounding.sent_at, context_.now());
}

void Heartbeats::on(const HostId& from, const Heartbeat& heartbeat) {
  const bool newest = compare_lives(from, heartbeat.mine, heartbeat.yours);
  // One that was overtaken is no sign of life, and would keep a dead holder's lease going.
  auto& latest = context_.peers[from].latest_heartbeat;
  if (newest && std::pair(heartbeat.mine, heartbeat.sent_at) <= latest) return;
  if (newest) latest = {heartbeat.mine, heartbeat.sent_at};
  const bool voting = context_.trouble.empty();
  HeartbeatAnswer answer{.sent_at = heartbeat.sent_at,
                         .mine = context_.life,
                         .yours = context_.peers[from].life,
                         .able = voting && disk_prompt_ && !context_.leaving,
                         .lease_store_reachable = context_.leases.reachable() && context_.leases.in_service(),
                         .terms = grant_pulse(context_, from, heartbeat.mine, heartbeat.wanted),
                         .disk_stalled = context_.disk_stalled(),
                         .clock = context_.read_clock(),
                         .memory_offered = memory_to_offer()};
  for (const std::string& outlet : heartbeat.check_outlet ? context_.ports.outlets.names() : OutletNames{}) {
    if (reaches(outlet)) answer.reachable_outlets.push_back(outlet);
  }
  http_outlets_[from] = heartbeat.check_http_outlets;
  lost_outlets_[from] = heartbeat.lost_outlets;
  for (const std::string& outlet : heartbeat.check_http_outlets) {
    if (heartbeat.check_outlet && context_.ports.outlets.for_calls(outlet) != nullptr && reaches(outlet))
      answer.reachable_outlets.push_back(outlet);
  }
  if (!heartbeat.check_hosts.empty()) {
    store_doubted_at_ = context_.now();
    test_store();
    if (context_.now() > store_writable_until_) answer.lease_store_reachable = false;
  }
  for (const HostId& host : heartbeat.check_hosts) {
    context_.send(host, DataProbe{});
    if (context_.now() - context_.peers[host].heard_at < flow::kAbsent) answer.heard_hosts.push_back(host);
    const Link& link = context_.peers[host].link;
    if (checked_at_.insert_or_assign(host, context_.now()).second) {
      sound(host, true);
    } else if (context_.now() - link.echoed_at() < flow::kAbsent) {
      answer.delays.push_back(
          {host, std::max({link.delay(context_.now()), link.usual(), worst_[host].delay})});
    }
  }
  const bool timely = newest && !held_up(from, heartbeat.mine, heartbeat.sent_at);
  for (const Renewal& renewal : heartbeat.renewals) {
    Vm* vm = find(renewal.vm);
    if (!timely || vm == nullptr || !vm->replica().renew(from, heartbeat.mine, renewal, answer.terms))
      continue;
    answer.granted.push_back(renewal);
    // A claim that fenced nothing leaves the record ahead of the holder, which alone can put that right.
    const VmRecord* record = context_.directory.find(vm->replica().meta().name);
    if (record != nullptr && record->generation > renewal.generation) context_.send(from, Announce{*record});
  }
  context_.send(from, std::move(answer));
}

void Heartbeats::on(const HostId& from, const HeartbeatAnswer& answer) {
  if (!compare_lives(from, answer.mine, answer.yours)) return;
  // A later time can only be from this host's earlier life.
  if (answer.sent_at > context_.now()) return;
  if (from != context_.self()) {
    context_.ports.pulse.take(from, answer.mine, answer.sent_at, answer.terms, context_.now());
    context_.peers[from].pulse = context_.ports.pulse.status(from);
  }
  if (Peer& peer = context_.peers[from]; answer.sent_at > peer.answered) {
    peer.answered = answer.sent_at;
    peer.able = answer.able;
    peer.reachable_outlets = answer.reachable_outlets;
    peer.lease_store_reachable = answer.lease_store_reachable;
    peer.disk_stalled = answer.disk_stalled;
    peer.heard_hosts = answer.heard_hosts;
    peer.delays = answer.delays;
    peer.clock = answer.clock;
    peer.memory_offered = answer.memory_offered;
    peer.link.heartbeat_answered(answer.sent_at, context_.now());
  }
  for (const Renewal& renewal : answer.granted) {
    Vm* vm = find(renewal.vm);
    if (vm != nullptr && vm->holder() != nullptr)
      vm->holder()->group().on_granted(from, renewal, answer.sent_at, answer.terms);
  }
}

bool Heartbeats::compare_lives(const HostId& from, Life theirs, Life mine) {
  Peer& peer = context_.peers[from];
  peer.learn(theirs);
  if (mine > context_.life) lives_.on_newer_life(from);
  return theirs == peer.life;
}

void Heartbeats::ping(const std::string& outlet, bool asked) {
  Pings& pings = pings_[outlet];
  if (context_.now() < pings.next) return;
  pings.next = Time::max();
  pings.sent_at = context_.now();
  if (!pings.unanswered_since) pings.unanswered_since = pings.sent_at;
  const auto take = life_.guard([this, &pings, asked](const Result<>& answered) {
    pings.next = context_.now() + (asked ? kPing : Duration{});
    if (!answered) return;
    pings.unanswered_since.reset();
    pings.answered = context_.now();
    pings.took = pings.answered - pings.sent_at;
  });
  CallOutlet* for_calls = context_.ports.outlets.for_calls(outlet);
  for_calls != nullptr ? for_calls->ping(take) : context_.ports.outlets.named(outlet).ping(take);
}

// Asks again for as long as it is asked. On a busy host a ping may wait behind the streams' own calls.
bool Heartbeats::reaches(const std::string& outlet) {
  ping(outlet, true);
  const auto heard = context_.outlet_heard_at.find(outlet);
  // A holder on a bad link may get only one answer, so the first goes by the routine pings.
  const Pings& pings = pings_[outlet];
  const bool awaited =
      pings.unanswered_since && context_.now() - *pings.unanswered_since >= kPing + pings.took;
  return context_.now() - pings.answered < (awaited ? 3 * kPing : timing::kProbe + kPing) ||
         (heard != context_.outlet_heard_at.end() && context_.now() - heard->second < kPing);
}

std::vector<OutletReach> Heartbeats::outlets() const {
  std::vector<OutletReach> all;
  all.reserve(pings_.size());
  const Time now = context_.now();
  const OutletNames routine = context_.ports.outlets.names();
  for (const auto& [outlet, pings] : pings_) {
    if (std::ranges::count(routine, outlet) == 0) continue;
    const auto heard = context_.outlet_heard_at.find(outlet);
    const Time since = std::max(pings.unanswered_since.value_or(now),
                                heard != context_.outlet_heard_at.end() ? heard->second : kLongAgo);
    all.push_back({outlet, now - since});
  }
  return all;
}

}  // namespace keel
