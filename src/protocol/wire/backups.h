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
  std::optional<uint64_t> wish_met;  // As in BackupOrder.
};

// One VM's part of a host's copy of the cluster's hostnames.
struct BackupHostnames {
  std::string edition;  // Of the whole copy. A later one sorts higher.
  std::string json;
};

struct BackupOrder {
  VmId vm;
  Generation generation;
  HostId sender;
  BackupHead head;
  int64_t revision = 0;  // Of the VM's record, whose announcement a host may have missed.
  // Operators' wishes for a new base have rising numbers. Only a base that began after a wish meets it.
  uint64_t wish = 0;
  uint64_t wish_met = 0;
  Duration lag{};
  int64_t time_ms = 0;                       // The middle one of its hosts' wall clocks.
  std::optional<BackupHostnames> hostnames;  // The holder's, if another host's are older.
  int64_t latest_ms = 0;  // The latest of those clocks, if too few are known to tell whether it is wrong.
};

struct BackupReport {
  VmId vm;
  bool sends = false;
  CheckpointNumber knows_after = 0;  // It could go on from any object of this checkpoint or a later one.
  std::optional<BackupHead> head;    // Once it has looked in the store.
  std::string trouble;
  bool passing = false;  // The trouble has not lasted long enough to call for another sender.
  std::optional<uint64_t> wish_met;
  std::string head_name;  // If this host has stored that object itself.
  int64_t time_ms = 0;    // Its wall clock.
  std::string hostnames_edition;
};

// Labels choose VMs for backups, so hosts keep them for a rebuild of the lease store.
struct KeptLabels {
  struct Label {
    std::string key;
    std::string value;
  };

  Generation generation;  // These two are of a record that had them.
  int64_t revision = 0;
  std::vector<Label> labels;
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
