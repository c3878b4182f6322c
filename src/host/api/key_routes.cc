// What a VM knows of an idempotency key: the requests that came with it, and the calls that left with it.
#include "gateway/hostnames.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "protocol/calls/call_list.h"
#include "protocol/calls/call_text.h"

namespace keel::host {
namespace {

constexpr size_t kLongestKey = 1024;

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json status_json(uint32_t status) { return status == 0 ? Json() : Json(status); }

Json request_json(const TracedRequest& request) {
  return {{"hostname", request.hostname},
          {"state", boost::describe::enum_to_string(request.state, "")},
          {"request", or_null(request.request)},
          {"status", status_json(request.status)}};
}

Json attempt_json(const TracedAttempt& attempt) {
  const char* result = attempt.delivery == Delivery::answered ? "answered"
                       : attempt.delivery == Delivery::unsent ? "not_sent"
                                                              : "unknown";
  return {{"time_ns", wall_clock_ns() - Duration(steady_now() - attempt.ended).count()},
          {"result", result},
          {"status", status_json(attempt.status)},
          {"why", or_null(attempt.why)}};
}

Json call_json(const TracedCall& call) {
  Json attempts = Json::array();
  for (const TracedAttempt& attempt : call.attempts) attempts.push_back(attempt_json(attempt));
  return {{"id", call.id ? Json(to_string(*call.id)) : Json()},
          {"outlet", call.outlet},
          {"state", boost::describe::enum_to_string(call.state, "")},
          {"request", or_null(call.request)},
          {"status", status_json(call.status)},
          {"why", or_null(call.why)},
          {"attempts", std::move(attempts)},
          {"earlier_attempts", call.earlier_attempts}};
}

Json trace_json(const std::string& vm, const HostId& primary, const KeyTrace& trace) {
  Json requests = Json::array();
  for (const TracedRequest& request : trace.requests) requests.push_back(request_json(request));
  Json calls = Json::array();
  for (const TracedCall& call : trace.calls) calls.push_back(call_json(call));
  return {{"vm", vm},
          {"primary", primary.value},
          {"requests", std::move(requests)},
          {"calls", std::move(calls)},
          {"gap", or_null(trace.gap)}};
}

// The VM adds those that it has been told of, but may have lost one before it kept such notes.
std::vector<std::string> hostnames_of(const gateway::Hostnames& hostnames, const std::string& vm) {
  std::vector<std::string> own;
  const gateway::Hostnames::Snapshot all = hostnames.snapshot();
  for (const auto& [hostname, record] : *all) {
    if (record->exposure.vm == vm || record->exposure.has_lost_keys) own.push_back(hostname);
  }
  return own;
}

// This host's copy may not show yet where a hostname has gone.
std::string gap_in_hostnames(const gateway::Hostnames& hostnames, const std::string& vm,
                             const KeyTrace& trace) {
  for (const TracedRequest& request : trace.requests) {
    const auto exposure = hostnames.find(request.hostname);
    if (!exposure || exposure->vm != vm || exposure->has_lost_keys)
      return request.hostname + " may also have led to another VM, and each knows only its own keys";
  }
  return "";
}

void trace(const Services& services, const Exchange& original) {
  const std::string key = original.parameter("key").value_or("");
  if (key.empty() || key.size() > kLongestKey)
    return original.refuse(fail(Errc::invalid, "key must have from 1 to {} bytes", kLongestKey));
  on_holder(services, original, [&services, key](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [&services, exchange, vm](KeyTrace found) {
      if (found.gap.empty()) found.gap = gap_in_hostnames(services.hostnames, vm, found);
      exchange.reply(trace_json(vm, services.config.name, found));
    };
    services.node.trace_key(vm, key, hostnames_of(services.hostnames, vm),
                            while_holding<KeyTrace>(services, exchange.then(reply)));
  });
}

}  // namespace

void add_key_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/trace", on_core(services, trace), {"key"}});
}

}  // namespace keel::host
