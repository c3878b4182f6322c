#include <map>

#include "bench/conditions.h"
#include "bench/report.h"
#include "bench/report_keys.h"

namespace keel::bench {
namespace {

std::string figure(const Report& value) { return value.is_null() ? "-" : value.dump(); }

std::string line(std::string_view key, std::string_view text) {
  return fmt::format("  {:<25} {}\n", key, text);
}

std::string spread_line(const std::string& key, const Report& spread) {
  if (spread["count"] == 0) return {};
  return line(key, fmt::format("median {}, worst {}, of {}", figure(spread["median"]),
                               figure(spread["worst"]), figure(spread["count"])));
}

std::string hold_line(const Report& hold) {
  const std::string key = hold["key"];
  const std::string_view verdict = hold["value"].is_null() ? "NOT MEASURED"
                                   : hold["held"]          ? "held"
                                                           : "MISSED";
  return line(key, fmt::format("{}, at {} {}: {}", figure(hold["value"]),
                               is_lower_limit(key) ? "least" : "most", figure(hold["limit"]), verdict));
}

// Signs that the waits are the bench's own, and say little of the cluster.
std::string warnings(const Report& report) {
  constexpr double kSaturated = 0.8;
  std::string text;
  for (const auto& [name, share] : report["busiest_thread"].items()) {
    const bool is_bank = name == "keel-bank" || name.starts_with("bank-");
    if ((is_bank || name == "bench-load") && share >= kSaturated)
      text += fmt::format("  the {} hardly kept up: see busiest_thread.{}\n", is_bank ? "bank" : "generator",
                          name);
  }
  const Report& lag = report["send_lag_p99_ms"];
  const Report& wait = report["all_p99_ms"];
  if (lag.is_number() && wait.is_number() && 2 * lag.get<double>() > wait.get<double>())
    text += "  the generator was late: send_lag_p99_ms is over half of all_p99_ms\n";
  return text.empty() ? "" : "Warnings\n" + text;
}

}  // namespace

std::string report_text(const Report& report) {
  std::string text = fmt::format("{} (seed {})\n", report["name"].get<std::string>(), figure(report["seed"]));
  for (const auto& [key, value] : report.items()) {
    if (key == "class_p99_ms" || key == "mean_wait_ms" || key == "busiest_thread") {
      for (const auto& [name, of_class] : value.items())
        text += line(fmt::format("{}.{}", key, name), figure(of_class));
    } else if (std::ranges::count(kHoldKeys, key) > 0 || key == "blocks_per_s") {
      text += line(key, figure(value));
    }
  }
  for (const auto& [phase, spread] : report["failover_s"].items())
    text += spread_line("failover_s." + phase, spread);
  text += spread_line("move_gap_s", report["move_gap_s"]);

  text += warnings(report);
  if (!report["holds"].empty()) text += "Limits\n";
  for (const Report& hold : report["holds"]) text += hold_line(hold);
  if (!report["findings"].empty()) text += "Findings\n";
  for (const Report& finding : report["findings"]) text += fmt::format("  {}\n", finding.get<std::string>());
  return text + (report["passed"] ? "PASSED\n" : "FAILED\n");
}

Result<std::string> timeline_text(const History& history, std::string_view label) {
  const bool all = label == "all";
  if (!all && std::ranges::count(history.vms, label, &VmHistory::label) == 0) {
    return fail(Errc::invalid, "the history has no VM {}; name one as CLASS/N, or say all", label);
  }
  const auto wanted = [&](VmIndex vm) { return all || history.vms[vm].label == label; };

  std::multimap<Seconds, std::string> lines;
  for (const FaultRecord& fault : history.faults) {
    std::string what = fmt::format("{} of {}", to_string(fault.kind), fmt::join(fault.servers, ","));
    for (const Names& group : fault.groups) what += fmt::format(" [{}]", fmt::join(group, ","));
    if (fault.kind == FaultKind::move && !fault.vms.empty())
      what += " for " + history.vms[fault.vms[0]].label;
    lines.emplace(fault.at, "== " + what);
    if (fault.healed != kNever) lines.emplace(fault.healed, "== end of the " + what);
  }
  for (const BurstRecord& burst : history.bursts) {
    if (wanted(burst.vm)) lines.emplace(burst.at, "== burst of " + history.vms[burst.vm].label);
  }
  for (const HostEvent& event : history.events) {
    if (event.vm && !wanted(*event.vm)) continue;
    const std::string of =
        event.vm ? fmt::format(" {} g{}", history.vms[*event.vm].label, event.generation) : "";
    lines.emplace(event.at, fmt::format("{:<5}{}{} {}", event.host, event.kind, of, event.detail));
  }
  std::string text;
  for (const auto& [at, what] : lines) text += fmt::format("{:10.4f}  {}\n", at, what);
  return text;
}

}  // namespace keel::bench
