// Services that call each other in a ring, with few places. Every one of them must go on.
#include "base/codec.h"
#include "protocol/wire/senders.h"
#include "sim/nemesis.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

class CallCycle : public testing::WithParamInterface<int>, public Calling {
 protected:
  CallCycle()
      : Calling({.seed = static_cast<uint64_t>(GetParam()),
                 .drift = 0.024,
                 .controller = true,
                 .repair_after = 5s}) {}

  void SetUp() override {
    world.habits.relays = true;
    operate.ring_size = 2 + GetParam() % 3;
    for (int place = 0; place < operate.ring_size; ++place)
      launch(ring.emplace_back(fmt::format("{}{}", kRing, place)), {});
  }

  void fill_all_places() {
    for (const std::string& name : ring) {
      while (clients.open_count(name) < 6)
        clients.send(name, {.kind = Order::Kind::relay, .outlet = world.sim.random.between(1U, kMostHops)});
    }
  }

  // It lists its requests as awaited, and is never heard from again.
  void send_from_dying_gateway(const std::string& name, uint32_t count) {
    Awaits awaits{.session = 1, .serial = 1};
    for (uint32_t number = 1; number <= count; ++number) awaits.numbers.push_back(number);
    for (uint32_t number = 1; number <= count; ++number) {
      world.host(vm(name).record().holder)
          .node()
          .submit({.vm = name,
                   .client = fmt::format("{}dead", senders::kGatewayClient),
                   .number = number,
                   .body = encode(Order{.id = kMaxOrders / 2 + number}),
                   .owner = fmt::format("{}dead", senders::kGateway),
                   .awaits = awaits},
                  [this](const Result<Answer>&) { ++gateways_answers; });
    }
  }

  std::string reasons() {
    std::string all;
    for (const std::string& name : ring)
      all += fmt::format("{}: {}\n", name, world.status(vm(name).record()).value_or(VmStatus{}).reason);
    return all;
  }

  std::vector<std::string> ring;
  uint32_t gateways_answers = 0;
};

class CallCycleStorm : public CallCycle {};
INSTANTIATE_TEST_SUITE_P(Seed, CallCycle, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seed, CallCycleStorm, testing::Range(0, call_seeds()));

TEST_P(CallCycle, GoesOnBesideTheLargeRepliesOfADeadGateway) {
  constexpr uint32_t kRequests = 48;
  world.habits.padding = 1 * MiB;
  send_from_dying_gateway(ring[0], kRequests);
  EXPECT_TRUE(within(10s, [&] { return gateways_answers == kRequests; })) << reasons();
  world.habits.padding = 0;
  world.habits.response_bytes = 200 * KiB;
  fill_all_places();
  EXPECT_TRUE(within(kPromised, [&] { return !clients.first_open(); })) << reasons();
}

TEST_P(CallCycleStorm, EveryRequestIsAnswered) {
  using enum Fault;
  const std::array faults{crash,       power_loss, blackout,     freeze,   stall,      kill_daemon,
                          kill_runner, isolate,    one_way,      cut_link, lose_kinds, bad_network,
                          slow_disk,   wipe,       lease_outage, move,     move,       stop_start};
  Random& random = world.sim.random;
  Nemesis nemesis(world, clients, operate, ring);
  for (int round = 0; round < 20 && !world.sim.failed(); ++round) {
    world.habits.response_bytes = random.chance(0.2) ? 100 * KiB : 0;
    fill_all_places();
    wait(random.spread(100us, 200ms));
    if (random.chance(0.5)) {
      Host& victim = world.host(vm(random.pick(ring)).record().holder);
      nemesis.strike(random.pick(faults), victim, random.spread(40ms, 4s));
    }
    wait(random.spread(10ms, 2s));
  }
  wait(Host::kStopsWithin);
  nemesis.relent();
  const auto at_rest = [&] {
    return !clients.first_open() && std::ranges::all_of(ring, [&](const std::string& name) {
      const std::optional<VmStatus> status = world.status(vm(name).record());
      return world.unsettled(vm(name)).empty() && status && status->open_requests + status->open_calls == 0;
    });
  };
  for (int tries = 0; tries < 60 && !world.poll_until(at_rest, 1s); ++tries) {
    for (const std::string& name : ring) operate.revive(name);
  }
  EXPECT_TRUE(at_rest()) << reasons();
  EXPECT_EQ(count(EventKind::call_in_doubt), 0);
}

}  // namespace
}  // namespace keel::sim
