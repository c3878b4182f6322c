// A VM's record in the lease store. It changes only by compare-and-swap.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/changes.h"
#include "base/ids.h"
#include "base/result.h"
#include "protocol/network/rules.h"
#include "protocol/ports/lease_store.h"

namespace keel {

inline constexpr size_t kReplicas = 3;
inline constexpr size_t kMostBuried = 16;

struct Member {
  HostId host;
  ReplicaId replica;
  // The holder does not count this one, so the other two hold every commit. At most one member is out.
  bool out = false;

  bool operator==(const Member&) const = default;
};

// A host that could take the place of the goal's host `seat`: it has room, and is far enough from the other
// two (control/sites.h).
struct Spare {
  HostId seat;
  HostId host;

  bool operator==(const Spare&) const = default;
};

using Labels = std::map<std::string, std::string>;
// The API shows a VM's mark in a rollout as this label, and `keel apply` of 0.4.0 stored it as one. It does
// not count towards the limit.
inline constexpr const char* kRolloutLabel = "keel.rollout";
Result<> check_labels(const Labels& labels);

// How the event and the reason of a VM begin that is halted for Goal::fault.
inline constexpr std::string_view kFaultInState = "Keel met a fault in its state";

// What operators and the controller want. The holder works towards it, so no operation depends on the
// host that asked for it staying alive.
struct Goal {
  std::vector<HostId> hosts;  // Where the three replicas belong.
  // A planned move, to one of `hosts`. Any claim clears it. While it names a host that is not a member,
  // the members do not change, so restoring `hosts` and clearing this cancels the move.
  std::optional<HostId> primary;
  bool run = true;       // False suspends the guest; its state is kept.
  bool deleted = false;  // The record stays as a tombstone: a missing record never deletes data.
  // The holder must leave before `primary` can take over, so this host is to hold the VM meanwhile. Its claim
  // is the one that keeps the move.
  std::optional<HostId> stopover;
  std::vector<Spare> spares;      // Chosen ahead by the controller, so that the holder never waits for it.
  std::optional<Spare> stand_in;  // The one that the holder has called in.
  Labels labels;                  // Only for operators to choose VMs by.
  std::string prefer_site;        // Where the controller keeps the primary while it can. Empty for anywhere.
  std::string replaced_by;  // The copy that has taken its place for good, so that it takes no more requests.
  // A primary met this fault in the VM's state, so no host runs it. Only a claim sets this, and a start
  // clears it.
  std::string fault;
  // The VMs whose place this copy has taken. Their own hosts may never have heard, so its replicas store
  // this.
  std::vector<VmId> originals;
  network::Rules network;  // None before the ninth level. Its replicas store these too.

  // Spares suit only the hosts that they were chosen for, so this drops them if the hosts differ.
  void set_hosts(std::vector<HostId> wanted);
  void set_running(bool wanted);  // As an operator's start or stop does.
  void keep_stand_in();           // It replaces the host that it stands in for.
  void add_originals(const std::vector<VmId>& more);

  bool operator==(const Goal&) const = default;
};

struct VmRecord {
  std::string name;
  VmId id;
  ImageSizes sizes;  // They can grow. A guest keeps those that it was loaded with (releases/guest_sizes.h).
  Generation generation;
  HostId holder;
  Life holder_life;             // Tells a claimant its own claim from that of its earlier life.
  std::vector<Member> members;  // Three, or one until a creation or a forced recovery has made more.
  Goal goal;
  uint64_t fingerprint = 0;  // Of the request that created the VM, so that a retry can be recognised.
  // The generation of the latest forced recovery. A replica that has promised less, and is no member, holds
  // a history that was given up.
  Generation forced;
  Generation doubted;  // Of the latest one whose survivor may have been on a fork (salvage.h).
  // Deleted VMs that had this name, the latest last. A host that was away needs this to let go of their
  // replicas.
  std::vector<VmId> buried;
  uint64_t roster = 0;    // Rises whenever other replicas become members.
  Revision revision = 0;  // The store's revision of this value; not itself stored.
  std::string unknown;  // The fields of later versions, the goal's and the members' included (stored_json.h).
  // An earlier VM of this name may have taken requests, so a request must say which VM it is for.
  bool name_reused = false;
  // The latest of its hosts' LoneCommits when the members last changed. No takeover reads those of a host
  // that has left.
  Position committed;

  const Member* member_on(const HostId& host) const;
  bool has_member(const HostId& host, ReplicaId replica) const;
  bool stand_in_has_seat_of(const HostId& host) const;
  bool shows_deleted(VmId vm) const;
  bool has_used_name() const;  // This VM or an earlier one may have taken requests.
  // Whether it is known to be later than another record of its name. Generations order the records of one VM
  // only: a VM that was discarded, or that a cut-off host kept through a rebuild, can have any.
  bool follows(const VmRecord& other) const;
  std::vector<VmId> buried_after_it() const;  // For the record that takes this tombstone's place.
  // Every host with a part in the VM: the members, the holder, the goal's hosts and a stand-in.
  std::vector<HostId> hosts() const;
  bool involves(const HostId& host) const;
  void raise_roster();
  // What a claim swaps it for: the generation after both its own and `known`.
  VmRecord claimed_by(const HostId& host, Life life, Generation known) const;
  bool operator==(const VmRecord&) const = default;
};

inline constexpr std::string_view kVmKeyPrefix = "/keel/vms/";
std::string host_list(const std::vector<Member>& members);  // Such as "a,b,c".
std::string vm_key(std::string_view name);
// The name of the VM's stream at the external service.
std::string stream_name(VmId id);

std::string encode_record(const VmRecord& record);
Result<VmRecord> decode_record(const Entry& entry);
Result<VmRecord> parse_record(std::string_view text, Revision revision);  // One that came in a message.

// At least the generation of every tombstone that has been swept away. A VM without one starts above it.
inline constexpr const char* kFloorKey = "/keel/generation-floor";
std::string encode_floor(Generation floor);
Result<Generation> decode_floor(const Entry& entry);

}  // namespace keel
