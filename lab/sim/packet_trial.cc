// Peers keep connections to one VM through faults. The audit checks each packet that leaves a primary, as it
// does each reply. The guest has no TCP: it answers each segment with one that names the epoch which sent it.
#include "protocol/network/test_packets.h"
#include "sim/nemesis.h"
#include "sim/trial.h"

namespace keel::sim {
namespace {

constexpr Duration kPromisedOutage = 3s;
constexpr Duration kRecoveryLimit = 60s;
constexpr uint16_t kPort = 80;
const std::string kVm = "x";
// None of these ends the program, so no connection may be reset.
constexpr std::array kFaults{Fault::crash,       Fault::power_loss,  Fault::blackout,    Fault::freeze,
                             Fault::stall,       Fault::kill_daemon, Fault::kill_runner, Fault::isolate,
                             Fault::one_way,     Fault::cut_link,    Fault::lose_kinds,  Fault::bad_network,
                             Fault::slow_disk,   Fault::wipe,        Fault::move,        Fault::stop_start,
                             Fault::lease_outage};

Setup draw_setup(uint64_t seed, Tracer tracer) {
  Random random(~seed);
  Setup setup{.seed = seed, .hosts = random.one_of<size_t>({3, 4, 5}), .tracer = std::move(tracer)};
  setup.racks = setup.hosts;
  setup.through_wire = random.chance(0.2);
  setup.drift = random.one_of({0.0, 0.024});
  setup.controller = true;
  setup.repair_after = random.spread(1s, 8s);
  return setup;
}

class PacketTrial {
 public:
  explicit PacketTrial(Setup setup) : world_(std::move(setup)) {}

  Verdict run() {
    launch();
    Nemesis nemesis(world_, clients_, operator_, {kVm});
    loss_ = random_.one_of({0.0, 0.05, 0.3});
    for (uint32_t rounds = random_.between(2U, 8U); rounds > 0 && !sim_.failed(); --rounds) {
      add_peer();
      sim_.run_for(random_.spread(100us, 200ms));
      Host& victim = random_.chance(0.7) ? world_.host(vm().record().holder) : random_.pick(world_.hosts);
      nemesis.strike(random_.pick(kFaults), victim, random_.spread(40ms, 4s));
      sim_.run_for(random_.spread(10ms, 2s));
    }
    sim_.run_for(Host::kStopsWithin);
    nemesis.relent();
    loss_ = 0;
    if (!sim_.failed()) expect_answers();
    return {sim_.failure(), sim_.counters};
  }

 private:
  struct Peer {
    bool is_open = false;
    uint32_t number = 0;  // Of the segment that it repeats until that is answered.
  };

  VmAudit& vm() { return *operator_.find(kVm); }

  void launch() {
    world_.on_packets = [this](const Bytes& batch) {
      for (const std::string& packet : network::test::records(batch))
        cross([this, packet] { hear(network::test::segment_of(packet)); });
    };
    operator_.rules = network::test::rules({fmt::format("{}:from=10.9.0.0/24", kPort)}, {});
    operator_.create(kVm, {8, 4});
    if (!world_.poll_until([this] { return operator_.find(kVm) != nullptr && world_.fully_protected(vm()); },
                           kRecoveryLimit))
      sim_.fail("packets: the VM never became fully protected");
  }

  // The peers' network loses, repeats and reorders.
  void cross(const Action& arrive) {
    if (!random_.chance(loss_)) sim_.after(random_.spread(20us, 2ms), life_.guard(arrive));
    if (random_.chance(loss_)) sim_.after(random_.spread(20us, 5s), life_.guard(arrive));
  }

  void add_peer() {
    const auto port = static_cast<uint16_t>(1000 + peers_.size());
    peers_[port] = {};
    keep_sending(port, random_.one_of<Duration>({10ms, 50ms, 200ms}));
  }

  void keep_sending(uint16_t port, Duration every) {
    const Peer& peer = peers_.at(port);
    const Bytes batch = network::test::batch({network::test::packet(
        network::test::at("10.9.0.1", port), {network::test::kGuest, kPort},
        peer.is_open ? tcp::kAck : tcp::kSyn, peer.is_open ? "pay" : "", peer.number)});
    cross([this, batch] { random_.pick(world_.hosts).receive_packets(batch); });
    sim_.after(random_.between(0ns, 2 * every),
               life_.guard([this, port, every] { keep_sending(port, every); }));
  }

  void hear(const tcp::Segment& segment) {
    Peer& peer = peers_.at(segment.destination.port);
    if (segment.has(tcp::kRst))
      return sim_.fail("packets: the connection from port {} was reset", segment.destination.port);
    if (segment.acknowledgment != peer.number + 1) return;
    peer = {.is_open = true, .number = segment.acknowledgment};
    ++sim_.counters[Sight::segments_answered];
  }

  void expect_answers() {
    // A stop may still be on its way, and is over only when a later start has been answered.
    const auto runs = [this] { return operator_.has_set_running(kVm) && world_.fully_protected(vm()); };
    for (const Duration end = sim_.now() + kRecoveryLimit; !sim_.failed();) {
      operator_.set_running(kVm, true);
      if (world_.poll_until(runs, 1s)) break;
      if (sim_.now() > end) return sim_.fail("packets: the VM never recovered");
    }
    const std::map<uint16_t, Peer> before = peers_;
    const auto has_gone_on = [this](const auto& each) {
      return peers_.at(each.first).number > each.second.number + 1;
    };
    if (!sim_.run_until([&] { return std::ranges::all_of(before, has_gone_on); }, kPromisedOutage))
      sim_.fail("promise 5: a connection did not go on after the faults ended");
  }

  World world_;
  Simulation& sim_ = world_.sim;
  Random& random_ = sim_.random;
  Clients clients_{world_};
  Operator operator_{world_, clients_};
  std::map<uint16_t, Peer> peers_;  // By port.
  double loss_ = 0;
  Lifetime life_;
};

}  // namespace

Verdict run_trial_with_packets(uint64_t seed, Tracer tracer) {
  return PacketTrial(draw_setup(seed, std::move(tracer))).run();
}

}  // namespace keel::sim
