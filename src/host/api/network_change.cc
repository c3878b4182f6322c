#include "host/api/network_change.h"

#include "control/addresses.h"
#include "host/api/levels.h"
#include "host/api/rollout_fence.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

using network::Ipv4;
using network::Rules;
using Texts = std::vector<std::string>;

Result<std::optional<Texts>> read_texts(const Exchange& exchange, const char* name) {
  const std::optional<std::string> given = exchange.parameter(name);
  if (!given) return std::nullopt;
  const Json list = parse_json(*given).value_or(Json());
  if (!list.is_array() || !std::ranges::all_of(list, &Json::is_string))
    return fail(Errc::invalid, "{} must be a JSON array of strings", name);
  return list.get<Texts>();
}

Result<> check_for_program(const Rules& rules, const Environment& environment,
                           const network::ClusterAddresses& cluster) {
  if (!rules.listen.empty() && declared::safe_to_end(environment) == declared::SafeToEnd::between_requests) {
    return fail(
        Errc::invalid,
        "--listen cannot go with --safe-to-end between-requests, since Keel sees no requests inside a "
        "connection");
  }
  return network::check_rules(rules, http_guest::port_in(environment), cluster);
}

}  // namespace

Result<NetworkChange> NetworkChange::read(const Exchange& exchange) {
  auto listen = read_texts(exchange, "listen");
  if (!listen) return pass_on(listen);
  auto connect = read_texts(exchange, "connect");
  if (!connect) return pass_on(connect);
  const std::optional<std::string> address = exchange.parameter("address");
  NetworkChange change{std::move(*listen), std::move(*connect), address.has_value()};
  if (!address || *address == "auto") return change;
  return network::parse_ipv4(*address).map([&](Ipv4 named) {
    change.address = named;
    return change;
  });
}

Result<Rules> NetworkChange::applied_to(const Rules& old) const {
  return network::parse_rules(listen.value_or(Texts{}), connect.value_or(Texts{})).map([&](Rules given) {
    Rules rules = old;
    if (listen) rules.listen = std::move(given.listen);
    if (connect) rules.connect = std::move(given.connect);
    return rules;
  });
}

void check_network(const Services& services, const NetworkChange& change, const Rules& old,
                   const Environment& environment, const Callback<>& done) {
  const Result<Rules> rules = change.applied_to(old);
  if (!rules) return done(pass_on(rules));
  if (*rules == Rules{} && !change.wants_address) return done({});
  if (old.address != 0 && change.address.value_or(old.address) != old.address)
    return done(fail(Errc::conflict, "the VM has the address {} for life", network::to_text(old.address)));
  const auto check = [&services, rules = *rules, environment, done](const Result<Ipv4>& address) {
    if (!address) return done(pass_on(address));
    Rules whole = rules;
    whole.address = *address;
    done(check_for_program(whole, environment, services.resolver.cluster_addresses()));
  };
  check_network_level(services, [&services, change, has = old.address, check, done](const Result<>& known) {
    if (!known) return done(known);
    if (has != 0 || !change.wants_address) return check(has);
    Addresses(services.node, services.resolver).try_out(change.address, check);
  });
}

void change_network(const Services& services, const Exchange& exchange, const NetworkChange& change,
                    const VmRecord& vm, bool starts, const Callback<VmRecord>& done) {
  const auto record = [&services, exchange, change, name = vm.name, id = vm.id, starts,
                       done](const Result<Ipv4>& address) {
    if (!address) return done(pass_on(address));
    const auto goal_for = [=](const VmRecord& now) -> Result<Goal> {
      if (now.id != id) return fail(Errc::conflict, reason::kOtherVm, "{} is now another VM", name);
      if (const Result<> wanted = exchange.still_wanted(); !wanted) return pass_on(wanted);
      Goal goal = now.goal;
      if (goal.network.address == 0 && *address != 0) {
        goal.network.address = *address;
        goal.run = goal.run || starts;
      }
      return change.applied_to(goal.network).map([&](Rules rules) {
        goal.network = std::move(rules);
        return goal;
      });
    };
    services.node.change_goal(name, goal_for, done, /*fences=*/true, rollout_conditions(exchange));
  };
  if (!change.wants_address || vm.goal.network.address != 0) return record(0);
  Addresses(services.node, services.resolver).give(vm.id, change.address, record);
}

}  // namespace keel::host
