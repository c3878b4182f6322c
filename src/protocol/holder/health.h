// A holder's one account of its own health and of each backup's. All that succession.h decides rests on this.
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "protocol/lease/vigour.h"
#include "protocol/records/record.h"
#include "protocol/wire/status.h"

namespace keel {

struct Context;
class Group;
class Primary;
class Replica;

// What a host says of itself in answer to heartbeats. It names outlets only while it is asked to.
struct Reach {
  bool has_lease_store = false;
  std::span<const std::string> outlets;

  bool reaches(const std::string& outlet) const { return std::ranges::count(outlets, outlet) > 0; }
};

struct BackupHealth {
  HostId host;
  bool wanted = false;  // By the VM's goal.
  bool able = false;    // Its disk is prompt, and it is not leaving.
  bool fresh = false;   // It has just said that it has processors to spare, and memory for this VM.
  Reach services;

  ReplicaState state = ReplicaState::unreachable;
  bool promised = false;  // The member's own replica has, and not a new one on its host.
  // It is heard, and was whole when it last answered. On a bad link `state` is no guide, as answers are late.
  bool could_claim = false;
  Duration write_delay{};  // How long it takes over what it is sent.

  Duration delay{};  // Of the link to it, at present and over the last half second.
  Duration usual_delay{};
  // What it says of the other backup, if it has been asked.
  bool hears_other = false;
  std::optional<Duration> delay_to_other;
};

struct OutletHealth {
  std::string name;
  bool held_up = false;  // The VM's output waits for it.
  bool answers = false;  // It has lately answered some VM of this host.
};

struct OwnHealth {
  bool out_of_service = false;  // This host, or its replica.
  bool cannot_run = false;
  bool unwanted = false;  // It is leaving, or the goal has no place for it.
  Vigour::Level vigour = Vigour::Level::fresh;
  Reach services;
  boost::container::small_vector<OutletHealth, 2> outlets;  // The VM's, or in a takeover all.
  bool members_need_change = false;

  ReplicaState state = ReplicaState::unreachable;
  bool disk_plainly_slower = false;
  Duration write_delay{};
  Duration write_wait{};    // Of its replica's oldest unfinished write.
  bool reads_hang = false;  // A takeover waits for nothing else, and has run out of patience.

  Duration commit_wait{};  // Of the oldest checkpoint that is not committed.
  bool output_lately_late = false;
  size_t bulk_flows = 0;  // See Context.
};

// It points into the Context, and so is good only until the next message.
struct Health {
  VmId vm;
  OwnHealth own;
  boost::container::small_vector<BackupHealth, kReplicas>
      backups;  // In the record's order, from the holder on.
};

// `primary` is null during a takeover. The caller fills in `reads_hang` and `output_lately_late`.
Health take_stock(Context& context, const Replica& local, const Group& group, const Primary* primary);

}  // namespace keel
