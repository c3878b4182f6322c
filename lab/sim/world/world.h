// A whole cluster and everything around it, under audit.
#pragma once

#include <deque>

#include "sim/world/host.h"

namespace keel::sim {

struct Vault;

struct Setup {
  uint64_t seed = 1;
  size_t hosts = 3;
  size_t racks = 3;  // Host i is on rack i % racks.
  size_t sites = 0;  // Rack i is in site i % sites. With 0, none is named.
  bool through_wire = true;
  double drift = 0;  // The most that a clock's rate differs from true time.
  bool controller = false;
  Duration repair_after = 30s;
  bool stand_ins = true;
  Duration rebalance_after = 1h;
  Duration keep_tombstones = 1h;
  Habits habits;
  NodeConfig node;
  LeasePolicy leases;
  // A sync carries as much as on a real host, but a few MiB are enough for a sweep.
  storage::Options store{.settings = {.segment = 1 * MiB,
                                      .least = 4 * MiB,
                                      .new_key = storage::segments::Settings::tiny(1).new_key},
                         .scrub_bytes_per_s = 0};
  size_t outlets = 1;            // With more, each program is given some of them, in some order.
  bool backups = false;          // Of one VM.
  bool checks_each_tick = true;  // As in NodeConfig.
  Tracer tracer;
};

// Hosts are named A, B, C and so on, and start with the world.
class World {
 public:
  explicit World(Setup chosen);

  Host& host(const HostId& name) { return *by_name_.at(name.value); }
  const std::vector<HostId>& names() const { return names_; }
  // One of those that can answer now, or any if none can.
  Host& any_host();

  // Declares a site lost through some other site's host, as an operator would. `done` may never be called.
  void declare_lost(const std::string& site, const Callback<LossPlan>& done);
  size_t sites_of(const VmRecord& record);  // How many its members are in.

  // Starts a copy of a host at another address. Those on its `side` find it under the name.
  Host& start_clone(const Host& of, const storage::FakeFileSystem::Copy& disk, std::set<size_t> side,
                    bool in_reach);
  void end_clone();
  Host* clone() const { return clone_; }
  Host& find_for(Host& sender, const HostId& name);
  bool answers_at(const std::string& address);
  void restore_lease_store(const FakeLeaseStore::Snapshot& snapshot, bool as_new_cluster);

  // Like Simulation::run_until, for conditions that are too costly to test after every step.
  bool poll_until(const std::function<bool()>& reached, Duration limit);
  // Ends every fault, and restarts the hosts that are down or whose disks have failed.
  void heal();

  // Why the VM is not yet at rest, with three equal replicas where its goal wants them. Empty if it is.
  std::string unsettled(VmAudit& vm);
  // Whether three intact members follow a running holder closely.
  bool fully_protected(VmAudit& vm);
  std::optional<VmStatus> status(const VmRecord& record);

  const Setup setup;
  Habits habits;
  Simulation sim;
  Audit audit;
  FakeNetwork network;
  FakeLeaseStore leases;
  Banks banks;
  FakeBank& bank = banks.front();
  FakeReceiver receiver{sim, audit};
  std::function<void(Host&, const Event&)> on_event;   // From inside the Node, so it may only schedule.
  std::function<void(const Bytes& batch)> on_packets;  // That a host sends to guests' peers.
  std::shared_ptr<Vault> vault;                        // With `backups`.
  std::deque<Host> hosts;

 private:
  std::string images_differ(const VmRecord& record);

  Host& machine(size_t index) { return index < hosts.size() ? hosts[index] : clones_[index - hosts.size()]; }

  std::deque<Host> clones_;
  Host* clone_ = nullptr;
  std::set<size_t> clone_side_;
  bool clone_in_reach_ = false;  // Of its original.
  std::vector<HostId> names_;
  std::unordered_map<std::string, Host*> by_name_;
};

}  // namespace keel::sim
