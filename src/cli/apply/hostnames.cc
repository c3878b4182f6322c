#include "cli/apply/hostnames.h"

#include "cli/apply/vm_json.h"
#include "cli/poll.h"
#include "cli/text.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

constexpr Duration kFailoverPatience = 30s;

std::vector<std::string> hostnames_of(const Step& step) {
  const bool has_some = !step.deletes() && step.declared->hostnames.contains(step.name);
  return has_some ? step.declared->hostnames.at(step.name) : std::vector<std::string>();
}

// Even a hostname that the file drops leads to the new release for a while. If the file keeps none, nothing
// says on what terms that may be called.
void plan_tightening(Step& step) {
  const bool keeps_any = !hostnames_of(step).empty();
  for (const auto& [hostname, before] : step.exposed) {
    const Result<Json> during = keeps_any ? strictest_settings(before, step.declared->exposure) : Json();
    const bool is_dropped = std::ranges::count(step.unexposes, hostname) > 0;
    if (during ? *during != before : is_dropped) {
      step.tightens.push_back({before, during.value_or(Json()), {{hostname, step.name}}});
    } else if (!during && !step.replaces.empty() && step.obstacle.empty()) {
      step.obstacle = fmt::format(
          "no settings of its hostnames are safe for both releases: {}. Change the settings by one apply, "
          "and "
          "the release by another",
          during.error().message);
    }
  }
}

// Says whether any hostname has been left with stricter settings than the file's.
Result<bool> expose_as_declared(ApiClient& api, const Step& step, bool accept_repeats) {
  Result<Json> vm = give_key_room(api, step.name);
  if (vm && !step.exposed.empty()) {
    poll_until({.pause = 250ms, .patience = kFailoverPatience}, [&] {
      vm = settled_vm(api, step.name);
      return vm || vm.error().code != Errc::unavailable;
    });
  }
  if (!vm) return pass_on(vm);
  const Json& wanted = step.declared->exposure;
  bool is_stricter = false;
  for (const std::string& hostname : step.exposes) {
    Json settings = wanted;
    if (const auto had = step.exposed.find(hostname); had != step.exposed.end() && may_yet_go_back(*vm))
      settings = strictest_settings(had->second, wanted).value_or(wanted);
    is_stricter = is_stricter || settings != wanted;
    const Result<Json> done =
        expose(api, step.name, {{hostname}, settings}, accept_repeats, Exposing::for_real);
    if (!done) return pass_on(done);
  }
  return is_stricter;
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
      step.exposed = own;
      for (const std::string& hostname : hostnames_of(step)) {
        if (own[hostname] != step.declared->exposure) step.exposes.push_back(hostname);
        own.erase(hostname);
      }
      // A VM that is to be deleted serves until then, but for a hostname that another one takes.
      for (const auto& [hostname, unused] : own) {
        if (!step.deletes() || wanted_by_any.contains(hostname)) step.unexposes.push_back(hostname);
      }
      if (step.is_rolled_out()) plan_tightening(step);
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
  std::vector<std::string> stricter;
  for (const Step* step : plan.those([](const Step& each) { return !each.exposes.empty(); })) {
    const Result<bool> is_stricter = expose_as_declared(api, *step, accept_repeats);
    if (!is_stricter) return pass_on(is_stricter);
    if (*is_stricter) stricter.push_back(step->name);
  }
  if (stricter.empty()) return {};
  return fail(
      Errc::io,
      "These VMs go back to their earlier release if the new one fails to start, so their hostnames stay "
      "tightened: {}. Start them, and apply the file again",
      some_of(stricter));
}

}  // namespace keel::cli
