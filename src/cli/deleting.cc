#include "cli/deleting.h"

#include "cli/text.h"
#include "cli/wait.h"

namespace keel::cli {
namespace {

constexpr Duration kTimeForSwaps = 3s;

tl::unexpected<Error> nobody_can_say(const std::string& vm) {
  return fail(Errc::conflict,
              "{0} has no primary to say whether any output is pending. Wait, or use `keel vm delete {0} "
              "--accept-loss`",
              vm);
}

// Its record cannot say, since a guest can exit while the lease store is down.
Result<Json> view_from_primary(ApiClient& api, const Json& vm) {
  const std::string name = word(vm.at("name"));
  const Time until = std::chrono::steady_clock::now() + kTimeForSwaps;
  return wait_for_vm(api, vm, {}, [&](const Json& now) -> Pending {
    const Json& state = now.at("state");
    if (state == "paused" || state == "unknown" ||
        (state == "starting" && now.value("pending_outputs", Json()).is_null()))
      return std::chrono::steady_clock::now() < until ? Pending(describe_state(now)) : nobody_can_say(name);
    // Only a primary with a lease answers this, which also leads to a host that hears it.
    const Result<Json> heard = api.get(vm_target(name) + "/requests");
    if (!heard && heard.error().code == Errc::unavailable) return nobody_can_say(name);
    return heard ? Pending(kDone) : pass_on(heard);
  });
}

}  // namespace

Result<> delete_vm(ApiClient& api, const Json& vm, bool accept_loss, const std::string& conditions) {
  if (!accept_loss) {
    const Result<Json> seen = view_from_primary(api, vm);
    if (!seen) return seen.error().code == Errc::not_found ? Result<>() : pass_on(seen);
  }
  // A host before 0.6.0 would delete without a check, but refuses a parameter that it does not know.
  const Result<Json> deleted =
      api.json("DELETE", fmt::format("{}?id={}&accept_loss={}{}", vm_target(word(vm.at("name"))),
                                     word(vm.at("id")), accept_loss, conditions));
  return deleted || deleted.error().code == Errc::not_found ? Result<>() : pass_on(deleted);
}

}  // namespace keel::cli
