#include "host/api/import_json.h"

#include <charconv>

#include "protocol/devices/stream.h"

namespace keel::host {
namespace {

device::Origin read_original(const bank::Object& in) {
  const std::string_view name = bank::read_text(in, "name");
  const Result<VmId> id = parse_vm_id(bank::read_text(in, "id"));
  if (!id) throw std::invalid_argument(id.error().message);
  if (!limits::valid_name(name)) throw std::invalid_argument(fmt::format("a name is {}", limits::kNameRule));
  return {.name = std::string(name), .id = *id, .generation = {bank::read_count(in, "generation")}};
}

Json swap_json(uint64_t number, const std::string& key, const std::string& value) {
  return {{"number", number}, {"key", bank::to_base64(key)}, {"value", bank::to_base64(value)}};
}

Json risk_json(const Risk& risk, const Findings& findings) {
  const device::Origin& origin = risk.copy.origin;
  Json decided = Json::array();
  for (const auto& [number, decision] : findings.decisions) {
    if (number >= risk.copy.next()) decided.push_back(Json::parse(serialize(bank::write_decision(decision))));
  }
  Json open = Json::array();
  for (const SwapRequest& request : risk.copy.open)
    open.push_back(swap_json(risk.copy.next() + open.size(), request.key, request.value));
  const Json original{{"name", origin.name},
                      {"id", to_hex(origin.id.value)},
                      {"stream", stream_name(origin.id, risk.copy.outlet)}};
  return {{"outlet", risk.copy.outlet},
          {"original", origin.id ? original : Json()},
          {"fenced", findings.fenced},
          {"last_applied", findings.last_applied ? Json(*findings.last_applied) : Json()},
          {"swaps", risk.swaps ? Json(risk.swaps_text()) : Json()},
          {"why", risk.why},
          {"decided", std::move(decided)},
          {"open", std::move(open)}};
}

}  // namespace

Json review_json(const std::string& vm, const Reviewed& review) {
  Json risks = Json::array();
  for (size_t i = 0; i < review.risks.size(); ++i)
    risks.push_back(risk_json(review.risks[i], review.findings[i]));
  Json taken = Json::array();
  for (const RequestKey& key : review.taken_requests)
    taken.push_back({{"client", key.client}, {"number", key.number}});
  Json given_up = Json::array();
  for (const HostId& host : review.given_up) given_up.push_back(host.value);
  return {{"name", vm},
          {"held", review.held},
          {"risks", std::move(risks)},
          {"taken_requests", std::move(taken)},
          {"own_work", review.own_work.empty() ? Json() : Json(review.own_work)},
          {"undeclared", review.is_undeclared},
          {"calls", review.may_repeat_calls},
          {"other_copy", review.other_copy.empty() ? Json() : Json(review.other_copy)},
          {"given_up_hosts", std::move(given_up)},
          {"original_may_run", review.original_may_run}};
}

Result<VmId> parse_vm_id(std::string_view text) {
  VmId id;
  std::from_chars(text.begin(), text.end(), id.value, 16);
  if (text != to_hex(id.value)) return fail(Errc::invalid, "a VM's id is 16 hexadecimal digits");
  return id;
}

Decision read_given_decision(const bank::Object& in) {
  Decision decision = bank::read_decision(in);
  if (!decision.request) throw std::invalid_argument("an outcome must have its swap's key and value");
  return decision;
}

GivenDecisions read_decisions(const bank::Object& in) {
  GivenDecisions decisions;
  if (!in.contains("outcomes")) return decisions;
  for (const auto& entry : in.at("outcomes").as_array()) {
    const bank::Object& given = entry.as_object();
    const std::string outlet(given.contains("outlet") ? bank::read_text(given, "outlet") : kDefaultOutlet);
    decisions[outlet].push_back(read_given_decision(given));
  }
  return decisions;
}

bank::Object write_decisions(const GivenDecisions& decisions) {
  boost::json::array outcomes;
  for (const auto& [outlet, list] : decisions) {
    for (const Decision& decision : list)
      outcomes.emplace_back(bank::write_decision(decision)).as_object()["outlet"] = outlet;
  }
  return {{"outcomes", std::move(outcomes)}};
}

ImportEnd read_import_end(const bank::Object& in) {
  return {
      .parts = bank::read_count(in, "parts"),
      .state = Bytes(bank::read_base64(in, "state")),
      .original = in.contains("original") ? read_original(in.at("original").as_object()) : device::Origin(),
      .decisions = read_decisions(in),
      .drill = in.contains("drill") && in.at("drill").as_bool()};
}

std::string write_import_end(const ImportEnd& end) {
  bank::Object out = write_decisions(end.decisions);
  out["parts"] = end.parts;
  out["drill"] = end.drill;
  out["state"] = bank::to_base64(end.state.view());
  out["original"] = {{"name", end.original.name},
                     {"id", to_hex(end.original.id.value)},
                     {"generation", end.original.generation.value}};
  return bank::serialize(out);
}

}  // namespace keel::host
