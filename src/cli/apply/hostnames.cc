#include "cli/apply/hostnames.h"

#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

std::vector<std::string> hostnames_of(const Step& step) {
  const bool has_some = !step.deletes() && step.declared->hostnames.contains(step.name);
  return has_some ? step.declared->hostnames.at(step.name) : std::vector<std::string>();
}

}  // namespace

Result<> plan_hostnames(ApiClient& api, Plan& plan) {
  return list_hostnames(api).map([&](const Json& all) {
    std::map<std::string, std::map<std::string, Json>> settings;  // By VM and hostname.
    for (const Json& each : all) settings[each.at("vm")][each.at("hostname")] = each.at("settings");
    std::set<std::string> wanted_by_any;
    for (const Step& step : plan.steps) {
      for (std::string& hostname : hostnames_of(step)) wanted_by_any.insert(std::move(hostname));
    }
    for (Step& step : plan.steps) {
      std::map<std::string, Json>& own = settings[step.name];
      for (const std::string& hostname : hostnames_of(step)) {
        if (own[hostname] != step.declared->exposure) step.exposes.push_back(hostname);
        own.erase(hostname);
      }
      // A VM that is to be deleted serves until then, but for a hostname that another one takes.
      for (const auto& [hostname, unused] : own) {
        if (!step.deletes() || wanted_by_any.contains(hostname)) step.unexposes.push_back(hostname);
      }
    }
  });
}

Result<> check_hostnames(ApiClient& api, const Plan& plan, bool accept_repeats) {
  std::set<std::string> given_up;
  for (const Step& step : plan.steps) given_up.insert(step.unexposes.begin(), step.unexposes.end());
  for (const Step& step : plan.steps) {
    for (const std::string& hostname : step.exposes) {
      if (given_up.contains(hostname) && accept_repeats) continue;
      if (given_up.contains(hostname)) {
        return fail(
            Errc::conflict, reason::kKeysStillLive,
            "nothing was changed, because {} would pass to {}, where a client that repeats an earlier "
            "idempotency key would have the request run again. To do it, add --accept-repeats",
            hostname, step.name);
      }
      const Result<Json> checked =
          expose(api, step.name, {{hostname}, step.declared->exposure}, accept_repeats, Exposing::only_check);
      if (!checked)
        return reword(checked.error(), "nothing was changed, because {}", checked.error().message);
    }
  }
  return {};
}

Result<> change_hostnames(ApiClient& api, const Plan& plan, bool accept_repeats) {
  for (const Step& step : plan.steps) {
    for (const std::string& hostname : step.unexposes) {
      if (const Result<Json> done = unexpose(api, step.name, hostname); !done) return pass_on(done);
    }
  }
  for (const Step* step : plan.those([](const Step& each) { return !each.exposes.empty(); })) {
    const Result<Json> done = give_key_room(api, step->name).and_then([&](const Json&) {
      return expose(api, step->name, {step->exposes, step->declared->exposure}, accept_repeats,
                    Exposing::for_real);
    });
    if (!done) return pass_on(done);
  }
  return {};
}

}  // namespace keel::cli
