#include "backup/overseer.h"

namespace keel::backup {
namespace {

constexpr Duration kReportLasts = 5 * Overseer::kRound / 2;
// How long a sender may be silent or behind before it is replaced. A new base is worth a longer wait.
constexpr Duration kPatience = 3 * Overseer::kRound / 2;
constexpr Duration kPatienceForBase = 7 * Overseer::kRound / 2;
// A host whose clock is further ahead of the others' sends only if no other can.
constexpr int64_t kMostAheadMs = 250;

bool is_stuck(const BackupReport& report) { return !report.trouble.empty() && !report.passing; }

ReplicaState state_of(const VmStatus& status, const HostId& host) {
  const auto follower = std::ranges::find(status.replicas, host, &FollowerStatus::host);
  return follower != status.replicas.end() && follower->member ? follower->state : ReplicaState::unreachable;
}

}  // namespace

bool Overseer::Vm::can_go_on(const HostId& host) const {
  return order.head.number != 0 && heard.at(host).report.knows_after <= order.head.position.number;
}

void Overseer::Vm::agree_on(int64_t time_ms, Time now) {
  if (time_ms != 0) agreed_offset_ms = time_ms - now.time_since_epoch() / 1ms;
}

void Overseer::see(const Look& look) {
  const Time before = std::exchange(looked_at_, look.at).value_or(look.at);
  time_ms_ = look.time_ms;
  decltype(vms_) seen;
  for (const Source& source : look.sources) {
    Vm& vm = seen.insert(vms_.extract(vms_.try_emplace(source.images.vm).first)).position->second;
    vm.folder = source.folder();
    vm.revision = source.revision;
    vm.lag.reach(source.images.applying, before);
  }
  vms_ = std::move(seen);
}

void Overseer::on(const BackupOrders& orders) {
  for (const BackupOrder& order : orders.orders) {
    const auto vm = vms_.find(order.vm);
    if (vm == vms_.end() || order.generation < vm->second.order.generation) continue;
    vm->second.order = order;
    vm->second.agree_on(order.time_ms, world_.now());
    Lag& lag = vm->second.lag;
    if (order.lag > lag.behind(order.head, world_.now())) lag.learn(order.head, world_.now() - order.lag);
    vm->second.sender_fit_at = world_.now() + kRound;  // Its reports take that long to find a new holder.
  }
}

void Overseer::on(const HostId& from, const BackupReports& reports) {
  for (const BackupReport& report : reports.reports) {
    const auto found = vms_.find(report.vm);
    if (found == vms_.end()) continue;
    Vm& vm = found->second;
    vm.heard[from] = {world_.now(), report};
    if (from != vm.order.sender || !report.sends || !report.head) continue;
    vm.order.head = *report.head;
    vm.order.wish_met = std::max(vm.order.wish_met, report.wish_met.value_or(0));
    if (!report.head_name.empty()) check_store(vm, report.head_name);
  }
}

void Overseer::check_store(Vm& vm, const std::string& object) {
  const std::pair of(vm.order.sender, vm.order.head.base);
  if (vm.check.state == Check::State::under_way ||
      (vm.check.state == Check::State::passed && vm.check.of == of))
    return;
  vm.check.state = Check::State::under_way;
  vm.check.of = of;
  const auto then = lifetime_.guard([this, id = vm.folder.id](const Result<bool>& found) {
    if (!vms_.contains(id)) return;
    Check& check = vms_.at(id).check;
    // That this host cannot reach the store says nothing new about the sender.
    const bool passed = found.value_or(!check.failing_since);
    check.state = passed ? Check::State::passed : Check::State::failed;
    check.failing_since = passed ? std::nullopt : std::optional(check.failing_since.value_or(world_.now()));
  });
  world_.send([store = world_.store, folder = vm.folder.text(), object, then] {
    return std::bind_front(then, store->has(folder, {object}));
  });
}

void Overseer::replace_base(VmId vm, uint64_t wish) {
  if (!vms_.contains(vm)) return;
  BackupOrder& order = vms_.at(vm).order;
  order.wish = std::max(order.wish, wish);
  order.stale_base = order.head.base;
}

int64_t Overseer::agreed_time_ms(const Vm& vm, Time now) const {
  std::vector<int64_t> clocks{time_ms_ + (now - *looked_at_) / 1ms};
  for (const auto& [host, heard] : vm.heard) {
    if (host != world_.self && heard.report.time_ms != 0) clocks.push_back(heard.clock_ms(now));
  }
  // Two clocks cannot tell which of them is wrong, so what was last agreed has the casting vote.
  if (clocks.size() % 2 == 0 && vm.agreed_offset_ms)
    clocks.push_back(*vm.agreed_offset_ms + now.time_since_epoch() / 1ms);
  std::ranges::sort(clocks);
  return clocks.size() < 2 ? 0 : clocks[(clocks.size() - 1) / 2];
}

void Overseer::choose_sender(Vm& vm, const VmStatus& status) const {
  const Time now = world_.now();
  std::erase_if(vm.heard, [&](const auto& each) { return now > each.second.at + kReportLasts; });
  std::vector<HostId> fit;
  for (const auto& [host, heard] : vm.heard) {
    if (host != world_.self && state_of(status, host) == ReplicaState::current && !is_stuck(heard.report))
      fit.push_back(host);
  }
  const auto is_ahead = [&, agreed_ms = agreed_time_ms(vm, now)](const HostId& host) {
    return agreed_ms != 0 && vm.heard.at(host).clock_ms(now) > agreed_ms + kMostAheadMs;
  };
  if (!std::ranges::all_of(fit, is_ahead)) std::erase_if(fit, is_ahead);
  HostId& sender = vm.order.sender;
  if (std::ranges::count(fit, sender) > 0) return void(vm.sender_fit_at = now);
  if (sender == world_.self || state_of(status, sender) == ReplicaState::unreachable) sender = {};
  if (fit.empty()) return;
  if (!vm.first_offered_at) vm.first_offered_at = now;
  if (is_ahead(fit.front()) && now < *vm.first_offered_at + kPatienceForBase)
    return;  // Another may yet report.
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
  // One that says that it is stuck has had its time.
  const bool may_recover = sender && !(vm.heard.contains(sender) && is_stuck(vm.heard.at(sender).report));
  if (now < vm.sender_fit_at + (may_spare_base ? kPatienceForBase : kPatience) &&
      (may_recover || may_spare_base))
    return;
  sender = best;
  vm.sender_fit_at = now;
}

BackupStatus Overseer::status_of(Vm& vm) const {
  BackupStatus status{vm.order.sender, vm.order.head, vm.lag.behind(vm.order.head, world_.now())};
  if (!vm.heard.contains(status.sender) || vm.heard.at(status.sender).report.wish_met)
    status.wish_met = vm.check.state == Check::State::passed ? vm.order.wish_met : 0;
  if (vm.check.failing_since) {
    status.lag = std::max(status.lag, world_.now() - *vm.check.failing_since);
    status.trouble = fmt::format("{} does not find what {} has stored; each needs the same store",
                                 world_.self, vm.check.of.first);
    return status;
  }
  for (const auto& [host, heard] : vm.heard) {
    const bool matters = host == status.sender || (status.trouble.empty() && status.lag > 0s);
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
    const Time now = world_.now();
    vm.order.time_ms = agreed_time_ms(vm, now);
    vm.agree_on(vm.order.time_ms, now);
    vm.order.lag = vm.lag.behind(vm.order.head, world_.now());
    for (const FollowerStatus& follower : status.replicas)
      round.orders[follower.host].orders.push_back(vm.order);
    round.statuses[status.id] = status_of(vm);
  }
  return round;
}

}  // namespace keel::backup
