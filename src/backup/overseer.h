// A holder's part in its VMs' backups: it says which other host sends each, and judges the lag. So a VM that
// nobody sends shows as behind. Two senders at once only waste some work, so nothing here has to be certain.
//
// The other hosts follow its orders here too, so that the lag goes on from where it was after a failover.
#pragma once

#include "backup/world.h"

namespace keel::backup {

class Overseer {
 public:
  static constexpr Duration kRound = 1s;  // Between orders, and between reports.

  explicit Overseer(const World& world) : world_(world) {}

  void see(const Look& look);
  void on(const BackupOrders& orders);
  void on(const HostId& from, const BackupReports& reports);
  void replace_base(VmId vm, uint64_t base);

  struct Round {
    std::map<HostId, BackupOrders> orders;
    std::map<VmId, BackupStatus> statuses;
  };
  Round oversee(const std::vector<VmStatus>& held);

 private:
  struct Heard {
    Time at;
    BackupReport report;
  };

  struct Vm {
    Position position;  // Of this host's replica.
    Revision revision = 0;
    BackupOrder order;
    int64_t complete_ms = 0;  // The store has all that had been committed by then.
    int64_t first_seen_ms = 0;
    Time sender_fit_at = kLongAgo;
    std::map<HostId, Heard> heard;

    bool is_complete() const;
    bool can_go_on(const HostId& host) const;  // With no new base.
  };

  void choose_sender(Vm& vm, const VmStatus& status) const;
  BackupStatus status_of(const Vm& vm) const;

  const World& world_;
  std::map<VmId, Vm> vms_;
  int64_t time_ms_ = 0;
};

}  // namespace keel::backup
