// The faults that lose, age or clone something. Keel assumes that these come one at a time.
#include "sim/nemesis.h"

#include "storage/segments/settings.h"

namespace keel::sim {
namespace {

constexpr Duration kLatestWrite = 8s;

}  // namespace

Action Nemesis::cause_loss(Fault fault, Host& victim) {
  if (fault == Fault::rollback) return roll_back(victim);
  if (fault == Fault::lease_restore) return restore_lease_store();
  if (!begin_loss(victim)) return nullptr;
  if (fault == Fault::clone) return clone(victim);
  if (fault == Fault::declared_lost) return declare_lost(victim);
  if (fault != Fault::wipe) return rot(victim, fault);
  victim.wipe();
  return [&victim] { victim.start(); };
}

bool Nemesis::begin_loss(const Host& victim) {
  if (!may_destroy(&victim)) return false;
  harmed_at_[victim.name] = world_.sim.now();
  return true;
}

// Whatever was lost before, on another host, must have been repaired. The other members may be behind or
// down.
bool Nemesis::may_destroy(const Host* victim) {
  const auto other = [victim](const HostId& host) { return victim == nullptr || host != victim->name; };
  // Rot may lie unnoticed, so nothing else is harmed after it.
  if (world_.audit.rotten && other(*world_.audit.rotten)) return false;
  if (world_.audit.store_went_back || world_.clone() != nullptr) return false;
  return std::ranges::all_of(vms_, [&](const std::string& name) {
    VmAudit* vm = operator_.find(name);
    // A swap that makes a member of a replica that has just been lost may still land.
    const auto harmed_while_joining = [&](const auto& harm) {
      return other(harm.first) && vm->record().member_on(harm.first) == nullptr &&
             world_.sim.now() - harm.second < kLatestWrite;
    };
    return vm != nullptr && vm->record().members.size() == kReplicas &&
           std::ranges::none_of(harmed_at_, harmed_while_joining) &&
           std::ranges::all_of(vm->record().members, [&](const Member& member) {
             return !other(member.host) || (vm->intact(member) && vm->replica(member.host).freshness().whole);
           });
  });
}

// A page rots while its host runs; any file may while it is down.
Action Nemesis::rot(Host& victim, Fault fault) {
  const bool page = fault == Fault::corrupt_page || fault == Fault::unreadable_page;
  // A damaged replica is no source, so the VM needs two others that are current.
  const auto protect = [this](const std::string& name) {
    return world_.fully_protected(*operator_.find(name));
  };
  if (!victim.up() || !std::ranges::all_of(vms_, protect)) return nullptr;
  if (!page) victim.crash();
  const std::string_view prefix = page ? storage::segments::kDataName : "";
  if (fault == Fault::unreadable_page || fault == Fault::unreadable_file) {
    world_.sim.trace("a block of '{}' becomes unreadable", victim.disk.files->spoil_any(prefix));
  } else {
    world_.sim.trace("a bit flips in '{}'", victim.disk.files->rot(prefix));
  }
  world_.audit.rotten = victim.name;
  victim.start();
  return [] {};
}

// This moment's copy of the disk, or one that an earlier fault took.
storage::FakeFileSystem::Copy Nemesis::old_copy(Host& host) {
  auto& copies = copies_[host.index];
  copies.push_back(host.disk.files->copy());
  return world_.sim.random.chance(0.7) ? copies.back() : world_.sim.random.pick(copies);
}

// It does most harm if a third host has meanwhile been left behind, and the holder then dies.
Action Nemesis::roll_back(Host& victim) {
  Random& random = world_.sim.random;
  std::vector<Action> undo;
  if (random.chance(0.3)) undo.push_back(upset_service(Fault::lease_cut, victim));
  if (random.chance(0.5)) undo.push_back(upset_network(Fault::isolate, random.pick(world_.hosts)));
  return [this, &victim, &random, undo, copy = old_copy(victim)] {
    if (begin_loss(victim)) {
      ++world_.sim.counters[Sight::disks_put_back];
      if (Host& holder = holder_of_any(); random.chance(0.5)) {
        holder.lose_power();
        world_.sim.after(random.spread(500ms, 5s), [&holder] { holder.start(); });
      }
      victim.put_back(copy, random.chance(0.7));
      victim.start();
    }
    for (const Action& each : undo) each();
  };
}

Host& Nemesis::holder_of_any() {
  const VmAudit* vm = operator_.find(world_.sim.random.pick(vms_));
  return vm != nullptr ? world_.host(vm->record().holder) : world_.any_host();
}

// Each host finds one of the two under the name. The two sides may also be cut off from each other.
Action Nemesis::clone(Host& victim) {
  Random& random = world_.sim.random;
  std::set<size_t> side;
  for (const Host& host : world_.hosts) {
    if (&host != &victim && random.chance(0.5)) side.insert(host.index);
  }
  const Host& twin = world_.start_clone(victim, old_copy(victim), side, random.chance(0.2));
  side.insert(twin.index);
  std::vector<Action> undo;
  if (random.chance(0.6))
    undo.push_back(block(
        [side](const Packet& packet) { return side.contains(packet.from) != side.contains(packet.to); }));
  if (random.chance(0.7)) undo.push_back(upset_service(Fault::lease_cut, victim));
  return [this, undo] {
    world_.end_clone();
    for (const Action& each : undo) each();
  };
}

// The operator may be wrong: the host may only be cut off, and it does come back.
Action Nemesis::declare_lost(Host& victim) {
  Random& random = world_.sim.random;
  const bool off = random.chance(0.7);
  if (off) victim.lose_power();
  const Action reconnect = off ? [] {} : upset_service(Fault::lease_cut, victim);
  operator_.declare_lost(victim);
  return [&victim, reconnect] {
    reconnect();
    victim.start();
  };
}

// The snapshot is of this moment, or empty.
Action Nemesis::restore_lease_store() {
  Random& random = world_.sim.random;
  // A deletion since the snapshot would be undone, which is no fault.
  if (recreated_) return nullptr;
  snapshot_taken_ = true;
  return
      [this, &random, snapshot = random.chance(0.2) ? FakeLeaseStore::Snapshot{} : world_.leases.snapshot()] {
        if (!may_destroy(nullptr)) return;
        ++world_.sim.counters[Sight::lease_stores_put_back];
        meddled_.insert(vms_.begin(), vms_.end());
        for (const std::string& vm : vms_) clients_.excuse(vm);
        if (random.chance(0.4)) strike(Fault::blackout, world_.any_host(), random.spread(10ms, 2s));
        world_.restore_lease_store(snapshot, random.chance(0.2));
        operator_.rebuild_lease_store(random.spread(10ms, 6s));
      };
}

}  // namespace keel::sim
