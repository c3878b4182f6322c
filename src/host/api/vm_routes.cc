// Looking at VMs, and changing their goals.
#include "host/api/chosen_places.h"
#include "host/api/deleting.h"
#include "host/api/environment.h"
#include "host/api/forward.h"
#include "host/api/labels.h"
#include "host/api/overview.h"
#include "host/api/rollout_fence.h"
#include "host/api/routes.h"
#include "host/api/vm_view.h"
#include "protocol/records/names.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

Callback<VmRecord> reply_with_record(const Exchange& exchange) {
  return exchange.then([exchange](const VmRecord& record) { exchange.reply(record_json(record)); });
}

// The swap fails if the record has changed since it was read, so no later change can come between.
void change_goal(const Services& services, const Exchange& exchange,
                 std::function<Result<Goal>(const VmRecord&)> change) {
  const auto if_wanted = [exchange, change = std::move(change)](const VmRecord& record) {
    return exchange.still_wanted().and_then([&] { return change(record); });
  };
  services.node.change_goal(exchange.names().vm, if_wanted, reply_with_record(exchange), /*fences=*/true,
                            rollout_conditions(exchange));
}

void list(const Services& services, const Exchange& exchange) {
  const Result<bool> brief = exchange.flag("brief");
  if (!brief) return exchange.refuse(brief.error());
  gather_cluster(services, exchange, [exchange, brief = *brief](const Overview& overview) {
    const auto& error = overview.lease_store_error;
    exchange.respond(
        {.body = fmt::format("{{\"lease_store_error\":{},\"unexplained\":{},\"vms\":{}}}\n",
                             to_text(error ? Json(*error) : Json()), to_text(unexplained_json(overview)),
                             brief ? to_text(brief_vms_json(overview)) : vms_text(overview))});
  });
}

Json shown(const Exchange& exchange, const Overview& overview) {
  Json vm = vms_json(overview).front();
  const VmStatus* status = view_vms(overview).front().status;
  if (const auto salt = exchange.parameter("salt"); salt && status != nullptr && status->program)
    vm["program"]["secrets_sha256"] = secrets_digest(status->program->environment, *salt);
  return vm;
}

void show(const Services& services, const Exchange& exchange) {
  gather_vm(services, exchange, [exchange](const Overview& overview) {
    if (!view_vms(overview).empty()) return exchange.reply(shown(exchange, overview));
    exchange.refuse(fail(Errc::unavailable, "no host that answers knows {}, and {}", exchange.names().vm,
                         overview.lease_store_error.value_or("")));
  });
}

template <bool run>
void set_running(const Services& services, const Exchange& exchange) {
  const auto change = [](const VmRecord& record) {
    Goal goal = record.goal;
    goal.set_running(run);
    return goal;
  };
  change_goal(services, exchange, change);
}

void label(const Services& services, const Exchange& exchange) {
  const auto change = [exchange](const VmRecord& record) {
    return read_labels(exchange, record.goal.labels).map([&](Labels labels) {
      Goal goal = record.goal;
      goal.labels = std::move(labels);
      return goal;
    });
  };
  change_goal(services, exchange, change);
}

void remove(const Services& services, const Exchange& exchange) {
  const auto change = [exchange, id = exchange.parameter("id")](const VmRecord& record) -> Result<Goal> {
    if (id && *id != to_hex(record.id.value)) {
      return fail(Errc::conflict, reason::kOtherVm, "{} is now another VM, with id {}", record.name,
                  to_hex(record.id.value));
    }
    if (const Result<> same = check_labels_are_as_seen(exchange, record); !same) return pass_on(same);
    Goal goal = record.goal;
    goal.deleted = true;
    return goal;
  };
  // In this order, a create that is under way either lands first, and is deleted, or never lands.
  names::renew_delete_mark(services.leases, exchange.names().vm,
                           exchange.then([=, &services] { delete_vm(services, exchange, change); }));
}

void move(const Services& services, const Exchange& exchange) {
  std::optional<HostId> to;
  if (const auto name = exchange.parameter("to")) to = HostId{*name};
  services.control.move(exchange.names().vm, to, reply_with_record(exchange), exchange.wanted());
}

void cancel_move(const Services& services, const Exchange& exchange) {
  services.control.cancel_move(exchange.names().vm, reply_with_record(exchange), exchange.wanted());
}

void prefer_site(const Services& services, const Exchange& exchange) {
  const std::optional<std::string> site = exchange.parameter("site");
  if (!site) return exchange.refuse(fail(Errc::invalid, "the parameter site is missing"));
  check_preferred_site(services, *site, exchange.then([&services, exchange, site = *site] {
    services.control.prefer_site(exchange.names().vm, site, reply_with_record(exchange), exchange.wanted(),
                                 rollout_conditions(exchange));
  }));
}

}  // namespace

void add_vm_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms", on_core(services, list), {"brief"}, Access::viewers});
  router.add({"GET", "/v1/vms/{vm}", on_core(services, show), {"salt"}});
  router.add({"DELETE", "/v1/vms/{vm}", on_core(services, remove), {"id", "labels", "accept_loss"}});
  router.add({"POST", "/v1/vms/{vm}/stop", on_core(services, set_running<false>)});
  router.add({"POST", "/v1/vms/{vm}/start", on_core(services, set_running<true>)});
  router.add({"POST", "/v1/vms/{vm}/labels", on_core(services, label), {"labels"}});
  router.add({"POST", "/v1/vms/{vm}/prefer-site", on_core(services, prefer_site), {"site"}});
  router.add({"POST", "/v1/vms/{vm}/move", on_core(services, move), {"to"}});
  router.add({"DELETE", "/v1/vms/{vm}/move", on_core(services, cancel_move)});
}

}  // namespace keel::host
