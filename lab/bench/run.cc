#include "bench/run.h"

#include "bench/backup_watch.h"
#include "bench/bank_link.h"
#include "bench/chaos.h"
#include "bench/ending.h"

namespace keel::bench {
namespace {

constexpr Duration kProtectPatience = 120s;
constexpr Seconds kProgressPeriod = 5;
constexpr Seconds kRemoteMeterPeriod = 2;
constexpr Seconds kLeastBetweenScrapes = 0.05;
constexpr Seconds kStartupPerVm = 0.0002;  // For each guest to be told the time.
constexpr Seconds kLeastStartup = 0.2;

// Lives from the start of warm-up until the history is complete.
class Run {
 public:
  Run(const Site& site, const Workload& workload, const RunOptions& options, const Fleet& fleet,
      const LogCursors& logs, Generator& generator)
      : options_(options),
        fleet_(fleet),
        generator_(generator),
        timeline_({steady_now() + to_duration(Script::lead_time(workload) + kLeastStartup +
                                              kStartupPerVm * workload.vms())}),
        watcher_(site, fleet.names, logs, timeline_.clock(),
                 {.placed =
                      [&generator](VmIndex vm, const Placement& placement) {
                        generator.with(vm, [members = placement.members](VmDriver& driver) {
                          driver.route().members = members;
                        });
                      },
                  .troubled =
                      [this](VmIndex vm) {
                        if (probing_) generator_.probe_until_answered(vm);
                      }}),
        bank_(site, workload, timeline_.clock()),
        meter_(site, timeline_.clock()),
        stage_{workload,  site,     fleet.names, timeline_,
               generator, watcher_, meter_,      Targets(site, workload, watcher_)},
        script_(stage_) {
    if (options.chaos) chaos_.emplace(stage_, script_);
  }

  // The generator's callbacks refer to the parts of this.
  ~Run() { generator_.stop(); }

  Result<> go(History& history) {
    const Workload& workload = stage_.workload;
    history.origin_ns = wall_now_ns() - to_duration(stage_.now()).count();
    if (Result<> started = start(); !started) return started;
    if (Result<> ran = timeline_.run_until([&] { return stage_.now() >= workload.duration; }); !ran)
      return ran;
    if (Result<> settled = settle(); !settled) return settled;
    history.end = stage_.now();

    stage_.tell("auditing the guests");
    audit_guests(stage_.site, workload, generator_, history, options_.cancelled);
    stage_.tell("comparing their replicas");
    inspect_replicas(stage_.site, fleet_, history, options_.cancelled);
    if (options_.cancelled()) return fail(Errc::io, "interrupted");
    stage_.tell("reading the logs");
    return collect(history);
  }

 private:
  Result<> start() {
    if (Result<> told = bank_.behave(); !told) return told;
    for (VmIndex vm = 0; vm < fleet_.names.size(); ++vm) {
      generator_.with(vm, [clock = timeline_.clock()](VmDriver& driver) { driver.start(clock); });
    }
    probing_ = true;
    // No target can be resolved before the event logs have been read.
    const auto known = [](const Placement& placement) { return !placement.primary.empty(); };
    for (const Time deadline = steady_now() + 30s; !std::ranges::all_of(watcher_.placements(), known);) {
      if (steady_now() > deadline)
        return fail(Errc::io, "the hosts' event logs do not say where every VM runs");
      std::this_thread::sleep_for(10ms);
    }

    timeline_.at(0, [this] { meter_.begin(); });
    timeline_.at(stage_.workload.duration, [this] { meter_.end(); });
    timeline_.every(0, kProgressPeriod, [this] { tell_progress(); });
    if (!stage_.site.local) {
      const Seconds between = kRemoteMeterPeriod / static_cast<double>(stage_.site.profile.hosts.size());
      timeline_.every(0, std::max(between, kLeastBetweenScrapes), [this] { meter_.read_next(); });
    }
    timeline_.every(stage_.now(), 0.02, [this]() -> Result<> {
      const bool awaiting = generator_.tally().awaited > 0;
      if (std::exchange(was_awaiting_, awaiting) && !awaiting) meter_.read();
      if (options_.cancelled()) return fail(Errc::io, "interrupted");
      return {};
    });
    return {};
  }

  // A guest counts its reads and writes together, and makes them in a fixed proportion.
  uint64_t blocks_written(const History& history) const {
    const Workload& workload = stage_.workload;
    double blocks = 0;
    for (VmIndex vm = 0; vm < history.vms.size(); ++vm) {
      const double written = 1 - workload.classes[workload.class_of(vm)].disk.read_share;
      if (const auto& audit = history.vms[vm].audit)
        blocks += written * static_cast<double>(audit->disk.done);
    }
    return std::llround(blocks);
  }

  void tell_progress() const {
    const Tally& tally = generator_.tally();
    stage_.tell(fmt::format("{} answered, {} open, {} of {} VMs protected", tally.answered.load(),
                            tally.open.load(), watcher_.count_protected(), fleet_.names.size()));
  }

  // Waits for the faults to heal, and then up to `drain_s` for every answer and for full protection.
  Result<> settle() {
    const Workload& workload = stage_.workload;
    Seconds healed = workload.duration;
    for (const FaultPlan& plan : workload.faults)
      healed = std::max(healed, stage_.end_of(plan, plan.at) + plan.spread);
    Result<> waited =
        timeline_.run_until([&] { return stage_.now() >= healed && script_.host_faults().active() == 0; });
    if (!waited) return waited;

    probing_ = false;
    const Seconds deadline = stage_.now() + workload.drain;
    const Tally& tally = generator_.tally();
    ApiClient api = stage_.site.api();
    Result<> settled;
    waited = timeline_.run_until([&] {
      if (tally.open + tally.arriving + tally.awaited > 0 || script_.open_bursts() > 0 || !script_.calm()) {
        settled = fail(Errc::busy, "{} instructions are open", tally.open.load());
      } else if (watcher_.count_protected() < fleet_.names.size() && stage_.now() < deadline) {
        return false;
      } else {
        settled = all_protected(api, fleet_);
      }
      return settled || stage_.now() > deadline;
    });
    if (waited && !settled) stage_.tell("the cluster did not settle: " + settled.error().message);
    for (VmIndex vm = 0; vm < fleet_.names.size(); ++vm) generator_.with(vm, &VmDriver::stop_sending);
    return waited;
  }

  Result<> collect(History& history) {
    history.faults.assign(stage_.faults.begin(), stage_.faults.end());
    watcher_.finish(steady_now() + 10s, history);
    generator_.stop();
    generator_.move_records_to(history);
    history.bursts = script_.bursts();
    meter_.finish(history);
    history.traffic.blocks = blocks_written(history);
    if (const auto& local = stage_.site.local) {
      for (const cluster::Server& server : local->servers()) {
        if (local->status(server.name).value().state != cluster::ServerState::exited) continue;
        history.mishaps.push_back(
            fmt::format("{} ended by itself; see {}", server.name, server.log.string()));
      }
    }
    Result<> read = bank_.finish(fleet_.streams, history);
    std::ranges::stable_sort(history.faults, {}, &FaultRecord::at);
    return read;
  }

  const RunOptions& options_;
  const Fleet& fleet_;
  Generator& generator_;
  std::atomic<bool> probing_ = false;
  bool was_awaiting_ = false;
  Timeline timeline_;
  Watcher watcher_;
  BankLink bank_;
  Meter meter_;
  Stage stage_;
  Script script_;
  std::optional<Chaos> chaos_;
};

History empty_history(const Site& site, const Workload& workload) {
  History history{.name = workload.name,
                  .seed = workload.seed,
                  .duration = workload.duration,
                  .holds = workload.holds,
                  .hosts = site.hosts(),
                  .lease_members = site.lease_members};
  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    const VmClass& vms = workload.classes[workload.class_of(vm)];
    history.vms.push_back(
        {.label = workload.label(vm), .vm_class = vms.name, .chain = vms.instructions.chain});
  }
  return history;
}

Result<> await_protection(const Site& site, const Fleet& fleet, const Cancelled& cancelled) {
  ApiClient api = site.api();
  for (const Time deadline = steady_now() + kProtectPatience;; std::this_thread::sleep_for(100ms)) {
    Result<> ready = all_protected(api, fleet);
    if (ready || cancelled() || steady_now() > deadline) return ready;
  }
}

Result<History> run_fleet(const Site& site, const Workload& workload, const RunOptions& options,
                          Fleet& fleet) {
  History history = empty_history(site, workload);
  // Reading a running cluster's old events would hold up the pings, and look like silence.
  const LogCursors logs = ends_of_logs(site);
  const Time start = steady_now();
  progress(fmt::format("creating {} VMs on {} hosts", workload.vms(), site.racks.size()));
  if (const Result<> created = create_vms(site, workload, fleet, options.cancelled); !created)
    return pass_on(created);

  progress(fmt::format("filling their memory and disks, after {:.1f} s", to_seconds(steady_now() - start)));
  Generator generator(workload, site.profile, site.tls, fleet.routes);
  const Result<> ready = set_up_guests(site, workload, fleet, generator, options.cancelled).and_then([&] {
    return await_protection(site, fleet, options.cancelled);
  });
  if (!ready) return pass_on(ready);
  std::optional<BackupWatch> backups;
  if (workload.backups) {
    progress("waiting for their backups");
    if (const Result<> sent = await_backups(site, workload.vms(), options.cancelled); !sent)
      return pass_on(sent);
    backups.emplace(site);
  }
  history.setup = to_seconds(steady_now() - start);

  progress(fmt::format("warming up, after {:.1f} s", history.setup));
  if (const Result<> ran = Run(site, workload, options, fleet, logs, generator).go(history); !ran)
    return pass_on(ran);
  if (backups) backups->finish(history);
  return history;
}

}  // namespace

Result<History> run(const Site& site, const Workload& workload, const RunOptions& options) {
  const Result<> able = options.chaos ? Chaos::can_run(site) : Script::can_run(site, workload);
  if (!able) return pass_on(able);
  Fleet fleet = name_fleet(site, workload);
  Result<History> history = catch_failures([&] { return run_fleet(site, workload, options, fleet); });
  if (const std::string trouble = site.local ? site.local->injector_trouble() : ""; !trouble.empty())
    progress("warning: " + trouble);
  if (!site.local && !options.keep_vms) delete_vms(site, fleet);
  return history;
}

}  // namespace keel::bench
