// The hostnames that go into objects. A sender that is cut from the lease store has an old copy of them, so a
// holder whose copy is newer lends it each VM's part with every order.
#pragma once

#include "backup/object.h"

namespace keel::backup {

class HostnameCopies {
 public:
  void set_own(std::string edition, std::map<VmId, Hostnames> by_vm);
  void describe(VmId vm, Description& description) const;

  void on(const BackupOrders& orders);
  void on(const HostId& from, const BackupReports& reports);
  void add_to(BackupOrders& orders, const HostId& to) const;
  void add_to(BackupReports& reports) const;

 private:
  std::string edition_;
  std::map<VmId, Hostnames> own_;
  std::map<VmId, std::pair<std::string, Hostnames>> borrowed_;  // With their editions.
  std::map<HostId, std::string> editions_;
};

}  // namespace keel::backup
