// Packets on their way to the guest.
#include "protocol/network/device.h"

namespace keel::network {

void Device::on(const HostId& edge, const Inbound& inbound) {
  if (inbound.vm != holder_.vm || (inbound.tunnel && tunnels_.edge_of(inbound.tunnel) == nullptr)) return;
  // They may have waited at an edge that was frozen, or on the way from one that was cut off.
  if (inbound.lap != kUnknownLap && inbound.lap < laps_.committed() &&
      !is_recent(inbound.lap, laps_.committed()))
    return;
  const Exit from{inbound.tunnel, inbound.tunnel ? nullptr : &*edges_.insert(edge).first};
  const Time now = hooks_.now();
  for (std::string_view rest = inbound.packets.view(); const auto packet = take_record(rest);) {
    const std::optional<Arrival> arrival = read_arrival(*packet);
    if (!arrival || arrival->to != filter_.rules().guest_address() || !lets_in(*arrival, from, now)) continue;
    if (!inbound_.allow(now, arrival->ends.peer, arrival->opens(), packet->size())) continue;
    if (arrival->opens()) invite(arrival->ends, from);
    // The guest may acknowledge it in any later checkpoint, so this is recorded first.
    if (arrival->segment && !arrival->segment->payload.empty()) connections_.note_data();
    laps_.count(packet->size());
    for_guest_.add(inbound.packets, *packet);
  }
  finish_step();
}

bool Device::lets_in(const Arrival& arrival, const Exit& from, Time now) {
  if (Connection* connection = connections_.find(arrival.ends)) {
    const Permit& permit = connection->permit;
    // No tunnel can speak on another's connection, or on one of the hosts' network.
    if (permit.tunnel != from.tunnel || (arrival.opens() && permit.dialled)) return false;
    if (arrival.segment) std::tie(connection->edge, connection->unanswered_repeats) = std::pair(from.edge, 0);
    if (arrival.segment && arrival.segment->has(tcp::kAck))
      connection->acknowledged = arrival.segment->acknowledgment;
    return is_running_;
  }
  if (!arrival.segment || !filter_.may_concern_guest(arrival, from.tunnel)) return false;
  if (arrival.opens()) return is_running_;
  // The guest never sees this. If it has been set back, it may have a connection with these ends.
  const Permit as_dialled{.dialled = true, .tunnel = from.tunnel};
  const bool may_tell = filter_.admits(arrival.ends, from.tunnel) || allows(arrival.ends, as_dialled);
  if (may_tell && !arrival.segment->has(tcp::kRst) && resets_.take(now))
    hold(from, tcp::reset_for(*arrival.segment));
  return false;
}

// Invitations are not in the journal, so a SYN that the guest does not take costs no checkpoint. If one is
// lost, the peer has had no answer yet, and asks again.
void Device::invite(const Ends& ends, const Exit& from) {
  invitations_[ends] = {from, ++last_invitation_};
  invited_.emplace_back(ends, last_invitation_);
  if (invited_.size() <= kMostInvitations) return;
  const auto oldest = invitations_.find(invited_.front().first);
  if (oldest != invitations_.end() && oldest->second.serial == invited_.front().second)
    invitations_.erase(oldest);
  invited_.pop_front();
}

}  // namespace keel::network
