// The real sender and overseer on a simulated host, connected as src/host/backups.cc connects them.
#pragma once

#include "backup/overseer.h"
#include "backup/sender.h"
#include "sim/check/backup_audit.h"
#include "sim/world/process.h"

namespace keel::sim {

class Host;

// What the hosts' backups have around them.
struct Vault {
  explicit Vault(Simulation& sim);

  Simulation& sim;
  const backup::SecretKey key;
  const std::shared_ptr<backup::testing::MemoryStore> store =
      std::make_shared<backup::testing::MemoryStore>();
  BackupAudit audit{sim, *store, key};
  Duration longest_delay = 20ms;  // Of a request to the store, and of its answer.
  size_t most_backlog_bytes = MiB;
  std::map<HostId, Duration> clock_errors;
};

class HostBackups {
 public:
  HostBackups(Vault& vault, Host& host, Process& process);

  void applying(VmId vm, Position previous, const Checkpoint& checkpoint);
  void notice(const HostId& from, const Message& message);
  void replace_base(VmId vm, uint64_t wish) { overseer_.replace_base(vm, wish); }
  const std::map<VmId, BackupStatus>& statuses() const { return statuses_; }

 private:
  void run(const backup::Job& job, Duration longest_delay);
  void tick();
  std::vector<backup::Source> look();

  Vault& vault_;
  Host& host_;
  Process& process_;
  const backup::World world_;
  backup::Sender sender_{world_};
  backup::Overseer overseer_{world_, "", [](const std::string&) {}};
  std::vector<backup::Look::Applied> applied_;
  std::map<VmId, BackupStatus> statuses_;
  uint64_t ticks_ = 0;
};

}  // namespace keel::sim
