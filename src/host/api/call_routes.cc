// A VM's calls to HTTP outlets that are open or in doubt.
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "outlet/bank_json.h"
#include "protocol/calls/call_text.h"

namespace keel::host {
namespace {

constexpr Duration kGiveUpWait = 10min;  // For the running attempt. The call stays given up after that.

Json call_json(const ListedCall& call) {
  Json headers = Json::array();
  for (const auto& [name, value] : call.request.fields) headers.push_back({{"name", name}, {"value", value}});
  Json senders = Json::array();
  for (const HostId& host : call.senders) senders.push_back(host.value);
  return {{"id", to_string(call.id)},
          {"outlet", call.outlet},
          {"state", call.in_doubt ? "in_doubt" : "open"},
          {"why", call.why},
          {"key", call.key.empty() ? Json() : Json(call.key)},
          {"method", call.request.method},
          {"path", call.request.target},
          {"headers", std::move(headers)},
          {"body", call.request.body},
          {"body_base64", bank::to_base64(call.request.body)},
          {"status", call.status == 0 ? Json() : Json(call.status)},
          {"senders", std::move(senders)}};
}

void reply_with_list(const Services& services, const Exchange& exchange) {
  const auto reply = [&services, exchange](const CallList& list) {
    services.on_worker([exchange, list] {
      Json calls = Json::array();
      for (const ListedCall& call : list.calls) calls.push_back(call_json(call));
      exchange.reply({{"vm", exchange.names().vm}, {"calls", std::move(calls)}, {"held", list.held}});
    });
  };
  services.node.list_calls(exchange.names().vm, while_holding<CallList>(services, exchange.then(reply)));
}

void list(const Services& services, const Exchange& exchange) {
  on_holder(services, exchange, std::bind_front(reply_with_list, std::cref(services)));
}

void resolve(const Services& services, const Exchange& original) {
  const Result<CallId> id = parse_call_id(original.parameter("resolve").value_or(""));
  if (!id) return original.refuse(id.error());
  const std::string as = original.parameter("as").value_or("");
  if (as != "sent" && as != "not-sent")
    return original.refuse(fail(Errc::invalid, "as must be sent or not-sent"));
  const Result<bool> without_proof = original.flag("without_proof");
  if (!without_proof) return original.refuse(without_proof.error());
  const Resolution resolution = as == "sent"     ? Resolution::sent
                                : *without_proof ? Resolution::not_sent_without_proof
                                                 : Resolution::not_sent;
  on_holder(services, original, [&services, id = *id, as, resolution](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [=] { exchange.reply({{"vm", vm}, {"id", to_string(id)}, {"resolved", as}}); };
    services.node.resolve_call(vm, id, resolution, while_holding<void>(services, exchange.then(reply)));
  });
}

void give_up(const Services& services, const Exchange& original) {
  const Result<CallId> id = parse_call_id(original.parameter("give_up").value_or(""));
  if (!id) return original.refuse(id.error());
  if (original.request().query.size() > 1)
    return original.refuse(fail(Errc::invalid, "give_up goes with no other parameter"));
  const auto serve = [&services, id = *id](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [=](const GivenUp& end) {
      constexpr std::array kFates{"in_doubt", "not_sent", "answered", "dropped"};
      exchange.reply({{"vm", vm},
                      {"id", to_string(id)},
                      {"state", kFates.at(static_cast<size_t>(end.fate))},
                      {"status", end.status == 0 ? Json() : Json(end.status)}});
    };
    services.node.give_up_call(vm, id, while_holding<GivenUp>(services, exchange.then(reply), kGiveUpWait));
  };
  on_holder(services, original, serve, kGiveUpWait);
}

void change(const Services& services, const Exchange& exchange) {
  exchange.parameter("give_up") ? give_up(services, exchange) : resolve(services, exchange);
}

}  // namespace

void add_call_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/calls", on_core(services, list)});
  router.add({"POST",
              "/v1/vms/{vm}/calls",
              on_core(services, change),
              {"resolve", "as", "without_proof", "give_up"}});
}

}  // namespace keel::host
