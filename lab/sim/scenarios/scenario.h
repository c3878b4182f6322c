// The stage for scripted failures. Every audit of a random run applies here too, so a script need only add
// what is particular to it. Set KEEL_TRACE=1 to watch one.
#pragma once

#include <gtest/gtest.h>

#include "sim/operator.h"

namespace keel::sim {

inline constexpr Duration kPromised = 3s;
inline constexpr Duration kPromptly = 200ms;

// For a known issue: what should hold, and does not yet. All else in the scenario must pass, the audit
// included.
#define EXPECT_NOT_YET(condition) EXPECT_FALSE(condition) << "This known issue no longer shows."

using Match = std::function<bool(const Packet&)>;

Match from(const Host& sender);
Match to(const Host& receiver);
Match touching(const Host& host);
Match operator&(Match first, Match second);
Match operator|(Match first, Match second);
Match once(Match match);
Match on_data_lane();
template <class Kind>
Match a() {
  return [](const Packet& packet) { return packet.as<Kind>() != nullptr; };
}

// Starts with "vm" fully protected: A is its primary, B and C are its backups, and D and E are spare.
class Scenario : public testing::Test {
 protected:
  explicit Scenario(sim::Setup setup = {}, ImageSizes sizes = {32, 32});
  void SetUp() override;
  void TearDown() override;

  void launch(const std::string& name, std::vector<HostId> hosts, ImageSizes sizes = {32, 32});
  VmAudit& vm(const std::string& name = "vm") { return *world.audit.find(name); }
  Host& holder() { return world.host(vm().record().holder); }
  uint64_t generation() { return vm().record().generation.value; }
  Position tip(const Host& host) { return vm().replica(host.name).durable(); }
  Host* running_on();
  VmStatus status() { return world.status(vm().record()).value_or(VmStatus{}); }
  uint64_t applied_at_bank() { return world.bank.last_applied(vm().record().id); }

  const Request& settle(std::vector<Host*> through = {}, uint32_t pages = 1);
  // Has A cut a checkpoint, however many are uncommitted, and waits until its own replica holds it.
  void cut_one_more();
  bool answered(const Request& request, Duration within);
  // Asks again, and says whether an answer came. The client checks that it is the same one.
  bool answered_again(const Request& request);

  FakeNetwork::RuleId drop(Match match) { return obstruct(std::move(match), Fate::drop); }
  FakeNetwork::RuleId hold(Match match) { return obstruct(std::move(match), Fate::hold); }
  void lift(FakeNetwork::RuleId rule) { world.network.remove_rule(rule); }
  // Lets nothing past `last` reach the host's log, as if the sender had died between two checkpoints.
  FakeNetwork::RuleId deliver_only_up_to(CheckpointNumber last, Host& host);

  void wait(Duration span) { world.sim.run_for(span); }
  bool within(Duration limit, const std::function<bool()>& reached) {
    return world.sim.run_until(reached, limit);
  }
  // Runs until just after the next such event, and returns the host that reported it.
  Host* await(EventKind kind, Duration limit = 5s);
  size_t count(EventKind kind, const Host* host = nullptr) const;
  size_t events_seen() const { return events_.size(); }
  // Heals everything. Empty once every request is answered and the replicas are equal, or else why not.
  std::string recover();

  World world;
  Clients clients{world};
  Operator operate{world, clients};
  Host& A = world.hosts[0];
  Host& B = world.hosts[1];
  Host& C = world.hosts[2];
  Host& D = world.hosts[3];
  Host& E = world.hosts[4];

 private:
  FakeNetwork::RuleId obstruct(Match match, Fate fate);

  ImageSizes sizes_;
  std::vector<std::pair<EventKind, Host*>> events_;  // Since the last launch.
};

template <class Parameter>
class ScenarioWith : public Scenario, public testing::WithParamInterface<Parameter> {
  using Scenario::Scenario;
};

}  // namespace keel::sim
