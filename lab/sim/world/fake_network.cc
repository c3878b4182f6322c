#include "sim/world/fake_network.h"

#include <cmath>

namespace keel::sim {
namespace {

constexpr Duration kRetransmission = 200ms;
constexpr Duration kRedial = 100ms;
constexpr int kHandshakePackets = 5;
constexpr Duration kConnectionDropped = 3s;
constexpr size_t kHeaderBytes = 90;

std::string flatten(const Message& message) {
  std::string bytes;
  for (const Bytes& piece : encode_message(message)) bytes += piece.view();
  return bytes;
}

}  // namespace

Duration Impairment::hold_up(Random& random) const {
  Duration took = delay;
  for (Duration wait = kRetransmission; loss > 0 && took < kConnectionDropped && random.chance(loss);
       wait *= 2) {
    // From the second time on, a new connection is tried beside the old one.
    if (wait > kRetransmission && random.chance(std::pow(1 - loss, kHandshakePackets))) return took + kRedial;
    took += wait;
  }
  return took;
}

Duration FakeNetwork::hold_up(size_t host) {
  const auto found = impaired_.find(host);
  return found == impaired_.end() ? 0ns : found->second.hold_up(sim_.random) + wait_in_line(host, true, 0);
}

Duration FakeNetwork::wait_in_line(size_t host, bool outward, size_t bytes) {
  const auto found = impaired_.find(host);
  if (found == impaired_.end() || found->second.bytes_per_s == 0) return 0ns;
  Duration& end = line_ends_[{host, outward}];
  end = std::max(end, sim_.now()) + Duration(1s) * (bytes + kHeaderBytes) / found->second.bytes_per_s;
  return end - sim_.now();
}

// What an impairment adds to the packet's way, or nothing if it never arrives.
std::optional<Duration> FakeNetwork::cross(const Packet& packet, Lane lane) {
  const auto found = impaired_.find(impaired_.contains(packet.from) ? packet.from : packet.to);
  if (found == impaired_.end()) return 0ns;
  const Impairment& impairment = found->second;
  const size_t bytes = impairment.bytes_per_s > 0 ? flatten(packet.message).size() : 0;
  const Duration delay = impairment.delay + std::max(wait_in_line(packet.from, true, bytes),
                                                     wait_in_line(packet.to, false, bytes));
  if (packet.as<Beat>() != nullptr)
    return sim_.random.chance(impairment.loss) ? std::nullopt : std::optional(delay);
  Stoppage& stoppage = stoppages_[{packet.from, packet.to, lane}];
  if (stoppage.until <= sim_.now()) {
    stoppage.fatal = impairment.largest != SIZE_MAX && flatten(packet.message).size() > impairment.largest;
    stoppage.until = sim_.now() + (stoppage.fatal ? kConnectionDropped
                                                  : impairment.hold_up(sim_.random) - impairment.delay);
  }
  return stoppage.fatal ? std::nullopt : std::optional(stoppage.until - sim_.now() + delay);
}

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
  const auto added = cross(packet, flow.lane);
  if (!added) return;
  const Duration flight = weather.delay + random.between(0ns, weather.jitter) + *added;
  // A datagram does not wait behind a connection that is held up.
  if (!impaired_.empty() && packet.as<Beat>() != nullptr) return deliver_after(flight, std::move(packet));
  const Duration queueing = flow.lane == Lane::data ? transmit(packet, flow) : 0ns;
  if (random.chance(weather.straggle)) {
    return deliver_after(queueing + random.spread(weather.delay, weather.lateness), std::move(packet));
  }
  Duration& last = last_arrival_[packet.from << 32 | packet.to << 2 | static_cast<size_t>(flow.lane)];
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
  impaired_.clear();
  line_ends_.clear();
  stoppages_.clear();
  while (!obstacles_.empty()) remove_rule(obstacles_.begin()->first);
}

}  // namespace keel::sim
