#include "protocol/network/edge.h"

#include "protocol/network/selection.h"

namespace keel::network {
namespace {

tl::unexpected<Error> unheard() {
  return fail(Errc::unavailable, "this host does not hear the VM's primary");
}

}  // namespace

void Edge::tick() {
  const Time now = hooks_.now();
  for (auto next = vms_.begin(); next != vms_.end();) {
    auto& [id, vm] = *next;
    const Duration silence = now - vm.announced_at;
    close_tunnels(vm, [&](const Tunnel& each) {
      return std::min(silence, now - each.opened_at) > kTunnelsLeaveAfter ? unheard() : Result<>();
    });
    if (silence > kForgetAfter) release_address(id, vm);
    while (!vm.hung_up.empty() && now - vm.hung_up.front().first > kHangUpIsToldFor) vm.hung_up.pop_front();
    trim(vm);
    next = silence > kForgetAfter ? vms_.erase(next) : std::next(next);
  }
}

void Edge::on(const HostId& primary, const Announcement& announcement) {
  Vm& vm = vms_[announcement.vm];
  const auto order =
      std::tie(announcement.generation, announcement.starts) <=> std::tie(vm.generation, vm.starts);
  if (std::is_lt(order)) return;
  vm.primary = primary;
  vm.generation = announcement.generation;
  vm.starts = announcement.starts;
  vm.lap = announcement.lap;
  vm.announced_at = hooks_.now();
  trim(vm);
  set_rules(announcement.vm, vm, announcement.rules);
  for (const auto& [id, tunnel] : vm.tunnels) hooks_.attach(primary, tunnel.attachment);
  if (std::is_eq(order)) return;
  for (const auto& [since, attachment] : vm.hung_up) hooks_.attach(primary, attachment);
  if (vm.starts == 0) return;
  // They stay kept, since this primary may fail before it has committed them.
  for (const auto& [packets, lap] : vm.kept) hooks_.send(primary, {announcement.vm, {}, packets, lap});
  for (const auto& [id, tunnel] : vm.tunnels) tunnel.mouth->resume();
}

void Edge::set_rules(VmId id, Vm& vm, const Rules& rules) {
  if (rules.address != vm.filter.rules().address) {
    release_address(id, vm);
    vm.kept.clear();
    vm.kept_bytes = 0;
    close_tunnels(vm, [](const Tunnel&) { return fail(Errc::unavailable, "the VM's address has changed"); });
  }
  // An address passes to another VM only when the first has given it back, and then that announces it no
  // more.
  if (rules.address != 0) addresses_[rules.address] = id;
  if (rules == vm.filter.rules()) return;
  vm.filter = Filter(rules, 0, {});  // The primary knows the rest, and looks again.
  close_tunnels(vm, [&](const Tunnel& each) {
    return vm.filter.check_old_tunnel(each.attachment.tunnel.holder, each.attachment.uses);
  });
}

void Edge::release_address(VmId id, const Vm& vm) {
  const auto entry = addresses_.find(vm.filter.rules().address);
  if (entry != addresses_.end() && entry->second == id) addresses_.erase(entry);
}

void Edge::on(Outbound outbound) {
  const auto found = vms_.find(outbound.vm);
  if (found == vms_.end() || outbound.generation < found->second.generation) return;
  const Vm& vm = found->second;
  if (outbound.tunnel) {
    const auto tunnel = vm.tunnels.find(outbound.tunnel);
    if (tunnel != vm.tunnels.end()) tunnel->second.mouth->send(std::move(outbound.packets));
    return;
  }
  const auto owner = addresses_.find(vm.filter.rules().address);
  if (owner != addresses_.end() && owner->second == outbound.vm)
    hooks_.write(outbound.vm, std::move(outbound.packets));
}

bool Edge::lets_in(Vm& vm, const Arrival& arrival, const TunnelId& tunnel, size_t bytes, Time now) {
  return vm.filter.may_concern_guest(arrival, tunnel) &&
         vm.rations.allow(now, arrival.ends.peer, arrival.opens(), bytes);
}

// Each VM's packets are copied to batches of its own, so that keeping them keeps nothing else.
void Edge::from_network(std::string_view packets) {
  const Time now = hooks_.now();
  std::map<VmId, std::string> batches;
  const auto finish = [this](VmId id, std::string& batch) {
    if (!batch.empty()) forward(id, Bytes(std::string(batch)));
    batch.clear();
  };
  while (std::optional<std::string_view> packet = take_record(packets)) {
    std::optional<std::string> whole;
    if (const std::optional<Ipv4> to = Fragments::destination_of(*packet); to && addresses_.contains(*to)) {
      whole = fragments_.add(*packet, now);
      if (!whole) continue;
      packet = *whole;
    }
    const std::optional<Arrival> arrival = read_arrival(*packet);
    const auto owner = arrival ? addresses_.find(arrival->to) : addresses_.end();
    if (owner == addresses_.end() || !lets_in(vms_.at(owner->second), *arrival, {}, packet->size(), now))
      continue;
    std::string& batch = batches[owner->second];
    add_record(batch, *packet);
    if (batch.size() >= kLargestBatch) finish(owner->second, batch);
  }
  for (auto& [id, batch] : batches) finish(id, batch);
}

void Edge::forward(VmId id, const Bytes& packets) {
  Vm& vm = vms_.at(id);
  vm.kept.push_back({packets, vm.lap});
  vm.kept_bytes += packets.size() + kBatchCharge;
  trim(vm);
  hooks_.send(vm.primary, {id, {}, packets, vm.lap});
}

// Shares are equal, so that no VM's packets push out another's.
void Edge::trim(Vm& vm) const {
  const size_t share = std::min(kMostKeptBytes, kMostKeptInAll / std::max<size_t>(addresses_.size(), 1));
  for (; !vm.kept.empty(); vm.kept.pop_front()) {
    const Kept& oldest = vm.kept.front();
    if (vm.kept_bytes <= share && is_recent(oldest.lap, vm.lap)) return;
    vm.kept_bytes -= oldest.packets.size() + kBatchCharge;
  }
}

size_t Edge::kept_bytes() const {
  size_t bytes = 0;
  for (const auto& [id, vm] : vms_) bytes += vm.kept_bytes;
  return bytes;
}

Result<Ipv4> Edge::open_tunnel(const Attachment& attachment, TunnelMouth& mouth, bool is_old) {
  KEEL_ASSERT(attachment.tunnel);
  const auto found = vms_.find(attachment.vm);
  if (found == vms_.end() || hooks_.now() - found->second.announced_at > kTunnelsRefusedAfter)
    return unheard();
  Vm& vm = found->second;
  // The command tries again, since the acceptance may be on its way here.
  if (vm.filter.rules().empty()) {
    return fail(Errc::unavailable,
                "the VM may not use its rules. Unless a copy has replaced it, that takes "
                "`keel vm accept --calls` after an import, a restore or a recovery");
  }
  const std::string& holder = attachment.tunnel.holder;
  const Result<> allowed = is_old ? vm.filter.check_old_tunnel(holder, attachment.uses)
                                  : vm.filter.check_tunnel(holder, attachment.uses);
  if (!allowed) return pass_on(allowed);
  close_tunnels(vm, [&](const Tunnel& each) -> Result<> {
    if (each.attachment.tunnel != attachment.tunnel || each.attachment.attempt >= attachment.attempt)
      return {};
    return fail(Errc::unavailable, "the tunnel has been dialled again");
  });
  if (vm.tunnels.contains(attachment.tunnel))
    return fail(Errc::unavailable, "the tunnel has been dialled again");
  const size_t count =
      std::ranges::count(vm.tunnels, holder, [](auto& each) -> auto& { return each.first.holder; });
  if (count >= (is_old ? kMostOldTunnels : kMostTunnels))
    return fail(Errc::busy, "a holder may open {} tunnels to a VM at each host", kMostTunnels);
  vm.tunnels[attachment.tunnel] = {attachment, &mouth, hooks_.now()};
  hooks_.attach(vm.primary, attachment);
  return vm.filter.rules().guest_address();
}

// Nothing is kept, since a tunnel's far end is told when to send again.
void Edge::from_tunnel(VmId id, const TunnelId& tunnel, const Bytes& packets) {
  Vm& vm = vms_.at(id);
  KEEL_ASSERT(vm.tunnels.contains(tunnel));
  const Time now = hooks_.now();
  Selection passed;
  for (std::string_view rest = packets.view(); const auto packet = take_record(rest);) {
    const std::optional<Arrival> arrival = read_arrival(*packet);
    if (arrival && lets_in(vm, *arrival, tunnel, packet->size(), now)) passed.add(packets, *packet);
  }
  if (!passed.empty()) hooks_.send(vm.primary, {id, tunnel, std::move(passed).take()});
}

void Edge::close_tunnel(VmId id, const TunnelId& tunnel, bool has_hung_up) {
  Vm& vm = vms_.at(id);
  const auto closed = vm.tunnels.extract(tunnel);
  KEEL_ASSERT(closed);
  if (!has_hung_up) return;
  // With no uses, a primary of 0.7.0 takes it for no attachment.
  const Attachment last{id, tunnel, closed.mapped().attachment.attempt, {}, true};
  if (vm.hung_up.size() >= kMostOldTunnels) vm.hung_up.pop_front();
  vm.hung_up.emplace_back(hooks_.now(), last);
  hooks_.attach(vm.primary, last);
}

void Edge::close_tunnels(Vm& vm, const std::function<Result<>(const Tunnel&)>& check) {
  std::erase_if(vm.tunnels, [&](const auto& each) {
    const Result<> verdict = check(each.second);
    if (!verdict) each.second.mouth->close(verdict.error());
    return !verdict;
  });
}

}  // namespace keel::network
