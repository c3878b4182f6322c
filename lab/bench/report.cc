#include "bench/report.h"

#include <numeric>

#include "base/bytes.h"
#include "bench/latency.h"
#include "bench/overload.h"
#include "bench/recovery.h"
#include "bench/report_keys.h"
#include "protocol/ports/wait_stages.h"

namespace keel::bench {
namespace {

constexpr Seconds kDuringAFault = 3;
constexpr Seconds kAroundAFault = 5;

Report rounded(std::optional<double> value, double scale = 1) {
  return value ? Report(std::round(*value * scale * 1e4) / 1e4) : Report();
}
Report worst(const std::vector<Seconds>& values) { return rounded(percentile(values, 1).value_or(0)); }
Report spread(const std::vector<Seconds>& values) {
  return {{"count", values.size()},
          {"median", rounded(percentile(values, 0.5))},
          {"worst", rounded(percentile(values, 1))}};
}

template <class Field>
uint64_t total(const History& history, Field field) {
  uint64_t sum = 0;
  for (const VmHistory& vm : history.vms) sum += vm.*field;
  return sum;
}

// The rest is spent outside the primary: by the client, on the way, and at the bank.
Report mean_wait_ms(const std::vector<Seconds>& stages, const std::vector<Seconds>& waits) {
  Report by_stage = Report::object();
  if (stages.size() != kWaitStages.size() || waits.empty()) return by_stage;
  for (size_t stage = 0; stage < stages.size(); ++stage)
    by_stage[std::string(kWaitStages[stage])] = rounded(stages[stage], 1000);
  const Seconds mean = std::reduce(waits.begin(), waits.end()) / static_cast<double>(waits.size());
  by_stage["rest"] = rounded(mean - std::reduce(stages.begin(), stages.end()), 1000);
  return by_stage;
}

void add_latencies(Report& report, const History& history, const Latencies& latencies) {
  report["p50_ms"] = percentile_ms(latencies.undisturbed, 0.5);
  report["p99_ms"] = percentile_ms(latencies.undisturbed, 0.99);
  report["p999_ms"] = percentile_ms(latencies.undisturbed, 0.999);
  for (const auto& [name, values] : latencies.undisturbed_by_class)
    report["class_p99_ms"][name] = percentile_ms(values, 0.99);
  report["all_p50_ms"] = percentile_ms(latencies.all, 0.5);
  report["all_p99_ms"] = percentile_ms(latencies.all, 0.99);
  report["mean_wait_ms"] = mean_wait_ms(history.traffic.mean_wait, latencies.all);
  report["reply_p50_ms"] = percentile_ms(latencies.undisturbed_replies, 0.5);
  report["reply_p99_ms"] = percentile_ms(latencies.undisturbed_replies, 0.99);
  report["burst_p99_ms"] = percentile_ms(latencies.bursting, 0.99);
  report["neighbour_p99_ms"] = percentile_ms(latencies.neighbours, 0.99);

  std::vector<Seconds> lengths;
  std::vector<Seconds> tails;
  for (const BurstRecord& burst : history.bursts) {
    lengths.push_back(std::min(burst.committed, history.end) - burst.at);
    if (burst.committed != kNever) tails.push_back(burst.committed - burst.finished);
  }
  report["burst_s"] = worst(lengths);
  report["after_burst_ms"] = percentile_ms(tails, 1);
}

void add_overload(Report& report, const Overload& overload) {
  report["best_per_s"] = overload.best_per_s;
  report["overload"] = rounded(overload.times);
  report["goodput_kept"] = rounded(overload.goodput_kept);
  report["after_backlog_p99_ms"] = percentile_ms(overload.after_backlog, 0.99);
}

void add_recovery(Report& report, const Recovery& recovery) {
  std::vector<Seconds> silences(recovery.blows.size());
  std::ranges::transform(recovery.blows, silences.begin(), &Blow::silence);
  report["outage_s"] = worst(recovery.outages);
  report["silence_s"] = worst(silences);
  report["backlog_s"] = worst(recovery.backlogs);
  report["move_outage_s"] = worst(recovery.move_gaps);
  report["drain_outage_s"] = worst(recovery.drain_gaps);
  report["longest_drain_s"] = worst(recovery.drains);
  report["reprotect_s"] = worst(recovery.reprotections);
  report["failovers"] = recovery.failovers;
  report["needless_failovers"] = recovery.needless_failovers;
  report["lease_requests"] = recovery.lease_requests;
  Report& by_phase = report["failover_s"] = {{"total", spread(recovery.primary_outages)}};
  for (size_t phase = 0; phase < kPhases.size(); ++phase) {
    by_phase[std::string(kPhases[phase])] = spread(recovery.phases[phase]);
  }
  report["move_gap_s"] = spread(recovery.move_gaps);
}

Report undisturbed_p99_ms(const Latencies& latencies, Seconds from, Seconds to) {
  const auto step = [&](Seconds at) {
    return latencies.undisturbed_series.lower_bound(std::llround(std::floor(at / kSeriesStep)));
  };
  std::vector<Seconds> values;
  for (const auto& [number, of_step] : std::ranges::subrange(step(from), step(to))) {
    values.insert(values.end(), of_step.begin(), of_step.end());
  }
  return percentile_ms(values, 0.99);
}

Report by_fault(const Recovery& recovery, const Latencies& latencies) {
  Report list = Report::array();
  for (const auto& [fault, outages, reprotection, silence] : recovery.blows) {
    const Seconds over = fault->at + kDuringAFault;
    list.push_back({{"at_s", rounded(fault->at)},
                    {"kind", to_string(fault->kind)},
                    {"servers", fault->servers},
                    {"failover_s", spread(outages)},
                    {"silence_s", rounded(silence)},
                    {"reprotect_s", rounded(reprotection)},
                    {"p99_before_ms", undisturbed_p99_ms(latencies, fault->at - kAroundAFault, fault->at)},
                    {"p99_during_ms", undisturbed_p99_ms(latencies, fault->at, over)},
                    {"p99_after_ms", undisturbed_p99_ms(latencies, over, over + kAroundAFault)}});
  }
  return list;
}

// A VM that could not say counts as having done nothing.
double background_done(const History& history) {
  std::map<std::pair<std::string_view, bool>, load::Work> by_class_and_kind;
  for (const VmHistory& vm : history.vms) {
    if (!vm.audit) return 0;
    for (const bool disk : {false, true}) {
      const load::Work& work = disk ? vm.audit->disk : vm.audit->memory;
      load::Work& sum = by_class_and_kind[{vm.vm_class, disk}];
      sum = {sum.scheduled + work.scheduled, sum.done + work.done};
    }
  }
  double least = 1;
  for (const auto& [kind, work] : by_class_and_kind) {
    if (work.scheduled == 0) continue;
    least = std::min(least, static_cast<double>(work.done) / static_cast<double>(work.scheduled));
  }
  return least;
}

// Linux counts no writes to a file system in RAM.
std::optional<double> written_per_sent(const Costs& costs) {
  if (costs.disk_bytes == 0 || costs.net_bytes == 0) return std::nullopt;
  return static_cast<double>(costs.disk_bytes) / static_cast<double>(costs.net_bytes);
}

void add_costs(Report& report, const History& history) {
  report["background_done"] = std::floor(background_done(history) * 1e4) / 1e4;
  const auto blocks = static_cast<double>(history.traffic.blocks);
  report["blocks_per_s"] = rounded(blocks / history.duration);
  report["checkpoints_per_s"] = rounded(static_cast<double>(history.traffic.checkpoints) / history.duration);
  report["cpu_cores"] = rounded(history.costs.cpu_seconds / history.duration);
  report["cpu_us_per_block"] = blocks > 0 ? rounded(history.costs.cpu_seconds / blocks, 1e6) : Report();
  report["net_bytes"] = history.costs.net_bytes;
  report["disk_bytes"] = history.costs.disk_bytes;
  report["written_per_sent"] = rounded(written_per_sent(history.costs));
  report["overhead_mib_per_vm"] = rounded(static_cast<double>(history.costs.overhead_bytes) / MiB /
                                          static_cast<double>(history.vms.size()));
  report["floor_p99_ms"] = rounded(history.floor_p99_ms);
}

Report check_holds(const Report& report, const std::vector<Hold>& holds) {
  Report checked = Report::array();
  const auto add = [&](const std::string& key, const Report& value, double limit) {
    // A limit on a figure that the run could not measure has not been shown to hold.
    const bool held = value.is_number() && (is_lower_limit(key) ? value >= limit : value <= limit);
    checked.push_back({{"key", key}, {"limit", limit}, {"value", value}, {"held", held}});
  };
  for (const Hold& hold : holds) {
    const Report value = report.value(hold.key, Report());
    if (!value.is_object()) {
      add(hold.key, value, hold.limit);
      continue;
    }
    for (const auto& [name, of_class] : value.items()) {
      if (hold.vm_class.empty() || hold.vm_class == name) add(hold.key + "." + name, of_class, hold.limit);
    }
  }
  return checked;
}

Report series_of(const History& history, const Latencies& latencies) {
  Report series = {{"step_s", kSeriesStep}, {"points", Report::array()}, {"marks", Report::array()}};
  for (const auto& [step, values] : latencies.series) {
    const auto undisturbed = latencies.undisturbed_series.find(step);
    const bool any = undisturbed != latencies.undisturbed_series.end();
    series["points"].push_back(
        {{"at_s", rounded(static_cast<double>(step), kSeriesStep)},
         {"count", values.size()},
         {"p50_ms", percentile_ms(values, 0.5)},
         {"p99_ms", percentile_ms(values, 0.99)},
         {"max_ms", percentile_ms(values, 1)},
         {"undisturbed_p99_ms", any ? percentile_ms(undisturbed->second, 0.99) : Report()}});
  }
  for (const FaultRecord& fault : history.faults) {
    series["marks"].push_back({{"at_s", rounded(fault.at)}, {"kind", to_string(fault.kind)}});
  }
  for (const BurstRecord& burst : history.bursts) {
    series["marks"].push_back({{"at_s", rounded(burst.at)}, {"kind", "burst"}});
  }
  return series;
}

}  // namespace

Report percentile_ms(const std::vector<Seconds>& values, double share) {
  return rounded(percentile(values, share), 1000);
}

Report judge(const History& history, bool with_series) {
  Findings findings;
  const DecisionTimes decided = check(history, findings);
  const Placements placements(history);
  const Recovery recovery = measure_recovery(history, decided, placements, findings);
  const Latencies latencies = measure_latencies(history, decided, placements);
  const uint64_t resent = total(history, &VmHistory::resent);

  Report report = {{"name", history.name},
                   {"seed", history.seed},
                   {"passed", false},
                   {"instructions", latencies.instructions},
                   {"duplicated", findings.duplicated},
                   {"lost", findings.lost},
                   {"violations", findings.violations},
                   {"resent", resent},
                   {"undecided", findings.undecided},
                   {"unanswered", findings.unanswered},
                   {"unsettled", findings.unsettled},
                   {"stale_refused", total(history, &VmHistory::refused_by_bank) +
                                         std::ranges::count(history.events, "refused", &HostEvent::kind)},
                   {"busy_refused", total(history, &VmHistory::refused_as_busy)},
                   {"faults", std::ranges::count_if(history.faults, [](const FaultRecord& fault) {
                      return fault.kind != FaultKind::snapshot;
                    })}};
  add_latencies(report, history, latencies);
  add_overload(report, measure_overload(history, decided));
  add_recovery(report, recovery);
  report["by_fault"] = by_fault(recovery, latencies);
  add_costs(report, history);
  report["busiest_thread"] = Report::object();
  for (const auto& [name, share] : history.traffic.busiest) report["busiest_thread"][name] = rounded(share);
  report["send_lag_p99_ms"] = percentile_ms(latencies.send_lags, 0.99);
  report["held_back"] = latencies.held_back;
  report["setup_s"] = rounded(history.setup);
  const Report holds = check_holds(report, history.holds);
  report["holds"] = holds;
  report["findings"] = findings.descriptions;
  report["passed"] = !findings.any() && resent == 0 &&
                     std::ranges::all_of(holds, [](const Report& hold) { return hold["held"].get<bool>(); });
  if (with_series) report["series"] = series_of(history, latencies);
  return report;
}

}  // namespace keel::bench
