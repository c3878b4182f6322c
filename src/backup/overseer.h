// A holder's part in its VMs' backups: it says which other host sends each, and judges the lag. So a VM that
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

  explicit Overseer(const World& world) : world_(world) {}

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

  struct Vm {
    VmFolder folder;
    Revision revision = 0;
    BackupOrder order;
    Lag lag;
    Check check;
    std::optional<Time> first_offered_at;  // When any host was first fit to send.
    Time sender_fit_at = kLongAgo;
    std::map<HostId, Heard> heard;
    std::optional<int64_t> agreed_offset_ms;  // The time in the last order, less this host's monotonic time.

    void agree_on(int64_t time_ms, Time now);
    bool can_go_on(const HostId& host) const;  // With no new base.
  };

  void choose_sender(Vm& vm, const VmStatus& status) const;
  void check_store(Vm& vm, const std::string& object);
  int64_t agreed_time_ms(const Vm& vm, Time now) const;
  BackupStatus status_of(Vm& vm) const;

  const World& world_;
  std::map<VmId, Vm> vms_;
  std::optional<Time> looked_at_;
  int64_t time_ms_ = 0;  // Of that look.
  Lifetime lifetime_;
};

}  // namespace keel::backup
