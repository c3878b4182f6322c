// What became of one instruction.
#include "client/client.h"
#include "host/api/forward.h"
#include "host/api/host_call.h"
#include "host/api/routes.h"
#include "outlet/bank_json.h"

namespace keel::host {
namespace {

constexpr Duration kOthersWait = 500ms;

Json sighting_json(const HostId& host, const Sighting& seen) {
  // The protocol's clock has no date. One reading serves for all, so that times which are equal stay so.
  const int64_t offset = wall_clock_ns() - Duration(steady_now().time_since_epoch()).count();
  const auto time_json = [&](std::optional<Time> time) {
    return time ? Json(offset + Duration(time->time_since_epoch()).count()) : Json();
  };
  const auto step_json = [&](const std::optional<Sighting::Step>& step) -> Json {
    if (!step || !step->committed) return nullptr;
    return {{"time_ns", time_json(step->at)},
            {"checkpoint", step->checkpoint},
            {"committed_ns", time_json(step->committed)}};
  };
  Json swaps = Json::array();
  for (const Sighting::Swap& swap : seen.swaps) {
    if (!swap.issued.committed) continue;
    swaps.push_back({{"issued", step_json(swap.issued)},
                     {"outlet", swap.outlet},
                     {"number", swap.number},
                     {"key", swap.key},
                     {"alone", swap.alone},
                     {"answered_ns", time_json(swap.answered)},
                     {"swapped", swap.answered ? Json(swap.swapped) : Json()}});
  }
  return {{"host", host.value},
          {"generation", seen.generation.value},
          {"arrived_ns", time_json(seen.arrived)},
          {"taken", step_json(seen.taken)},
          {"replied", step_json(seen.replied)},
          {"swaps", std::move(swaps)},
          {"more_swaps", seen.more_swaps}};
}

Json swaps_json(const Fate& fate) {
  Json all = Json::array();
  for (const TiedSwap& swap : fate.swaps) {
    all.push_back({{"outlet", swap.outlet},
                   {"number", swap.number},
                   {"key", swap.key},
                   {"alone", swap.alone},
                   {"swapped", swap.swapped ? Json(*swap.swapped) : Json()}});
  }
  return all;
}

Result<Submission> read_instruction(const Exchange& exchange) {
  const PathNames& names = exchange.names();
  const Result<Identity> owner = parse_holder(exchange.parameter("owner").value_or(""));
  if (!owner) return pass_on(owner);
  return parse_number(names.number, "a request's number").map([&](uint64_t number) {
    return Submission{.vm = names.vm, .client = names.client, .number = number, .owner = owner->holder()};
  });
}

Json sightings_json(const Services& services, const Submission& instruction) {
  Json all = Json::array();
  for (const Sighting& seen : services.node.sightings(instruction))
    all.push_back(sighting_json(services.config.name, seen));
  return all;
}

void answer_holder(const Services& services, const Exchange& exchange) {
  const Result<Submission> instruction = read_instruction(exchange);
  instruction ? exchange.reply(sightings_json(services, *instruction)) : exchange.refuse(instruction.error());
}

// The VM's other hosts may have been its primary at the time.
void add_sightings(const Services& services, const Exchange& exchange, const Submission& instruction,
                   Json trace) {
  trace["sightings"] = sightings_json(services, instruction);
  trace["silent_hosts"] = Json::array();
  struct Gathered {
    Exchange exchange;
    Json trace;
    size_t awaited = 1;
  };
  const auto gathered = std::make_shared<Gathered>(Gathered{exchange, std::move(trace)});
  const auto arrived = [gathered] {
    if (--gathered->awaited > 0) return;
    auto& all = gathered->trace["sightings"].get_ref<Json::array_t&>();
    std::ranges::sort(
        all, {}, [](const Json& seen) { return std::tie(seen.at("generation"), seen.at("arrived_ns")); });
    gathered->exchange.reply(gathered->trace);
  };
  const std::string target =
      fmt::format("/v1/sightings/{}/{}/{}?owner={}", instruction.vm, instruction.client, instruction.number,
                  url_escape(instruction.owner));
  const VmRecord* record = services.node.known_record(instruction.vm);
  for (const HostId& name : record != nullptr ? record->hosts() : std::vector<HostId>{}) {
    const HostRecord* host = services.addresses.find(name);
    if (name == services.config.name || host == nullptr) continue;
    ++gathered->awaited;
    call_host(services, *host, {.target = target, .timeout = kOthersWait},
              [gathered, arrived, name](const Result<std::string>& body) {
                const Result<Json> theirs = body.and_then(parse_json);
                if (!theirs) gathered->trace["silent_hosts"].push_back(name.value);
                for (const Json& seen : theirs.value_or(Json::array()))
                  gathered->trace["sightings"].push_back(seen);
                arrived();
              });
  }
  arrived();
}

void trace(const Services& services, const Exchange& original) {
  // The holder will see only the host that passes this on.
  original.request().query.try_emplace("owner", original.request().caller.holder());
  const Result<Submission> asked = read_instruction(original);
  if (!asked) return original.refuse(asked.error());
  on_holder(services, original, [&services, instruction = *asked](const Exchange& exchange) {
    const auto found = exchange.then([&services, exchange, instruction](const Fate& fate) {
      add_sightings(
          services, exchange, instruction,
          {{"vm", instruction.vm},
           {"client", instruction.client},
           {"number", instruction.number},
           {"owner", fate.owner.empty() ? Json() : Json(fate.owner)},
           {"state", fate.doubt.empty() ? boost::describe::enum_to_string(fate.state, "") : "unknown"},
           {"doubt", fate.doubt.empty() ? Json() : Json(fate.doubt)},
           {"reply", fate.reply ? Json(*fate.reply) : Json()},
           {"reply_base64", fate.reply ? Json(bank::to_base64(*fate.reply)) : Json()},
           {"swaps", swaps_json(fate)}});
    });
    services.node.trace(instruction, while_holding<Fate>(services, found));
  });
}

}  // namespace

void add_trace_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/inbox/{client}/{number}/trace", on_core(services, trace), {"owner"}});
  router.add({"GET",
              "/v1/sightings/{vm}/{client}/{number}",
              on_core(services, answer_holder),
              {"owner"},
              Access::hosts});
}

}  // namespace keel::host
