// The cluster as a whole, and operations on hosts.
#include "client/client.h"
#include "control/level.h"
#include "host/api/overview.h"
#include "host/api/placement_call.h"
#include "host/api/routes.h"
#include "host/api/vm_view.h"
#include "host/audit/hand_over.h"
#include "host/https_services.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

Callback<HostRecord> reply_with_host(const Exchange& exchange) {
  return exchange.then([exchange](const HostRecord& record) { exchange.reply(host_record_json(record)); });
}

void status(const Services& services, const Exchange& exchange) {
  gather_status(services, exchange, [&services, exchange](const Overview& overview) {
    Json out = status_json(overview);
    Json& callees = out["outlets"]["callees"] = Json::object();
    for (const std::string& outlet : services.https.names()) {
      if (const std::string vm = services.https.callee_of(outlet); !vm.empty()) callees[outlet] = vm;
    }
    exchange.reply(out);
  });
}

void list(const Services& services, const Exchange& exchange) {
  gather_cluster(services, exchange, [exchange](const Overview& overview) {
    const auto& error = overview.lease_store_error;
    exchange.reply({{"hosts", hosts_json(overview)},
                    {"complete", overview.hosts_listed && !error},
                    {"lease_store_error", error ? Json(*error) : Json()}});
  });
}

void peers(const Services& services, const Exchange& exchange) {
  Json known = Json::object();
  for (const auto& [name, record] : services.addresses.records()) known[name.value] = record.api_address;
  exchange.reply({{"host", services.config.name.value}, {"peers", std::move(known)}});
}

void cordon(const Services& services, const Exchange& exchange) {
  services.control.cordon(exchange.names().host, reply_with_host(exchange), exchange.wanted());
}

void uncordon(const Services& services, const Exchange& exchange) {
  services.control.uncordon(exchange.names().host, reply_with_host(exchange), exchange.wanted());
}

void drain(const Services& services, const Exchange& exchange) {
  const Result<bool> replicas = exchange.flag("replicas");
  if (!replicas) return exchange.refuse(replicas.error());
  const auto reply = exchange.then([exchange](const DrainProgress& progress) {
    exchange.reply({{"host", exchange.names().host.value},
                    {"finished", progress.finished},
                    {"primaries", progress.primaries},
                    {"replicas", progress.replicas},
                    {"stuck", progress.stuck}});
  });
  if (exchange.request().headers.contains(kFollowsHeader))
    return services.control.follow_drain(exchange.names().host, *replicas, reply);
  services.control.drain(exchange.names().host, *replicas, reply, exchange.wanted());
}

std::vector<HostId> named_hosts(const Exchange& exchange) {
  std::vector<HostId> hosts = exchange.hosts("also");
  hosts.insert(hosts.begin(), exchange.names().host);
  return hosts;
}

// A host that stops may not return, or may return with an empty disk.
void ok_to_stop(const Services& services, const Exchange& exchange) {
  const auto reply = [exchange](const Result<>& verdict) {
    if (!verdict && verdict.error().code != Errc::conflict) return exchange.refuse(verdict.error());
    exchange.reply({{"ok", verdict.has_value()}, {"reason", verdict ? "" : verdict.error().message}});
  };
  const std::vector<HostId> hosts = named_hosts(exchange);
  // The VMs are looked at last, since their state changes fastest.
  hand_over_trail(services, hosts, kReplicas - 1, [&services, hosts, reply](const Result<>& copied) {
    services.control.ok_to_stop(hosts, [copied, reply](const Result<>& vms) { reply(vms ? copied : vms); });
  });
}

void remove(const Services& services, const Exchange& exchange) {
  const HostId& host = exchange.names().host;
  hand_over_trail(services, {host}, kReplicas, exchange.then([&services, exchange, host] {
    const auto reply = exchange.then([exchange, host] { exchange.reply({{"removed", host.value}}); });
    services.control.remove_host(host, reply, exchange.wanted());
  }));
}

Callback<LossPlan> reply_with_loss(const Exchange& exchange) {
  return exchange.then([exchange](const LossPlan& plan) {
    Json answer{{"hosts", names_json(plan.hosts)},
                {"declared", names_json(plan.declared)},
                {"as_of", plan.as_of},
                {"waiting", plan.waiting},
                {"no_quorum", plan.no_quorum},
                {"replicas", plan.replicas}};
    if (!exchange.names().site.empty())
      answer.update({{"site", exchange.names().site}, {"sites_left", plan.sites_left}});
    exchange.reply(answer);
  });
}

void plan_loss(const Services& services, const Exchange& exchange) {
  services.control.lost_hosts().plan(named_hosts(exchange), reply_with_loss(exchange));
}

void declare_loss(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> as_of = exchange.number("as_of");
  if (!as_of) return exchange.refuse(as_of.error());
  services.control.lost_hosts().declare(named_hosts(exchange), static_cast<Revision>(*as_of),
                                        reply_with_loss(exchange));
}

void plan_site_loss(const Services& services, const Exchange& exchange) {
  services.control.lost_hosts().plan_site(exchange.names().site, reply_with_loss(exchange));
}

void declare_site_loss(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> as_of = exchange.number("as_of");
  if (!as_of) return exchange.refuse(as_of.error());
  services.control.lost_hosts().declare_site(exchange.names().site, static_cast<Revision>(*as_of),
                                             reply_with_loss(exchange));
}

// The kernel of 0.2.0 can answer 200 for a swap that was not made, so no upgrade is over while a service has
// it.
Result<> check_kernels(const Overview& overview) {
  if (overview.lease_store_error) return fail(Errc::unavailable, "{}", *overview.lease_store_error);
  std::vector<std::string> old;
  std::vector<std::string> unknown;
  for (const VmView& vm : view_vms(overview)) {
    if (vm.status != nullptr && (vm.status->exit || vm.status->first_kernel == false)) continue;
    (vm.status != nullptr && vm.status->first_kernel ? old : unknown).push_back(vm.name);
  }
  if (!old.empty()) {
    return fail(Errc::conflict, reason::kOldKernel,
                "these services have the kernel of 0.2.0, so restart them first: {}", fmt::join(old, ", "));
  }
  if (unknown.empty()) return {};
  return fail(Errc::unavailable, reason::kOldKernel, "no primary has said which kernel these VMs have: {}",
              fmt::join(unknown, ", "));
}

void end_upgrade(const Services& services, const Exchange& exchange) {
  const auto raise = [&services, exchange] {
    raise_level(services.leases, exchange.then([exchange](Version level) {
      exchange.reply({{"level", level}});
    }));
  };
  services.leases.get(kSealKey, exchange.then([&services, exchange, raise](const Entry& seal) {
    if (!decode_seal(seal).kernels_unchecked) return raise();
    gather_cluster(services, exchange, [&services, exchange, raise](const Overview& overview) {
      const Result<> renewed = check_kernels(overview);
      renewed ? services.on_core(raise) : exchange.refuse(renewed.error());
    });
  }));
}

}  // namespace

void add_cluster_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/status", on_core(services, status), {}, Access::viewers});
  router.add({"GET", "/v1/hosts", on_core(services, list), {}, Access::viewers});
  router.add({"GET", "/v1/hosts/{host}/peers", on_named_host(services, peers), {}, Access::viewers});
  router.add({"POST", "/v1/hosts/{host}/cordon", on_core(services, cordon)});
  router.add({"POST", "/v1/hosts/{host}/uncordon", on_core(services, uncordon)});
  router.add({"POST", "/v1/hosts/{host}/drain", on_core(services, drain), {"replicas"}});
  router.add({"GET", "/v1/hosts/{host}/ok-to-stop", on_core(services, ok_to_stop), {"also"}});
  router.add({"GET", "/v1/hosts/{host}/lost", on_core(services, plan_loss), {"also"}});
  router.add({"POST", "/v1/hosts/{host}/lost", on_core(services, declare_loss), {"also", "as_of"}});
  router.add({"GET", "/v1/sites/{site}/lost", on_core(services, plan_site_loss)});
  router.add({"POST", "/v1/sites/{site}/lost", on_core(services, declare_site_loss), {"as_of"}});
  router.add({"POST", "/v1/level", on_core(services, end_upgrade)});
  router.add({"DELETE", "/v1/hosts/{host}", on_core(services, remove)});
  router.add({"POST",
              kPlacementPattern,
              on_core(services, answer_as_controller),
              {"grows_on", "prefer_site"},
              Access::hosts});
}

}  // namespace keel::host
