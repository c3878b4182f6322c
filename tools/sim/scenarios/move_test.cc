// Either side of a move, the controller or the lease store's leader dies or freezes at each step.
#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

BOOST_DEFINE_ENUM_CLASS(Destination, backup, outsider)
BOOST_DEFINE_ENUM_CLASS(Victim, source, destination, controller, lease_leader)
BOOST_DEFINE_ENUM_CLASS(Blow, killed, frozen)

using Case = std::tuple<Destination, Victim, Blow>;

class Move : public ScenarioWith<Case> {
 protected:
  Move() : ScenarioWith({.controller = true, .habits = {.stirs_every = 20ms, .swaps = 0.5}}) {}

  Host& controller() {
    const auto leads = [](Host& host) { return host.up() && host.control().leading(); };
    world.poll_until([&] { return std::ranges::any_of(world.hosts, leads); }, 30s);
    return *std::ranges::find_if(world.hosts, leads);
  }

  Host& destination() {
    const bool member = std::get<Destination>(GetParam()) == Destination::backup;
    return *std::ranges::find_if(world.hosts, [&](Host& host) {
      return &host != &holder() && (vm().record().member_on(host.name) != nullptr) == member;
    });
  }

  // Starts a move, and strikes after this many steps of it. False if the move ended first.
  bool strike_after(size_t steps) {
    Host& target = destination();
    const std::array<Host*, 4> candidates{&holder(), &target, &controller(), nullptr};
    const size_t resumed = count(EventKind::resumed);
    const uint64_t& fences = world.sim.counters.messages[Message(Fence{}).index()];
    const auto progress = [&] { return events_seen() + fences + vm().record().revision; };
    operate.move("vm", target.name);
    for (size_t step = 0; step < steps; ++step) {
      if (count(EventKind::resumed) > resumed) return false;
      const auto before = progress();
      EXPECT_TRUE(within(kPromised, [&] { return progress() != before; }));
    }
    strike(candidates.at(static_cast<size_t>(std::get<Victim>(GetParam()))));
    return true;
  }

  void strike(Host* victim) {
    const bool killed = std::get<Blow>(GetParam()) == Blow::killed;
    if (victim != nullptr) return killed ? victim->lose_power() : victim->freeze();
    // A frozen leader may yet apply what it was given.
    world.leases.rule = [killed](const HostId&, const Entry&) { return killed ? Fate::drop : Fate::hold; };
    world.leases.down = true;
    world.sim.after(FakeLeaseStore::kElection, [this] { world.leases.heal(); });
  }
};

TEST_P(Move, EitherSideDiesAtEachStep) {
  size_t steps = 1;
  for (; strike_after(steps) && !HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("after {} steps", steps));
    const Duration struck_at = world.sim.now();
    EXPECT_TRUE(answered(settle(), kPromised));
    wait(struck_at + kPromised - world.sim.now());
    ASSERT_NE(running_on(), nullptr);
    EXPECT_TRUE(running_on()->responsive());
    EXPECT_EQ(recover(), "");
    world.habits = world.setup.habits;
  }
  EXPECT_GT(steps, 8);
}

INSTANTIATE_TEST_SUITE_P(Each, Move,
                         testing::Combine(testing::Values(Destination::backup, Destination::outsider),
                                          testing::Values(Victim::source, Victim::destination,
                                                          Victim::controller, Victim::lease_leader),
                                          testing::Values(Blow::killed, Blow::frozen)),
                         [](const testing::TestParamInfo<Case>& info) {
                           const auto name = [](auto value) {
                             return boost::describe::enum_to_string(value, "?");
                           };
                           return fmt::format("to_{}_{}_{}", name(std::get<Destination>(info.param)),
                                              name(std::get<Victim>(info.param)),
                                              name(std::get<Blow>(info.param)));
                         });

}  // namespace
}  // namespace keel::sim
