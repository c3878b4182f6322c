#include "backup/sender.h"

namespace keel::backup {
namespace {

// Objects with pages are large. So few of them leave most of the threads and bytes to the other VMs' batches.
constexpr size_t kMostWithPages = 4;
constexpr size_t kMostUnderWay = 128 * MiB;
constexpr Duration kSavedUp = 500ms;  // How much unused rate of reading is kept.

}  // namespace

void Sender::see(const Look& look) {
  time_ms_ = look.time_ms;
  for (const auto& [vm, previous, checkpoint] : look.applied)
    vms_.try_emplace(vm, world_, previous).first->second.applied(previous, checkpoint);
  decltype(vms_) seen;
  for (const Source& source : look.sources) {
    const auto vm = vms_.try_emplace(source.images.vm, world_, source.images.applying).first;
    vm->second.see(source, look.at, look.time_ms);
    seen.insert(vms_.extract(vm));
  }
  vms_ = std::move(seen);
  step();
  bound_backlogs();
}

void Sender::bound_backlogs() {
  std::vector<Backlog*> backlogs;
  size_t bytes = 0;
  for (auto& [id, vm] : vms_) bytes += backlogs.emplace_back(&vm.backlog())->bytes();
  while (bytes > world_.most_backlog_bytes) {
    Backlog* largest = std::ranges::max(backlogs, {}, &Backlog::bytes);
    bytes -= largest->bytes();
    largest->fold();
  }
}

void Sender::on(const BackupOrders& orders) {
  for (const BackupOrder& order : orders.orders) {
    if (const auto vm = vms_.find(order.vm); vm != vms_.end()) vm->second.on(order);
  }
  step();
}

void Sender::step() {
  const Time now = world_.now();
  std::vector<VmSender*> in_turn;
  size_t under_way = 0;
  size_t with_pages = 0;
  uint64_t read = 0;
  for (auto& [id, vm] : vms_) {
    in_turn.push_back(&vm);
    under_way += vm.bytes_under_way();
    with_pages += vm.has_pages_under_way() ? 1 : 0;
    read += vm.take_bytes_read();
    sent_bytes_ += vm.take_bytes_sent();
  }
  next_read_at_ =
      std::max(next_read_at_, now - kSavedUp) + Duration(Duration(1s) * read / world_.read_bytes_per_s);
  std::ranges::sort(in_turn, {}, &VmSender::urgency);
  for (VmSender* vm : in_turn) {
    under_way -= vm->bytes_under_way();
    with_pages -= vm->has_pages_under_way() ? 1 : 0;
    vm->step(under_way < kMostUnderWay, with_pages < kMostWithPages && now >= next_read_at_);
    under_way += vm->bytes_under_way();
    with_pages += vm->has_pages_under_way() ? 1 : 0;
  }
}

std::map<HostId, BackupReports> Sender::reports() const {
  std::map<HostId, BackupReports> all;
  for (const auto& [id, vm] : vms_) {
    if (vm.source().usable()) all[vm.source().holder].reports.emplace_back(vm.report()).time_ms = time_ms_;
  }
  return all;
}

}  // namespace keel::backup
