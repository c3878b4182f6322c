// keel bench and keel check.

#include <csignal>
#include <iostream>

#include "bench/chaos.h"
#include "bench/etcd_puts.h"
#include "bench/floor.h"
#include "bench/records.h"
#include "bench/report.h"
#include "bench/run.h"
#include "bench/workspace.h"
#include "cli/lab.h"
#include "cluster/private_network.h"
#include "net/descriptors.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;
using namespace bench;

struct BenchOptions {
  std::string file;
  std::optional<uint64_t> seed;
  std::optional<double> duration;
  std::optional<double> rate_scale;
  bool backups = false;
  bool chaos = false;
  bool series = false;
  bool keep = false;
  bool etcd = false;
  bool dry_run = false;
  std::string history;
  std::string directory = "/var/tmp";  // Unlike /tmp it is on a disk, so a sync is real.
  std::string bank;
  std::string programs;
};

struct CheckOptions {
  std::string history;
  std::string faults;
  std::string timeline;
  bool series = false;
  bool records = false;
};

Result<Workload> choose_workload(const BenchOptions& options) {
  if (options.file.empty() && !options.chaos)
    return fail(Errc::invalid, "name a workload file, or say --chaos");
  Result<Workload> read = options.file.empty() ? Chaos::default_workload() : read_workload(options.file);
  if (!read) return fail(Errc::invalid, "{}", read.error().message);
  Workload& workload = *read;
  workload.seed = options.seed.value_or(workload.seed);
  workload.backups = workload.backups || options.backups;
  workload.rate_scale = options.rate_scale.value_or(workload.rate_scale);
  workload.duration = options.duration.value_or(workload.duration);
  std::erase_if(workload.faults,
                [&](const FaultPlan& fault) { return options.chaos || fault.at > workload.duration; });
  for (BurstPlan& burst : workload.bursts)
    std::erase_if(burst.at, [&](Seconds at) { return at > workload.duration; });
  return read;
}

cluster::LocalOptions place_in(const fs::path& directory, const BenchOptions& options) {
  return {.directory = directory / "cluster",
          .programs = options.programs.empty() ? "" : fs::absolute(options.programs)};
}

void print_figures(const Cli& cli, const Report& figures) {
  std::string text;
  for (const auto& [key, value] : figures.items()) text += fmt::format("{:<14}{}\n", key, to_text(value));
  cli.print(Json(figures), text);
}

Report summary_of(const Workload& workload) {
  const Totals totals = totals_of(workload);
  return {{"name", workload.name},
          {"seconds", workload.warmup + workload.duration},
          {"hosts", workload.hosts},
          {"vms", workload.vms()},
          {"data_mib", totals.data_mib},
          {"instructions", std::llround(totals.instructions)},
          {"touches", std::llround(totals.touches)},
          {"block_writes", std::llround(totals.block_writes)},
          {"faults", workload.faults.size()},
          {"holds", workload.holds.size()}};
}

bool print_verdict(Cli& cli, const History& history, bool series) {
  const Report report = judge(history, series);
  cli.print(Json(report), report_text(report));
  if (!report["passed"]) cli.set_exit(Exit::failed);
  return report["passed"];
}

Result<History> run_at_site(const Cli& cli, const BenchOptions& options, const Workload& workload,
                            Workspace& workspace) {
  const bool local = options.bank.empty();
  if (const Result<> room = workspace.has_room_for(workload); local && !room) return pass_on(room);
  const Result<double> floor = measure_floor(workspace.path());
  if (!floor) return pass_on(floor);
  const Result<Site> site = local ? Site::start(workload, place_in(workspace.path(), options))
                                  : Site::join(cli.profile_option(), options.bank);
  if (!site) return pass_on(site);
  const auto full = [&] { return local && workspace.nearly_full(); };
  Result<History> history =
      run(*site, workload, {options.chaos, options.keep, [&] { return interrupted() || full(); }});
  if (!history && full())
    return fail(Errc::invalid, "stopped before filling {}; choose another --dir", options.directory);
  if (history) history->floor_p99_ms = *floor;
  return history;
}

Result<> run_and_report(Cli& cli, const BenchOptions& options, const Workload& workload,
                        Workspace& workspace) {
  const Result<History> history = run_at_site(cli, options, workload, workspace);
  Result<> saved;
  if (history && !options.history.empty()) saved = save_history(*history, options.history);
  const bool instructive = history ? !print_verdict(cli, *history, options.series) || !saved
                                   : history.error().code != Errc::invalid && !interrupted();
  if (options.keep || instructive) {
    workspace.keep = options.keep ? Workspace::Keep::everything : Workspace::Keep::logs;
    if (history) std::ignore = save_history(*history, workspace.path() / "history");
    progress(
        fmt::format("the logs{} are in {}", history ? " and the history" : "", workspace.path().string()));
  }
  return history ? saved : pass_on(history);
}

Result<> bench_command(Cli& cli, const BenchOptions& options) {
  const Result<Workload> workload = choose_workload(options);
  if (!workload) return pass_on(workload);
  if (options.dry_run) {
    print_figures(cli, summary_of(*workload));
    return {};
  }
  if (options.bank.empty() && !cli.profile_option().empty()) {
    return fail(Errc::invalid, "to drive the cluster of a profile, give its bank's address with --bank");
  }
  if (options.bank.empty() && !cluster::in_private_network()) {
    const Result<> entered = cluster::enter_private_network();
    if (!entered) progress("running without a private network: " + entered.error().message);
  }
  interrupted();
  std::signal(SIGPIPE, SIG_IGN);  // A reader that leaves must not keep the disks from being deleted.
  reserve_descriptors(64'000);    // Each request in flight has a connection.
  const auto workspace = Workspace::make(options.directory);
  if (!workspace) return pass_on(workspace);
  if (!options.etcd) return run_and_report(cli, options, *workload, **workspace);
  return measure_etcd_puts(*workload, place_in((*workspace)->path(), options), interrupted)
      .map([&](const Report& figures) { print_figures(cli, figures); });
}

Result<> check_command(Cli& cli, const CheckOptions& options) {
  Result<History> history = load_history(options.history);
  if (!history) return fail(Errc::invalid, "{}", history.error().message);
  if (!options.faults.empty()) {
    const Result<> used = use_outside_faults(*history, options.faults);
    if (!used) return fail(Errc::invalid, "{}", used.error().message);
  }
  if (options.records) {
    write_records(*history, std::cout);
    return {};
  }
  if (options.timeline.empty()) {
    print_verdict(cli, *history, options.series);
    return {};
  }
  return timeline_text(*history, options.timeline).map([&](const std::string& text) {
    cli.print({{"timeline", text}}, text);
  });
}

}  // namespace

void add_bench_commands(Cli& cli) {
  constexpr const char* kSeriesHelp = "Add latency by tenths of a second to the JSON report";

  const auto bench = std::make_shared<BenchOptions>();
  CLI::App& run = *cli.command(cli.root(), kBench.name, kBench.summary,
                               [&cli, bench] { return bench_command(cli, *bench); });
  run.add_option("file", bench->file, "The workload")->type_name("FILE.toml");
  run.add_option("--seed", bench->seed, "In place of the file's")->check(CLI::NonNegativeNumber);
  run.add_option("--duration", bench->duration, "Seconds, in place of the file's")
      ->check(CLI::Range(0.001, 1e6));
  run.add_option("--rate-scale", bench->rate_scale, "In place of the file's")->check(CLI::Range(0.0, 1e6));
  run.add_flag("--backups", bench->backups, "As if the file had cluster.backups");
  run.add_flag("--dry-run", bench->dry_run, "Check the file and say what it asks for");
  run.add_flag("--chaos", bench->chaos, "Draw faults from the seed, in place of the file's");
  run.add_option("--history", bench->history, "Save the history here, for keel check")->type_name("FILE");
  run.add_flag("--series", bench->series, kSeriesHelp);
  run.add_option("--dir", bench->directory, "Where to put the cluster's disks")
      ->type_name("DIR")
      ->capture_default_str();
  run.add_flag("--keep", bench->keep, "Keep the cluster's disks, or the VMs of a running cluster");
  run.add_option("--bank", bench->bank, "Drive the profile's cluster, whose bank is here")
      ->type_name("IP:PORT");
  run.add_option("--programs", bench->programs, "Run another build's keeld and keel-bank")
      ->check(CLI::ExistingDirectory)
      ->excludes("--bank");
  run.add_flag("--etcd", bench->etcd, "Time the instructions as puts to a three-member etcd instead")
      ->excludes("--bank")
      ->excludes("--chaos");

  const auto check = std::make_shared<CheckOptions>();
  CLI::App& judge = *cli.command(cli.root(), kCheck.name, kCheck.summary,
                                 [&cli, check] { return check_command(cli, *check); });
  judge.add_option("history", check->history, "The history")->type_name("FILE")->required();
  judge.add_option("--faults", check->faults, "The exact times of faults from outside")
      ->type_name("FILE.toml");
  judge.add_option("--timeline", check->timeline, "List the faults and events instead")
      ->type_name("CLASS/N|all");
  judge.add_flag("--series", check->series, kSeriesHelp);
  judge.add_flag("--records", check->records, "Print each fault, event and instruction as JSON instead")
      ->excludes("--timeline");
}

}  // namespace keel::cli
