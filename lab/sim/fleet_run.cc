#include "sim/fleet_run.h"

#include "sim/operator.h"

namespace keel::sim {
namespace {

constexpr Duration kWindow = 3s;
constexpr Duration kCreationLimit = 300s;
constexpr ImageSizes kVmSizes{2 * GiB / kPageSize, 256 * MiB / kPageSize};

Spread spread_of(std::vector<double> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  return {values[values.size() / 2], values.back()};
}

class FleetRun {
 public:
  explicit FleetRun(const FleetPlan& plan)
      : world_({.seed = plan.seed,
                .hosts = plan.hosts,
                .racks = plan.racks,
                .sites = plan.sites,
                .through_wire = false,
                .drift = 0.0001,
                .controller = true,
                .habits = {.stirs_every = 5s, .swaps = 1}}) {
    world_.network.weather = {.delay = 500us, .jitter = 200us};
    for (size_t i = 0; i < plan.hosts * plan.vms_per_host; ++i) vms_.push_back(fmt::format("vm{}", i));
  }

  FleetReport run() {
    FleetReport report;
    if (create_vms()) {
      report.steady = measure();
      lose_hosts(report);
    }
    report.failure = world_.sim.failure();
    return report;
  }

 private:
  struct Sent {
    std::set<size_t> peers;
    double heartbeats = 0;
    double messages = 0;
    uint64_t lease_calls_before = 0;
  };

  // One VM for each host at a time.
  bool create_vms() {
    world_.sim.run_for(2s);
    size_t created = 0;
    size_t ready = 0;
    const auto all_ready = [&] {
      while (ready < created && operator_.find(vms_[ready]) &&
             world_.fully_protected(*operator_.find(vms_[ready]))) {
        ++ready;
      }
      while (created < std::min(vms_.size(), ready + world_.hosts.size()))
        operator_.create(vms_[created++], kVmSizes);
      return ready == vms_.size();
    };
    if (!world_.poll_until(all_ready, kCreationLimit)) world_.sim.fail("{} was never protected", vms_[ready]);
    const auto has_spares = [&](const std::string& vm) {
      return !operator_.find(vm)->record().goal.spares.empty();
    };
    if (!world_.sim.failed() && world_.hosts.size() > kReplicas &&
        !world_.poll_until([&] { return std::ranges::all_of(vms_, has_spares); }, kCreationLimit)) {
      world_.sim.fail("a VM never got spares");
    }
    world_.sim.run_for(kWindow);
    return !world_.sim.failed();
  }

  HostLoad measure() {
    std::vector<Sent> sent(world_.hosts.size());
    for (Host& host : world_.hosts) sent[host.index].lease_calls_before = host.up() ? host.lease_calls() : 0;
    const auto meter = world_.network.add_rule([&sent](const Packet& packet) {
      Sent& sender = sent[packet.from];
      sender.peers.insert(packet.to);
      sender.heartbeats += packet.as<Heartbeat>() != nullptr ? 1 : 0;
      ++sender.messages;
      return Fate::pass;
    });
    world_.sim.run_for(kWindow);
    world_.network.remove_rule(meter);

    constexpr auto kSeconds = static_cast<double>(kWindow / 1s);
    HostLoad load;
    std::vector<double> peers, heartbeats, messages, calls;
    for (Host& host : world_.hosts) {
      if (!host.up()) continue;
      const double lease_calls =
          static_cast<double>(host.lease_calls() - sent[host.index].lease_calls_before) / kSeconds;
      if (host.control().leading()) {
        load.controller_messages = sent[host.index].messages / kSeconds;
        load.controller_lease_calls = lease_calls;
        continue;
      }
      peers.push_back(static_cast<double>(sent[host.index].peers.size()));
      heartbeats.push_back(sent[host.index].heartbeats / kSeconds);
      messages.push_back(sent[host.index].messages / kSeconds);
      calls.push_back(lease_calls);
    }
    return {spread_of(peers), spread_of(heartbeats),    spread_of(messages),
            spread_of(calls), load.controller_messages, load.controller_lease_calls};
  }

  void lose_hosts(FleetReport& report) {
    const Host& victim = world_.any_host();
    for (Host& host : world_.hosts) {
      if (victim.site.empty() ? host.rack == victim.rack : host.site == victim.site) host.lose_power();
    }
    world_.leases.down = true;
    world_.sim.after(FakeLeaseStore::kElection, [this] { world_.leases.down = false; });

    std::vector<const Request*> probes;
    std::vector<VmRecord> before;
    for (const std::string& name : vms_) {
      const VmRecord& record = before.emplace_back(operator_.find(name)->record());
      if (world_.host(record.holder).up()) continue;
      const auto survivor =
          std::ranges::find_if(record.members, [&](const Member& m) { return world_.host(m.host).up(); });
      probes.push_back(&clients_.send(name, {.kind = Order::Kind::settle}, {&world_.host(survivor->host)}));
    }
    report.during_loss = measure();

    std::vector<double> outages;
    for (const Request* probe : probes) {
      if (probe->open()) world_.sim.fail("promise 5: {} did not answer within 3 s", probe->submission.vm);
      outages.push_back(to_ms(probe->took()));
    }
    for (const VmRecord& old : before) {
      const uint64_t claims = operator_.find(old.name)->record().generation.value - old.generation.value;
      if (claims > 0 && world_.host(old.holder).up())
        world_.sim.fail("{} changed hands needlessly", old.name);
      report.claims_won += claims;
      std::set<std::string> racks;
      for (const Member& member : operator_.find(old.name)->record().members) {
        if (const Host& host = world_.host(member.host); host.up()) racks.insert(host.rack);
      }
      report.on_two_racks += racks.size() < kReplicas ? 1 : 0;
    }
    report.failed_over = probes.size();
    report.outage_ms = spread_of(outages);
    report.claims_lost = world_.sim.counters[EventKind::claim_lost];
  }

  World world_;
  Clients clients_{world_};
  Operator operator_{world_, clients_};
  std::vector<std::string> vms_;
};

}  // namespace

std::string FleetReport::text() const {
  std::string text =
      fmt::format("{:<36}{:>20}{:>20}\n", "For each host (median, most)", "steady", "during the loss");
  for (const auto& [name, field] : {std::pair{"peers", &HostLoad::peers},
                                    {"heartbeats a second", &HostLoad::heartbeats},
                                    {"messages a second", &HostLoad::messages},
                                    {"lease store calls a second", &HostLoad::lease_calls}}) {
    text += fmt::format("  {:<34}{:>12.1f}{:>8.1f}{:>12.1f}{:>8.1f}\n", name, (steady.*field).median,
                        (steady.*field).most, (during_loss.*field).median, (during_loss.*field).most);
  }
  return text + fmt::format(
                    "The controller, when steady: {:.0f} messages and {:.1f} lease store calls a second.\n"
                    "{} VMs failed over, with {} claims won and {} lost.\n"
                    "Outage: median {:.0f} ms, worst {:.0f} ms.\n"
                    "{} VMs have members on fewer than three live racks after 3 s.\n",
                    steady.controller_messages, steady.controller_lease_calls, failed_over, claims_won,
                    claims_lost, outage_ms.median, outage_ms.most, on_two_racks);
}

FleetReport run_fleet(const FleetPlan& plan) { return FleetRun(plan).run(); }

}  // namespace keel::sim
