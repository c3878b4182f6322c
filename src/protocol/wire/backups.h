// What hosts tell each other about backups to an object store. The protocol only carries these messages:
// src/backup acts on them, and nothing that is safe or unsafe depends on them.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace keel {

// The newest object from which a VM can be restored.
struct BackupHead {
  uint64_t number = 0;  // 0 if there is none.
  uint64_t base = 0;    // The number of the object at which its restore would begin.
  Position position;
  int64_t time_ms = 0;  // Since 1970, by its sender's clock.

  bool operator==(const BackupHead&) const = default;
};

// A VM's backup, as its holder sees it.
struct BackupStatus {
  HostId sender;
  BackupHead head;
  Duration lag{};  // For how long the store may have lacked a commit.
  std::string trouble;
};

struct BackupOrder {
  VmId vm;
  Generation generation;
  HostId sender;
  BackupHead head;
  uint64_t stale_base = 0;  // An operator wants this one replaced.
  int64_t revision = 0;     // Of the VM's record, whose announcement a host may have missed.
};

struct BackupReport {
  VmId vm;
  bool sends = false;
  CheckpointNumber knows_after = 0;  // It could go on from any object of this checkpoint or a later one.
  std::optional<BackupHead> head;    // Once it has looked in the store.
  std::string trouble;
};

// From a holder to each host with replicas of its VMs, once a second.
struct BackupOrders {
  std::vector<BackupOrder> orders;
};

// The other way, likewise.
struct BackupReports {
  std::vector<BackupReport> reports;
};

}  // namespace keel
