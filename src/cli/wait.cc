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

std::string describe_state(const Json& vm) {
  std::string text = fmt::format("{} is {}", word(vm.at("name")), word(vm.at("state")));
  if (vm.at("state") == "running") text += " on " + word(vm.at("primary"));
  if (vm.at("state") == "unknown") text = "the state of " + text;
  if (vm.at("state") == "exited") text = word(vm.at("name")) + " has exited";
  return is_blank(vm.at("reason")) ? text : text + ": " + word(vm.at("reason"));
}

}  // namespace keel::cli
