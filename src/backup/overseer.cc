#include "backup/overseer.h"

#include <sstream>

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

// Keeps those that pass the test, unless none does.
void prefer(std::vector<HostId>& hosts, const std::function<bool(const HostId&)>& passes) {
  if (std::ranges::any_of(hosts, passes)) std::erase_if(hosts, std::not_fn(passes));
}

}  // namespace

bool Overseer::Vm::can_go_on(const HostId& host) const {
  const BackupReport& report = heard.at(host).report;
  // A sender's last object may have landed after it was dismissed.
  const BackupHead head =
      std::ranges::max(order.head, report.head.value_or(order.head), {}, &BackupHead::number);
  return order.head.number != 0 && report.knows_after <= head.position.number;
}

void Overseer::Vm::note_time(Time now) {
  if (order.time_ms != 0 && order.latest_ms == 0)
    agreed_offset_ms = order.time_ms - now.time_since_epoch() / 1ms;
}

Overseer::Overseer(const World& world, const std::string& saved, std::function<void(std::string)> save)
    : world_(world), save_(std::move(save)) {
  std::istringstream lines(saved);
  SavedLack lack;
  for (VmId vm; lines >> vm.value >> lack.last.generation.value >> lack.last.number >> lack.since_ms;)
    recalled_[vm] = lack;
}

void Overseer::save_lacks() {
  std::map<VmId, Time> since;
  std::string text;
  for (const auto& [id, vm] : vms_) {
    const std::optional<Lag::Lack> lack = vm.lag.oldest();
    if (!lack) continue;
    since[id] = lack->since;
    text += fmt::format("{} {} {} {}\n", id.value, lack->last.generation.value, lack->last.number,
                        time_ms_ + (lack->since - *looked_at_) / 1ms);
  }
  if (looked_at_ && std::exchange(saved_since_, since) != since) save_(std::move(text));
}

void Overseer::see(const Look& look) {
  const Time before = std::exchange(looked_at_, look.at).value_or(look.at);
  time_ms_ = look.time_ms;
  decltype(vms_) seen;
  for (const Source& source : look.sources) {
    // Its lag also dates its beginning, and at the look before another VM may have had its name.
    const Time since = vms_.contains(source.images.vm) ? before : look.at;
    Vm& vm = seen.insert(vms_.extract(vms_.try_emplace(source.images.vm).first)).position->second;
    vm.folder = source.folder();
    vm.revision = source.revision;
    vm.lag.reach(source.images.applying, since);
    if (const auto saved = recalled_.extract(source.images.vm))
      vm.lag.learn({saved.mapped().last, look.at - (look.time_ms - saved.mapped().since_ms) * 1ms});
  }
  vms_ = std::move(seen);
}

void Overseer::on(const BackupOrders& orders) {
  for (const BackupOrder& order : orders.orders) {
    const auto vm = vms_.find(order.vm);
    if (vm == vms_.end() || order.generation < vm->second.order.generation) continue;
    vm->second.order = order;
    vm->second.note_time(world_.now());
    Lag& lag = vm->second.lag;
    const Position next{order.head.position.generation, order.head.position.number + 1};
    if (order.lag > lag.behind(order.head, world_.now())) lag.learn({next, world_.now() - order.lag});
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
    if (found == true) vms_.at(id).strays.erase(check.of.first);
    if (found == false) vms_.at(id).strays.insert(check.of.first);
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
}

Overseer::Clocks Overseer::read_clocks(const Vm& vm) const {
  const Time now = world_.now();
  std::vector<int64_t> clocks{time_ms_ + (now - *looked_at_) / 1ms};
  for (const auto& [host, heard] : vm.heard) {
    if (host != world_.self && heard.report.time_ms != 0) clocks.push_back(heard.clock_ms(now));
  }
  if (vm.agreed_offset_ms) {
    const int64_t last_agreed = *vm.agreed_offset_ms + now.time_since_epoch() / 1ms;
    if (clocks.size() == 1) return {last_agreed};
    // Two clocks cannot tell which of them is wrong, so what was last agreed has the casting vote.
    if (clocks.size() % 2 == 0) clocks.push_back(last_agreed);
  }
  std::ranges::sort(clocks);
  if (clocks.size() == 1) return {0, clocks[0]};
  if (clocks.size() == 2 && clocks[1] > clocks[0] + kMostAheadMs) return {clocks[0], clocks[1]};
  return {clocks[(clocks.size() - 1) / 2]};
}

bool Overseer::is_ahead(const Vm& vm, const HostId& host, const Clocks& clocks) const {
  return clocks.agreed_ms != 0 && vm.heard.at(host).clock_ms(world_.now()) > clocks.agreed_ms + kMostAheadMs;
}

std::vector<HostId> Overseer::fittest(const Vm& vm, const VmStatus& status, const Clocks& clocks) const {
  const auto offers = [&](const HostId& host) {
    return vm.heard.contains(host) && !is_stuck(vm.heard.at(host).report);
  };
  const auto keeps_time = [&](const HostId& host) { return !is_ahead(vm, host, clocks); };
  const auto can_go_on = std::bind_front(&Vm::can_go_on, &vm);
  const HostId& self = world_.self;
  std::vector<HostId> fit;
  for (const auto& [host, heard] : vm.heard) {
    if (host != self && state_of(status, host) == ReplicaState::current && offers(host)) fit.push_back(host);
  }
  prefer(fit, [&](const HostId& host) { return !vm.strays.contains(host); });
  prefer(fit, keeps_time);
  // The holder has the guest to run. But a base can take minutes, so it sends until another can follow it.
  const auto cannot_send = [](const auto& each) { return is_stuck(each.second.report); };
  const bool is_last_resort = fit.empty() && std::ranges::any_of(vm.heard, cannot_send);
  if (offers(self) && keeps_time(self) && !vm.check.failing_since &&
      (is_last_resort || (std::ranges::none_of(fit, can_go_on) && can_go_on(self))))
    return {self};
  prefer(fit, can_go_on);
  return fit;
}

void Overseer::choose_sender(Vm& vm, const VmStatus& status) const {
  const Time now = world_.now();
  std::erase_if(vm.heard, [&](const auto& each) { return now > each.second.at + kReportLasts; });
  const Clocks clocks = read_clocks(vm);
  const std::vector<HostId> fit = fittest(vm, status, clocks);
  HostId& sender = vm.order.sender;
  if (std::ranges::count(fit, sender) > 0) return void(vm.sender_fit_at = now);
  if (sender == world_.self || state_of(status, sender) == ReplicaState::unreachable) sender = {};
  if (fit.empty()) return;
  const HostId& best = fit[status.id.value % fit.size()];  // Ids are random, so this spreads the work.
  if (!vm.first_offered_at) vm.first_offered_at = now;
  if ((is_ahead(vm, best, clocks) || clocks.latest_ms != 0) && now < *vm.first_offered_at + kPatienceForBase)
    return;  // Another may yet report.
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
    const Clocks clocks = read_clocks(vm);
    vm.order.time_ms = clocks.agreed_ms;
    vm.order.latest_ms = clocks.latest_ms;
    vm.note_time(world_.now());
    vm.order.lag = vm.lag.behind(vm.order.head, world_.now());
    for (const FollowerStatus& follower : status.replicas)
      round.orders[follower.host].orders.push_back(vm.order);
    round.statuses[status.id] = status_of(vm);
  }
  save_lacks();
  return round;
}

}  // namespace keel::backup
