#include "cli/apply/room.h"

#include "cli/text.h"

namespace keel::cli {
namespace {

// One item of the question. Nothing if the step takes no more room.
std::optional<Json> room_for(const Step& step) {
  if (step.deletes()) return std::nullopt;
  const VmSpec& spec = step.declared->spec;
  Json item{{"memory_mib", spec.memory_mib}, {"disk_mib", spec.disk_mib}};
  // A VM keeps whatever room for keys it has.
  const bool gets_keys = spec.key_room_mib > 0 && (step.creates() || step.now.at("key_room_mib") == 0);
  if (gets_keys) item["key_room_mib"] = spec.key_room_mib;
  if (!step.creates() && !step.grows && !gets_keys) return std::nullopt;
  item.update(step.creates() ? Json{{"count", 1}, {"prefer_site", spec.prefer_site}}
                             : Json{{"vm", step.name}});
  return item;
}

}  // namespace

Result<> check_room(Crew& crew, const Plan& plan) {
  Json items = Json::array();
  for (const Step& step : plan.steps) {
    if (std::optional<Json> item = room_for(step)) items.push_back(std::move(*item));
  }
  if (items.empty()) return {};
  return crew.run("checking for room", 1, [&](ApiClient& api, size_t) -> Result<> {
    const Result<Json> answer =
        api.call({.method = "POST", .target = "/v1/room", .body = to_text(items)}).and_then(body_json);
    // A host of 0.6.0 lacks the route. Each VM is still refused if it does not fit.
    if (!answer) return answer.error().code == Errc::not_found ? Result<>() : pass_on(answer);
    if (answer->at("ok")) return {};
    return fail(Errc::conflict, "nothing was changed, because {}", word(answer->at("reason")));
  });
}

}  // namespace keel::cli
