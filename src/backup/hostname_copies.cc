#include "backup/hostname_copies.h"

namespace keel::backup {

using nlohmann::json;

void HostnameCopies::set_own(std::string edition, std::map<VmId, Hostnames> by_vm) {
  edition_ = std::move(edition);
  own_ = std::move(by_vm);
  std::erase_if(borrowed_, [this](const auto& each) { return each.second.first <= edition_; });
}

void HostnameCopies::describe(VmId vm, Description& description) const {
  if (const auto lent = borrowed_.find(vm); lent != borrowed_.end()) {
    description.edition += lent->second.first;
    description.hostnames = lent->second.second;
    return;
  }
  description.edition += edition_;
  if (own_.contains(vm)) description.hostnames = own_.at(vm);
}

void HostnameCopies::on(const BackupOrders& orders) {
  for (const BackupOrder& order : orders.orders) {
    borrowed_.erase(order.vm);
    if (!order.hostnames || order.hostnames->edition <= edition_) continue;
    const json lent = json::parse(order.hostnames->json, nullptr, /*allow_exceptions=*/false);
    if (lent.is_object()) borrowed_[order.vm] = {order.hostnames->edition, lent.get<Hostnames>()};
  }
}

void HostnameCopies::on(const HostId& from, const BackupReports& reports) {
  if (!reports.reports.empty()) editions_[from] = reports.reports.front().hostnames_edition;
}

void HostnameCopies::add_to(BackupOrders& orders, const HostId& to) const {
  const auto theirs = editions_.find(to);
  if (theirs == editions_.end() || theirs->second.empty() || theirs->second >= edition_) return;
  for (BackupOrder& order : orders.orders) {
    const json own = own_.contains(order.vm) ? own_.at(order.vm) : Hostnames();
    order.hostnames = {edition_, own.dump(-1, ' ', false, json::error_handler_t::replace)};
  }
}

void HostnameCopies::add_to(BackupReports& reports) const {
  for (BackupReport& report : reports.reports) report.hostnames_edition = edition_;
}

}  // namespace keel::backup
