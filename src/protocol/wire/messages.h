// What hosts say to each other. docs/internals/replica-protocol.md describes the exchanges.
#pragma once

#include <variant>
#include <vector>

#include "protocol/network/messages.h"
#include "protocol/ports/store.h"
#include "protocol/records/record.h"
#include "protocol/records/seating.h"
#include "protocol/wire/calls.h"
#include "protocol/wire/status.h"
#include "protocol/wire/submission.h"

namespace keel {

// Heads every request to a replica, and its answer.
struct Route {
  VmId vm;
  ReplicaId replica;
  Life life;  // Of the replica's host, which the exchange belongs to.
  Generation generation;

  bool operator==(const Route&) const = default;
};

// Enough of a log to find where it parts from another.
struct LogShape {
  CheckpointNumber committed = 0;
  std::vector<Position> run_ends;  // The last checkpoint of each generation in it, oldest first.
  bool needs_copy = false;
  uint64_t pass = 0;         // The latest copy that the replica has begun under its promise.
  bool filling = false;      // That copy is still under way, and the replica takes the log meanwhile.
  bool lost = false;         // See ReplicaMeta::log_lost. It is also set while the log has a hole.
  bool end_unknown = false;  // See ReplicaMeta.
  // Of a replica that is not whole: it can still supply the log that it votes with, after this checkpoint.
  std::optional<CheckpointNumber> intact_after;
};

// Leases.

struct Renewal {
  VmId vm;
  ReplicaId replica;
  Generation generation;
};

// Of a grant. It counts from when it was asked for.
struct Terms {
  Duration length{};
  uint64_t term = 0;  // In which the pulse extends it (lease/pulse.h). 0 if it does not.

  bool operator==(const Terms&) const = default;
};

// The holder of that generation has stopped its guest for good, and asks the receiver to claim the VM.
struct Invitation {
  VmId vm;
  Generation released;

  bool operator==(const Invitation&) const = default;
};

// Travels in a datagram. It asks for a lease for all of its sender's VMs, and answers the last such request.
struct Beat {
  Life mine;
  Life yours;
  Time sent_at;
  Duration wanted{};
  std::optional<Time> answers;
  Terms terms;
  bool last = false;  // That life and all its guests have ended.
  std::vector<Invitation> invitations;
  // For the receiver's chart of the sender (lease/chart.h).
  bool has_no_excuse =
      false;            // For late or missing beats, such as a firewall or a short wait for a processor.
  bool loaded = false;  // Its link carries so much that queues are to be expected.

  bool operator==(const Beat&) const = default;
};

struct Heartbeat {
  Time sent_at;
  std::vector<Renewal> renewals;
  Life mine;
  Life yours;  // The newest life of the receiver's host that the sender knows of.
  bool check_outlet = false;
  Duration wanted{};
  std::string beat_key;  // Signs the sender's datagrams to the receiver. The transport fills it in.
  std::vector<HostId> check_hosts;
  std::vector<std::string> check_http_outlets;  // No host tries those unasked.
  std::vector<std::string> lost_outlets;        // They have not answered its sender for a while.
};

// How long a host's answers to soundings take.
struct HostDelay {
  HostId host;
  Duration delay{};
};

struct HeartbeatAnswer {
  Time sent_at;
  std::vector<Renewal> granted;
  Life mine;
  Life yours;
  bool able = false;  // It could take a VM over: its disk is prompt, and it is not leaving.
  std::vector<std::string> reachable_outlets;  // Empty unless it was asked to check.
  bool lease_store_reachable = false;
  Terms terms;
  std::string beat_key;
  bool disk_stalled = false;
  std::vector<HostId> heard_hosts;  // Of those that it was asked to check.
  std::vector<HostDelay> delays;    // Likewise, if they have just answered one.
  ClockReading clock;
  uint64_t memory_offered = 0;  // For the guests of starved hosts. None unless it is fresh (lease/vigour.h).
};

// Shows that the data path works. Its echo returns on the control path.
struct DataProbe {};
struct DataEcho {};

// Times the data path in both directions. The ballast fills a jumbo frame.
struct Sounding {
  Time sent_at;
  bool echo = false;
  Bytes ballast;
};

// Takeover.

struct Ask {
  VmId vm;
  Time asked_at;
};

struct AskAnswer {
  VmId vm;
  Time asked_at;
  ReplicaId replica;  // 0 if the host has none.
  bool holder_silent = false;
  bool able = false;
  Freshness freshness;
  bool suspect = false;
  bool starved = false;
};

// Asks for a promise of the record's generation. A host with no replica of the VM makes an empty one,
// whose new id counts for nothing until it is a member.
struct Fence {
  VmRecord record;
  Time sent_at;
  Generation released;  // A generation whose holder has stopped its guest and given up its lease.
  Seating seating;
};

// Also grants a lease, from the fence's `sent_at`.
struct Promise {
  Route route;
  Time sent_at;
  Freshness freshness;
  LogShape log;
  Duration earlier_leases{};  // What is left of those that it granted to earlier generations.
  bool suspect = false;
  Terms terms;
  Seating seating;
};

// The answer to any request below the replica's promise.
struct Refusal {
  Route route;
  Generation promised;
};

// Asks the freshest replica to bring the claimant's own up to its log.
struct Fetch {
  Route route;
  Route claimant;
  LogShape log;  // The claimant's.
};

// A holder asks its heir to get ready, while the guest still runs.
struct Prepare {
  Route route;
  std::optional<VmRecord> claim;  // For any backup to swap in, as the lease store does not answer the holder.
  bool unhurried = false;         // The guest is well where it is, so the heir may load its memory first.
};

struct Prepared {
  Route route;
};

struct KnownLife {
  HostId host;
  Life life;
};

// A holder that has stopped its guest for good invites the receiver to take over at once. So does a
// claimant that has won, and finds the holder alive after all. The receiver claims, unless the record
// shows that the sender has claimed for it.
struct Handover {
  VmRecord record;
  Generation released;             // The sender's.
  CheckpointNumber committed = 0;  // Under that generation.
  std::vector<KnownLife> lives;    // The sender has counted none newer, so its heir need not read them.
};

// The log.

struct Append {
  Route route;
  uint64_t round = 0;  // Rises when the sender goes back, so that it can ignore older rejections.
  // A replica that holds this much takes the generation's stamp, and is no longer suspect.
  CheckpointNumber adopted = 0;
  Position previous;
  std::vector<Checkpoint> checkpoints;
  CheckpointNumber committed = 0;
  CheckpointNumber keep_after = 0;  // Another replica may yet need the later ones from this one.
  CheckpointNumber hurry = 0;       // Not 0: an output waits for this checkpoint, and so for all of these.
  // Not sent. If `decode_message` found all the checkpoints intact: the least sizes that they fit.
  std::optional<ImageSizes> reach;
};

struct Appended {
  Route route;
  CheckpointNumber durable = 0;  // It holds the sender's log up to here.
  CheckpointNumber applied = 0;
  bool stamped = false;            // Without the stamp, or while it is suspect, it counts towards no commit.
  std::optional<Duration> stored;  // From the arrival of the append that this answers until it was durable.
};

inline constexpr uint64_t kAnyRound = UINT64_MAX;

// The replica cannot follow on from `previous`.
struct Rejected {
  Route route;
  uint64_t round = 0;
  LogShape log;
  CheckpointNumber damaged = 0;  // Not 0 if that is because this checkpoint failed its checksum.
};

// Catching up by copy. One pass compares sums and sends the pages that differ, while the log goes on.

struct CopyBegin {
  Route route;
  uint64_t pass = 0;
  Position last;  // The replica's, as the sender knows it: a late message must not undo a catch-up.
  CheckpointNumber adopted = 0;  // No earlier generation committed more.
  Position start;                // The replica's log starts anew after this.
};

// One with an empty range is answered after all earlier steps, and so shows which of those were lost.
struct CopyCompare {
  Route route;
  uint64_t pass = 0;
  PageRange range;
  uint64_t digest = 0;  // Of the sender's sums.
  uint64_t step = 0;
  // The sender has only zeros there. From the tenth level on such a range has any length, and no digest.
  bool unused = false;
};

struct CopySums {
  Route route;
  uint64_t pass = 0;
  PageRange range;
  std::vector<uint64_t> sums;  // Empty if they match the digest.
  uint64_t step = 0;
  // In place of sums, for an unused range: so many of its last pages may not be zeros here.
  uint32_t unsure = 0;
};

struct CopyPages {
  Route route;
  uint64_t pass = 0;
  uint64_t step = 0;
  Bytes changes;
  CheckpointNumber as_of = 0;  // The pages are at least as new as this.
};

// Every page has been compared or sent, and none is newer than `whole_at`.
struct CopyEnd {
  Route route;
  uint64_t pass = 0;
  CheckpointNumber whole_at = 0;
};

inline constexpr uint64_t kCopyBeginStep = 0;
inline constexpr uint64_t kCopyEndStep = UINT64_MAX;

struct CopyDone {
  Route route;
  uint64_t pass = 0;
  uint64_t step = 0;
  uint32_t shelf_pages = 0;        // That its state image has.
  std::optional<Duration> stored;  // As in Appended.
};

// Mending a damaged replica in place. A page is named by its sum, so these belong to no generation.

struct PagesWanted {
  VmId vm;
  Space space = Space::memory;
  std::vector<uint32_t> pages;  // In order.
  std::vector<uint64_t> sums;   // One for each. It is kLostSum if the index is damaged.
  Position applied;             // What the asker's images hold.
  LogShape log;
  std::vector<Position> holes;  // Checkpoints that it wants, before it asks for any page.
};

// Those that the sender can read, each as near to its sum as the sender's log brings it.
struct PagesFound {
  VmId vm;
  Bytes changes;
  // The others, each as it was at some committed checkpoint from `first` to `last`.
  Bytes dated;
  Position first;
  Position last;
  std::vector<Checkpoint> checkpoints;  // For the asker's holes.
};

// Finding a VM, and reaching it through another host.

struct Where {
  std::string name;
  Revision known = 0;  // Of the sender's record. Only a later one is worth an answer.
};

struct Announce {
  VmRecord record;
};

struct Submit {
  uint64_t call = 0;
  Submission submission;
  Generation generation;                  // Which the sender's record says that the receiver holds.
  bool tells_age = false;                 // The sender answers an AskAge.
  std::optional<uint64_t> reply_at_hand;  // The digest of the submission's, with `call` as its seed.
  uint64_t last_question = 0;             // Of the AskAges that the sender has had from the receiver.
};

// No host sees how long a link has held a Submit. So the receiver of one with an idempotency key asks, unless
// its last question is recent (node/link_times.h).
struct AskAge {
  uint64_t call = 0;
  uint64_t question = 0;
};

struct Age {
  uint64_t question = 0;
  std::optional<Duration> held_for;  // As in Idempotency. Nothing if the sender has given the call up.
};

struct Submitted {
  uint64_t call = 0;
  std::variant<std::string, Error> answer;
  std::string name;         // The VM's, which chooses the flow.
  bool is_at_hand = false;  // The reply is the one that the Submit named, and is left out.
};

// In place of a repeated Submit.
struct Remind {
  uint64_t call = 0;
  std::string name;
  uint32_t tries = 0;  // How often the Submit has been sent.
};

// Answers a Remind of a call that this host does not have.
struct Missing {
  uint64_t call = 0;
  uint32_t tries = 0;
  std::string name;  // As in Submitted.
};

// This host has dropped a Submit that it never gave to a primary.
struct Declined {
  uint64_t call = 0;
};

// To a host whose Submit waits: the VM is restarting, so the wait may be long.
struct Restarting {
  std::string name;
};

// A VM has been created. The receiver writes to the lease store too, and so notices if that goes back to
// before.
struct Witness {};

struct Survey {
  uint64_t call = 0;
  std::string only_vm;  // Empty for all.
  HostId asker;
  std::vector<HostId> others;  // The receiver asks these too, and passes their answers on.
  bool when_held = false;      // Answer only once the replicas hold still for a rebuild.
  std::string unknown;         // The fields of later versions, which a relay passes on.
};

struct Surveyed {
  uint64_t call = 0;
  HostReport report;
  HostId asker;
  HostId host;        // Whose report it is.
  Bytes as_received;  // What a relay sends on, so that the report keeps the fields of later versions.
};

// A call to the lease store, for the receiver to make. See store_detour.h.
struct StoreCall {
  uint64_t number = 0;
  uint64_t cluster = 0;
  std::string key;
  std::optional<std::string> value;  // Without one it is a read.
  Revision expected = 0;
  std::vector<Entry> conditions;
};

struct StoreAnswer {  // An error gets none.
  uint64_t number = 0;
  bool done = false;
  Entry now;
};

using Message = std::variant<Heartbeat, HeartbeatAnswer, DataProbe, DataEcho, Ask, AskAnswer, Fence, Promise,
                             Refusal, Fetch, Prepare, Prepared, Handover, Append, Appended, Rejected,
                             CopyBegin, CopyCompare, CopySums, CopyPages, CopyEnd, CopyDone, Where, Announce,
                             Submit, Submitted, Survey, Surveyed, Beat, Restarting, Witness, Remind, Missing,
                             Declined, PagesWanted, PagesFound, Sounding, CallReport, CallReportTaken,
                             BackupOrders, BackupReports, AskAge, Age, StoreCall, StoreAnswer,
                             network::Announcement, network::Attachment, network::Inbound, network::Outbound>;

}  // namespace keel
