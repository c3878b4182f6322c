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

// A busy service is always owed something for an instant, so only what stays owed counts.
Result<> check_nothing_is_owed(ApiClient& api, const std::string& vm) {
  const Time until = std::chrono::steady_clock::now() + kTimeForSwaps;
  std::optional<uint64_t> through;
  const auto judge = [&](const Json& list) -> Pending {
    through = through.value_or(list.at("through").get<uint64_t>());
    const auto stays = [&](const Json& swap) {
      return swap.at("program") == "ended" || swap.value("unreported", false) ||
             (swap.at("id") <= *through && swap.value("outcome", "") != "open");
    };
    if (std::ranges::none_of(list.at("swaps"), stays)) return kDone;
    if (std::chrono::steady_clock::now() < until) return "waiting for its program to take its outcomes";
    return fail(
        Errc::conflict,
        "{0} is owed the outcomes of some swaps, and their list would go with it. Acknowledge them with "
        "`keel vm swaps {0}`, or use `keel vm delete {0} --accept-loss`",
        vm);
  };
  const Result<> checked = wait_for({}, [&] { return api.get(vm_target(vm) + "/swaps").and_then(judge); });
  // A host of 0.4.0 keeps no list.
  return !checked && checked.error().code == Errc::not_found ? Result<>() : checked;
}

// A host of 0.5.0 deletes whatever it is told to.
Result<> check_for_older_host(ApiClient& api, const Json& vm) {
  const Time until = std::chrono::steady_clock::now() + kTimeForSwaps;
  const auto is_settled = [&](const Json& now) -> Pending {
    if (now.at("swaps_issued") == now.at("swaps_answered") &&
        now.value("open_calls", 0) + now.value("calls_in_doubt", 0) == 0 && now.at("state") != "paused" &&
        now.at("state") != "unknown" && now.at("state") != "starting")
      return kDone;
    if (std::chrono::steady_clock::now() < until) return describe_state(now);
    return fail(Errc::conflict,
                "{0} has swaps or calls that are unanswered or in doubt, and deleting it would drop them. "
                "Wait, or use "
                "`keel vm delete {0} --accept-loss`",
                word(now.at("name")));
  };
  return wait_for_vm(api, vm, {}, is_settled).and_then([&](const Json& now) {
    return check_nothing_is_owed(api, word(now.at("name")));
  });
}

}  // namespace

Result<> delete_vm(ApiClient& api, const Json& vm, bool accept_loss, const std::string& conditions) {
  const auto check = [&](const Json& now) {
    return now.value("pending_outputs", Json()).is_null() ? check_for_older_host(api, now) : Result<>();
  };
  // Such a host also refuses a parameter that it does not know.
  const bool says_so = accept_loss && vm.contains("pending_outputs");
  const Result<Json> deleted =
      (accept_loss ? Result<>() : view_from_primary(api, vm).and_then(check)).and_then([&] {
        return api.json("DELETE",
                        fmt::format("{}?id={}{}{}", vm_target(word(vm.at("name"))), word(vm.at("id")),
                                    says_so ? "&accept_loss=true" : "", conditions));
      });
  return deleted || deleted.error().code == Errc::not_found ? Result<>() : pass_on(deleted);
}

}  // namespace keel::cli
