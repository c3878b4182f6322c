// The two recoveries that only an operator may start. docs/runbook.md says when.
#include "control/rebuild_plan.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/api/vm_view.h"
#include "protocol/records/salvage.h"

namespace keel::host {
namespace {

constexpr Duration kSurveyWait = 1s;
constexpr const char* kShownKeyPrefix = "/keel/recoveries/";

// An older host plans for itself, cannot see that a commit is lost, and would say that no force is needed.
Result<> check_survivor_can_act(const Services& services, const VmRecord& record, const Salvage& plan) {
  const HostRecord* host = services.addresses.find(plan.survivor);
  if (!plan.holder_is_stuck || plan.survivor == record.holder || host == nullptr ||
      host->version >= kSixthLevel)
    return {};
  return fail(Errc::conflict,
              "{0} needs force, and its freshest replica is on {1}, whose release cannot do that: restart "
              "{1} with 0.4.0 or later on the same disk, and try again",
              record.name, plan.survivor);
}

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
  return {{"name", record.name},
          {"id", to_hex(record.id.value)},
          {"generation", record.generation.value},
          {"survivor", plan.survivor.value},
          {"checkpoint", plan.replica.last.number},
          {"in_doubt", plan.in_doubt},
          {"given_up", std::move(given_up)}};
}

Json note_of(const VmRecord& record, const Salvage& plan) {
  return {{"format", 1},
          {"id", to_hex(record.id.value)},
          {"survivor", plan.survivor.value},
          {"stamp", plan.replica.stamp.value},
          {"checkpoint", plan.replica.vouches_for}};
}

// Generations say nothing here, since hosts go on claiming a VM that they cannot run.
Result<> check_loses_no_more(const VmRecord& record, const Salvage& plan, const Entry& noted) {
  if (noted.revision == 0) return {};
  try {
    const Json shown = Json::parse(noted.value);
    const Freshness promised{{shown.at("stamp").get<uint64_t>()}, shown.at("checkpoint"), true};
    if (shown.at("id") != to_hex(record.id.value) || plan.replica.freshness() >= promised) return {};
    return fail(Errc::conflict,
                "{0} would now go on from checkpoint {1} on {2}, and lose more than the last plan showed, "
                "which had checkpoint {3} on {4}. Bring that replica back, or see the new plan with `keel vm "
                "recover {0}` and then accept it",
                record.name, plan.replica.last.number, plan.survivor, promised.last,
                shown.at("survivor").get<std::string>());
  } catch (const Json::exception&) {
    return fail(Errc::conflict, "the last plan cannot be read: see a new one with `keel vm recover {}`",
                record.name);
  }
}

// Consent is to the plan that was last shown, by any host, so the lease store keeps that.
void note_and_show(const Services& services, const Exchange& exchange, const VmRecord& record,
                   const Salvage& plan) {
  const std::string key = kShownKeyPrefix + record.name;
  const std::string note = note_of(record, plan).dump();
  // A refusal that names the survivor counts as shown, since its advice is to try again.
  const auto show = [=, possible = check_survivor_can_act(services, record, plan)] {
    possible ? exchange.reply(plan_json(record, plan)) : exchange.refuse(possible.error());
  };
  const auto written = [=](const Swapped& swapped) {
    if (swapped.done || swapped.now.value == note) return show();
    exchange.refuse(fail(Errc::unavailable, "another plan for {} was made meanwhile", record.name));
  };
  services.leases.get(key, exchange.then([=, &services](const Entry& noted) {
    if (noted.value == note) return show();
    const HttpRequest& request = exchange.request();
    const bool unread = request.headers.contains(kAcceptedHeader) || request.caller_has_left();
    const Result<> allowed = unread ? check_loses_no_more(record, plan, noted) : Result<>();
    if (!allowed) return exchange.refuse(allowed.error());
    services.leases.swap(key, noted.revision, note, exchange.then(written));
  }));
}

void show_plan(const Services& services, const Exchange& exchange) {
  services.node.read_record(exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
    with_plan(services, exchange, record,
              [=, &services](const Salvage& plan) { note_and_show(services, exchange, record, plan); });
  }));
}

// The generation ties the operator's consent to one loss, so a late repeat cannot force a later recovery.
void recover(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> generation = exchange.number("generation");
  if (!generation) return exchange.refuse(generation.error());
  const auto reply = [exchange](const VmRecord& record) { exchange.reply(record_json(record)); };
  const auto force = [&services, exchange, reply, seen = Generation{*generation}](const VmRecord& record) {
    if (record.forced > seen) return reply(record);
    if (record.generation != seen) {
      return exchange.refuse(
          fail(Errc::conflict, "{} is at generation {}; look again", record.name, record.generation));
    }
    services.leases.get(kShownKeyPrefix + record.name, exchange.then([=, &services](const Entry& noted) {
      with_plan(services, exchange, record, [=, &services](const Salvage& plan) {
        const Result<> allowed = check_loses_no_more(record, plan, noted).and_then([&] {
          return check_survivor_can_act(services, record, plan);
        });
        if (!allowed) return exchange.refuse(allowed.error());
        if (plan.survivor != services.config.name) return forward(services, exchange, plan.survivor);
        services.node.force(record, while_holding<VmRecord>(services, exchange.then(reply)),
                            plan.holder_is_stuck);
      });
    }));
  };
  services.node.read_record(exchange.names().vm, exchange.then(force));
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
    options.remembered_racks[host] = services.addresses.find(host)->rack;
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

}  // namespace

void add_recovery_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/recover", on_core(services, show_plan)});
  router.add({"POST", "/v1/vms/{vm}/recover", on_core(services, recover), {"generation"}});
  router.add({"POST",
              "/v1/lease-store/rebuild",
              on_core(services, rebuild),
              {"hosts", "lost", "stopped", "start_found"}});
}

}  // namespace keel::host
