#include "host/audit/action.h"

#include <map>

#include "client/audit_header.h"
#include "client/sha256.h"
#include "host/api/forward.h"

namespace keel::host {
namespace {

constexpr size_t kLongestValue = 64 * KiB;  // Holds the names of as many variables as a program can have.

std::string shortened(const std::string& value) {
  if (value.size() <= kLongestValue) return value;
  return fmt::format("{}... ({} bytes)", value.substr(0, kLongestValue), value.size());
}

// A parameter that no route knows may be a misspelt secret, so only names are kept.
Json refused_json(const HttpRequest& request) {
  std::string names;
  for (const auto& [name, value] : request.query) names += (names.empty() ? "" : ",") + name;
  return {{"method", shortened(request.method)},
          {"path", shortened(fmt::format("/{}", fmt::join(request.path, "/")))},
          {"query", shortened(names)}};
}

// In the words of the command. A change that is missing here is still recorded, under its method and pattern.
const char* name_of(const ApiRoute& route) {
  static const std::map<std::pair<std::string_view, std::string_view>, const char*> names{
      {{"PUT", "/v1/vms/{vm}"}, "vm create"},
      {{"PUT", "/v1/vms/{vm}/root"}, "vm create"},
      {{"DELETE", "/v1/vms/{vm}"}, "vm delete"},
      {{"POST", "/v1/vms/{vm}/stop"}, "vm stop"},
      {{"POST", "/v1/vms/{vm}/start"}, "vm start"},
      {{"POST", "/v1/vms/{vm}/restart"}, "vm restart"},
      {{"POST", "/v1/vms/{vm}/declare"}, "vm set (declarations)"},
      {{"GET", "/v1/vms/{vm}/swaps"}, "vm swaps"},
      {{"POST", "/v1/vms/{vm}/swaps"}, "vm swaps --acknowledge"},
      {{"GET", "/v1/vms/{vm}/calls"}, "vm calls"},
      {{"POST", "/v1/vms/{vm}/calls"}, "vm calls --resolve"},
      {{"POST", "/v1/vms/{vm}/files"}, "vm restart (comparing files)"},
      {{"GET", "/v1/vms/{vm}/file"}, "vm cp (out)"},
      {{"GET", "/v1/vms/{vm}/archive"}, "vm cp (out)"},
      {{"PUT", "/v1/vms/{vm}/file"}, "vm cp (in)"},
      {{"PUT", "/v1/vms/{vm}/archive"}, "vm cp (in)"},
      {{"POST", "/v1/vms/{vm}/labels"}, "vm label"},
      {{"POST", "/v1/vms/{vm}/expose"}, "vm expose"},
      {{"POST", "/v1/vms/{vm}/unexpose"}, "vm unexpose"},
      {{"POST", "/v1/vms/{vm}/grow"}, "vm grow"},
      {{"POST", "/v1/vms/{vm}/concurrency"}, "vm set"},
      {{"POST", "/v1/vms/{vm}/prefer-site"}, "vm set --prefer-site"},
      {{"POST", "/v1/vms/{vm}/network"}, "vm set (network)"},
      {{"GET", "/v1/vms/{vm}/tunnel"}, "connect"},
      {{"PUT", "/v1/network"}, "network set"},
      {{"POST", "/v1/vms/{vm}/rollout"}, "apply (marking a VM)"},
      {{"PUT", "/v1/rollouts"}, "apply (recording a rollout)"},
      {{"POST", "/v1/vms/{vm}/move"}, "vm move"},
      {{"DELETE", "/v1/vms/{vm}/move"}, "vm move --cancel"},
      {{"GET", "/v1/vms/{vm}/console"}, "vm logs"},
      {{"PUT", "/v1/vms/{vm}/inbox/{client}/{number}"}, "vm send"},
      {{"POST", "/v1/vms/{vm}/inbox/{client}"}, "vm assign"},
      {{"DELETE", "/v1/vms/{vm}/inbox/{client}"}, "vm forget"},
      {{"GET", "/v1/vms/{vm}/inbox/{client}/{number}/trace"}, "trace"},
      {{"PUT", "/v1/vms/{vm}/import"}, "vm import"},
      {{"PUT", "/v1/vms/{vm}/import/{number}"}, "vm import (a part)"},
      {{"POST", "/v1/vms/{vm}/import"}, "vm import (the end)"},
      {{"POST", "/v1/vms/{vm}/accept"}, "vm accept"},
      {{"POST", "/v1/vms/{vm}/backup"}, "backup base"},
      {{"POST", "/v1/vms/{vm}/recover"}, "vm recover"},
      {{"POST", "/v1/vms/{vm}/discard"}, "replica discard"},
      {{"GET", "/v1/hosts/{host}/replicas/{vm}/export"}, "vm export"},
      {{"POST", "/v1/hosts/{host}/replicas/{vm}/stale-write"}, "replica stale-write"},
      {{"POST", "/v1/hosts/{host}/cordon"}, "host cordon"},
      {{"POST", "/v1/hosts/{host}/uncordon"}, "host uncordon"},
      {{"POST", "/v1/hosts/{host}/drain"}, "host drain"},
      {{"POST", "/v1/hosts/{host}/lost"}, "host lost"},
      {{"DELETE", "/v1/hosts/{host}"}, "host remove"},
      {{"POST", "/v1/sites/{site}/lost"}, "site lost"},
      {{"POST", "/v1/level"}, "host raise-level"},
      {{"POST", "/v1/lease-store/rebuild"}, "lease-store rebuild"},
      {{"POST", "/v1/lease-store/trust-names"}, "lease-store trust-names"},
      {{"POST", "/v1/revocations"}, "cert revoke"}};
  const auto found = names.find({route.method, route.pattern});
  return found == names.end() ? nullptr : found->second;
}

// The trail is kept for good, and a VM's data must go when the VM does. So it has only the names of
// variables, and nothing of arguments.
Json parameters_json(const HttpFields& query) {
  Json out = Json::object();
  for (const auto& [name, value] : query) {
    if (name == "request" || name == "args" || name == "argv") continue;
    std::string shown = value;
    if (name == "env" || name == "secrets") {
      const Json variables = parse_json(value).value_or(Json());
      shown.clear();
      for (auto each = variables.begin(); variables.is_object() && each != variables.end(); ++each)
        shown += (shown.empty() ? "" : ",") + each.key();
    }
    out[name] = shortened(shown);
  }
  return out;
}

}  // namespace

bool is_action(const ApiRoute& route, const HttpRequest& request) {
  // A program may send thousands a second with an operator's certificate, and cannot wait for two syncs each.
  if (route.access == Access::clients)
    return request.caller.role == Role::operator_ &&
           (route.method != "GET" || route.pattern.ends_with("/tunnel")) &&
           request.headers.contains(kAuditHeader);
  if (route.access != Access::operators || is_forwarded(request) || route.pattern == kRoomPattern)
    return false;
  return route.method != "GET" || name_of(route) != nullptr;
}

Json action_json(const ApiRoute& route, const Exchange& exchange) {
  const HttpRequest& request = exchange.request();
  const PathNames& names = exchange.names();
  const char* name = request.refusal ? kRefusedPattern : name_of(route);
  // A request's path and body are the guest's data, and a short one could be guessed from its digest.
  const bool for_guest = route.access == Access::clients;
  Json parameters =
      request.refusal ? refused_json(request) : parameters_json(for_guest ? HttpFields() : request.query);
  if (!names.client.empty()) parameters["client"] = names.client;
  if (!names.site.empty()) parameters["site"] = names.site;
  if (!names.number.empty()) parameters["number"] = shortened(names.number);
  const bool is_guests_file = route.pattern.ends_with("/file") || route.pattern.ends_with("/archive");
  if (!request.body.empty() && !for_guest && !is_guests_file) parameters["sha256"] = sha256(request.body);
  return {{"by", request.caller.holder()},
          {"serial", request.caller.serial},
          {"action", name != nullptr ? name : route.method + " " + route.pattern},
          {"vm", names.vm},
          {"host", names.host.value},
          {"parameters", std::move(parameters)}};
}

}  // namespace keel::host
