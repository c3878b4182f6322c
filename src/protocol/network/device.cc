// The device's rules and tunnels, and output commit.
#include "protocol/network/device.h"

namespace keel::network {
namespace {

Ipv4 address_to_tell(const Rules& rules) { return rules.empty() ? 0 : rules.guest_address(); }

}  // namespace

Device::Device(Journal& journal, Holder holder, Filter filter, Hooks hooks)
    : holder_(std::move(holder)),
      hooks_(std::move(hooks)),
      filter_(std::move(filter)),
      names_(journal, filter_, hooks_.look_up),
      connections_(journal),
      laps_(journal),
      stand_ins_(journal),
      tunnels_([this](const TunnelId& id) { return !connections_.of(id).empty(); }) {
  enforce_filter();
  for (const Ends& ends : connections_.all()) {
    if (const TunnelId& tunnel = connections_.find(ends)->permit.tunnel) tunnels_.expect(tunnel);
  }
}

void Device::set_filter(Filter filter) {
  const Rules before = std::exchange(filter_, std::move(filter)).rules();
  const bool parts = filter_.rules().empty() && connections_.size() > 0;
  enforce_filter();
  if (!filter_.rules().empty()) parting_.reset();
  if (parts) {
    parting_ = {before};
    hooks_.after_commit(life_.guard([this] {
      if (parting_) parting_->ends_at = hooks_.now() + kPartingLasts;
    }));
  }
  if (address_to_tell(filter_.rules()) != address_to_tell(before)) tell_guest_to_resume();
  if (filter_.rules() != before) announce();
  finish_step();
}

void Device::enforce_filter() {
  names_.drop_unnamed();
  const Connections::Owner owner{holder_.vm, filter_.rules().guest_address()};
  if (connections_.owner() != owner) {
    // A copy sends nothing to the peers, since they may still be talking to the original.
    if (connections_.owner().vm != owner.vm || !filter_.rules().empty())
      for (const Ends& ends : connections_.all()) connections_.find(ends)->numbers.reset();
    end_connections();
    if (!filter_.rules().empty()) connections_.set_owner(owner);
  }
  for (const Ends& ends : connections_.all()) {
    if (!allows(ends, connections_.find(ends)->permit)) reset(ends);
  }
  std::erase_if(invitations_,
                [this](auto& each) { return !filter_.admits(each.first, each.second.exit.tunnel); });
}

// A connection keeps its address when its name gets another.
bool Device::allows(const Ends& ends, const Permit& permit) const {
  if (!permit.dialled) return filter_.admits(ends, permit.tunnel);
  const ConnectRule* rule = filter_.rule_to_dial(
      ends, [&](const std::string& name) { return name == permit.name || names_.was_told(name, ends.peer); });
  if (rule == nullptr) return false;
  if (!filter_.rules().goes_by_tunnel(*rule)) return !permit.tunnel;
  return permit.tunnel && filter_.may_answer_for(permit.tunnel.holder, rule->target);
}

void Device::end_connections() {
  if (!traffic().is_drained) connections_.recall_excused();  // Nobody can say why the program ended.
  std::vector<Unfinished> unfinished;
  for (const Ends& ends : connections_.all()) {
    unfinished.push_back({ends, connections_.find(ends)->permit.name});
    reset(ends);
  }
  connections_.note_unfinished(unfinished);
  invitations_.clear();
  finish_step();
}

// An end that misses its reset gets another for its next segment, which no longer belongs to a connection.
void Device::reset(const Ends& ends) {
  const Connection& connection = *connections_.find(ends);
  if (connection.numbers) {
    const auto [next, expected] = *connection.numbers;
    const tcp::Endpoint guest{connections_.owner().address, ends.port};
    const tcp::Endpoint peer{ends.peer, ends.peer_port};
    hold({connection.permit.tunnel, connection.edge}, {guest, peer, next, expected, tcp::kRst | tcp::kAck});
    // With an ACK, the guest would take it that its peer had aborted, and had no need of the FIN.
    const uint8_t flags = connection.has_sent_fin ? tcp::kRst : tcp::kRst | tcp::kAck;
    for_guest_.add_copy(tcp::Packet({peer, guest, expected, next, flags}).bytes());
  }
  connections_.close(ends);
}

void Device::tick() {
  const Time now = hooks_.now();
  names_.tick(now);
  for (const TunnelId& tunnel : tunnels_.tick(now, hooks_.is_leased())) give_up(tunnel);
  const auto has_gone = [this](const auto& edge) {
    return !hooks_.is_up(*edge.first) || hooks_.life_of(*edge.first) != edge.second;
  };
  owes_resumption_ |= std::erase_if(edges_in_use_, has_gone) > 0;
  resume_if_owed(now);
  send_committed();
  if (held_bytes_ > 0 && now - held_since_ >= kDelayedAfter) {
    held_since_ = now;
    for_guest_.add_copy(guest_notes::bytes_of(guest_notes::Delayed{}));
  }
  deliver();
  if (parting_ && parting_->ends_at && now >= *parting_->ends_at) {
    parting_.reset();
    announce();
  }
  if (!filter_.rules().empty()) announce_if_due();
}

void Device::announce_if_due() {
  const Duration period = tunnels_.empty() ? kAnnounceEvery : kAnnounceToTunnelsEvery;
  // A primary that is cut off would otherwise keep the tunnels of its own host from going to its heir.
  if (hooks_.now() - announced_at_ >= period && hooks_.is_leased()) announce();
}

void Device::announce() {
  announced_at_ = hooks_.now();
  hooks_.announce({holder_.vm, holder_.generation, starts_, parting_ ? parting_->rules : filter_.rules(),
                   laps_.committed()});
}

void Device::count_lap(size_t bytes, Time now) {
  laps_.count(bytes);
  const bool is_full = laps_.is_full();
  if (filter_.rules().address == 0 || connections_.size() == 0 || !laps_.end_if_due(now)) return;
  hooks_.after_commit(life_.guard([this, is_full] {
    laps_.note_committed();
    if (is_full) announce();  // Several such laps can pass between two of the usual announcements.
  }));
}

void Device::guest_started() {
  is_running_ = true;
  ++starts_;
  // A kernel that has ever had an address must hear that it has none now.
  if (connections_.owner().vm) tell_guest_to_resume();
  deliver();
  if (!filter_.rules().empty()) announce();
}

void Device::tell_guest_to_resume() {
  for_guest_.add_copy(
      guest_notes::bytes_of(guest_notes::Resumed{.address = address_to_tell(filter_.rules())}));
}

void Device::deliver() {
  Selection batch = std::exchange(for_guest_, {});
  if (is_running_ && !batch.empty()) hooks_.deliver(std::move(batch).take());
}

void Device::on(const HostId& edge, const Attachment& attachment) {
  if (attachment.vm != holder_.vm || !attachment.tunnel) return;
  if (attachment.has_hung_up) return tunnels_.note_hang_up(attachment);
  if (!filter_.check_old_tunnel(attachment.tunnel.holder, attachment.uses)) return;
  const Time now = hooks_.now();
  owes_resumption_ |= tunnels_.attach(edge, attachment, now);
  resume_if_owed(now);
  deliver();
}

// What the guest sent is lost if its tunnel had no host, its edge has gone, or there was no room for it. The
// guest would wait longer and longer to repeat that, and would never repeat what came before an abort.
void Device::resume_if_owed(Time now) {
  if (!owes_resumption_ || held_bytes_ > kMostHeldBytes / 2 || !resumptions_.take(now)) return;
  owes_resumption_ = false;
  tell_guest_to_resume();
}

// The guest then sends a segment on each of its connections, and those that are no longer known get a reset.
void Device::give_up(const TunnelId& tunnel) {
  for (const Ends& ends : connections_.of(tunnel)) {
    connections_.close(ends);
    owes_resumption_ = true;
  }
}

Selection* Device::room_for(const TunnelId& tunnel, const HostId* edge, size_t bytes, bool is_detour) {
  bytes += kRecordHead + (uncut_.empty() ? kReleaseCharge : 0);
  if (held_bytes_ + bytes > kMostHeldBytes) {
    owes_resumption_ = true;
    return nullptr;
  }
  if (tunnel) edge = nullptr;
  auto parcel = std::ranges::find_if(uncut_, [&](const Parcel& each) {
    return each.exit.edge == edge && each.exit.tunnel == tunnel && each.exit.is_detour == is_detour;
  });
  if (parcel == uncut_.end()) {
    if (tunnel && tunnels_.edge_of(tunnel) == nullptr) return nullptr;
    parcel = uncut_.insert(parcel, Parcel{Exit{tunnel, edge, is_detour}});
  }
  if (held_bytes_ == 0) held_since_ = hooks_.now();
  held_bytes_ += bytes;
  uncut_bytes_ += bytes;
  return &parcel->packets;
}

void Device::hold(const Exit& exit, const tcp::Segment& segment) {
  const tcp::Packet packet(segment);
  if (Selection* room = room_for(exit.tunnel, exit.edge, packet.size())) room->add_copy(packet.bytes());
}

// The device's own resets wait too. They say that the table lacks a connection, which a failover could undo.
void Device::finish_step() {
  deliver();
  if (!awaits_cut_) release();
}

void Device::check() const {
  KEEL_ASSERT_VM(!awaits_cut_ && uncut_bytes_ <= held_bytes_);
  KEEL_ASSERT_VM(invitations_.size() <= invited_.size());
  KEEL_ASSERT_VM(connections_.size() <= Connections::kMost);
  KEEL_ASSERT_VM(traffic().unfinished.size() <= Traffic::kMostListed);
}

void Device::release() {
  awaits_cut_ = false;
  if (uncut_.empty()) return;
  Release cut{.bytes = std::exchange(uncut_bytes_, 0)};
  for (Parcel& each : std::exchange(uncut_, {}))
    cut.parcels.emplace_back(each.exit, std::move(each.packets).take());
  hooks_.after_commit(life_.guard([this, cut = std::move(cut)] {
    committed_.push_back(cut);
    send_committed();
  }));
}

// Without a lease a later holder may have opened connections that these packets know nothing of. If the lease
// returns, there has been none.
void Device::send_committed() {
  while (!committed_.empty() && hooks_.is_leased()) {
    const Release next = std::move(committed_.front());
    committed_.pop_front();
    held_bytes_ -= next.bytes;
    held_since_ = hooks_.now();
    for (const auto& [exit, packets] : next.parcels) send(exit, packets);
  }
}

// A reply goes back the way that its connection came, for the sake of firewalls that keep state.
void Device::send(const Exit& exit, Bytes packets) {
  const HostId* edge =
      exit.edge != nullptr && (exit.is_detour || hooks_.is_up(*exit.edge)) ? exit.edge : &holder_.host;
  if (exit.tunnel) edge = tunnels_.edge_of(exit.tunnel);
  if (edge == nullptr) return;
  if (!exit.tunnel && !exit.is_detour && *edge != holder_.host && !edges_in_use_.contains(edge))
    edges_in_use_[edge] = hooks_.life_of(*edge);
  hooks_.send(*edge, {holder_.vm, holder_.generation, exit.tunnel, std::move(packets)});
}

std::string Device::trouble() const {
  const std::string of_dial = dial_trouble_.at(hooks_.now());
  return of_dial.empty() ? names_.trouble(hooks_.now()) : of_dial;
}

std::string Device::refusal() const { return refusal_.at(hooks_.now()); }

}  // namespace keel::network
