#include "backup/overseer.h"

namespace keel::backup {
namespace {

constexpr Duration kReportLasts = 5 * Overseer::kRound / 2;
// How long a sender may be unfit before it is replaced. A new base is worth a longer wait.
constexpr Duration kPatience = 3 * Overseer::kRound / 2;
constexpr Duration kPatienceForBase = 7 * Overseer::kRound / 2;

ReplicaState state_of(const VmStatus& status, const HostId& host) {
  const auto follower = std::ranges::find(status.replicas, host, &FollowerStatus::host);
  return follower != status.replicas.end() && follower->member ? follower->state : ReplicaState::unreachable;
}

}  // namespace

bool Overseer::Vm::is_complete() const {
  const Position& stored = order.head.position;
  return order.head.number != 0 && stored.generation == position.generation &&
         stored.number >= position.number;
}

bool Overseer::Vm::can_go_on(const HostId& host) const {
  return order.head.number != 0 && heard.at(host).report.knows_after <= order.head.position.number;
}

void Overseer::see(const Look& look) {
  time_ms_ = look.time_ms;
  decltype(vms_) seen;
  for (const Source& source : look.sources) {
    Vm& vm = seen.insert(vms_.extract(vms_.try_emplace(source.images.vm).first)).position->second;
    vm.position = source.images.applying;
    vm.revision = source.revision;
    if (vm.first_seen_ms == 0) vm.first_seen_ms = time_ms_;
    if (vm.is_complete()) vm.complete_ms = time_ms_;
  }
  vms_ = std::move(seen);
}

void Overseer::on(const BackupOrders& orders) {
  for (const BackupOrder& order : orders.orders) {
    const auto vm = vms_.find(order.vm);
    if (vm == vms_.end() || order.generation < vm->second.order.generation) continue;
    vm->second.order = order;
    vm->second.sender_fit_at = world_.now() + kRound;  // Its reports take that long to find a new holder.
  }
}

void Overseer::on(const HostId& from, const BackupReports& reports) {
  for (const BackupReport& report : reports.reports) {
    const auto found = vms_.find(report.vm);
    if (found == vms_.end()) continue;
    Vm& vm = found->second;
    vm.heard[from] = {world_.now(), report};
    if (from == vm.order.sender && report.sends && report.head) vm.order.head = *report.head;
  }
}

void Overseer::replace_base(VmId vm, uint64_t base) {
  if (const auto found = vms_.find(vm); found != vms_.end()) found->second.order.stale_base = base;
}

void Overseer::choose_sender(Vm& vm, const VmStatus& status) const {
  const Time now = world_.now();
  std::erase_if(vm.heard, [&](const auto& each) { return now > each.second.at + kReportLasts; });
  std::vector<HostId> fit;
  for (const auto& [host, heard] : vm.heard) {
    if (host != world_.self && state_of(status, host) == ReplicaState::current &&
        heard.report.trouble.empty())
      fit.push_back(host);
  }
  HostId& sender = vm.order.sender;
  if (std::ranges::count(fit, sender) > 0) return void(vm.sender_fit_at = now);
  if (sender == world_.self || state_of(status, sender) == ReplicaState::unreachable) sender = {};
  if (fit.empty()) return;
  // Ids are random, so this spreads the work.
  std::ranges::rotate(fit, fit.begin() + static_cast<ptrdiff_t>(status.id.value % fit.size()));
  const HostId best = std::ranges::max(fit, {}, std::bind_front(&Vm::can_go_on, &vm));
  // A stand-in may be the first to report, and would have to send a base.
  const auto may_go_on = [&](const FollowerStatus& other) {
    return other.host != world_.self && state_of(status, other.host) <= ReplicaState::behind &&
           (vm.heard.contains(other.host) ? vm.can_go_on(other.host) : vm.order.head.number != 0);
  };
  const bool may_spare_base =
      !vm.can_go_on(best) && (sender || std::ranges::any_of(status.replicas, may_go_on));
  if (now < vm.sender_fit_at + (may_spare_base ? kPatienceForBase : kPatience) && (sender || may_spare_base))
    return;
  sender = best;
  vm.sender_fit_at = now;
}

BackupStatus Overseer::status_of(const Vm& vm) const {
  BackupStatus status{vm.order.sender, vm.order.head};
  const int64_t since_ms =
      status.head.number == 0 ? vm.first_seen_ms : std::max(vm.complete_ms, status.head.time_ms);
  if (!vm.is_complete()) status.lag = std::max<int64_t>(time_ms_ - since_ms, 1) * 1ms;
  for (const auto& [host, heard] : vm.heard) {
    const bool matters = host == status.sender || (status.trouble.empty() && !vm.is_complete());
    if (matters && !heard.report.trouble.empty())
      status.trouble = fmt::format("{}: {}", host, heard.report.trouble);
  }
  if (vm.heard.empty() && status.lag > kReportLasts)
    status.trouble = "no other host with a replica offers to send it; each needs the same [backup]";
  return status;
}

Overseer::Round Overseer::oversee(const std::vector<VmStatus>& held) {
  Round round;
  for (const VmStatus& status : held) {
    const auto found = vms_.find(status.id);
    if (found == vms_.end()) continue;
    Vm& vm = found->second;
    // During a takeover the last holder's order stands, if there was one.
    if (!status.worth_backing_up && !vm.order.vm) continue;
    if (status.worth_backing_up) choose_sender(vm, status);
    vm.order.vm = status.id;
    vm.order.generation = status.generation;
    vm.order.revision = vm.revision;
    for (const FollowerStatus& follower : status.replicas)
      round.orders[follower.host].orders.push_back(vm.order);
    round.statuses[status.id] = status_of(vm);
  }
  return round;
}

}  // namespace keel::backup
