// What the parts of one Node share.
#pragma once

#include <algorithm>

#include "protocol/config.h"
#include "protocol/flow/convoy.h"
#include "protocol/flow/copy_budget.h"
#include "protocol/flow/path.h"
#include "protocol/lease/vigour.h"
#include "protocol/left_calls.h"
#include "protocol/peers.h"
#include "protocol/ports/ports.h"
#include "protocol/records/directory.h"
#include "protocol/timing.h"
#include "protocol/usage/activity.h"

namespace keel {

struct Context {
  Context(NodeConfig node_config, Ports node_ports)
      : config(std::move(node_config)),
        ports(node_ports),
        leases(ports, config.self, peers),
        directory(leases, ports.network),
        copies(config.copy_bytes_per_s),
        convoy(ports.clock) {}

  const HostId& self() const { return config.self; }
  Time now() const { return ports.clock.now(); }
  ClockReading read_clock() const;
  Version level() const { return std::max(own_versions().oldest, leases.seal() ? leases.seal()->level : 0); }
  void send(const HostId& to, Message message) const;
  void announce(const network::Announcement& announcement) const;
  // A full disk delays writes too, and is reported as such.
  bool disk_stalled() const {
    return disk_probed_since && now() - *disk_probed_since > timing::kDiskStalled &&
           ports.store.free_bytes() >= kLeastFreeDisk;
  }
  // The whole fleet's claims are then on their way to the lease store, and all that can wait does so.
  bool claims_come_first() const { return now() - many_lost_at < timing::kLongestLease - timing::kStall; }
  Evidence evidence() const {
    return {life, disk, ports.store.position(), {suspects.begin(), suspects.end()}};
  }
  void note(EventKind kind, std::string detail) const {
    ports.observer.event({.kind = kind, .detail = std::move(detail)});
  }

  NodeConfig config;
  Ports ports;
  Life life;  // 0 until the first has begun.
  DiskId disk;
  std::set<VmId> suspects;
  std::optional<Time> earlier_grants_end;  // Those of earlier lives, if the evidence shows that.
  bool was_lost = false;                   // VMs may have gone on without commits that this disk holds.
  bool lost_records = false;  // Its start found damage that may have taken all trace of a replica.
  std::string trouble;        // While not empty, this host's replicas answer nothing.
  bool leaving = false;
  Time many_lost_at = kLongAgo;  // When several hosts last fell silent together.
  Time next_handover = kLongAgo;
  Vigour vigour;                           // As of the last tick.
  Time next_relief = kLongAgo;             // The next hand-over for being starved.
  Time next_move_to_pages = kLongAgo;      // Of an inbox that an older release kept in the journal.
  std::map<std::string, Time> next_retry;  // Of any VM's call, at each outlet.
  Time runner_failed_at = kLongAgo;        // When it last could not run a guest, unless one has run since.
  std::optional<Time> disk_probed_since;   // A write that tests the disk has been unfinished since then.
  std::map<std::string, Time> outlet_heard_at;  // When each last answered any of this host's streams.
  LoneCommits lone_commits;                     // For this host's record in the lease store.
  std::function<void()> on_lone_commit = [] {};
  size_t bulk_flows = 0;  // Logs of which much is on its way to a backup. They share this host's link.
  Peers peers;
  GuardedStore leases;
  Directory directory;
  std::map<HostId, flow::Path> paths;
  flow::CopyBudget copies;
  Convoy convoy;
  std::map<VmId, Activity> activities;  // Each lasts as long as the VM's replica, so a move keeps it.
  LeftCalls left_calls{*this};
  // As Node::submit. `done` may run before it returns.
  std::function<void(Submission, Callback<std::string> done, std::function<bool()> caller_has_left)> submit;
  // Asks a VM's holder about it. Nothing if none answers soon.
  std::function<void(const std::string& vm, std::function<void(std::optional<VmStatus>)> done)> ask_about;
};

}  // namespace keel
