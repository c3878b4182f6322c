#include "sim/nemesis.h"

namespace keel::sim {
namespace {

constexpr uint64_t kMostExits = 3;  // Each one that is still queued at the end costs the operator a round.
const Action kNothingToUndo = [] {};

}  // namespace

void Nemesis::strike(Fault fault, Host& victim, Duration lasting) {
  const char* name = boost::describe::enum_to_string(fault, "?");
  world_.sim.trace("FAULT {} on {} for {:.0f} ms", name, victim.name, to_ms(lasting));
  Action undo = begin(fault, victim);
  if (!undo) return world_.sim.trace("that fault is skipped");
  ++world_.sim.counters[fault];
  world_.sim.after(lasting, lifetime_.guard([this, name, &victim, undo = std::move(undo)] {
    world_.sim.trace("END of {} on {}", name, victim.name);
    undo();
  }));
}

void Nemesis::strike_site(const std::string& site) {
  const Fault fault = world_.sim.random.one_of({Fault::power_loss, Fault::freeze, Fault::isolate});
  world_.sim.trace("FAULT {} of site {}", boost::describe::enum_to_string(fault, "?"), site);
  ++world_.sim.counters[Sight::sites_struck];
  std::set<size_t> inside;
  for (Host& host : world_.hosts) {
    if (host.site != site) continue;
    inside.insert(host.index);
    if (fault == Fault::power_loss) host.lose_power();
    if (fault == Fault::freeze) host.freeze();
    if (fault == Fault::isolate) world_.leases.cut_off.insert(host.name);
  }
  if (fault == Fault::isolate)
    block([inside](const Packet& packet) {
      return inside.contains(packet.from) != inside.contains(packet.to);
    });
  world_.leases.down = true;
  world_.sim.after(FakeLeaseStore::kElection, lifetime_.guard([this] { world_.leases.down = false; }));
}

void Nemesis::relent() {
  lifetime_.renew();
  for (Host& host : world_.hosts) {  // The set's own order is that of the heap, which no seed fixes.
    if (drained_.erase(&host) > 0) host.crash();
  }
  world_.heal();
}

// The faults are declared in these groups.
Action Nemesis::begin(Fault fault, Host& victim) {
  if (fault < Fault::isolate) return upset_host(fault, victim);
  if (fault < Fault::slow_disk) return upset_network(fault, victim);
  if (fault < Fault::wipe) return upset_disk(fault, victim);
  if (fault < Fault::lease_outage) return cause_loss(fault, victim);
  if (fault < Fault::move) return upset_service(fault, victim);
  return operate(fault, victim);
}

Action Nemesis::upset_host(Fault fault, Host& victim) {
  switch (fault) {
    case Fault::crash:
    case Fault::power_loss:
      return stop(victim, fault == Fault::power_loss);
    case Fault::blackout:
      for (Host& host : world_.hosts) host.lose_power();
      return [this] {
        for (Host& host : world_.hosts) {
          world_.sim.after(world_.sim.random.spread(1ms, 1s), lifetime_.guard([&host] { host.start(); }));
        }
      };
    case Fault::freeze:
    case Fault::stall:
      fault == Fault::freeze ? victim.freeze() : victim.stall();
      return [&victim] { victim.wake(); };
    case Fault::kill_daemon:
      victim.kill();
      return [&victim] { victim.start(); };
    default:
      return victim.up() && victim.machines().kill_one() ? kNothingToUndo : nullptr;
  }
}

Action Nemesis::stop(Host& victim, bool power_too) {
  if (world_.sim.random.chance(0.5)) {
    victim.stop_mid_write(power_too);
  } else if (power_too) {
    victim.lose_power();
  } else {
    victim.crash();
  }
  return [&victim] { victim.start(); };
}

Action Nemesis::upset_network(Fault fault, Host& victim) {
  Random& random = world_.sim.random;
  const size_t one = victim.index;
  const size_t other = (one + 1 + random.below(world_.hosts.size() - 1)) % world_.hosts.size();
  const bool outward = random.chance(0.5);
  const bool inward = !outward || random.chance(0.5);
  switch (fault) {
    case Fault::isolate:
      return block([=](const Packet& packet) { return packet.from == one || packet.to == one; });
    case Fault::one_way:
      return block([=](const Packet& packet) { return (outward ? packet.from : packet.to) == one; });
    case Fault::cut_link:
      return block([=](const Packet& packet) {
        return (outward && packet.from == one && packet.to == other) ||
               (inward && packet.from == other && packet.to == one);
      });
    case Fault::hang_data:
    case Fault::deaf_to_data:
      return block([=](const Packet& packet) {
        return (fault == Fault::hang_data ? packet.from : packet.to) == one &&
               flow_of(packet.message).lane == Lane::data;
      });
    case Fault::flap:
      // Each link comes and goes by itself, about as often as a lease runs out.
      return block([&sim = world_.sim, salt = random.next(), period = random.between(400ms, 1800ms),
                    in_four = random.between(1U, 2U), outward](const Packet& packet) {
        const size_t link =
            outward ? packet.from * 64 + packet.to : (size_t{1} << packet.from | size_t{1} << packet.to);
        return Random::mix(salt + link * 4096 + sim.now() / period) % 4 < in_four;
      });
    case Fault::lose_kinds: {
      const uint64_t kinds = random.next() & random.next() & (outward ? random.next() : UINT64_MAX);
      const double share = random.one_of({0.2, 0.6, 1.0});
      return block([=, &random, everywhere = random.chance(0.4)](const Packet& packet) {
        return (kinds >> packet.message.index() & 1) != 0 &&
               (everywhere || packet.from == one || packet.to == one) && random.chance(share);
      });
    }
    case Fault::no_datagrams:
      return block([=](const Packet& packet) {
        return packet.as<Beat>() != nullptr &&
               ((outward && packet.from == one) || (inward && packet.to == one));
      });
    case Fault::bad_network: {
      Weather& weather = world_.network.weather;
      weather.loss = random.one_of({0.0, 0.01, 0.1, 0.4});
      weather.repeat = random.one_of({0.0, 0.02, 0.3});
      weather.straggle = random.one_of({0.0, 0.02, 0.3, 1.0});
      weather.lateness = random.spread(5ms, 5s);
      return [&weather] { weather.loss = weather.repeat = weather.straggle = 0; };
    }
    default:
      world_.network.cap(one, 64 * KiB << random.below(5));
      return [this, one] { world_.network.cap(one, 0); };
  }
}

Action Nemesis::block(std::function<bool(const Packet&)> affected) {
  const Fate fate = world_.sim.random.one_of({Fate::drop, Fate::hold});
  const auto rule = world_.network.add_rule([fate, affected = std::move(affected)](const Packet& packet) {
    return affected(packet) ? fate : Fate::pass;
  });
  return [this, rule] { world_.network.remove_rule(rule); };
}

Action Nemesis::upset_disk(Fault fault, Host& victim) {
  Random& random = world_.sim.random;
  FakeDisk& disk = victim.disk;
  switch (fault) {
    case Fault::slow_disk:
      disk.set_latency(random.spread(5ms, 1s));
      return [&disk] { disk.set_latency(); };
    case Fault::slow_crew:
      random.pick(disk.latency) = random.spread(20ms, 2s);
      return [&disk] { disk.set_latency(); };
    case Fault::failed_sync:
      disk.files->fail_next_sync();
      return [&victim] {
        if (victim.disk_failed()) victim.crash();
        victim.start();
      };
    case Fault::read_outage:
      // As when storage that the hosts share drops out. No stored byte changes.
      for (Host& host : world_.hosts) host.disk.files->fail_all_reads(true);
      return [this] {
        for (Host& host : world_.hosts) {
          host.disk.files->fail_all_reads(false);
          if (host.disk_failed()) host.crash();
          host.start();
        }
      };
    default:
      disk.files->set_full(true);
      return [&disk] { disk.files->set_full(false); };
  }
}

Action Nemesis::upset_service(Fault fault, Host& victim) {
  const auto upset = [&](auto& service, Fault outage, Fault cut) -> Action {
    if (fault == outage) {
      service.down = true;
      return [&service] { service.down = false; };
    }
    if (fault == cut) {
      service.cut_off.insert(victim.name);
      return [&service, &victim] { service.cut_off.erase(victim.name); };
    }
    service.flakiness = world_.sim.random.one_of({0.1, 0.5, 0.95});
    return [&service] { service.flakiness = 0; };
  };
  if (fault == Fault::lease_slow) {
    world_.leases.latency = world_.sim.random.between(100ms, 1s);
    return [this] { world_.leases.latency = FakeLeaseStore::kUsualLatency; };
  }
  if (fault < Fault::bank_outage) return upset(world_.leases, Fault::lease_outage, Fault::lease_cut);
  return upset(world_.banks.at(world_.sim.random.below(world_.setup.outlets)), Fault::bank_outage,
               Fault::bank_cut);
}

Action Nemesis::operate(Fault fault, Host& victim) {
  if (fault == Fault::drain) return drain(victim);
  const std::string& vm = world_.sim.random.pick(vms_);
  if (operator_.find(vm) == nullptr) return nullptr;
  if (fault >= Fault::stop_start) meddled_.insert(vm);
  switch (fault) {
    case Fault::move:
      operator_.move(vm, world_.any_host().name);
      return kNothingToUndo;
    case Fault::cancelled_move:
      operator_.move(vm, world_.any_host().name);
      world_.sim.after(world_.sim.random.spread(1ms, 300ms), [this, &vm] { operator_.cancel_move(vm); });
      return kNothingToUndo;
    case Fault::replace_backup:
      operator_.replace_backup(vm, world_.any_host().name);
      return kNothingToUndo;
    case Fault::stop_start:
      clients_.excuse(vm);
      operator_.set_running(vm, false);
      return [this, &vm] { operator_.set_running(vm, true); };
    case Fault::guest_exit:
      if (world_.sim.counters[fault] == kMostExits) return nullptr;
      clients_.excuse(vm);
      clients_.send(vm, {.kind = Order::Kind::exit});
      return [this, &vm] { operator_.restart(vm); };
    case Fault::failing_program:
      operator_.restart_in_vain(vm);
      return kNothingToUndo;
    case Fault::new_program:
      operator_.restart(vm);
      return kNothingToUndo;
    default:
      if (snapshot_taken_) return nullptr;
      recreated_ = true;
      operator_.recreate(vm);
      return kNothingToUndo;
  }
}

// Through the controller, or as SIGTERM does it.
Action Nemesis::drain(Host& victim) {
  if (world_.setup.controller && world_.sim.random.chance(0.5)) {
    operator_.drain(victim, world_.sim.random.chance(0.5));
    return [this, &victim] { operator_.end_drain(victim); };
  }
  drained_.insert(&victim);
  victim.run([&victim] { victim.node().leave(); });
  return [this, &victim] {
    drained_.insert(&victim);
    victim.run([&victim] { victim.node().stop(); });
    world_.sim.after(world_.sim.random.spread(1ms, 100ms), lifetime_.guard([this, &victim] {
      drained_.erase(&victim);
      world_.sim.random.chance(0.5) ? victim.crash() : victim.lose_power();
      victim.start();
    }));
  };
}

}  // namespace keel::sim
