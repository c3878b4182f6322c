#include "bench/chains.h"

namespace keel::bench {

Chains::Chains(const History& history, VmIndex vm, const std::vector<Decided>& decided,
               const Placements& placements)
    : history_(history), vm_(vm), decided_(decided), placements_(placements) {
  if (vm < history.chain_keys.size()) keys_ = history.chain_keys[vm];
  for (size_t id = 0; id < std::min(keys_.size(), decided.size()); ++id) {
    for (size_t step = 0; step < decided[id].steps.size(); ++step) {
      waits_[keys_[id]].push_back({decided[id].steps[step], heard(id, step)});
    }
  }
  for (auto& [key, waits] : waits_) {
    std::ranges::stable_sort(waits, {}, &Wait::from);
    Seconds sum = 0;
    for (Wait& wait : waits) wait.earlier = std::exchange(sum, sum + wait.to - wait.from);
  }
}

// Where the guest's word is missing, or a takeover or move came between, the whole wait counts as Keel's.
Seconds Chains::heard(size_t id, size_t step) const {
  const Sent& sent = history_.vms[vm_].instructions[id];
  const Seconds decided = decided_[id].steps[step];
  if (!sent.receipt || step >= sent.receipt->swaps.size()) return decided;
  const Seconds time = std::max(decided, sent.sent + sent.receipt->swaps[step].heard_s);
  return placements_.at(vm_, time).generation == placements_.at(vm_, decided).generation ? time : decided;
}

Seconds Chains::waited_by(size_t id, Seconds time) const {
  const auto waits = id < keys_.size() ? waits_.find(keys_[id]) : waits_.end();
  if (waits == waits_.end()) return 0;
  const auto next = std::ranges::lower_bound(waits->second, time, {}, &Wait::from);
  if (next == waits->second.begin()) return 0;
  const Wait& last = *std::prev(next);
  return last.earlier + std::min(time, last.to) - last.from;
}

std::vector<Seconds> Chains::latencies(size_t id) const {
  const Decided& decided = decided_[id];
  const Seconds due = history_.vms[vm_].instructions[id].scheduled;
  const Seconds first = std::min(decided.first, history_.end);
  std::vector<Seconds> latencies{first - due - (waited_by(id, first) - waited_by(id, due))};
  for (size_t step = 0; step < decided.steps.size() && step + 1 < history_.vms[vm_].chain; ++step) {
    const Seconds from = heard(id, step);
    if (from >= history_.end) break;
    const Seconds next = step + 1 < decided.steps.size() ? decided.steps[step + 1] : history_.end;
    latencies.push_back(std::min(next, history_.end) - from);
  }
  return latencies;
}

}  // namespace keel::bench
