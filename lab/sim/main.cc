#include <CLI/CLI.hpp>
#include <thread>

#include "sim/fleet_run.h"
#include "sim/sweep.h"

namespace keel::sim {
namespace {

constexpr int kFailed = 1;
constexpr int kUsageError = 2;

using TrialKind = Verdict (*)(uint64_t seed, Tracer tracer);

int replay(TrialKind trial, uint64_t seed, bool trace) {
  // Line by line, so that a crash loses none of it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Tracer print = [](std::string_view line) { fmt::print("{}\n", line); };
  const Verdict verdict = trial(seed, trace ? print : nullptr);
  fmt::print("seed {}: {}\n", seed, verdict.failure.empty() ? "passed" : verdict.failure);
  return verdict.failure.empty() ? 0 : kFailed;
}

int search(TrialKind trial, Sweep sweep) {
  sweep.trial = [trial](uint64_t seed) { return trial(seed, nullptr); };
  const auto began = std::chrono::steady_clock::now();
  const SweepResult result = run_sweep(sweep);
  fmt::print("{}Simulated {:.1f} hours in {:.1f} s. The longest timed outage was {:.0f} ms.\n",
             result.counters.table(), to_ms(result.counters.simulated) / to_ms(1h),
             to_ms(std::chrono::steady_clock::now() - began) / 1000, to_ms(result.counters.worst_outage));
  fmt::print("{} seeds, {} failures\n", result.seeds, result.failures);
  return result.failures == 0 ? 0 : kFailed;
}

int lose_part_of(const FleetPlan& plan) {
  const FleetReport report = run_fleet(plan);
  fmt::print("{} hosts on {} racks, with {} VMs\n{}{}\n", plan.hosts, plan.racks,
             plan.hosts * plan.vms_per_host, report.text(),
             report.failure.empty() ? "passed" : "failed " + report.failure);
  return report.failure.empty() ? 0 : kFailed;
}

int run(int argc, char** argv) {
  CLI::App app("Runs Keel's protocol and store through random faults, and checks the five promises.",
               "keel-sim");
  Sweep sweep{.count = 1000, .jobs = std::max(1U, std::thread::hardware_concurrency())};
  uint64_t seed = 0;
  bool trace = false;
  // CLI11 would otherwise wrap a negative number round.
  const CLI::Range positive(int64_t{1}, INT64_MAX, "POSITIVE");
  auto* seeds = app.add_option("--seeds", sweep.count, "How many seeds to run")->check(positive);
  auto* first = app.add_option("--first", sweep.first, "The first of them")->check(positive);
  app.add_option("--step", sweep.step, "From one to the next")->check(positive);
  app.add_option("--jobs", sweep.jobs, "Worker processes")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", sweep.max_failures, "Stop after this many")->check(positive);
  auto* one = app.add_option("--seed", seed, "Replay one seed")->check(positive)->excludes(seeds, first);
  app.add_flag("--trace", trace, "Print all that happens in it")->needs(one);
  bool sites = false;
  app.add_flag("--sites", sites, "Draw clusters of three or four sites, which also fail as wholes");
  bool backups = false;
  app.add_flag("--backups", backups, "Back one VM up, and check what can be restored")->excludes("--sites");
  FleetPlan plan;
  auto* fleet = app.add_subcommand("fleet", "Lose a rack of a large fleet, and report each host's load");
  fleet->add_option("--hosts", plan.hosts, "In 10 racks, each with 20 primaries")
      ->check(CLI::Range(10, 5000));
  fleet->add_option("--sites", plan.sites, "Deal 4 racks to each of this many sites, and lose a whole site")
      ->check(CLI::Range(3, 10));
  fleet->add_option("--seed", plan.seed)->check(positive);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  }
  if (plan.sites > 0) plan.racks = 4 * plan.sites;
  if (*fleet) return lose_part_of(plan);
  const TrialKind trial = backups ? run_trial_with_backups : sites ? run_trial_with_sites : run_trial;
  return *one ? replay(trial, seed, trace) : search(trial, sweep);
}

}  // namespace
}  // namespace keel::sim

int main(int argc, char** argv) { return keel::sim::run(argc, argv); }
