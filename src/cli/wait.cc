#include "cli/wait.h"

#include <thread>

#include "cli/text.h"

namespace keel::cli {

void WaitOptions::add_to(CLI::App& command) {
  command.add_flag("--no-wait", no_wait, "Return once the change is recorded");
  command.add_option("--timeout", timeout_s, "Stop waiting after this long; 0 for never")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9).description(""))
      ->capture_default_str();
}

Result<> wait_for(const WaitOptions& options, const std::function<Pending()>& check) {
  const Time began = std::chrono::steady_clock::now();
  Progress progress;
  std::string waiting = "no news yet";
  while (!interrupted()) {
    const Pending pending = check();
    if (pending && !*pending) return {};
    if (!pending && pending.error().code != Errc::unavailable && pending.error().code != Errc::unknown) {
      return pass_on(pending);
    }
    waiting = pending ? **pending : pending.error().message;
    progress.show(waiting);
    const Duration waited = std::chrono::steady_clock::now() - began;
    if (options.timeout_s > 0 && to_ms(waited) >= options.timeout_s * 1000) break;
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 4, 5ms, 250ms));
  }
  return fail(Errc::unknown, "stopped waiting, and the cluster goes on with it ({})", waiting);
}

Result<Json> wait_for_vm(ApiClient& api, const Json& recorded, const WaitOptions& options,
                         const std::function<Pending(const Json& vm)>& check) {
  Json last = recorded;
  if (options.no_wait) return last;
  const std::string name = recorded.at("name");
  const auto look = [&](Json vm) -> Pending {
    if (vm.at("id") != recorded.at("id")) return fail(Errc::conflict, "{} was deleted meanwhile", name);
    last = std::move(vm);
    return check(last);
  };
  return wait_for(options, [&] { return api.get_vm(name).and_then(look); }).map([&] { return last; });
}

namespace {

constexpr Duration kTimeForSwaps = 3s;

Result<> check_swaps_are_answered(ApiClient& api, const Json& vm) {
  const auto owed = [](const Json& now) {
    uint64_t count = 0;
    for (const Json& stream : now.value("streams", Json::array())) {
      // A copy that has never started has swaps that it must not send, and needs no check of their stream.
      const bool unstarted = now.value("stream_checked", false) && !stream.value("checked", true);
      if (now.at("state") == "exited" || (now.at("state") == "stopped" && !unstarted))
        count += stream.at("swaps_issued").get<uint64_t>() - stream.at("swaps_answered").get<uint64_t>();
    }
    return count;
  };
  // Its record cannot say, since a guest can exit while the lease store is down.
  const auto untold = [](const Json& now) {
    const Json& goal = now.at("goal");
    const Json& state = now.at("state");
    const bool stopped = goal.is_object() && !goal.value("run", true);
    if (state == "paused" || state == "unknown") return true;  // Any streams may be a former primary's.
    return now.value("streams", Json::array()).empty() && (stopped || state == "starting");
  };
  const auto nobody_can_say =
      fail(Errc::conflict,
           "{0} has no primary to say whether its outlets have answered all its swaps. Wait, or use `keel vm "
           "delete {0} --accept-loss`",
           word(vm.at("name")));
  if (vm.at("state") == "stopped" || vm.at("state") == "exited") {
    // A primary says so with or without a lease. Only one with a lease answers this, which also
    // leads to a host that hears it.
    const Result<Json> heard = untold(vm) ? Json() : api.get(vm_target(word(vm.at("name"))) + "/requests");
    if (!heard && heard.error().code == Errc::unavailable) return nobody_can_say;
    if (!heard && heard.error().code != Errc::not_found) return pass_on(heard);
  } else if (!untold(vm)) {
    return {};
  }
  const Time until = std::chrono::steady_clock::now() + kTimeForSwaps;
  const auto made = [&](const Json& now) -> Pending {
    if (owed(now) == 0 && !untold(now) && now.at("state") != "starting") return kDone;
    if (std::chrono::steady_clock::now() < until) return describe_state(now);
    if (owed(now) == 0) return nobody_can_say;
    return fail(
        Errc::conflict,
        "{0} has {1} swaps that its outlet has not answered, and deleting it would drop them. Wait, or use "
        "`keel vm delete {0} --accept-loss`",
        word(now.at("name")), owed(now));
  };
  return wait_for_vm(api, vm, {}, made).map([](const Json&) {});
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

}  // namespace

Result<> check_swaps_are_made(ApiClient& api, const Json& vm) {
  if (Result<> answered = check_swaps_are_answered(api, vm); !answered) return answered;
  const Result<Json> now = api.get_vm(word(vm.at("name")));
  if (!now) return now.error().code == Errc::not_found ? Result<>() : pass_on(now);
  const bool has_ended = now->at("state") == "stopped" || now->at("state") == "exited";
  if (now->value("calls_in_doubt", 0) > 0 || (has_ended && now->value("open_calls", 0) > 0)) {
    return fail(
        Errc::conflict,
        "{0} has calls that are open or in doubt, and their list would go with it. See `keel vm calls {0}`, "
        "or use `keel vm delete {0} --accept-loss`",
        word(vm.at("name")));
  }
  const Json& program = now->at("program");
  const bool is_service = !program.is_null() && !program.value("http", Json()).is_null();
  // An HTTP outlet has no stream.
  const bool makes_calls =
      is_service && program.value("outlets", Json::array()).size() > now->at("streams").size();
  const bool may_be_owed =
      now->value("owed_swaps", 0) > 0 || (is_service && (now->at("swaps_issued") > 0 || makes_calls));
  return may_be_owed ? check_nothing_is_owed(api, word(vm.at("name"))) : Result<>();
}

std::string describe_state(const Json& vm) {
  std::string text = fmt::format("{} is {}", word(vm.at("name")), word(vm.at("state")));
  if (vm.at("state") == "running") text += " on " + word(vm.at("primary"));
  if (vm.at("state") == "unknown") text = "the state of " + text;
  if (vm.at("state") == "exited") text = word(vm.at("name")) + " has exited";
  return is_blank(vm.at("reason")) ? text : text + ": " + word(vm.at("reason"));
}

}  // namespace keel::cli
