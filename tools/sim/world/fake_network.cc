#include "sim/world/fake_network.h"

namespace keel::sim {
namespace {

std::string flatten(const Message& message) {
  std::string bytes;
  for (const Bytes& piece : encode_message(message)) bytes += piece.view();
  return bytes;
}

}  // namespace

void FakeNetwork::send(Packet packet) {
  ++sim_.counters.messages[packet.message.index()];
  if (packet.from == packet.to) return deliver_after(5us, std::move(packet));
  if (through_wire_) {
    auto decoded = decode_message(Bytes(flatten(packet.message)));
    if (!decoded) return sim_.fail("a message does not survive its own encoding");
    packet.message = std::move(*decoded);
  }
  route(std::move(packet));
}

void FakeNetwork::route(Packet packet) {
  for (auto& [id, obstacle] : obstacles_) {
    const Fate fate = obstacle.rule(packet);
    if (fate == Fate::hold) return obstacle.held.push_back(std::move(packet));
    if (fate == Fate::drop) return;
  }
  Random& random = sim_.random;
  if (random.chance(weather.loss)) return;
  if (packet.as<Submit>() == nullptr && random.chance(weather.repeat))
    deliver_after(random.spread(weather.delay, weather.lateness), packet);

  const Flow flow = flow_of(packet.message);
  const Duration flight = weather.delay + random.between(0ns, weather.jitter);
  const Duration queueing = flow.lane == Lane::data ? transmit(packet, flow) : 0ns;
  if (random.chance(weather.straggle)) {
    return deliver_after(queueing + random.spread(weather.delay, weather.lateness), std::move(packet));
  }
  Duration& last = last_arrival_[packet.from << 32 | packet.to << 1 | static_cast<size_t>(flow.lane)];
  last = std::max(last, sim_.now() + flight);
  Duration arrival = last + queueing;
  // Flows overtake each other on a capped link, but jitter must not reorder one of them.
  if (queueing > 0ns) {
    Duration& last_of_flow = capped_.at(packet.from).last_arrival[{packet.to, flow.id}];
    arrival = last_of_flow = std::max(last_of_flow, arrival);
  }
  deliver_after(arrival - sim_.now(), std::move(packet));
}

// How long until the packet's last byte has left its host.
Duration FakeNetwork::transmit(const Packet& packet, const Flow& flow) {
  const auto found = capped_.find(packet.from);
  if (found == capped_.end() || found->second.only_to.value_or(packet.to) != packet.to) return 0ns;
  Uplink& uplink = found->second;
  std::erase_if(uplink.busy_until, [this](const auto& entry) { return entry.second <= sim_.now(); });
  Duration& busy = uplink.busy_until.try_emplace({packet.to, flow.id}, sim_.now()).first->second;
  busy += Duration(1s) * flatten(packet.message).size() * uplink.busy_until.size() / uplink.bytes_per_s;
  return busy - sim_.now();
}

void FakeNetwork::deliver_after(Duration delay, Packet packet) {
  sim_.after(delay, [this, packet = std::move(packet)]() mutable { deliver_(std::move(packet)); });
}

FakeNetwork::RuleId FakeNetwork::add_rule(Rule rule) {
  obstacles_[++last_rule_].rule = std::move(rule);
  return last_rule_;
}

void FakeNetwork::remove_rule(RuleId id) {
  auto removed = obstacles_.extract(id);
  if (!removed) return;
  for (Packet& packet : removed.mapped().held) route(std::move(packet));
}

void FakeNetwork::cap(size_t host, uint64_t bytes_per_s, std::optional<size_t> only_to) {
  if (bytes_per_s == 0) {
    capped_.erase(host);
  } else {
    capped_[host].bytes_per_s = bytes_per_s;
    capped_[host].only_to = only_to;
  }
}

void FakeNetwork::heal() {
  weather = {.delay = weather.delay, .jitter = weather.jitter};
  capped_.clear();
  while (!obstacles_.empty()) remove_rule(obstacles_.begin()->first);
}

}  // namespace keel::sim
