// One machine: a disk that lasts, and the lives of the daemon that runs on it.
#pragma once

#include "control/control.h"
#include "control/rebuild.h"
#include "protocol/network/edge.h"
#include "protocol/node.h"
#include "sim/check/audited_store.h"
#include "sim/world/fake_disk.h"
#include "sim/world/fake_evidence.h"
#include "sim/world/fake_lease_store.h"
#include "sim/world/fake_machine.h"

namespace keel::sim {

class HostBackups;
class World;

// Each way of stopping it does nothing to a host that is already down, and `start` nothing to one that is up.
class Host final : public Network, public Observer, public Resolver {
 public:
  static constexpr Duration kStopsWithin = 30ms;

  Host(World& world, size_t index, HostId name, std::string site, std::string rack, bool is_clone = false);
  ~Host() override;

  void start();
  void crash();
  void kill();  // The daemon alone, whose supervisor then says so.
  void lose_power();
  // Stops it inside one of its next few disk operations, or after kStopsWithin.
  void stop_mid_write(bool power_too);
  void freeze();
  void have_slept(Duration span, bool knows) { life_->process.have_slept(span, knows); }
  void stall();  // Freezes all but the pulse.
  void wake();
  // Powers it off, and puts this in place of what its disk holds.
  void replace_disk(const storage::FakeFileSystem::Copy& contents);
  // The same with an earlier copy of its own disk, which need not be noticed.
  void put_back(const storage::FakeFileSystem::Copy& contents, bool reboot);
  void wipe() { replace_disk({}); }
  void forget_grants() { evidence_.lose_grants(); }

  void receive(const HostId& from, Message message);
  void receive_packets(const Bytes& batch);  // From guests' peers.
  // Runs `call` on the daemon's thread, if there is a daemon, once it is awake.
  void run(Action call);

  bool up() const { return life_ != nullptr; }
  bool responsive() const { return up() && !life_->process.frozen(); }
  bool disk_failed() const { return up() && life_->disk_failed; }
  // These need it to be up.
  Node& node() { return *life_->node; }
  Control& control() { return *life_->control; }
  storage::DiskStore& store() { return *life_->store; }
  HostBackups& backups() { return *life_->backups; }
  FakeMachines& machines() { return life_->machines; }
  void rebuild(RebuildOptions options, Callback<Rebuilt> done);
  LeaseStore& unchecked_leases() { return life_->leases; }
  uint64_t lease_calls() const { return life_->leases.calls(); }

  void send(const HostId& to, Message message) override;
  std::vector<HostId> hosts() const override;
  void look_up(const std::string& sought, Callback<std::vector<network::Ipv4>> done) override;
  const network::ClusterAddresses& cluster_addresses() const override;
  void event(const Event& event) override;
  void committed(size_t /*bytes*/, Duration /*took*/) override {}
  void applying(VmId vm, Position previous, const Checkpoint& checkpoint) override;

  const size_t index;
  const HostId name;
  const HostId machine;  // Its address, and its name in the audit. A clone has its own.
  std::string site;      // What its configuration says at the next start.
  const std::string rack;
  FakeDisk disk;
  Place place;  // What its folder says at the next start.

 private:
  struct Life {
    Life(Host& host, Process& process, std::unique_ptr<storage::DiskStore> opened, DiskId disk);

    Process& process;
    std::unique_ptr<storage::DiskStore> store;
    QueuedStore queued;
    AuditedStore audited;
    LeaseClient leases;
    BankOutlets outlets;
    FakeMachines machines;
    Pulse pulse;
    network::Edge edge;
    std::vector<std::pair<HostId, Beat>> beats;  // In its socket.
    bool pulse_frozen = false;
    std::unique_ptr<Node> node;
    std::unique_ptr<Control> control;
    std::unique_ptr<HostBackups> backups;  // Only in a world with a vault.
    bool disk_failed = false;
  };

  Result<storage::OpenedStore> open_store(Process& process);
  ControlConfig control_config();
  void keep_ticking(Process& process, Duration first);
  void tick();
  void keep_beating(Process& process, Duration first);
  void beat();
  void stop();

  World& world_;
  Simulation& sim_;
  double clock_rate_;
  FakeEvidence evidence_;
  std::deque<Process> processes_;
  std::unique_ptr<Life> life_;
  bool stop_cuts_power_ = false;
};

}  // namespace keel::sim
