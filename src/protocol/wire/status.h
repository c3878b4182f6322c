// What a host says about itself, for operators and the controller.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/ports/machine.h"
#include "protocol/ports/outlet_digests.h"
#include "protocol/ports/store.h"
#include "protocol/records/life_record.h"
#include "protocol/records/record.h"
#include "protocol/records/seating.h"
#include "protocol/wire/backups.h"

namespace keel {

enum class VmState : uint8_t {
  starting,  // Being created, taken over or handed over.
  running,
  paused,   // Waiting for a quorum.
  stopped,  // By an operator.
  exited,   // The guest ended or crashed.
  halted,   // Going on could lose or repeat an instruction.
};

enum class ReplicaState : uint8_t {
  current,      // Within half a second of the holder, applying included.
  behind,       // Following the log, but too slowly to be waited for.
  copying,      // Catching up page by page.
  unreachable,  // Silent, or its disk is out of service.
};

std::string_view to_string(VmState state);
std::string_view to_string(ReplicaState state);

// One replica, as its VM's holder sees it.
struct FollowerStatus {
  HostId host;
  bool member = false;  // False for a replica that is joining.
  ReplicaState state = ReplicaState::unreachable;
  CheckpointNumber durable = 0;
  CheckpointNumber applied = 0;
  uint32_t copy_pass = 0;     // Of the present or the latest catch-up; 0 if there was none.
  double copy_share = 0;      // How much of that pass is done.
  uint64_t copied_bytes = 0;  // By all passes.
};

struct ProgramStatus {
  std::string name;
  std::string sha256;
  std::optional<std::vector<std::string>> arguments;  // They can be large, so only in a report on one VM.
  bool up = false;
  std::vector<std::string> environment;  // Only with the arguments.
  bool outgrown = false;                 // The VM has grown since it was loaded.
  uint64_t restarts = 0;                 // By its policy.
  uint64_t release = 0;                  // 0 below level 5.
  uint64_t previous = 0;                 // 0 unless that release is kept.
  bool kept = false;                     // The cluster could start this release again.
  bool knows_root = false;               // As in Release.
  std::string run;                       // Likewise.
  std::string kind;                      // These two are as declared.
  bool reconciles = false;
  bool not_run = false;    // As in Release.
  bool withdrawn = false;  // Its run was ended before it began, so a restart can still bring it.
};

// Who wrote an HTTP service's reply that has a status of 500 or more.
enum class ServiceError : uint8_t { by_program, by_keel };

// Of an HTTP service: the latest replies that its present program has given.
struct LatestReplies {
  uint32_t count = 0;
  uint32_t errors = 0;       // Those with a status of 500 or more.
  uint32_t by_keel = 0;      // The errors that Keel wrote, because the program gave no usable response.
  uint32_t since_error = 0;  // How many came after the last error.

  // Most were errors, and nothing shows that it has recovered.
  bool failing() const { return 2 * errors > count && since_error < 10; }
  bool operator==(const LatestReplies&) const = default;
};

std::string to_string(const LatestReplies& latest);

// Over the last two seconds or so.
struct Usage {
  double requests_per_s = 0;
  double mean_wait_ms = 0;  // From a request's arrival to the commit of its reply.
  double longest_wait_ms = 0;
  double cpu_share = 0;    // Of one core, by the guest and its runner.
  double bytes_per_s = 0;  // Of committed checkpoints.
  double errors_per_s = 0;
  LatestReplies latest;  // However long ago they were.
};

// A VM's stream at one outlet.
struct StreamStatus {
  std::string outlet;
  uint64_t issued = 0;
  uint64_t answered = 0;
  bool checked = false;  // The service agrees with the checkpoint that this holder adopted.
  std::string trouble;   // Why its swaps wait.
};

// What a VM has yet to send to one outlet, or to learn from it.
struct PendingOutput {
  std::string outlet;
  uint64_t open_swaps = 0;
  uint64_t open_calls = 0;  // But for those that only read.
  uint64_t calls_in_doubt = 0;
  bool awaited = false;           // The present program has asked it for something, and it is silent.
  uint64_t open_connections = 0;  // Of TCP. They have an entry of their own, which names no outlet.
};

// A VM, as its holder sees it.
struct VmStatus {
  std::string name;
  VmId id;
  Generation generation;
  VmState state = VmState::starting;
  std::string reason;  // Why it is not running, or why its output waits.
  std::optional<GuestExit> exit;
  bool fully_protected = false;  // Three members, all current.
  CheckpointNumber last = 0;
  CheckpointNumber committed = 0;
  std::vector<FollowerStatus> replicas;
  uint64_t swaps_issued = 0;
  uint64_t swaps_answered = 0;
  uint64_t open_requests = 0;
  bool stream_checked = false;           // Each of `streams` is.
  std::optional<ProgramStatus> program;  // Nothing during a takeover, or if the VM did not record it.
  std::vector<StreamStatus> streams;     // Those in use. The counts above are of all that it has had.
  Usage usage;
  std::string restarting;          // The phase, if it is.
  uint64_t queued_requests = 0;    // Of the open ones, those that the guest has not taken,
  uint64_t stuck_requests = 0;     // and those older than a client's wait.
  bool keys_full = false;          // Its room for idempotency keys refuses some callers, or all.
  std::optional<bool> old_kernel;  // Nothing until this holder has looked.
  std::string restart_failure;     // Why the latest restart failed, unless another is under way.
  uint32_t concurrency = 0;        // As declared. 0 for the default.
  uint32_t places = 0;             // The number that holds, for a service.
  uint64_t rollout_fence = 0;      // These two are as in RolloutMark.
  std::string rollout_base;
  uint64_t owed_swaps = 0;           // On the owed list.
  bool held = false;                 // Its program does not start until they are acknowledged.
  bool in_doubt = false;             // As in Release.
  std::optional<bool> first_kernel;  // As in Owing. For an old kernel without a port, it may never be known.
  uint64_t open_calls = 0;
  uint64_t calls_in_doubt = 0;
  bool held_for_calls = false;  // It waits for an operator to accept that it may repeat some.
  // The id of its latest restart, if its program can make no call, and no VM has ever called it.
  std::optional<uint64_t> no_calls_since;
  bool drill = false;  // It was restored only to be looked at, and nothing of its reaches an outlet.
  std::optional<bool> unstarted;       // It is a copy that has never been started. 0.5.0 does not say.
  VmId replaces;                       // It is a held copy of this ended VM, whose name it has.
  uint32_t table_pages = 0;            // What its tables take of each replica, beyond its room for keys.
  std::optional<BackupStatus> backup;  // Nothing unless it is chosen for backups.
  bool worth_backing_up = false;       // It is known to be neither a drill nor half imported.
  std::optional<std::vector<PendingOutput>> pending;  // A holder of 0.5.0 does not say.
  // A holder of 0.6.0 says none of these.
  std::optional<bool> has_paid;   // The present program has made a payment that nobody has acknowledged.
  std::optional<bool> ever_paid;  // Any of its programs has made one.
  bool undeclared_payer = false;  // It has paid, and has no declaration by which it could be restarted.
  uint64_t open_connections = 0;  // Of TCP.
  // It is halted only until its next start (Goal::fault), and nothing is known of its program or its output.
  bool has_fault = false;
  bool restart_waits = false;  // For a program to end that it must not kill. A later restart may take over.
  std::optional<Duration> oldest_call;  // How long a payment has been open, if any is.
  // A holder of 0.7.0 says none of these.
  uint64_t attempts_without_keys = 0;  // Under way, so that its host's end would leave them in doubt.
  std::optional<bool> is_replaced;     // By a copy, so it takes no new work.
  std::optional<bool> output_waits;    // Its guest runs, and payments or requests are held up.
};

// How much a replica's log is worth in a takeover.
struct Freshness {
  Generation stamp;
  CheckpointNumber last = 0;
  bool whole = false;  // Not in mid-copy, so it can be a source.

  auto operator<=>(const Freshness&) const = default;
};

// A replica, as its own host sees it.
struct ReplicaStatus {
  std::string name;
  VmId vm;
  ReplicaId id;
  Generation promised;
  Generation stamp;
  Position last;
  CheckpointNumber applied = 0;
  bool copying = false;
  std::string waiting;               // When its holder is silent: why this host has not taken over.
  CheckpointNumber vouches_for = 0;  // `last`, or in mid-copy what that was before.
  ImageSizes sizes;
  bool suspect = false;  // Its host has restarted, and nothing shows yet that its disk is not an old copy.
  // Its takeover waits only because of suspects, until these members return or are declared lost.
  std::vector<HostId> awaited;
  bool outdated_record = false;  // The external service has seen a later generation than the record has.
  uint64_t roster = 0;           // The latest that a holder has told it of.
  RunChange run_change;
  HostId promised_to;
  std::vector<Seat> members;   // Under that roster. An older host does not say.
  std::vector<Seat> proposed;  // A change of members whose outcome it has not heard.
  bool mending = false;        // It is damaged, and may yet be whole with all of its log.
  // Its host's takeover waits for this checkpoint, which was committed and which a quorum lacks.
  CheckpointNumber lost_commit = 0;
  std::optional<KeptLabels> labels;  // Unless its host has a record of the VM that is as new.
  bool end_unknown = false;          // It may have held more than it vouches for.
  bool votes = true;                 // Otherwise it drops every request in silence.
  std::vector<VmId> originals;       // As in the VM's goal.
  RulesChange rules_change;

  Freshness freshness() const { return {stamp, vouches_for, !copying}; }
};

// A replica's images, for whoever reads them while checkpoints are being applied.
struct ImageProgress {
  VmId vm;
  std::string name;
  ImageSizes sizes;
  CheckpointNumber applied = 0;  // A read that begins now finds this checkpoint or a later one,
  Position applying;             // and one that has ended found none after this.
  bool settled = false;          // Or else they are being copied or mended, and a read proves nothing.
  std::pair<ReplicaId, uint64_t> edition;  // It changes with any copy.
};

// Whether the replica holds data of a VM that `record` does not account for. `record` is the one under the
// replica's name, or null, and must have been read after the replica was reported.
bool unexplained(const ReplicaStatus& replica, const VmRecord* record);

inline constexpr uint64_t kLeastFreeDisk = 64 * MiB;

struct OutletReach {
  std::string outlet;
  Duration unanswered_for{};
};

struct HostSilence {
  HostId host;
  Duration length{};  // Since it was last heard, or none if it never was.
};

struct HostReport {
  std::string trouble;  // Empty while the host votes; otherwise why it does not.
  bool leaving = false;
  uint64_t free_disk_bytes = 0;
  std::vector<VmStatus> vms;
  std::vector<ReplicaStatus> replicas;
  // For a rebuild of the lease store.
  bool may_hold_still = false;  // Its disk works, and it is not shutting down.
  Era era;                      // The latest that it has lived in.
  // Those that it remembers: all of them while it holds still, or that of the one VM it was asked about.
  std::vector<VmRecord> records;
  bool runner_fails = false;  // It lately could not run a guest.
  // Replicas of the one name that it was asked about, which this life dropped while they were
  // not suspect.
  std::vector<ReplicaId> dropped;
  Life life;
  bool disk_stalled = false;  // It still votes, but finishes no write.
  std::vector<OutletReach> outlets;
  bool lacks_lease_store = false;
  std::vector<std::string> calling_for;  // VMs that have left it, and have yet to hear how its calls ended.
  bool lost_records = false;             // Damage may have taken all trace of a replica.
  std::vector<HostSilence> silences;     // Of the other hosts of the VMs that it holds.
  OutletDigests outlet_digests;          // Only in a report on all VMs. A host of 0.6.0 has none.

  std::string complaint() const { return trouble.empty() && disk_stalled ? "its disk has stalled" : trouble; }
  bool disk_is_full() const { return free_disk_bytes < kLeastFreeDisk; }
};

}  // namespace keel
