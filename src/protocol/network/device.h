// A VM's network device, at its primary. It lets through only packets of the connections in its table, and
// holds all that leaves until its checkpoint has committed. So no peer ever sees a sequence number, or an
// acknowledgement, that a later holder's guest would not stand by.
#pragma once

#include <deque>

#include "protocol/network/connections.h"
#include "protocol/network/guest_notes.h"
#include "protocol/network/laps.h"
#include "protocol/network/names.h"
#include "protocol/network/selection.h"
#include "protocol/network/stand_ins.h"
#include "protocol/network/tunnels.h"

namespace keel::network {

class Device {
 public:
  // Without a quorum a guest goes on repeating itself. What is beyond this is dropped, and TCP sends it
  // again.
  static constexpr size_t kMostHeldBytes = 16 * MiB;
  // What each release counts besides its packets, so that there are never more than 2,048 of them.
  static constexpr size_t kReleaseCharge = 8 * KiB;
  static constexpr size_t kMostInvitations = 2 * Rations::kOpeningsAtOnce;

  static constexpr Duration kDelayedAfter = 500ms;  // See guest_notes::Delayed.
  static constexpr Duration kPartingLasts = 250ms;  // After its commit.

  // None of these may call the device, but for the actions and answers that they are given.
  struct Hooks {
    std::function<Time()> now;
    std::function<void(Bytes batch)> deliver;  // To the guest. It may drop what finds no room.
    std::function<void(const HostId& edge, Outbound)> send;
    std::function<void(Announcement)> announce;
    // Runs the action once all that the log and the journal now have is committed.
    std::function<void(std::function<void()>)> after_commit;
    std::function<bool()> is_leased;
    std::function<bool(const HostId&)> is_up;
    Names::LookUp look_up;
    std::function<std::vector<HostId>()> hosts = [] { return std::vector<HostId>(); };
    std::function<Life(const HostId&)> life_of = [](const HostId&) { return Life{}; };
  };

  struct Holder {
    VmId vm;
    Generation generation;
    HostId host;
  };

  // If the journal is another VM's, as after a restore or an import, it ends every connection.
  Device(Journal& journal, Holder holder, Filter filter, Hooks hooks);

  // Resets the connections that it does not allow.
  void set_filter(Filter filter);
  void tick();
  // `tick` does this while there are rules. A VM that has none is not heard of.
  void announce_if_due();

  // Before the first of these and after the second, packets for the guest are dropped in silence.
  void guest_started();
  void guest_stopped() { is_running_ = false; }

  void on(const HostId& edge, const Attachment& attachment);
  void on(const HostId& edge, const Inbound& inbound);

  // Takes an epoch's batch, before its checkpoint is cut. Says whether the program may have written to a
  // connection in that epoch.
  bool take(const Bytes& batch);
  // Once that checkpoint has been cut, and no sooner: has its packets sent when it commits.
  void release();

  // Resets every connection, and counts it as unfinished. This is for a program that has ended, whose kernel
  // has left those that it could not see to, and for a guest that a forced recovery has set back.
  void end_connections();
  size_t open_connections() const { return connections_.size(); }
  const Traffic& traffic() const { return connections_.traffic(); }  // Since `clear_traffic`.
  // At a restart's SIGTERM. It is taken back if the guest's kernel says that the program had ended by then.
  void forget_unfinished() { connections_.excuse_unfinished(); }
  void clear_traffic() { connections_.clear_traffic(); }

  void check() const;  // Asserts its invariants, between steps.

  // For operators.
  ConnectionList list_connections() const { return connections_.list(hooks_.now()); }
  size_t held_bytes() const { return held_bytes_; }
  // These two are empty unless it was lately, so they last while a program keeps trying.
  std::string trouble() const;  // Why a dial or a look-up that the rules allow has failed here.
  std::string refusal() const;  // A dial that they do not allow, for which nothing waits.

 private:
  // Where packets leave: by a tunnel, or else at an edge, or else at this host.
  struct Exit {
    TunnelId tunnel;
    const HostId* edge = nullptr;
    bool is_detour = false;  // That edge is tried even if this host does not hear it.

    bool operator==(const Exit&) const = default;
  };

  struct Parcel {
    Exit exit;
    Selection packets;
  };

  struct Release {
    std::vector<std::pair<Exit, Bytes>> parcels;
    size_t bytes = 0;  // As `held_bytes_` counts them.
  };

  // The last rule has gone. Edges are told only once the resets have passed them.
  struct Parting {
    Rules rules;
    std::optional<Time> ends_at;
  };

  // A SYN that the guest has been given, and so may answer.
  struct Invitation {
    Exit exit;
    uint64_t serial = 0;
  };

  // device.cc
  void enforce_filter();
  bool allows(const Ends& ends, const Permit& permit) const;
  void reset(const Ends& ends);
  void announce();
  void count_lap(size_t bytes, Time now);
  void tell_guest_to_resume();
  void resume_if_owed(Time now);
  void give_up(const TunnelId& tunnel);
  void deliver();
  void finish_step();
  Selection* room_for(const TunnelId& tunnel, const HostId* edge, size_t bytes, bool is_detour = false);
  void hold(const Exit& exit, const tcp::Segment& segment);
  void send_committed();
  void send(const Exit& exit, Bytes packets);

  // device_inbound.cc
  bool lets_in(const Arrival& arrival, const Exit& from, Time now);
  void invite(const Ends& ends, const Exit& from);

  // device_outbound.cc
  bool take_segment(const Bytes& batch, std::string_view packet, const tcp::Segment& segment);
  Connection* dial(const Ends& ends, const tcp::Segment& segment);
  Connection* answer(const Ends& ends, const tcp::Segment& segment);
  const HostId* detour_for(Connection& connection, const tcp::Segment& segment);
  const TunnelId* tunnel_for(const Target& target) const;
  void refuse(const tcp::Segment& segment);
  Unfinished read_loss(const guest_notes::Lost& note);
  void take_drained();
  void take_lookup(const guest_notes::Lookup& note, std::string_view message, Time now);

  const Holder holder_;
  const Hooks hooks_;
  Filter filter_;
  Names names_;
  Connections connections_;
  Laps laps_;
  StandIns stand_ins_;
  Tunnels tunnels_;
  std::set<HostId> edges_;  // Those that packets have come from. None is removed, since others point here.
  std::map<const HostId*, Life> edges_in_use_;  // Other hosts by which packets have left, while they are up.
  std::map<Ends, Invitation> invitations_;
  std::deque<std::pair<Ends, uint64_t>> invited_;  // The oldest first, with their serials.
  uint64_t last_invitation_ = 0;

  Rations inbound_;
  Rations outbound_;
  Ration<1000, 2048> resets_;  // To peers that have no connection.
  Ration<10, 64> resumptions_;
  Ration<1000, 1000> lookups_;

  std::optional<Parting> parting_;
  bool owes_resumption_ = false;
  Time held_since_;  // With no commit, and no word of that to the guest.
  bool is_running_ = false;
  bool awaits_cut_ = false;  // Between `take` and `release`.
  uint64_t starts_ = 0;
  Time announced_at_ = kLongAgo;
  Selection for_guest_;
  std::vector<Parcel> uncut_;  // For the next `release`.
  size_t uncut_bytes_ = 0;
  std::deque<Release> committed_;  // These wait for a lease.
  size_t held_bytes_ = 0;          // With both.
  Complaint dial_trouble_;
  Complaint refusal_;
  Lifetime life_;
};

}  // namespace keel::network
