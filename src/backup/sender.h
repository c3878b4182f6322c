// Sends the backups that this host has been asked to, within bounds on its memory and its reading.
#pragma once

#include "backup/vm_sender.h"

namespace keel::backup {

class Sender {
 public:
  explicit Sender(const World& world) : world_(world) {}

  void see(const Look& look);
  void on(const BackupOrders& orders);
  void step();  // After each job.

  std::map<HostId, BackupReports> reports() const;  // By holder.
  bool has_begun(VmId vm) const { return vms_.contains(vm) && vms_.at(vm).has_begun(); }
  int64_t latest_ms(VmId vm) const { return vms_.contains(vm) ? vms_.at(vm).latest_ms(world_.now()) : 0; }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  void bound_backlogs();

  const World& world_;
  std::map<VmId, VmSender> vms_;
  int64_t time_ms_ = 0;  // Of the latest look.
  Time next_read_at_ = kLongAgo;
  uint64_t sent_bytes_ = 0;
};

}  // namespace keel::backup
