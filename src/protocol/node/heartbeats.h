// Renews the leases of all this host's VMs, with one heartbeat to each peer, and grants those of others.
#pragma once

#include "protocol/node/lives.h"
#include "protocol/node/vm.h"

namespace keel {

using Vms = std::map<VmId, std::unique_ptr<Vm>>;

class Heartbeats {
 public:
  Heartbeats(Context& context, Vms& vms, Lives& lives) : context_(context), vms_(vms), lives_(lives) {}

  bool tick();  // Whether it was time to send them.
  void on(const HostId& from, const Heartbeat& heartbeat);
  void on(const HostId& from, const HeartbeatAnswer& answer);
  void on(const HostId& from, Sounding sounding);
  // Whether a request for a lease has taken much longer to come than those before it.
  bool held_up(const HostId& from, Life life, Time sent_at);
  std::vector<OutletReach> outlets() const;

 private:
  struct Pings {
    Time next = kLongAgo;
    Time answered = kLongAgo;
    std::optional<Time> unanswered_since;
    Time sent_at = kLongAgo;
    Duration took{};  // The last that was answered.
  };

  // The least by which this host's clock was ahead of a heartbeat's time as it came.
  struct Offset {
    Life life;
    Duration least{};
    Time noted_at;
  };

  struct Worst {
    Duration delay{};
    Time at = kLongAgo;
  };

  // Whether the message is from the newest life of its sender's host.
  bool compare_lives(const HostId& from, Life theirs, Life mine);
  static void extend_lease(Holder& holder);
  void time_links(const std::map<HostId, Heartbeat>& heartbeats, bool stalled);
  void check_siblings(const Replica& replica, std::map<HostId, Heartbeat>& heartbeats);
  OutletNames lost_outlets() const;
  uint64_t memory_to_offer() const;
  void check_outlets_of_the_ailing();
  void note_siblings(const Replica& replica, std::set<HostId>& siblings) const;
  void stay_in_touch(const HostId& sibling, std::map<HostId, Heartbeat>& heartbeats);
  void test_store();
  void sound(const HostId& host, bool eagerly);
  void ping(const std::string& outlet, bool asked);
  bool reaches(const std::string& outlet);
  Vm* find(VmId id) const;

  Context& context_;
  Vms& vms_;
  Lives& lives_;
  Time sent_at_ = kLongAgo;
  std::optional<Time> ticked_at_;
  Duration lateness_{};  // Of the recent ticks, on average.
  bool disk_prompt_ = true;
  std::map<std::string, Pings> pings_;  // By outlet.
  std::map<HostId, Time> checked_at_;   // When a holder last asked about each.
  std::map<HostId, Worst> worst_;       // The longest recent wait for each, while a holder was asking.
  std::map<HostId, Time> greeted_at_;
  std::map<HostId, OutletNames> http_outlets_;  // That each holder last named.
  std::map<HostId, OutletNames> lost_outlets_;  // Likewise.
  uint64_t guests_memory_ = 0;
  Time store_doubted_at_ = kLongAgo;      // When a holder last seemed about to need this host to claim.
  Time store_writable_until_ = kLongAgo;  // By the latest test of the lease store.
  Time next_store_test_ = kLongAgo;
  std::map<HostId, Offset> offsets_;
  Lifetime life_;
};

}  // namespace keel
