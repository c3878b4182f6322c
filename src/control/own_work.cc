#include "control/own_work.h"

#include "protocol/devices/debt_stray.h"
#include "protocol/program/declarations.h"
#include "protocol/releases/releases.h"
#include "protocol/state/extension_kinds.h"

namespace keel {
namespace {

bool stays_ended(const DeviceState& state, const Environment& environment) {
  if (!state.exit) return false;
  const std::string policy = restart_policy::of(environment);
  return policy == restart_policy::kNever ||
         (policy == restart_policy::kOnFailure && *state.exit == GuestExit{});
}

// Of a program that has never strayed.
bool has_paid_for_requests(const DeviceState& state) {
  const auto has_swaps = [](const auto& each) { return each.second.issued() > 0; };
  const auto call = state.extensions.lower_bound({extension::kCall, ""});
  const bool has_paid = std::ranges::any_of(state.streams, has_swaps) ||
                        (call != state.extensions.end() && call->first.first == extension::kCall);
  return has_paid && (state.has_paged_clients() || state.replies.clients().size() > 0 || !state.open.empty());
}

}  // namespace

std::string own_work_in(const DeviceState& state) {
  using enum declared::SafeToEnd;
  if (restart_in(state)) return "it is in the middle of a restart";
  const Environment environment = state.program ? state.program->environment : Environment{};
  if (stays_ended(state, environment)) return "";
  if (state.exit) return "its policy will start it again";
  if (Stray::in(state)) return "it has been at work outside its requests";
  if (state.extensions.contains({extension::kTraffic, ""})) return "it takes or does work over TCP";
  const declared::SafeToEnd declaration = declared::safe_to_end(environment);
  if (declaration == between_requests) return "";
  if (declaration == on_exit) return "it is declared safe to end only on exit";
  if (http_guest::port_in(environment) != 0) return "";
  // With no declaration, a program that reads the inbox itself has no port either.
  if (declared::kind(environment).empty() && !declared::run(environment) && has_paid_for_requests(state))
    return "";
  return declared::counts_as_job(environment) ? "it is a job that has not finished" : "it is a worker";
}

bool may_hide_own_work(const DeviceState& state) {
  const Environment environment = state.program ? state.program->environment : Environment{};
  return !state.exit && declared::safe_to_end(environment) != declared::SafeToEnd::between_requests &&
         own_work_in(state).empty();
}

}  // namespace keel
