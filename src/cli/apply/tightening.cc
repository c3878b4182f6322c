#include "cli/apply/tightening.h"

#include <ranges>

#include "cli/vm_expose.h"
#include "gateway/strictest_terms.h"

namespace keel::cli {
namespace {

Result<> set_settings(ApiClient& api, const std::string& vm, const std::string& hostname,
                      const Json& settings) {
  const Result<Json> done = settings.is_null() ? unexpose(api, vm, hostname)
                                               : expose(api, vm, {{hostname}, settings},
                                                        /*accept_repeats=*/false, Exposing::for_real);
  return done.map([](const Json&) {});
}

}  // namespace

Result<Json> strictest_settings(const Json& one, const Json& other) {
  const Result<gateway::Terms> first = gateway::change_terms({}, one);
  if (!first) return pass_on(first);
  return gateway::change_terms({}, other)
      .and_then([&](const gateway::Terms& second) { return gateway::strictest_of(*first, second); })
      .map([](const gateway::Terms& both) { return gateway::to_json(both); });
}

void add_to(Tightenings& all, const Tightenings& more) {
  for (const Tightening& each : more) {
    const auto alike = std::ranges::find_if(all, [&](const Tightening& known) {
      return known.before == each.before && known.during == each.during;
    });
    if (alike == all.end()) {
      all.push_back(each);
    } else {
      alike->vms.insert(each.vms.begin(), each.vms.end());
    }
  }
}

Result<> tighten(ApiClient& api, const Tightenings& tightenings) {
  for (const Tightening& each : tightenings) {
    for (const auto& [hostname, vm] : each.vms) {
      if (Result<> done = set_settings(api, vm, hostname, each.during); !done) return done;
    }
  }
  return {};
}

Result<> undo_tightening(ApiClient& api, const std::string& vm, const Tightenings& all, const Json& exposed) {
  std::map<std::string, Json> now;  // Null for one that is not exposed.
  for (const Json& each : exposed) {
    if (each.at("vm") == vm) now[each.at("hostname")] = each.at("settings");
  }
  for (const Tightening& each : all | std::views::reverse) {
    for (const auto& [hostname, owner] : each.vms) {
      if (owner != vm || now[hostname] != each.during) continue;
      // A conflict says that another VM has taken it since.
      if (Result<> done = set_settings(api, vm, hostname, each.before);
          !done && done.error().code != Errc::conflict)
        return done;
      now[hostname] = each.before;
    }
  }
  return {};
}

}  // namespace keel::cli
