// A holder's part in its VMs' backups: it says which host sends each, and judges the lag. So a VM that
// nobody sends shows as behind. Two senders at once only waste some work, so nothing here has to be certain.
//
// The other hosts follow its orders here too, so that the lag goes on from where it was after a failover.
#pragma once

#include "backup/lag.h"
#include "backup/world.h"
#include "base/lifetime.h"

namespace keel::backup {

class Overseer {
 public:
  static constexpr Duration kRound = 1s;  // Between orders, and between reports.

  // `saved` is what an earlier life gave to `save`, or empty. So the lags outlast a restart of every host.
  Overseer(const World& world, const std::string& saved, std::function<void(std::string)> save);

  void see(const Look& look);
  void on(const BackupOrders& orders);
  void on(const HostId& from, const BackupReports& reports);
  void replace_base(VmId vm, uint64_t wish);  // As in BackupOrder.

  struct Round {
    std::map<HostId, BackupOrders> orders;
    std::map<VmId, BackupStatus> statuses;
  };
  Round oversee(const std::vector<VmStatus>& held);

 private:
  struct Heard {
    int64_t clock_ms(Time now) const { return report.time_ms + (now - at) / 1ms; }

    Time at;
    BackupReport report;
  };

  // Whether this host finds a sender's objects in its own store. One host's share may not be mounted.
  struct Check {
    enum class State : uint8_t { passed, under_way, failed };

    State state = State::passed;
    std::pair<HostId, uint64_t> of;  // A sender and a base. The sender itself confirms what follows that.
    std::optional<Time> failing_since;
  };

  struct Clocks {
    int64_t agreed_ms = 0;  // These are as in BackupOrder.
    int64_t latest_ms = 0;
  };

  struct SavedLack {
    Position last;
    int64_t since_ms = 0;  // No monotonic clock outlasts a reboot.
  };

  struct Vm {
    VmFolder folder;
    Revision revision = 0;
    BackupOrder order;
    Lag lag;
    Check check;
    std::set<HostId> strays;               // Their last check failed.
    std::optional<Time> first_offered_at;  // When any host was first fit to send.
    Time sender_fit_at = kLongAgo;
    std::map<HostId, Heard> heard;
    std::optional<int64_t> agreed_offset_ms;  // The time in the last order, less this host's monotonic time.

    void note_time(Time now);                  // That of `order`.
    bool can_go_on(const HostId& host) const;  // With no new base.
  };

  std::vector<HostId> fittest(const Vm& vm, const VmStatus& status, const Clocks& clocks) const;
  void choose_sender(Vm& vm, const VmStatus& status) const;
  void check_store(Vm& vm, const std::string& object);
  Clocks read_clocks(const Vm& vm) const;
  bool is_ahead(const Vm& vm, const HostId& host, const Clocks& clocks) const;
  void save_lacks();
  BackupStatus status_of(Vm& vm) const;

  const World& world_;
  const std::function<void(std::string)> save_;
  std::map<VmId, SavedLack> recalled_;  // Until their replicas show.
  std::optional<std::map<VmId, Time>> saved_since_;
  std::map<VmId, Vm> vms_;
  std::optional<Time> looked_at_;
  int64_t time_ms_ = 0;  // Of that look.
  Lifetime lifetime_;
};

}  // namespace keel::backup
