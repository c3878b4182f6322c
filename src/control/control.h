// A host's part in managing the cluster: it registers the host, stands for election as the controller,
// and carries out operators' commands. Like the Node it has no I/O of its own. docs/operations/placement.md
// has the rules.
#pragma once

#include <memory>

#include "control/import_review.h"
#include "control/lift.h"
#include "control/lost_hosts.h"

namespace keel {

struct PlacementRequest {
  std::string name;
  ImageSizes sizes;
  // For a VM that is to grow by `sizes`: the hosts that it has, the primary first. They are also the answer.
  std::vector<HostId> grows_on;
  std::string prefer_site;
};

using Placement = std::vector<HostId>;  // Three hosts that are far enough apart, the primary first.

struct ControlConfig {
  HostRecord self;                 // Its mode is ignored: the store's is kept.
  Duration repair_after = 30s;     // A host that is away for less only catches up.
  bool stand_ins = true;           // VMs are given spare hosts.
  Duration rebalance_after = 60s;  // How long the cluster must have been calm.
  Duration keep_tombstones = 1h;   // Far longer than any write to the lease store is on its way.
  // Calls `place_here` on another host, and answers within a few seconds. Errc::unavailable and
  // Errc::unknown are tried again.
  std::function<void(const HostRecord& controller, const PlacementRequest&, Callback<Placement>)>
      ask_controller;
  Knock knock;
};

// Asked between reading a record and swapping it, so that a command whose caller has left undoes no later
// one.
using Wanted = std::function<Result<>()>;
inline Result<> always_wanted() { return {}; }

// What still keeps a drain from being finished.
struct DrainProgress {
  bool finished = false;
  size_t primaries = 0;
  size_t replicas = 0;
  std::vector<std::string> stuck;  // A sentence for each VM that cannot leave at present.
};

// On the Node's thread, which it must not outlive. Callbacks may run before the call returns, and
// destroying it drops those still pending. Every operation is safe to repeat, and only `place` needs a
// controller. Refusals are Errc::conflict, or Errc::busy for want of room, with the reason as their message.
class Control {
 public:
  Control(ControlConfig config, Node& node, Ports ports);
  ~Control();

  void tick();  // Every timing::kTick.

  bool registered() const;             // This host's record is in the store.
  bool leading() const;                // This host is the controller.
  size_t unexplained_vms() const;      // As the controller last counted them; 0 on any other host.
  size_t vms_with_hosts_down() const;  // Likewise.
  void find_controller(Callback<HostId> done);

  // Chooses a new VM's hosts, and holds room on them until Node::create has run on the first.
  void place(const PlacementRequest& request, const Callback<Placement>& done);
  // The same, for a request from another host. Errc::unavailable unless this host is the controller.
  void place_here(const PlacementRequest& request, Callback<Placement> done);

  // Starts a move, by default to the least busy current backup. The destination is the record's
  // `goal.primary`, or its holder if the VM is already there. The move is over when `goal.primary` is
  // empty, and succeeded if the holder is then the destination.
  void move(const std::string& vm, const std::optional<HostId>& to, const Callback<VmRecord>& done,
            const Wanted& wanted = always_wanted);
  void cancel_move(const std::string& vm, Callback<VmRecord> done, const Wanted& wanted = always_wanted);
  // An empty `site` ends the preference. The controller makes the move, even if an operator has moved the VM.
  void prefer_site(const std::string& vm, const std::string& site, const Callback<VmRecord>& done,
                   const Wanted& wanted = always_wanted, std::vector<Entry> conditions = {});

  void review_import(ReviewRequest request, Callback<Reviewed> done);  // See import_review.h.

  void cordon(const HostId& host, const Callback<HostRecord>& done, const Wanted& wanted = always_wanted);
  void uncordon(const HostId& host, const Callback<HostRecord>& done,
                const Wanted& wanted = always_wanted);  // Also ends a drain.
  // Marks the host and asks all its primaries to hand over, without waiting for them. Follow it until
  // it is finished; the controller finishes it in any case.
  void drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done,
             const Wanted& wanted = always_wanted);
  // The same for a host that is marked already. Refuses if another command has ended the drain.
  void follow_drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done);
  // Refuses if stopping all these hosts now would leave any VM without a current majority.
  void ok_to_stop(const std::vector<HostId>& hosts, const Callback<>& done);
  // Deletes the record of a host that no VM uses.
  void remove_host(const HostId& host, const Callback<>& done, const Wanted& wanted = always_wanted);
  LostHosts& lost_hosts();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keel
