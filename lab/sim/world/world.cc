#include "sim/world/world.h"

#include "sim/describe.h"
#include "sim/world/backups.h"

namespace keel::sim {

World::World(Setup chosen)
    : setup(std::move(chosen)),
      habits(setup.habits),
      sim(setup.seed, setup.tracer),
      audit(sim),
      network(sim, setup.through_wire,
              [this](Packet packet) {
                machine(packet.to).receive(machine(packet.from).name, std::move(packet.message));
              }),
      leases(sim, [this](const Entry& entry) { audit.recorded(entry); }),
      banks{{{sim, audit, kOutlets[0]}, {sim, audit, kOutlets[1]}}} {
  for (size_t i = 0; i < setup.hosts; ++i) {
    const HostId name{setup.hosts <= 26 ? std::string(1, static_cast<char>('A' + i)) : fmt::format("h{}", i)};
    const size_t rack = i % setup.racks;
    const std::string site = setup.sites == 0 ? "" : fmt::format("s{}", rack % setup.sites);
    by_name_[name.value] = &hosts.emplace_back(*this, i, name, site, fmt::format("r{}", rack));
    names_.push_back(name);
  }
  leases.hold_up = [this](const HostId& machine) {
    const auto found = by_name_.find(machine.value);
    return found == by_name_.end() ? 0ns : network.hold_up(found->second->index);
  };
  for (FakeBank& each : banks) each.hold_up = leases.hold_up;
  if (setup.backups) vault = std::make_shared<Vault>(sim);
  for (Host& each : hosts) each.start();
}

Host& World::any_host() {
  const size_t first = sim.random.below(hosts.size());
  for (size_t i = 0; i < hosts.size(); ++i) {
    Host& candidate = hosts[(first + i) % hosts.size()];
    if (candidate.responsive()) return candidate;
  }
  return hosts[first];
}

void World::declare_lost(const std::string& site, const Callback<LossPlan>& done) {
  sim.trace("operator: declare {} lost", site);
  const auto asked =
      std::ranges::find_if(hosts, [&](Host& each) { return each.site != site && each.responsive(); });
  if (asked == hosts.end()) return;
  asked->control().lost_hosts().plan_site(site, [&host = *asked, site, done](const Result<LossPlan>& plan) {
    plan ? host.control().lost_hosts().declare_site(site, plan->as_of, done) : done(plan);
  });
}

size_t World::sites_of(const VmRecord& record) {
  std::set<std::string_view> sites;
  for (const Member& member : record.members) sites.insert(host(member.host).site);
  return sites.size();
}

Host& World::start_clone(const Host& of, const storage::FakeFileSystem::Copy& disk, std::set<size_t> side,
                         bool in_reach) {
  clone_ = &clones_.emplace_back(*this, hosts.size() + clones_.size(), of.name, of.site, of.rack, true);
  clone_side_ = std::move(side);
  clone_in_reach_ = in_reach;
  audit.new_clone(clone_->machine);
  clone_->put_back(disk, true);
  clone_->start();
  return *clone_;
}

void World::end_clone() {
  if (clone_ != nullptr) std::exchange(clone_, nullptr)->crash();
}

Host& World::find_for(Host& sender, const HostId& name) {
  if (sender.name == name) return sender;
  return clone_ != nullptr && clone_->name == name && clone_side_.contains(sender.index) ? *clone_
                                                                                         : host(name);
}

bool World::answers_at(const std::string& address) {
  return clone_ != nullptr && clone_in_reach_ &&
         (address == clone_->machine.value ? clone_->responsive() : host(clone_->name).responsive());
}

void World::restore_lease_store(const FakeLeaseStore::Snapshot& snapshot, bool as_new_cluster) {
  sim.trace("the lease store goes back to revision {}", snapshot.revision);
  leases.restore(snapshot, as_new_cluster);
  audit.store_restored(leases.list(std::string(kVmKeyPrefix)));
}

bool World::poll_until(const std::function<bool()>& reached, Duration limit) {
  const Duration end = sim.now() + limit;
  while (!reached()) {
    if (sim.now() >= end || sim.failed()) return false;
    sim.run_for(25ms);
  }
  return true;
}

void World::heal() {
  sim.trace("the world heals");
  end_clone();
  network.heal();
  leases.heal();
  for (FakeBank& each : banks) each.heal();
  for (Host& each : hosts) {
    each.disk.heal(sim);
    each.wake();
    each.start();
    // The news of a failed sync may still be on its way.
    sim.after(1ms, [&each] {
      if (!each.disk_failed()) return;
      each.crash();
      each.start();
    });
  }
}

std::optional<VmStatus> World::status(const VmRecord& record) {
  Host& holder = host(record.holder);
  if (!holder.up()) return std::nullopt;
  HostReport report = holder.node().report(record.name);
  const auto found = std::ranges::find(report.vms, record.id, &VmStatus::id);
  return found == report.vms.end() ? std::nullopt : std::optional(std::move(*found));
}

bool World::fully_protected(VmAudit& vm) {
  const VmRecord& record = vm.record();
  const auto sound = [&](const Member& member) {
    return vm.intact(member) && vm.replica(member.host).freshness().whole &&
           vm.replica(member.host).freshness().stamp == record.generation;
  };
  if (record.members.size() != kReplicas || !std::ranges::all_of(record.members, sound)) return false;
  const auto seen = status(record);
  return seen && seen->fully_protected && seen->state != VmState::starting && seen->state != VmState::paused;
}

std::string World::unsettled(VmAudit& vm) {
  const VmRecord& record = vm.record();
  if (!fully_protected(vm)) return "it is not fully protected";
  if (record.goal.primary) return "its move has not ended";
  if (record.goal.stand_in) return "it still has a stand-in";
  for (const HostId& wanted : record.goal.hosts) {
    if (record.member_on(wanted) == nullptr) return fmt::format("it has no replica on {}", wanted);
  }
  for (const Member& member : record.members) {
    const ReplicaAudit& replica = vm.replica(member.host);
    if (replica.tip() != vm.final_position() || replica.applied() != vm.final_position()) {
      return fmt::format("{} has applied {} of {}, and {} is final", member.host, describe(replica.applied()),
                         describe(replica.tip()), describe(vm.final_position()));
    }
  }
  for (Host& each : hosts) {
    const size_t wanted = record.member_on(each.name) != nullptr ? 1 : 0;
    if (each.up() && each.node().report(record.name).replicas.size() != wanted) {
      return fmt::format("{} keeps a replica that nothing uses", each.name);
    }
  }
  for (size_t i = 0; i < banks.size(); ++i) {
    if (const uint64_t issued = vm.final_guest().swaps_issued[i]; banks[i].last_applied(record.id) != issued)
      return fmt::format("the {} bank has {} of its {} swaps", kOutlets[i], banks[i].last_applied(record.id),
                         issued);
  }
  return images_differ(record);
}

std::string World::images_differ(const VmRecord& record) {
  std::optional<uint64_t> first;
  for (const Member& member : record.members) {
    if (!host(member.host).up()) return fmt::format("{} is down", member.host);
    uint64_t digest = 0;
    for (const Space space : kSpaces) {
      const auto read =
          read_image(host(member.host).store(), record.id, space, [&](uint32_t page, auto bytes) {
            digest += hash64(bytes, uint64_t{page} << 2 | static_cast<uint64_t>(space));
          });
      if (!read) return fmt::format("on {}, {}", member.host, read.error().message);
    }
    if (first.value_or(digest) != digest) return fmt::format("the images on {} differ", member.host);
    first = digest;
  }
  return {};
}

}  // namespace keel::sim
