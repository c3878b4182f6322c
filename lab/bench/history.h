// Everything that clients, the bank and the hosts saw in one run. The verdict and the report come from
// this alone. All times are on the run's clock; those from other machines have been converted to it.
#pragma once

#include "bench/workload.h"

namespace keel::bench {

// One instruction, as its client saw it. Its id is its place in the VM's list.
struct Sent {
  Seconds scheduled = 0;
  Seconds sent = kNever;  // The first time.
  Seconds answered = kNever;
  bool probe = false;
  std::optional<load::Receipt> receipt;
  Seconds lag = 0;         // How late the generator woke for it.
  bool held_back = false;  // It waited for room among its VM's unanswered ones.
};

// One swap, as the bank saw it.
struct Decision {
  Seconds at = 0;  // When it was durable.
  uint64_t number = 0;
  uint64_t generation = 0;
  uint64_t digest = 0;               // load::outcome_digest
  std::optional<load::Stamp> stamp;  // A toggle has none.
};

struct ReplicaEnd {
  std::string host;
  bool stable = false;
  std::string digests;  // Of its memory, disk and state images.
};

struct VmHistory {
  std::string label;  // CLASS/N
  std::string vm_class;
  uint32_t chain = 1;
  std::vector<Sent> instructions;
  std::vector<Decision> decisions;  // In the bank's order.
  uint64_t resent = 0;
  uint64_t refused_by_bank = 0;  // For a stale generation.
  uint64_t refused_as_busy = 0;
  std::vector<std::string> wrong_answers;  // Two replies to one request, or a refusal that cannot be right.

  // At the end.
  std::optional<load::Audited> audit;
  std::vector<uint64_t> numbers;  // Those after the folded ones.
  std::vector<std::string> running_on;
  std::vector<ReplicaEnd> replicas;
};

// A line of a host's event log. Those of one host are in its own order.
struct HostEvent {
  Seconds at = 0;
  std::string host;
  std::string kind;
  std::optional<VmIndex> vm;
  std::string replica;
  uint64_t generation = 0;
  std::string detail;
};

using Names = std::vector<std::string>;

inline constexpr std::string_view kBank = "bank";
// In outside faults, stands for a majority of the lease store.
inline constexpr std::string_view kLeaseStore = "lease-store";

struct FaultRecord {
  FaultKind kind = FaultKind::crash;
  Seconds at = 0;
  Seconds sure = 0;  // It had certainly taken effect by then.
  Seconds healed = kNever;
  Names servers;              // Hosts, lease store members or the bank. For a move: from and to.
  std::vector<Names> groups;  // A partition's sides. Or one, of the hosts that a slow link makes sick.
  std::vector<VmIndex> vms;   // That a move or a drain moves.
  Seconds done = kNever;      // When they had all moved.
};

struct BurstRecord {
  VmIndex vm = 0;
  Seconds at = 0;
  Seconds finished = kNever;  // By the guest's reckoning, which can only be early.
  Seconds committed = kNever;
};

struct Costs {
  double cpu_seconds = 0;
  uint64_t net_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t overhead_bytes = 0;  // At the end; the others are over the duration.
};

// Requests about VMs that all hosts had sent to the lease store.
struct LeaseCount {
  Seconds at = 0;
  uint64_t requests = 0;
};

struct BusyThread {
  std::string name;
  double share = 0;  // Of the time, on a processor.
};

// Over the duration.
struct Traffic {
  uint64_t blocks = 0;  // That the guests' background work wrote.
  uint64_t checkpoints = 0;
  std::vector<Seconds> mean_wait;   // For each of kWaitStages. Empty if the hosts timed none.
  std::vector<BusyThread> busiest;  // Of each name.
};

struct History {
  std::string name;
  uint64_t seed = 0;
  int64_t origin_ns = 0;  // The wall clock of the bench's machine when the run's clock read 0.
  Seconds duration = 0;
  Seconds end = 0;  // When the wait for the cluster to settle was over.
  Seconds setup = 0;
  std::vector<Hold> holds;
  Names hosts;
  Names lease_members;

  std::vector<VmHistory> vms;
  std::vector<HostEvent> events;
  std::vector<FaultRecord> faults;
  std::vector<BurstRecord> bursts;
  std::vector<LeaseCount> lease_counts;
  Costs costs;
  std::optional<double> floor_p99_ms;
  std::vector<std::string> mishaps;  // Such as a daemon that ended by itself.
  // By VM and then by instruction, for the VMs that run chains. A chain waits for others on its key.
  std::vector<std::vector<uint64_t>> chain_keys;
  Traffic traffic;
};

Result<> save_history(const History& history, const std::filesystem::path& file);
Result<History> load_history(const std::filesystem::path& file);
// The contents of such a file. Safe on any input.
std::string encode_history(const History& history);
Result<History> decode_history(std::string contents);

// Replaces the faults that the bench only noticed with the exact ones in `file`.
Result<> use_outside_faults(History& history, const std::filesystem::path& file);

}  // namespace keel::bench
