// A whole cluster on this machine: a keeld for each host, the etcd members and keel-bank, each a real
// process with a loopback address and a directory of its own.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/fault.h"
#include "net/tls.h"

namespace keel::cluster {

inline constexpr size_t kMaxLocalHosts = 200;

struct LocalOptions {
  // Created if missing. If it already holds a cluster, that one starts again with its data and its shape.
  std::filesystem::path directory;
  size_t hosts = 4;              // Named h1, h2, ...
  size_t racks = 4;              // Named r1, r2, ...; the hosts are dealt out in turn.
  size_t sites = 0;              // Named s1, s2, ...; the racks are dealt out in turn. With 0, none is named.
  double site_delay_ms = 0;      // Added to each packet from one site to another. It needs a private network.
  size_t lease_members = 0;      // Named lease1, ..., on r1, ...; 0 takes 5, 3 or 1, as racks allow.
  bool etcd_outlet = false;      // Guests' swaps go to the lease store's etcd, not to the bank.
  bool payments_outlet = false;  // Adds the outlet `payments`, for keyed calls to the bank.
  bool payments_http2 = false;
  double repair_after_s = 30;  // How long a host may be away before its replicas are rebuilt elsewhere.
  bool no_stand_ins = false;
  std::filesystem::path outlets;  // A file of outlets' tables, as in keeld.toml, for every host.
  bool backups = false;  // Of every VM, to `backups` in the directory, for the key in `backup.key` there.
  std::optional<uint64_t> poll_us;
  std::vector<std::string>
      reverses;  // For a supervisor to run, as `keel connect --all --reverse` takes them.
  std::vector<std::string> bank_arguments;  // Added to keel-bank's command line.
  std::filesystem::path programs;           // Where keeld and keel-bank are; by default, beside this program.
};

enum class ServerKind : uint8_t { host, lease_member, bank, clone };

inline bool runs_keeld(ServerKind kind) { return kind == ServerKind::host || kind == ServerKind::clone; }

// One imitated machine.
struct Server {
  std::string name;
  ServerKind kind = ServerKind::host;
  std::string rack;     // Empty for the bank and for clones.
  std::string address;  // IPv4.
  uint16_t port = 0;    // Where clients reach it, over mutual TLS.
  std::filesystem::path data;
  std::filesystem::path log;     // Its standard output and error, kept across restarts.
  std::filesystem::path events;  // A host's event log.
  std::string site;
};

enum class ServerState : uint8_t {
  up,
  paused,
  crashed,  // By a fault.
  exited,   // By itself, or by a signal from elsewhere.
  yielded,  // By itself, as it should, since another daemon has its host's name.
};

struct ServerStatus {
  ServerState state = ServerState::up;
  pid_t pid = 0;  // Also its process group, which includes a host's runners. 0 if it is not running.
};

// What the hosts, their guests and the lease store have cost, across restarts. The bank is left out.
struct Usage {
  Duration cpu{};
  uint64_t disk_bytes = 0;  // Written.
  uint64_t overhead_bytes =
      0;  // Memory that daemons and runners hold now, less guests' pages and page cache.
};

struct Injected {
  FaultId id;
  Time at;            // When it took effect.
  std::string clone;  // The name of the one that it started.
};

// Owns its processes: they end when it is destroyed or this process dies. It leaves the directory in
// place. Any number of clusters can share a machine, but a private network holds one. Thread-safe; every
// call blocks until it has taken effect.
class LocalCluster {
 public:
  // Returns once the lease store has a leader and every server accepts connections. For network faults and
  // silent crashes, call enter_private_network() first.
  static Result<std::unique_ptr<LocalCluster>> start(const LocalOptions& options);
  ~LocalCluster();
  // Deletes the files of a cluster that is not running, and nothing else in its directory.
  static Result<> erase(const std::filesystem::path& directory);

  // Drops what the hosts of a cluster that is not running have left in RAM. Only a cluster whose owner was
  // killed leaves any.
  static Result<> power_off(const std::filesystem::path& directory);

  // The hosts, then the lease store members, then the bank.
  const std::vector<Server>& servers() const;
  std::vector<Server> clones() const;  // Those whose fault has not been healed.
  const Server* find(std::string_view name) const;
  // The hosts and lease store members that fail with a rack or a site.
  Names servers_in(std::string_view name) const;
  Names lease_members() const;

  std::filesystem::path profile() const;  // The operator's, for `keel --profile`.
  TlsFiles operator_credentials() const;

  Result<ServerStatus> status(std::string_view name) const;
  std::string awaited_store(const std::string& name) const;  // Why that host waits, if it does.
  Result<std::string> lease_leader() const;                  // A member's name.
  Usage usage() const;
  // Says so if the delays that were injected have been much worse than those asked for. Otherwise empty.
  std::string injector_trouble() const;

  // Whether this machine can inject such a fault. It ignores the targets, so it can be asked in advance.
  Result<> can_inject(const Fault& fault) const;
  Result<Injected> inject(const Fault& fault);
  // Returns when the fault ended. A restarted server has been started, but may not be listening yet.
  Result<Time> heal(FaultId id);
  Result<Time> heal_all();
  std::map<FaultId, Fault> faults() const;  // Those not yet healed.
  // Restarts the hosts that have yielded to a clone that is gone. Every change of the faults does so too.
  Result<> revive();
  void repeat_failed_rejoins();                // As in LocalServer.
  void clear_away(const std::string& server);  // If it lingers after a Crash.
  // Waits until a server that was just restarted answers.
  Result<> await(std::string_view name) const;

  // Copies the targets' disks as of one instant, near the end of the call. Their daemons are frozen only
  // while a first copy is compared and corrected. A snapshot of all lease store members
  // includes etcd's own kind, if one of them runs.
  Result<SnapshotId> snapshot(const Names& targets);
  // A copy of some of a snapshot's disks, for a fault to use up.
  Result<SnapshotId> duplicate(SnapshotId id, const Names& targets);
  void discard(SnapshotId id);

  // Deletes all of Keel's keys from the running lease store.
  Result<> delete_records();

 private:
  struct State;
  explicit LocalCluster(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace keel::cluster
