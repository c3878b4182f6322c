// One server of a local cluster: its process, across restarts, and its disk.
#pragma once

#include "cluster/disk_queue.h"
#include "cluster/effects.h"
#include "cluster/hobble.h"
#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "cluster/trash.h"

namespace keel::cluster {

// A change of effects takes two steps, so that the network can change between them: `halt` stops what must
// stop, without a word on the wire, and `settle` kills, starts and thaws. Not thread-safe.
class LocalServer {
 public:
  // It starts at the first `settle`.
  static Result<std::unique_ptr<LocalServer>> create(const Server& server, const LocalOptions& options,
                                                     bool isolated);
  ~LocalServer();

  void halt(const ServerEffects& effects);
  Result<> settle(const ServerEffects& effects);
  void clear_away();  // Ends the processes that a crash has left.
  // Whether its machine is off under these effects. One that is paused as its crash ends stays off for the
  // pause.
  bool off_under(const ServerEffects& effects) const;

  // While it is down. An empty path leaves the disk empty; otherwise that copy is moved into place.
  Result<> replace_disk(const std::filesystem::path& copy, Trash& trash);
  // The same for a clone that has yet to start. Its disk is in the place that `host` has.
  Result<> clone_disk(const LocalServer& host, const std::filesystem::path& copy, Trash& trash);
  // For a lease store member with an empty disk: whether it starts by joining the others, or founds a store.
  Result<> set_rejoining(bool rejoining);
  // As the runbook has systemd do: etcd ends at its start if another member rejoins at that moment.
  bool repeat_failed_rejoin();  // Says whether it did.
  // For a lease store member that is down. `label` tells this restore from all others.
  Result<> restore_by_etcd(const std::filesystem::path& saved, const std::string& label, Trash& trash);
  // While it is frozen or down.
  Result<> copy_disk(const std::filesystem::path& copy) const;

  ServerStatus status() const;
  // The daemon's reason, while a host waits for its store. Otherwise empty.
  std::string awaited_store() const;
  Usage usage() const;

 private:
  explicit LocalServer(Server server) : server_(std::move(server)) {}
  std::filesystem::path file(std::string_view name) const { return server_.data.parent_path() / name; }
  bool must_rejoin() const;
  Result<> start();
  Result<> stop(bool machine, bool lingers = false);
  void thaw(Freeze wanted);
  Result<> hinder(std::optional<Hindrance> hindrance);
  Result<> set_disk_rate(std::optional<double> mib_per_s);
  Result<> delay_syncs(double mib_per_s);

  Server server_;
  Command command_;
  std::unique_ptr<DiskQueue, DiskQueue::Unmap> disk_queue_;
  std::unique_ptr<Process> process_;  // Kept after a crash, since waiting for a large process to go is slow.
  std::unique_ptr<Process> tracer_;
  std::unique_ptr<Hobble> hobble_;
  size_t logged_before_ = 0;  // The length of the log at the last start.
  bool down_ = true;
  bool off_ = true;  // The whole machine is down.
  bool lingering_ = false;
  bool wiped_ = false;  // At any time.
  bool to_adopt_ = false;
  Freeze freeze_ = Freeze::none;
  std::optional<double> disk_mib_per_s_;
  Usage spent_;  // By earlier processes.
};

// The file that the host with this folder keeps outside its disk. Empty for other servers, which keep none.
std::filesystem::path evidence_of(const std::filesystem::path& folder);
void drop_memory(const std::filesystem::path& folder);

}  // namespace keel::cluster
