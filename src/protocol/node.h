// One host's part in the protocol. It has no clock, socket or file of its own (ports/ports.h).
#pragma once

#include <map>
#include <memory>

#include "protocol/calls/call_list.h"
#include "protocol/config.h"
#include "protocol/devices/debts.h"
#include "protocol/network/connection_list.h"
#include "protocol/ports/ports.h"
#include "protocol/releases/releases.h"
#include "protocol/releases/unnamed_restarts.h"
#include "protocol/state/state.h"
#include "protocol/usage/activity.h"

namespace keel {

struct ConsoleCursor;
struct ConsoleEnd;
struct ConsoleQuery;
struct ConsoleText;
struct CopyVerdict;

struct NewVm {
  std::string name;
  ImageSizes sizes;
  std::vector<HostId> hosts;  // Three, this host among them.
  Bytes image;                // Changes that turn images of zeros into the loaded program.
  std::vector<Bytes> disk;    // More, which set whole blocks. Each is small enough for the core thread.
  uint64_t fingerprint = 0;
  // For a VM that is to be imported, and has no `image`: the generation that cut the export. The inbox's
  // tickets come from generations, so the copy's must be later.
  std::optional<Generation> import_after;
  Program program;  // This and the next are as in NewProgram.
  Duration up_after{};
  // The highest generation that a host remembers under this name, whose record the store may have lost. That
  // host would take a VM with a lower one for out of date.
  Generation remembered;
  Labels labels;
  std::string prefer_site;
  Duration start_within = kDefaultStartWithin;
  Bytes executable;
  std::string delete_mark;        // The name's, as the create first read it (records/names.h).
  std::vector<Entry> conditions;  // As in Node::change_goal.
  uint32_t concurrency = 0;       // 0 for the default.
  network::Rules network;         // With no address: that needs the VM's id (control/addresses.h).
  bool stopped = false;

  // Makes `recorded`: the image, and then the changes that record the program. Node::create sees to this, but
  // copying a large image on the core thread would cost the host's VMs their leases.
  void record_program();
  Bytes recorded;
};

struct Answer {
  std::string reply;
  HostId primary;  // Where the client could have gone directly.
};

// Callbacks given to a Node may run before the call returns. Destroying it drops those still pending.
class Node {
 public:
  Node(NodeConfig config, Ports ports, Recovered recovered);
  ~Node();

  // From the world.
  void tick();  // Every timing::kTick.
  void receive(const HostId& from, Message message);
  void disk_failed(const std::string& why);
  void replica_damaged(VmId vm, const std::string& why);  // It is repaired from its holder.

  // On any host.
  // For tests of the move of an inbox that an older release kept in the journal.
  void defer_moves_to_pages(Time until);
  // Gets the guest's committed reply, following the VM through moves and failovers. Safe to repeat.
  // Once its caller has left, it is not tried again.
  void submit(Submission submission, Callback<Answer> done, std::function<bool()> caller_has_left = {});
  void read_record(const std::string& name, Callback<VmRecord> done);  // From the lease store.
  // Swaps in the goal that `change` gives, and tells the VM's hosts. `change` runs again after a conflict.
  // An unchanged goal writes nothing and only tells them, which is how to repeat a lost announcement.
  // With `fences` it is written all the same, so that no earlier change that timed out can land after it.
  // It fails as busy unless the `conditions` hold in the swap itself (LeaseStore::swap_if). There may be one.
  void change_goal(const std::string& name, std::function<Result<Goal>(const VmRecord&)> change,
                   Callback<VmRecord> done, bool fences = false, std::vector<Entry> conditions = {});
  // On the holder: change_goal for a delete, once the VM is at rest with no output pending
  // (holder/deletion.h).
  void delete_settled(const std::string& name, std::function<Result<Goal>(const VmRecord&)> change,
                      Callback<VmRecord> done, std::vector<Entry> conditions = {});
  // Reports from those of `hosts` that answer within `wait`. With `when_held`, a host answers only once it
  // holds still for a rebuild.
  void survey(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait,
              std::function<void(std::map<HostId, HostReport>)> done, bool when_held = false);
  // The same, but a host that is slow to answer is also asked through others.
  void survey_with_detours(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait,
                           std::function<void(std::map<HostId, HostReport>)> done);
  // The same, of hosts that this one may not reach. Each is asked through the host that it maps to.
  void survey_through(const std::map<HostId, HostId>& relays, Duration wait,
                      std::function<void(std::map<HostId, HostReport>)> done);
  // Succeeds once the deleted VM can commit and send nothing more (node/burials.h).
  void await_burial(const VmRecord& tombstone, Callback<> done);
  // The newest record that this host has seen, if any. For when the lease store is down.
  const VmRecord* known_record(const std::string& name) const;
  // The lease store, less the VMs' records of one that has gone back (guarded_store.h).
  LeaseStore& leases();
  void read_through(const HostId& host, std::string key, Callback<Entry> done);  // See store_detour.h.
  void check_lease_store(Callback<> done);  // Succeeds if it is in service.
  bool lease_store_is_old() const;          // As of the last check.
  bool awaits_lift() const;                 // Likewise.
  Era era() const;

  // About this host.
  HostReport report(const std::string& only_vm = {}) const;
  std::vector<ImageProgress> image_progress() const;
  std::vector<Sighting> sightings(const Submission& submission) const;  // From when it was the VM's primary.
  std::optional<VmMeasures> measure(VmId vm);                           // Nothing unless it is that now.
  std::vector<ConsoleEnd> console_ends() const;
  void note_console_filed(VmId vm, const ConsoleCursor& cursor);  // See Console::note_filed.
  // Makes this host the first holder. `done` runs once the record exists; the VM runs when it has three
  // members, which needs nothing more from the caller.
  void create(NewVm vm, Callback<VmRecord> done);
  // Goes on from this host's replica alone, giving up what only the others have. See salvage.h.
  void force(const VmRecord& seen, Callback<VmRecord> done, bool holder_is_stuck = false);
  // Hands each primary to a current backup, where there is one, and takes no more unless no other host can.
  void leave();
  // Votes no more, and leaves evidence of a clean stop in the lease store.
  void stop();
  bool stopped() const;
  // 0 while another daemon may be this host. It then rises whenever the lease store may have forgotten the
  // host.
  uint64_t introductions() const;
  // Not empty once another daemon is this host.
  const std::string& reason_to_exit() const;

  // On the VM's holder; Errc::unavailable elsewhere. Each answers from committed state, and so
  // never answers if this host loses the VM first.
  void trace(const Submission& submission, Callback<Fate> done);
  void read_console(const std::string& name, const ConsoleQuery& query, Callback<ConsoleText> done);
  void list_clients(const std::string& name, const std::string& after, Callback<ClientPage> done);
  void assign_client(const std::string& name, const std::string& client, const std::string& owner,
                     Callback<> done);
  void forget_client(const std::string& name, const std::string& client, Callback<> done);
  void settle_old_names(const std::string& name, Callback<> done);
  void list_requests(const std::string& name, Callback<std::vector<OpenRequest>> done);
  void abandon_requests(const std::string& name, const RequestFilter& filter, Callback<size_t> done);
  void mark_for_rollout(const std::string& name, uint64_t revision, const std::optional<std::string>& base,
                        Callback<> done);
  void set_concurrency(const std::string& name, uint32_t concurrency, Callback<> done);
  // Replaces the guest's memory with a new program's, once that is up. The disk, stream and inbox stay.
  // Safe to repeat.
  Result<Releases> releases(VmId vm) const;
  bool knows_restart(VmId vm, uint64_t id) const;  // As the VM's primary: it is past, or under way.
  Result<uint64_t> early_releases(VmId vm) const;
  Result<UnnamedRestarts> unnamed_restarts(VmId vm) const;
  void snapshot_disk(VmId vm, Callback<std::shared_ptr<const DiskSnapshot>> done);
  void restart(VmId vm, RestartRequest request, Callback<> done);
  // These three are as in Primary.
  void copy_in(VmId vm, uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done);
  void declare(VmId vm, const Environment& seen, const Environment& wanted, Callback<> done);
  void owed_swaps(const std::string& name, const Acknowledgement& seen, Callback<DebtReport> done);
  void list_connections(const std::string& name, const Callback<network::ConnectionList>& done);
  void list_calls(const std::string& name, Callback<CallList> done);  // Those that are open or in doubt.
  // The gateway keeps a request's key under its hostname.
  void trace_key(const std::string& name, const std::string& key, const std::vector<std::string>& hostnames,
                 Callback<KeyTrace> done);
  void resolve_call(const std::string& name, CallId id, Resolution resolution, const Callback<>& done);
  void give_up_call(const std::string& name, CallId id, Callback<GivenUp> done);
  // Raises the sizes in the VM's record. The guest gets them with its next program. Safe to repeat.
  void grow(const VmRecord& seen, ImageSizes sizes, Callback<VmRecord> done,
            std::vector<Entry> conditions = {});
  Result<ImageSizes> guest_sizes(VmId vm) const;
  // Nothing if the VM has not recorded it. It may not be committed yet.
  Result<std::optional<Program>> program(VmId vm) const;
  // Both are safe to repeat. Parts count from 1, and `events` come from `imported_events`.
  void import_part(VmId vm, uint64_t number, Bytes changes, Callback<> done);
  void end_import(VmId vm, uint64_t parts, std::vector<DeviceEvent> events, Callback<> done);
  // For a copy that is held (lineage/origin.h). `amendment` runs before this returns, if at all.
  void amend_import(VmId vm, const Amendment& amendment, Callback<> done);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keel
