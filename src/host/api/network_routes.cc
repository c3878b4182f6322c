// VMs' connections: their rules, their addresses and their tunnels.
#include "control/addresses.h"
#include "host/api/forward.h"
#include "host/api/levels.h"
#include "host/api/network_change.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "host/packet_edge.h"
#include "protocol/network/connection_list.h"
#include "protocol/wire/reasons.h"
#include "tunnel/frames.h"

namespace keel::host {
namespace {

using network::Ipv4;

void reply_with_view(const Services& services, const Exchange& exchange, const NetworkView& view) {
  const std::optional<network::Prefix> prefix = view.plan.prefix();
  Json vms = Json::array();
  for (const VmRecord& vm : view.vms) {
    vms.push_back({{"name", vm.name}, {"id", to_hex(vm.id.value)}});
    vms.back().update(rules_json(vm.goal.network));
  }
  exchange.reply({{"prefix", prefix ? Json(network::to_text(*prefix)) : Json()},
                  {"gives_auto", prefix && view.plan.knows_all_used(services.node.era())},
                  {"vms", std::move(vms)}});
}

Callback<NetworkView> then_reply(const Services& services, const Exchange& exchange) {
  return exchange.then(std::bind_front(reply_with_view, std::cref(services), exchange));
}

void show(const Services& services, const Exchange& exchange) {
  Addresses(services.node, services.resolver).read(then_reply(services, exchange));
}

void set_prefix(const Services& services, const Exchange& exchange) {
  const Result<network::Prefix> prefix = network::parse_prefix(exchange.parameter("prefix").value_or(""));
  if (!prefix) return exchange.refuse(prefix.error());
  std::optional<Ipv4> auto_from;
  if (const std::optional<std::string> text = exchange.parameter("auto_from")) {
    const Result<Ipv4> address = network::parse_ipv4(*text);
    if (!address) return exchange.refuse(address.error());
    auto_from = *address;
  }
  check_network_level(services, exchange.then([&services, exchange, prefix = *prefix, auto_from] {
    Addresses(services.node, services.resolver)
        .set_prefix(prefix, auto_from, then_reply(services, exchange), exchange.wanted());
  }));
}

// A VM that has no primary can still lose its rules. The filter does not rely on the checks against its
// program.
void set_rules(const Services& services, const Exchange& exchange) {
  const Result<NetworkChange> change = NetworkChange::read(exchange);
  if (!change) return exchange.refuse(change.error());
  const auto check_and_change = [&services, exchange, change = *change](
                                    const VmRecord& vm, const std::map<HostId, HostReport>& reports) {
    Environment environment;
    for (const auto& [host, report] : reports) {
      for (const VmStatus& held : report.vms) {
        if (held.id == vm.id && held.program) environment = held.program->environment;
      }
    }
    check_network(services, change, vm.goal.network, environment, exchange.then([=, &services] {
      change_network(
          services, exchange, change, vm, /*starts=*/false,
          exchange.then([exchange](const VmRecord& changed) { exchange.reply(record_json(changed)); }));
    }));
  };
  read_record(services, exchange.names().vm, exchange.then([&services, check_and_change](const VmRecord& vm) {
    services.node.survey({vm.holder}, vm.name, 1s, std::bind_front(check_and_change, vm));
  }));
}

Json connection_json(const network::ListedConnection& each) {
  return {{"peer", fmt::format("{}:{}", network::to_text(each.peer), each.peer_port)},
          {"port", each.port},
          {"dialled", each.dialled},
          {"name", each.name.empty() ? Json() : Json(each.name)},
          {"tunnel", each.tunnel.empty() ? Json() : Json(each.tunnel)},
          {"age_s", each.age ? Json(to_ms(*each.age) / 1000) : Json()},
          {"unacknowledged", each.unacknowledged ? Json(*each.unacknowledged) : Json()}};
}

void list_connections(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    const auto reply = [&services, exchange](network::ConnectionList list) {
      services.on_worker([exchange, list = std::move(list)] {
        Json connections = Json::array();
        for (const network::ListedConnection& each : list) connections.push_back(connection_json(each));
        exchange.reply({{"vm", exchange.names().vm}, {"connections", std::move(connections)}});
      });
    };
    services.node.list_connections(exchange.names().vm,
                                   while_holding<network::ConnectionList>(services, exchange.then(reply)));
  });
}

void hand_to_edge(const Services& services, const Exchange& exchange, const VmRecord& vm) {
  // No edge hears of such a VM, and would only say that its primary is silent.
  if (vm.goal.network.empty())
    return exchange.refuse(fail(Errc::forbidden, reason::kNoRule,
                                "{} has no rule: see `keel vm set --listen`, and --connect", vm.name));
  const auto take = [&edge = services.edge, id = vm.id,
                     holder = exchange.request().caller.holder()](std::unique_ptr<TlsStream> stream) {
    edge.take_tunnel(std::move(stream), id, holder);
  };
  exchange.respond({.status = 101, .take_over = take});
}

// A tunnel that has lost its host must not wait for the lease store, whose leader may have gone with that.
// The record only turns the name into an id: the edge goes by the rules that the primary announces.
void open_tunnel(const Services& services, const Exchange& exchange) {
  const HttpFields& headers = exchange.request().headers;
  if (const auto upgrade = headers.find("upgrade");
      upgrade == headers.end() || upgrade->second != tunnel::kProtocol)
    return exchange.refuse(
        fail(Errc::invalid, "this route is for `keel connect`, which upgrades to {}", tunnel::kProtocol));
  const VmRecord* known = services.node.known_record(exchange.names().vm);
  const bool is_known = known != nullptr && !known->goal.deleted && !known->goal.network.empty();
  if (is_known) hand_to_edge(services, exchange, *known);
  services.node.read_record(exchange.names().vm, [&services, exchange, is_known](const Result<VmRecord>& vm) {
    if (is_known) return;  // If that was out of date, the next try goes by this.
    vm ? hand_to_edge(services, exchange, *vm) : exchange.refuse(vm.error());
  });
}

}  // namespace

void add_network_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/network", on_core(services, show), {}, Access::viewers});
  router.add({"PUT", "/v1/network", on_core(services, set_prefix), {"prefix", "auto_from"}});
  router.add(
      {"POST", "/v1/vms/{vm}/network", on_core(services, set_rules), {"listen", "connect", "address"}});
  router.add({"GET", "/v1/vms/{vm}/connections", on_core(services, list_connections)});
  router.add({"GET", "/v1/vms/{vm}/tunnel", on_core(services, open_tunnel), {}, Access::clients});
}

}  // namespace keel::host
