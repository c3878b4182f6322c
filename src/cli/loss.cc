#include "cli/loss.h"

#include <set>

#include "cli/text.h"
#include "protocol/records/record.h"

namespace keel::cli {
namespace {

std::string describe_loss(const Json& plan) {
  const std::string hosts = some_of(plan.at("hosts"));
  const Json& waiting = plan.at("waiting");
  std::string text =
      waiting.empty()
          ? fmt::format("No VM waits only for {}.\n", hosts)
          : fmt::format("These VMs wait for {}, and will go on from their other two replicas: {}\n", hosts,
                        some_of(waiting));
  if (!plan.at("no_quorum").empty()) {
    text += fmt::format(
        "These will still have no quorum. Start their other hosts, or see `keel vm recover`: {}\n",
        some_of(plan.at("no_quorum")));
  }
  if (plan.contains("site") && plan.at("sites_left").size() < kReplicas) {
    text += fmt::format(
        "Without {}, each VM gets two replicas in one site. Until a third site stands, output can rest on "
        "that site's disks alone.\n",
        word(plan.at("site")));
  }
  return text + fmt::format(
                    "Replicas to be made anew on other hosts: {}\n"
                    "This assumes that:\n"
                    "  - {} will stay off for good, and\n"
                    "  - no other disk of these VMs was put back to an old copy. If one was, confirmed "
                    "commits can be lost.\n",
                    word(plan.at("replicas")), hosts);
}

// A VM that has halted waits for no host, so it fails the command once the others have resumed.
Pending still_waiting(const Json& listed, const std::set<std::string>& names) {
  size_t left = 0;
  std::optional<std::string> halted;
  std::string example;
  for (const Json& vm : listed.at("vms")) {
    const Json& state = vm.at("state");
    if (!names.contains(vm.at("name"))) continue;
    if (state == "halted") halted = describe_state(vm);
    if (state != "paused" && state != "starting" && state != "unknown") continue;
    ++left;
    example = describe_state(vm);
  }
  if (left > 0) return fmt::format("{} of {} VMs have yet to resume; {}", left, names.size(), example);
  if (halted) return fail(Errc::conflict, "the loss is recorded, but {}", *halted);
  return kDone;
}

}  // namespace

Result<> declare_lost(Cli& cli, ApiClient& api, const std::string& target, bool accepted,
                      const WaitOptions& wait) {
  const auto ask = [&](const char* method, const std::string& query) {
    return api.call({.method = method, .target = target + query, .timeout = 15s}).and_then(body_json);
  };
  const Result<Json> plan = ask("GET", "");
  if (!plan) return pass_on(plan);
  const bool of_site = plan->contains("site");
  const bool repeat = !of_site && plan->at("declared").size() == plan->at("hosts").size();
  if (!accepted) {
    cli.print(*plan,
              describe_loss(*plan) + (repeat ? "This was already declared.\n"
                                             : "Nothing was done. If both hold, add --accept-loss.\n"));
    if (!repeat) cli.set_exit(Exit::refused);
    return {};
  }
  fmt::print(stderr, "{}", describe_loss(*plan));
  const Result<Json> done = ask("POST", (of_site ? "?as_of=" : "&as_of=") + word(plan->at("as_of")));
  if (!done) return pass_on(done);
  const auto waiting = done->at("waiting").get<std::set<std::string>>();
  std::string text =
      fmt::format("Declared lost: {}{}\n", of_site ? "site " + word(plan->at("site")) + ", with " : "",
                  some_of(done->at("hosts")));
  if (!wait.no_wait && !waiting.empty()) {
    Result<> waited = wait_for(wait, [&] {
      return api.get("/v1/vms?brief=true").and_then([&](const Json& listed) {
        return still_waiting(listed, waiting);
      });
    });
    if (!waited) return waited;
    text += fmt::format("No longer paused: {}\n", some_of(done->at("waiting")));
  }
  cli.print(*done, text);
  return {};
}

}  // namespace keel::cli
