#include "base/codec.h"
#include "protocol/wire/senders.h"
#include "sim/nemesis.h"
#include "sim/trial.h"

namespace keel::sim {
namespace {

constexpr Duration kPromisedOutage = 3s;
constexpr Duration kRecoveryLimit = 60s;
// None of these ends a program, so every call must get its response.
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
  setup.habits.relays = true;
  return setup;
}

class CycleTrial {
 public:
  explicit CycleTrial(Setup setup) : world_(std::move(setup)) {}

  Verdict run() {
    launch_ring();
    Nemesis nemesis(world_, clients_, operator_, ring_);
    for (uint32_t rounds = random_.between(2U, 6U); rounds > 0 && !sim_.failed(); --rounds) {
      add_load();
      sim_.run_for(random_.spread(100us, 200ms));
      nemesis.strike(random_.pick(kFaults), holder_of(random_.pick(ring_)), random_.spread(40ms, 4s));
      sim_.run_for(random_.spread(10ms, 2s));
    }
    sim_.run_for(Host::kStopsWithin);
    nemesis.relent();
    come_to_rest();
    if (!sim_.failed()) time_answers();
    come_to_rest();
    return {sim_.failure(), sim_.counters};
  }

 private:
  VmAudit& vm(const std::string& name) { return *operator_.find(name); }
  Host& holder_of(const std::string& name) { return world_.host(vm(name).record().holder); }

  void launch_ring() {
    operator_.makes_calls = true;
    operator_.ring_size = random_.one_of({2, 3, 4});
    for (int place = 0; place < operator_.ring_size; ++place)
      operator_.create(ring_.emplace_back(fmt::format("{}{}", kRing, place)), {8, 4});
    const auto is_up = [this](const std::string& name) {
      return operator_.find(name) != nullptr && world_.fully_protected(vm(name));
    };
    if (!world_.poll_until([&] { return std::ranges::all_of(ring_, is_up); }, kRecoveryLimit))
      sim_.fail("cycles: a VM never became fully protected");
  }

  // Each VM gets more requests than it has places.
  void add_load() {
    const uint32_t bytes = world_.habits.response_bytes =
        random_.chance(0.05) ? 1 * MiB : random_.one_of({0 * KiB, 0 * KiB, 20 * KiB, 100 * KiB});
    if (random_.chance(0.3)) send_from_dying_gateway(random_.pick(ring_));
    for (const std::string& name : ring_) {
      for (const size_t count = random_.between(3U, bytes == 0 ? 12U : 4U);
           clients_.open_count(name) < count;) {
        clients_.send(name, {.kind = Order::Kind::relay, .outlet = random_.between(1U, kMostHops)});
        ++sim_.counters[Sight::chains_of_calls];
      }
    }
  }

  // It lists its requests as awaited, and is never heard from again.
  void send_from_dying_gateway(const std::string& name) {
    const uint64_t gateway = ++sim_.counters[Sight::gateways_died];
    Awaits awaits{.session = gateway, .serial = 1};
    for (uint32_t left = random_.between(1U, 48U); left > 0; --left) awaits.numbers.push_back(++last_order_);
    world_.habits.padding = random_.chance(0.15) ? 1 * MiB : 16 * KiB;
    sim_.after(1s, life_.guard([this] { world_.habits.padding = 0; }));
    Host& host = holder_of(name);
    host.run([&host, name, gateway, awaits] {
      for (const uint64_t number : awaits.numbers) {
        host.node().submit({.vm = name,
                            .client = fmt::format("{}dead{}", senders::kGatewayClient, gateway),
                            .number = number,
                            .body = encode(Order{.id = static_cast<uint32_t>(number)}),
                            .owner = fmt::format("{}dead{}", senders::kGateway, gateway),
                            .awaits = awaits},
                           [](const Result<Answer>&) {});
      }
    });
  }

  // With no fault, no VM that has requests open may fall silent.
  void time_answers() {
    clients_.patience = 300ms;
    add_load();
    while (clients_.first_open() != nullptr && !sim_.failed()) {
      std::map<std::string, size_t> before;
      for (const std::string& name : ring_) before[name] = clients_.open_count(name);
      sim_.run_until([this] { return clients_.first_open() == nullptr; }, kPromisedOutage);
      for (const auto& [name, open] : before) {
        if (open > 0 && clients_.open_count(name) == open)
          sim_.fail("promise 5: {} answered none of {} requests in a cycle of calls", name, open);
      }
    }
  }

  void come_to_rest() {
    std::string trouble;
    for (const Duration end = sim_.now() + kRecoveryLimit; !sim_.failed();) {
      if (world_.poll_until([&] { return (trouble = unfinished()).empty(); }, 1s)) return;
      if (sim_.now() > end) return sim_.fail("cycles: the ring never came to rest: {}", trouble);
      for (const std::string& name : ring_) operator_.revive(name);
    }
  }

  std::string unfinished() {
    for (const std::string& name : ring_) {
      if (const std::string why = world_.unsettled(vm(name)); !why.empty())
        return fmt::format("{}: {}", name, why);
      if (!vm(name).record().goal.run) return fmt::format("{} is stopped", name);
      const VmStatus status = *world_.status(vm(name).record());
      if (clients_.open_count(name) + status.open_requests + status.open_calls + status.calls_in_doubt > 0) {
        return fmt::format("{} has {} requests and {} calls open, and {} in doubt. {}", name,
                           status.open_requests, status.open_calls, status.calls_in_doubt, status.reason);
      }
    }
    return {};
  }

  World world_;
  Simulation& sim_ = world_.sim;
  Random& random_ = sim_.random;
  Clients clients_{world_};
  Operator operator_{world_, clients_};
  std::vector<std::string> ring_;
  uint32_t last_order_ = kMaxOrders / 2;  // Of a gateway.
  Lifetime life_;
};

}  // namespace

Verdict run_trial_with_cycles(uint64_t seed, Tracer tracer) {
  return CycleTrial(draw_setup(seed, std::move(tracer))).run();
}

}  // namespace keel::sim
