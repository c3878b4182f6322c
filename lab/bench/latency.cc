#include "bench/latency.h"

#include "bench/chains.h"
#include "bench/conditions.h"

namespace keel::bench {
namespace {

constexpr Seconds kDisturbance = 10;
constexpr Seconds kLeastBurst = 2;

// Stretches of time, which may overlap.
class Windows {
 public:
  void add(Seconds from, Seconds to) { windows_.emplace(from, to); }

  // For times that never fall from one call to the next.
  bool contain(Seconds time) {
    for (; !windows_.empty() && windows_.begin()->first <= time; windows_.erase(windows_.begin())) {
      open_until_ = std::max(open_until_, windows_.begin()->second);
    }
    return time <= open_until_;
  }

 private:
  std::multimap<Seconds, Seconds> windows_;
  Seconds open_until_ = -kNever;
};

struct VmWindows {
  Windows disturbed;
  Windows bursting;
  Windows beside_burst;
};

VmWindows windows_of(const History& history, const Placements& placements, VmIndex vm) {
  VmWindows windows;
  for (const FaultRecord& fault : history.faults) {
    if (std::ranges::count(fault.vms, vm) > 0) {
      windows.disturbed.add(fault.at - kDisturbance, fault.done + kDisturbance);
    } else if (touches_bank(fault) || touches(fault, placements.at(vm, fault.at))) {
      windows.disturbed.add(fault.at - kDisturbance, fault.healed + kDisturbance);
    }
  }
  for (const BurstRecord& burst : history.bursts) {
    const Seconds until = std::max(burst.committed, burst.at + kLeastBurst);
    if (burst.vm == vm) {
      windows.disturbed.add(burst.at - kDisturbance, burst.committed + kDisturbance);
      windows.bursting.add(burst.at, until);
    } else if (placements.at(vm, burst.at).primary == placements.at(burst.vm, burst.at).primary) {
      windows.beside_burst.add(burst.at, until);
    }
  }
  return windows;
}

}  // namespace

std::optional<double> percentile(std::vector<double> values, double share) {
  if (values.empty()) return std::nullopt;
  const auto rank = static_cast<ptrdiff_t>(std::ceil(share * static_cast<double>(values.size()) - 1e-9));
  const auto chosen = values.begin() + std::max<ptrdiff_t>(rank, 1) - 1;
  std::ranges::nth_element(values, chosen);
  return *chosen;
}

Latencies measure_latencies(const History& history, const DecisionTimes& decided,
                            const Placements& placements) {
  Latencies latencies;
  for (VmIndex vm = 0; vm < history.vms.size(); ++vm) {
    VmWindows windows = windows_of(history, placements, vm);
    std::vector<Seconds>& of_class = latencies.undisturbed_by_class[history.vms[vm].vm_class];
    const Chains chains(history, vm, decided[vm], placements);
    for (size_t id = 0; id < decided[vm].size(); ++id) {
      const Sent& sent = history.vms[vm].instructions[id];
      if (sent.probe || !(sent.scheduled >= 0 && sent.scheduled <= history.duration)) continue;
      const std::vector<Seconds> swaps = chains.latencies(id);
      const auto add_to = [&](std::vector<Seconds>& group) {
        group.insert(group.end(), swaps.begin(), swaps.end());
      };
      const int64_t step = std::llround(std::floor(sent.scheduled / kSeriesStep));
      ++latencies.instructions;
      add_to(latencies.all);
      latencies.send_lags.push_back(sent.lag);
      latencies.held_back += sent.held_back ? 1 : 0;
      add_to(latencies.series[step]);
      if (windows.bursting.contain(sent.scheduled)) {
        add_to(latencies.bursting);
      } else if (windows.beside_burst.contain(sent.scheduled)) {
        add_to(latencies.neighbours);
      }
      if (windows.disturbed.contain(sent.scheduled)) continue;
      add_to(latencies.undisturbed);
      add_to(latencies.undisturbed_series[step]);
      add_to(of_class);
      latencies.undisturbed_replies.push_back(std::min(sent.answered, history.end) - sent.scheduled);
    }
  }
  return latencies;
}

}  // namespace keel::bench
