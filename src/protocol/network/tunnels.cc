#include "protocol/network/tunnels.h"

namespace keel::network {

void Tunnels::expect(const TunnelId& id) { absent_.try_emplace(id); }

bool Tunnels::attach(const HostId& edge, const Attachment& attachment, Time now) {
  const TunnelId& id = attachment.tunnel;
  Time attached_at = now;
  if (const auto known = attached_.find(id); known != attached_.end()) {
    if (attachment.attempt == known->second.attempt) known->second.heard_at = now;
    if (attachment.attempt <= known->second.attempt) return false;
    attached_at = known->second.attached_at;
  } else if (const auto absent = absent_.extract(id)) {
    attached_at = absent.mapped().attached_at.value_or(now);
  }
  attached_[id] = {edge, attachment.attempt, attachment.uses, attached_at, now};
  return true;
}

void Tunnels::note_hang_up(const Attachment& attachment) {
  const TunnelId& id = attachment.tunnel;
  if (const auto known = attached_.find(id);
      known != attached_.end() && known->second.attempt <= attachment.attempt)
    detach(id);
  const auto absent = absent_.find(id);
  if (absent == absent_.end() || absent->second.attempt > attachment.attempt) return;
  if (!std::exchange(absent->second.has_hung_up, true)) absent->second.waited = {};
}

void Tunnels::detach(const TunnelId& id) {
  const auto gone = attached_.extract(id);
  if (has_connections_(gone.key()))
    absent_[gone.key()] = {.attempt = gone.mapped().attempt, .attached_at = gone.mapped().attached_at};
}

std::vector<TunnelId> Tunnels::tick(Time now, bool can_return) {
  for (auto next = attached_.begin(); next != attached_.end();) {
    const auto& [id, tunnel] = *next++;
    if (now - tunnel.heard_at > kAttachmentLasts) detach(id);
  }
  // A pause of this host counts for little.
  const Duration passed = std::min(now - std::exchange(ticked_at_, now).value_or(now), kAnnounceEvery);
  std::vector<TunnelId> given_up;
  for (auto& [id, absent] : absent_) {
    absent.waited = can_return ? absent.waited + passed : Duration{};
    if (absent.waited >= (absent.has_hung_up ? kWaitAfterHangUp : kWaitAfterSilence)) given_up.push_back(id);
  }
  for (const TunnelId& id : given_up) absent_.erase(id);
  return given_up;
}

const HostId* Tunnels::edge_of(const TunnelId& id) const {
  const auto found = attached_.find(id);
  return found == attached_.end() ? nullptr : &found->second.edge;
}

const TunnelId* Tunnels::newest(const std::function<bool(const TunnelId&, const TunnelUses&)>& suits) const {
  const std::pair<const TunnelId, Attached>* newest = nullptr;
  for (const auto& each : attached_) {
    const bool is_newer = newest == nullptr || each.second.attached_at > newest->second.attached_at;
    if (is_newer && suits(each.first, each.second.uses)) newest = &each;
  }
  return newest == nullptr ? nullptr : &newest->first;
}

}  // namespace keel::network
