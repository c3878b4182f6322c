// What the guest sends, none of which is trusted.
#include "protocol/network/device.h"

namespace keel::network {
namespace {

bool is_after(uint32_t number, uint32_t other) { return static_cast<int32_t>(number - other) > 0; }

// Says whether the segment has data that the guest may not have sent before.
bool note_numbers(Connection& connection, const tcp::Segment& segment) {
  const uint32_t end = segment.sequence + segment.length();
  const bool is_new = !connection.numbers || is_after(end, connection.numbers->next);
  if (!segment.has(tcp::kRst))
    connection.numbers = {is_new || segment.has(tcp::kSyn) ? end : connection.numbers->next,
                          segment.acknowledgment};
  connection.has_sent_fin |= segment.has(tcp::kFin);
  return is_new && !segment.payload.empty();
}

}  // namespace

bool Device::take(const Bytes& batch) {
  awaits_cut_ = true;
  const Time now = hooks_.now();
  bool has_new_data = false;
  std::vector<Unfinished> unfinished;
  for (std::string_view rest = batch.view(); const auto record = take_record(rest);) {
    if (const std::optional<tcp::Segment> segment = read_departure(*record)) {
      if (outbound_.allow(now, segment->destination.address, segment->opens(), record->size()))
        has_new_data |= take_segment(batch, *record, *segment);
    } else if (guest_notes::read<guest_notes::Wrote>(*record)) {
      connections_.note_write();
      has_new_data = true;
    } else if (const auto ended = guest_notes::read<guest_notes::Ended>(*record)) {
      connections_.close({ended->peer, ended->peer_port, ended->port});
    } else if (const auto lost = guest_notes::read<guest_notes::Lost>(*record)) {
      unfinished.push_back(read_loss(*lost));
    } else if (guest_notes::read<guest_notes::Unasked>(*record)) {
      connections_.recall_excused();
    } else if (guest_notes::read<guest_notes::Drained>(*record)) {
      if (has_new_data) connections_.note_data();
      take_drained();
    } else if (const auto lookup = guest_notes::read<guest_notes::Lookup>(*record)) {
      take_lookup(*lookup, record->substr(sizeof *lookup), now);
    }
  }
  if (has_new_data) connections_.note_data();
  connections_.note_unfinished(unfinished);
  if (!batch.empty()) count_lap(batch.size(), now);
  deliver();
  return has_new_data;
}

bool Device::take_segment(const Bytes& batch, std::string_view packet, const tcp::Segment& segment) {
  if (segment.source.address != filter_.rules().guest_address()) {
    refuse(segment);
    if (segment.opens()) tell_guest_to_resume();  // It has missed its address.
    return false;
  }
  const Ends ends = ends_of(segment.source, segment.destination);
  Connection* connection = segment.opens() ? dial(ends, segment) : connections_.find(ends);
  if (connection == nullptr && !segment.opens()) connection = answer(ends, segment);
  if (connection == nullptr) return false;
  if (Selection* room = room_for(connection->permit.tunnel, connection->edge, packet.size()))
    room->add(batch, packet);
  if (const HostId* detour = detour_for(*connection, segment)) {
    if (Selection* room = room_for({}, detour, packet.size(), true)) room->add(batch, packet);
  }
  return note_numbers(*connection, segment) && !(connection->permit.dialled && traffic().reports_writes);
}

// Every SYN is judged, so an entry that a guest never ends is no way around the rules.
Connection* Device::dial(const Ends& ends, const tcp::Segment& segment) {
  const auto fails = [&](Complaint& complaint, std::string_view why) {
    complaint = {fmt::format("the guest dialled {}, but {}", tcp::to_string(segment.destination), why),
                 hooks_.now()};
    refuse(segment);
    return nullptr;
  };
  const ConnectRule* rule =
      filter_.rule_to_dial(ends, [&](const std::string& name) { return names_.was_told(name, ends.peer); });
  Connection* known = connections_.find(ends);
  if (rule == nullptr || (known != nullptr && !known->permit.dialled))
    return fails(refusal_, "no rule allows that");
  if (known == nullptr && connections_.size() >= Connections::kMost)
    return fails(dial_trouble_, "it has too many connections");
  if (known != nullptr && (!known->permit.tunnel || tunnels_.edge_of(known->permit.tunnel) != nullptr))
    return known;
  Permit permit{.dialled = true, .name = rule->target.name};
  if (filter_.rules().goes_by_tunnel(*rule)) {
    const std::string& name = rule->target.name;
    if (const std::string first = name.empty() ? "" : stand_ins_.claim(name); first != name)
      return fails(dial_trouble_,
                   fmt::format("that has stood for {} too. Give {} another name", first, name));
    const TunnelId* tunnel = tunnel_for(rule->target);
    if (tunnel == nullptr) {
      // The tunnel may be between two hosts, so the guest is left to try again.
      dial_trouble_ = {
          fmt::format("the guest dialled {}, but no tunnel is open for it; see `keel connect --reverse`",
                      to_text(rule->target)),
          hooks_.now()};
      return nullptr;
    }
    permit.tunnel = *tunnel;
  }
  dial_trouble_ = {};
  return &connections_.open(ends, std::move(permit), hooks_.now());
}

// The host by which a connection leaves may have lost its uplink, and a peer that only answers would never
// show another way. So a segment that keeps being repeated also goes by each of the other hosts in turn.
const HostId* Device::detour_for(Connection& connection, const tcp::Segment& segment) {
  constexpr uint32_t kRepeatsBeforeDetours = 2;
  if (connection.permit.tunnel || segment.length() == 0 || !connection.numbers ||
      is_after(segment.sequence + segment.length(), connection.numbers->next))
    return nullptr;
  if (connection.unanswered_repeats > 0 && is_after(segment.sequence, connection.repeated)) return nullptr;
  connection.repeated = segment.sequence;
  if (++connection.unanswered_repeats <= kRepeatsBeforeDetours) return nullptr;
  const HostId& usual =
      connection.edge != nullptr && hooks_.is_up(*connection.edge) ? *connection.edge : holder_.host;
  std::vector<HostId> others = hooks_.hosts();
  std::erase_if(others, [&](const HostId& host) { return host == usual || host == holder_.host; });
  if (usual != holder_.host) others.insert(others.begin(), holder_.host);
  if (others.empty()) return nullptr;
  return &*edges_.insert(others[(connection.unanswered_repeats - kRepeatsBeforeDetours - 1) % others.size()])
               .first;
}

const TunnelId* Device::tunnel_for(const Target& target) const {
  return tunnels_.newest([&](const TunnelId& id, const TunnelUses& uses) {
    return std::ranges::count(uses.targets, target) > 0 && filter_.may_answer_for(id.holder, target);
  });
}

// For a segment of no connection, which may only answer a peer's SYN.
Connection* Device::answer(const Ends& ends, const tcp::Segment& segment) {
  const auto invitation = invitations_.find(ends);
  const bool accepts = segment.has(tcp::kSyn) && connections_.size() < Connections::kMost;
  if (invitation == invitations_.end() || !(accepts || segment.has(tcp::kRst))) {
    refuse(segment);
    return nullptr;
  }
  const Exit exit = invitations_.extract(invitation).mapped().exit;
  if (!accepts) {
    hold(exit,
         {segment.source, segment.destination, segment.sequence, segment.acknowledgment, segment.flags});
    return nullptr;
  }
  Connection& connection = connections_.open(ends, {.tunnel = exit.tunnel}, hooks_.now());
  connection.edge = exit.edge;
  return &connection;
}

// The program gets an error at once, and not after minutes of silence.
void Device::refuse(const tcp::Segment& segment) {
  if (!segment.has(tcp::kRst)) for_guest_.add_copy(tcp::Packet(tcp::reset_for(segment)).bytes());
}

Unfinished Device::read_loss(const guest_notes::Lost& note) {
  const Ends ends{note.peer, note.peer_port, note.port};
  const Connection* connection = connections_.find(ends);
  return {ends, connection != nullptr ? connection->permit.name : "", true, note.unacknowledged, note.unread};
}

// No reset is sent, since a peer might then drop bytes that it has acknowledged and has yet to read.
void Device::take_drained() {
  for (const Ends& ends : connections_.all()) connections_.close(ends);
  connections_.note_drained();
  stand_ins_.clear();
  guest_stopped();
}

void Device::take_lookup(const guest_notes::Lookup& note, std::string_view message, Time now) {
  if (!lookups_.take(now)) return;
  if (const auto query = dns::parse_query(message); query && filter_.way_to(query->name) == Way::tunnel)
    stand_ins_.claim(query->name);
  names_.ask(message, now, [this, note](const std::string& response) {
    for_guest_.add_copy(std::string(guest_notes::bytes_of(note)) + response);
    deliver();
  });
}

}  // namespace keel::network
