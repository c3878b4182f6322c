#include "protocol/node/heartbeats.h"

namespace keel {
namespace {

constexpr Duration kPing = 300ms;
constexpr Duration kPromptDisk = 250ms;

}  // namespace

Vm* Heartbeats::find(VmId id) const {
  const auto found = vms_.find(id);
  return found == vms_.end() ? nullptr : found->second.get();
}

// Only a holder that is not at rest is about to be ticked.
void Heartbeats::extend_lease(Holder& holder) {
  holder.group().extend_lease();
  if (holder.at_rest()) holder.has_lease() ? holder.advance() : holder.tick();
}

bool Heartbeats::tick() {
  const Time now = context_.now();
  context_.ports.pulse.tell(context_.life, context_.peers, now);
  for (const auto& [id, vm] : vms_) {
    if (vm->holder() != nullptr) extend_lease(*vm->holder());
  }
  if (now - sent_at_ < timing::kHeartbeat - timing::kTick / 2) return false;
  sent_at_ = now;
  for (const std::string& outlet : context_.ports.outlets.names()) {
    const Pings& pings = pings_[outlet];
    if (now - pings.sent_at >= (pings.unanswered_since ? kPing : timing::kProbe)) ping(outlet, false);
  }
  disk_prompt_ = !context_.disk_stalled();
  std::map<HostId, Heartbeat> heartbeats;
  for (const auto& [id, vm] : vms_) {
    if (vm->holder() != nullptr) vm->holder()->add_heartbeats(heartbeats);
    if (vm->replica().backlog(now) > kPromptDisk) disk_prompt_ = false;
  }
  for (auto& [host, heartbeat] : heartbeats) {
    heartbeat.sent_at = now;
    heartbeat.mine = context_.life;
    heartbeat.yours = context_.peers[host].life;
    if (host != context_.self()) heartbeat.wanted = context_.ports.pulse.ask(host, now);
    context_.send(host, std::move(heartbeat));
  }
  for (const auto& [host, peer] : context_.peers) {
    if (peer.probed_since && !peer.silent(now)) context_.send(host, DataProbe{});
  }
  return true;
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
                         .disk_stalled = context_.disk_stalled()};
  for (const std::string& outlet : heartbeat.check_outlet ? context_.ports.outlets.names() : OutletNames{}) {
    if (reaches(outlet)) answer.reachable_outlets.push_back(outlet);
  }
  for (const HostId& host : heartbeat.check_hosts) {
    context_.send(host, DataProbe{});
    if (context_.now() - context_.peers[host].heard_at < flow::kAbsent) answer.heard_hosts.push_back(host);
  }
  for (const Renewal& renewal : heartbeat.renewals) {
    Vm* vm = find(renewal.vm);
    if (!newest || vm == nullptr || !vm->replica().renew(from, heartbeat.mine, renewal, answer.terms))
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
  context_.ports.outlets.named(outlet).ping(life_.guard([this, &pings, asked](const Result<>& answered) {
    pings.next = context_.now() + (asked ? kPing : Duration{});
    if (answered) pings.unanswered_since.reset();
    if (answered && asked) pings.answered = context_.now();
  }));
}

// Asks again for as long as it is asked. On a busy host a ping may wait behind the streams' own calls.
bool Heartbeats::reaches(const std::string& outlet) {
  ping(outlet, true);
  const auto heard = context_.outlet_heard_at.find(outlet);
  return context_.now() - pings_[outlet].answered < 3 * kPing ||
         (heard != context_.outlet_heard_at.end() && context_.now() - heard->second < kPing);
}

std::vector<OutletReach> Heartbeats::outlets() const {
  std::vector<OutletReach> all;
  all.reserve(pings_.size());
  const Time now = context_.now();
  for (const auto& [outlet, pings] : pings_) {
    const auto heard = context_.outlet_heard_at.find(outlet);
    const Time since = std::max(pings.unanswered_since.value_or(now),
                                heard != context_.outlet_heard_at.end() ? heard->second : kLongAgo);
    all.push_back({outlet, now - since});
  }
  return all;
}

}  // namespace keel
