#include "sim/scenarios/scenario.h"

namespace keel::sim {
namespace {

Setup staged(Setup setup) {
  setup.hosts = setup.racks = 5;
  if (std::getenv("KEEL_TRACE") != nullptr)
    setup.tracer = [](std::string_view line) { fmt::print("{}\n", line); };
  return setup;
}

}  // namespace

Match from(const Host& sender) {
  return [&sender](const Packet& packet) { return packet.from == sender.index; };
}

Match to(const Host& receiver) {
  return [&receiver](const Packet& packet) { return packet.to == receiver.index; };
}

Match touching(const Host& host) { return from(host) | to(host); }

Match operator&(Match first, Match second) {
  return [first = std::move(first), second = std::move(second)](const Packet& packet) {
    return first(packet) && second(packet);
  };
}

Match operator|(Match first, Match second) {
  return [first = std::move(first), second = std::move(second)](const Packet& packet) {
    return first(packet) || second(packet);
  };
}

Match once(Match match) {
  return [match = std::move(match), used = std::make_shared<bool>()](const Packet& packet) {
    return match(packet) && !std::exchange(*used, true);
  };
}

Match on_data_lane() {
  return [](const Packet& packet) { return flow_of(packet.message).lane == Lane::data; };
}

Scenario::Scenario(sim::Setup setup, ImageSizes sizes) : world(staged(std::move(setup))), sizes_(sizes) {
  world.on_event = [this](Host& host, const Event& event) { events_.emplace_back(event.kind, &host); };
}

void Scenario::SetUp() {
  launch("vm", {A.name, B.name, C.name}, sizes_);
  ASSERT_TRUE(answered(settle(), kPromised));
  wait(1500ms);
}

void Scenario::TearDown() { EXPECT_EQ(world.sim.failure(), ""); }

void Scenario::launch(const std::string& name, std::vector<HostId> hosts, ImageSizes sizes) {
  operate.create(name, sizes, std::move(hosts));
  ASSERT_TRUE(world.poll_until([&] { return operate.find(name) && world.fully_protected(vm(name)); }, 10s));
  events_.clear();
}

Host* Scenario::running_on() {
  const GuestRun* run = vm().running_guest();
  return run == nullptr ? nullptr : &world.host(run->host);
}

const Request& Scenario::settle(std::vector<Host*> through, uint32_t pages) {
  return clients.send("vm", {.kind = Order::Kind::settle, .pages = pages}, std::move(through));
}

void Scenario::cut_one_more() {
  const Position before = tip(A);
  A.node().forget_client("vm", clients.requests().front().submission.client, [](const Result<>&) {});
  ASSERT_TRUE(within(kPromptly, [&] { return tip(A) != before; }));
}

bool Scenario::answered(const Request& request, Duration within) {
  return world.sim.run_until([&] { return request.answered_at.has_value(); }, within);
}

bool Scenario::answered_again(const Request& request) {
  const uint64_t& repeated = world.sim.counters[Sight::answers_repeated];
  const uint64_t before = repeated;
  clients.repeat(request, world.any_host());
  return within(kPromised, [&] { return repeated > before; });
}

FakeNetwork::RuleId Scenario::obstruct(Match match, Fate fate) {
  return world.network.add_rule(
      [match = std::move(match), fate](const Packet& packet) { return match(packet) ? fate : Fate::pass; });
}

FakeNetwork::RuleId Scenario::deliver_only_up_to(CheckpointNumber last, Host& host) {
  return world.network.add_rule([this, last, &host](const Packet& packet) {
    if (packet.to != host.index || packet.as<Append>() == nullptr) return Fate::pass;
    Append part = *packet.as<Append>();
    std::erase_if(part.checkpoints, [last](const Checkpoint& each) { return each.position.number > last; });
    world.sim.after(1ms,
                    [&host, &sender = world.hosts[packet.from], part] { host.receive(sender.name, part); });
    return Fate::drop;
  });
}

Host* Scenario::await(EventKind kind, Duration limit) {
  size_t next = events_.size();
  const auto seen = [&] {
    while (next < events_.size() && events_[next].first != kind) ++next;
    return next < events_.size();
  };
  return within(limit, seen) ? events_[next].second : nullptr;
}

size_t Scenario::count(EventKind kind, const Host* host) const {
  return std::ranges::count_if(events_, [&](const auto& event) {
    return event.first == kind && (host == nullptr || event.second == host);
  });
}

std::string Scenario::recover() {
  world.heal();
  world.habits.stirs_every = 0ns;
  const auto trouble = [this] { return clients.first_open() ? "a request is open" : world.unsettled(vm()); };
  world.poll_until([&] { return trouble().empty(); }, 20s);
  return trouble();
}

}  // namespace keel::sim
