// The two recoveries that only an operator may start. docs/runbook.md says when.
#include "control/rebuild_plan.h"
#include "control/sites.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/api/vm_view.h"
#include "protocol/records/names.h"
#include "protocol/records/salvage.h"
#include "protocol/timing.h"

namespace keel::host {
namespace {

constexpr Duration kSurveyWait = 1s;
// A survivor that has just started, or has just heard of a claim, waits out a lease that nobody may hold.
constexpr Duration kLeaseWait = 2 * timing::kLongestLease;

void with_plan(const Services& services, const Exchange& exchange, const VmRecord& record,
               const std::function<void(const Salvage&)>& use) {
  // A rebuild that went without a host has left it out of the record.
  std::vector<HostId> hosts = services.addresses.hosts();
  std::ranges::copy_if(record.hosts(), std::back_inserter(hosts),
                       [&](const HostId& host) { return services.addresses.find(host) == nullptr; });
  services.node.survey(hosts, record.name, kSurveyWait, [=](std::map<HostId, HostReport> reports) {
    if (has_better_replicas(record, reports)) {
      return exchange.refuse(
          fail(Errc::conflict,
               "more replicas of {} have returned since the rebuild: run `keel lease-store "
               "rebuild` again, which loses less",
               record.name));
    }
    std::erase_if(reports, [&](const auto& report) { return !record.involves(report.first); });
    const Result<Salvage> plan = plan_salvage(record, reports);
    if (plan) return exchange.then(use)(plan);
    const Overview overview{.reports = reports, .records = {record}};
    const VmView view = view_vms(overview).front();
    if (view.awaited().empty()) return exchange.refuse(plan.error());
    exchange.refuse(fail(Errc::conflict, "{} needs no force, as {}", record.name, view.reason()));
  });
}

Json plan_json(const VmRecord& record, const Salvage& plan) {
  Json given_up = Json::array();
  for (const auto& [host, why] : plan.given_up) given_up.push_back({{"host", host.value}, {"why", why}});
  return {{"plan", plan_id(record, plan)},   {"name", record.name},
          {"id", to_hex(record.id.value)},   {"generation", record.generation.value},
          {"survivor", plan.survivor.value}, {"checkpoint", plan.replica.last.number},
          {"in_doubt", plan.in_doubt},       {"given_up", std::move(given_up)}};
}

void show_plan(const Services& services, const Exchange& exchange) {
  services.node.read_record(exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
    with_plan(services, exchange, record,
              [=](const Salvage& plan) { exchange.reply(plan_json(record, plan)); });
  }));
}

// The generation ties the operator's consent to one loss, so a late repeat cannot force a later recovery.
void try_recovery(const Services& services, const Exchange& exchange, Time until) {
  const Result<uint64_t> generation = exchange.number("generation");
  if (!generation) return exchange.refuse(generation.error());
  const auto accepted = exchange.parameter("plan");
  if (!accepted) return exchange.refuse(fail(Errc::invalid, "the parameter plan is missing"));
  const auto reply = [exchange](const VmRecord& record) { exchange.reply(record_json(record)); };
  // What refuses a plan that has passed is a lease or a change of the record. Each try plans anew.
  const auto forced = [=, &services](const Result<VmRecord>& record) {
    if (record || record.error().code != Errc::conflict || steady_now() >= until)
      return exchange.then(reply)(record);
    run_after(services.core, timing::kRetry, [=, &services] {
      const Result<> wanted = exchange.still_wanted();
      wanted ? try_recovery(services, exchange, until) : exchange.refuse(wanted.error());
    });
  };
  const auto force = [=, &services, seen = Generation{*generation}](const VmRecord& record) {
    if (record.forced > seen) return reply(record);
    if (record.generation != seen) {
      return exchange.refuse(
          fail(Errc::conflict, "{} is at generation {}; look again", record.name, record.generation));
    }
    with_plan(services, exchange, record, [=, &services](const Salvage& plan) {
      const Result<> allowed = check_consent(record, plan, *accepted);
      if (!allowed) return exchange.refuse(allowed.error());
      if (plan.survivor != services.config.name) return forward(services, exchange, plan.survivor);
      services.node.force(record, while_holding<VmRecord>(services, forced), plan.holder_is_stuck);
    });
  };
  services.node.read_record(exchange.names().vm, exchange.then(force));
}

void recover(const Services& services, const Exchange& exchange) {
  try_recovery(services, exchange, steady_now() + kLeaseWait);
}

void rebuild(const Services& services, const Exchange& exchange) {
  const Result<bool> stopped = exchange.flag("stopped");
  if (!stopped) return exchange.refuse(stopped.error());
  const Result<bool> start_found = exchange.flag("start_found");
  if (!start_found) return exchange.refuse(start_found.error());
  RebuildOptions options{.stopped = *stopped, .start_found = *start_found};
  for (const HostId& host : exchange.hosts("hosts")) options.expected.insert(host);
  for (const HostId& host : exchange.hosts("lost")) options.lost.insert(host);
  // An emptied store knows of no host that is off.
  for (const HostId& host : services.addresses.hosts()) {
    options.expected.insert(host);
    options.remembered_racks[host] = full_rack_name(*services.addresses.find(host));
  }
  const auto later = [&services](Duration wait, std::function<void()> task) {
    const auto timer = std::make_shared<Timer>(services.core);
    timer->after(wait, [timer, task = std::move(task)] { task(); });
  };
  rebuild_records(services.node, services.leases, later, options,
                  exchange.then([exchange](const Rebuilt& vms) {
                    exchange.reply({{"restored", vms.restored},
                                    {"found", vms.found},
                                    {"gone", vms.gone},
                                    {"no_majority", vms.no_majority}});
                  }));
}

void trust_names(const Services& services, const Exchange& exchange) {
  names::trust_notes(services.leases, [exchange](const Result<>& trusted) {
    trusted ? exchange.reply({{"trusted", true}}) : exchange.refuse(trusted.error());
  });
}

}  // namespace

void add_recovery_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/recover", on_core(services, show_plan)});
  router.add({"POST", "/v1/vms/{vm}/recover", on_core(services, recover), {"generation", "plan"}});
  router.add({"POST",
              "/v1/lease-store/rebuild",
              on_core(services, rebuild),
              {"hosts", "lost", "stopped", "start_found"}});
  router.add({"POST", "/v1/lease-store/trust-names", on_core(services, trust_names)});
}

}  // namespace keel::host
