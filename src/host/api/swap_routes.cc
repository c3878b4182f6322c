// The swaps whose outcomes a VM's programs are owed.
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "host/api/forward.h"
#include "host/api/routes.h"
#include "outlet/bank_json.h"

namespace keel::host {
namespace {

const char* name_of(SwapVerdict verdict) {
  return std::array{"open", "made", "refused", "answered", "in_doubt"}.at(static_cast<size_t>(verdict));
}

Json debt_json(const Debt& debt, const char* program) {
  Json out{{"id", debt.id}, {"program", program}};
  if (debt.count > 0) {
    out.update({{"unlisted", debt.count}, {"unreported", debt.unreported}});
    if (!debt.tcp.empty()) out["tcp"] = debt.tcp;
    return out;
  }
  out.update({{"outlet", debt.outlet},
              {"number", debt.number ? Json(*debt.number) : Json()},
              {"outcome", name_of(debt.verdict)},
              {"key", debt.key},
              {"key_base64", bank::to_base64(debt.key)},
              {"value", debt.value},
              {"value_base64", bank::to_base64(debt.value)},
              {"value_size", debt.value_size}});
  if (debt.is_unsafe_to_repeat) out["fetch"] = false;
  return out;
}

Json report_json(const std::string& vm, const DebtReport& report) {
  Json swaps = Json::array();
  for (const Debt& debt : report.ended) swaps.push_back(debt_json(debt, "ended"));
  for (const Debt& debt : report.read) swaps.push_back(debt_json(debt, "read"));
  std::stable_sort(swaps.begin(), swaps.end(),
                   [](const Json& a, const Json& b) { return a.at("id") < b.at("id"); });
  for (const Debt& debt : report.present) swaps.push_back(debt_json(debt, "present"));
  return {
      {"vm", vm}, {"swaps", std::move(swaps)}, {"through", report.through}, {"held", report.holds_program}};
}

void answer(const Services& services, const Exchange& original, const Acknowledgement& seen) {
  on_holder(services, original, [&services, seen](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = [exchange, vm](const DebtReport& report) { exchange.reply(report_json(vm, report)); };
    services.node.owed_swaps(vm, seen, while_holding<DebtReport>(services, exchange.then(reply)));
  });
}

void list(const Services& services, const Exchange& exchange) { answer(services, exchange, {}); }

Result<Acknowledgement> read_acknowledgement(const Exchange& exchange) {
  const std::optional<std::string> list = exchange.parameter("acknowledge_only");
  if (!list)
    return exchange.number("acknowledge").map([](uint64_t through) { return Acknowledgement{through}; });
  if (exchange.parameter("acknowledge"))
    return fail(Errc::invalid, "give acknowledge or acknowledge_only, not both");
  std::vector<std::string> ids;
  boost::split(ids, *list, boost::is_any_of(","));
  if (ids.size() > kMostOwedListed)
    return fail(Errc::invalid, "acknowledge_only takes at most {} ids", kMostOwedListed);
  Acknowledgement seen;
  for (const std::string& text : ids) {
    const Result<uint64_t> id = parse_number(text, "each id of acknowledge_only");
    if (!id) return pass_on(id);
    seen.only.push_back(*id);
  }
  return seen;
}

void acknowledge(const Services& services, const Exchange& exchange) {
  const Result<Acknowledgement> seen = read_acknowledgement(exchange);
  seen ? answer(services, exchange, *seen) : exchange.refuse(seen.error());
}

}  // namespace

void add_swap_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/swaps", on_core(services, list)});
  router.add(
      {"POST", "/v1/vms/{vm}/swaps", on_core(services, acknowledge), {"acknowledge", "acknowledge_only"}});
}

}  // namespace keel::host
