// The inside of a LocalCluster. local_cluster.cc has its processes and faults, and local_disks.cc whatever
// copies or replaces a disk.
#pragma once

#include <atomic>
#include <mutex>

#include "cluster/local_plan.h"
#include "cluster/local_server.h"
#include "cluster/network_faults.h"

namespace keel::cluster {

inline constexpr char kSnapshotsFolder[] = "snapshots";
inline constexpr char kTrashFolder[] = "trash";

struct LocalCluster::State {
  LocalPlan plan;
  LocalOptions options;
  Tls tls;
  Trash trash{plan.directory / kTrashFolder};
  std::atomic<uint64_t> last_id = 0;

  std::filesystem::path snapshot_path(SnapshotId id) const;
  Result<> check_snapshot(SnapshotId id, const Names& names) const;
  bool has_every_member(const Names& names) const;
  bool answers(const Server& server, const char* host_route) const;
  // Gives up at once if the server ends.
  Result<> await(const Server& server, const char* host_route);

  std::mutex mutex;                        // For all that follows.
  std::unique_ptr<NetworkFaults> network;  // Null outside a private network.
  std::map<std::string, std::unique_ptr<LocalServer>, std::less<>> servers;
  std::map<FaultId, Fault> faults;

  struct Steps {
    Time halted;
    Time settled;
  };

  Result<> check_names(const Names& names) const;
  Result<> separate_sites() const;
  // Makes whatever the fault needs.
  Result<> prepare(const Fault& fault) const;
  // Brings everything into line with `faults`.
  Result<Steps> reconcile();
  // Those that have no clone any more, so that `reconcile` starts them again.
  void stop_yielded_hosts();
  // Takes a fault out of `faults`.
  void end(FaultId id);

  Result<> check_disks(const Crash& crash) const;
  Result<> replace_disks(const Crash& crash);
  // Names the clone, and leaves it for `reconcile` to start.
  Result<> make_clone(Clone& clone);
  // Its logs stay.
  void destroy_clone(const std::string& name);
};

}  // namespace keel::cluster
