// Every link between the hosts, which it knows by their index.
#pragma once

#include <map>
#include <unordered_map>

#include "protocol/wire/wire.h"
#include "sim/simulation.h"

namespace keel::sim {

struct Packet {
  size_t from = 0;
  size_t to = 0;
  Message message;

  template <class Kind>
  const Kind* as() const {
    return std::get_if<Kind>(&message);
  }
};

// A held message arrives once its obstacle is gone, as on a connection that outlasts a short outage.
enum class Fate : uint8_t { pass, drop, hold };

struct Weather {
  Duration delay = 100us;
  Duration jitter = 50us;
  double loss = 0;
  double repeat = 0;
  double straggle = 0;  // The share of messages that leave their order and arrive up to `lateness` late.
  Duration lateness = 1s;
};

// What is wrong with all of one host's links, in both directions.
struct Impairment {
  Duration delay{};
  double loss = 0;            // Of packets. A connection sends them again, and a datagram is gone.
  size_t largest = SIZE_MAX;  // A larger message holds up its connection until that is dropped.
  uint64_t bytes_per_s = 0;   // Each way, in one queue that datagrams share too. 0 for no limit.

  Duration hold_up(Random& random) const;  // What this adds to one message's way over a connection.
};

class FakeNetwork {
 public:
  using Rule = std::function<Fate(const Packet&)>;
  using RuleId = uint64_t;

  FakeNetwork(Simulation& sim, bool through_wire, std::function<void(Packet)> deliver)
      : sim_(sim), through_wire_(through_wire), deliver_(std::move(deliver)) {}

  void send(Packet packet);

  // Rules judge each message as it is sent. None applies to what a host sends to itself.
  RuleId add_rule(Rule rule);
  void remove_rule(RuleId id);
  // Caps what a host sends on the data lane, shared fairly among its flows. 0 lifts the cap.
  void cap(size_t host, uint64_t bytes_per_s, std::optional<size_t> only_to = {});
  void impair(size_t host, Impairment impairment) { impaired_[host] = impairment; }
  Duration hold_up(size_t host);  // For a message between it and a service.
  void heal();

  Weather weather;

 private:
  struct Obstacle {
    Rule rule;
    std::vector<Packet> held;
  };

  struct Uplink {
    uint64_t bytes_per_s = 0;
    std::optional<size_t> only_to;
    std::map<std::pair<size_t, uint64_t>, Duration> busy_until;  // By receiver and flow.
    std::map<std::pair<size_t, uint64_t>, Duration> last_arrival;
  };

  struct Stoppage {
    Duration until{};
    bool fatal = false;
  };

  void route(Packet packet);
  std::optional<Duration> cross(const Packet& packet, Lane lane);
  Duration wait_in_line(size_t host, bool outward, size_t bytes);
  Duration transmit(const Packet& packet, const Flow& flow);
  void deliver_after(Duration delay, Packet packet);

  Simulation& sim_;
  bool through_wire_;
  std::function<void(Packet)> deliver_;
  RuleId last_rule_ = 0;
  std::map<RuleId, Obstacle> obstacles_;
  std::map<size_t, Uplink> capped_;
  std::map<size_t, Impairment> impaired_;
  std::map<std::pair<size_t, bool>, Duration> line_ends_;           // By impaired host and direction.
  std::map<std::tuple<size_t, size_t, Lane>, Stoppage> stoppages_;  // By sender and receiver.
  std::unordered_map<uint64_t, Duration> last_arrival_;             // By sender, receiver and lane.
};

}  // namespace keel::sim
