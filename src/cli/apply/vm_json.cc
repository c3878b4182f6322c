#include "cli/apply/vm_json.h"

#include "cli/poll.h"
#include "cli/text.h"
#include "protocol/ports/program.h"
#include "protocol/program/declarations.h"
#include "protocol/program/restart_policy.h"

namespace keel::cli {
namespace {

// A stopped VM's restart may wait for it to be started.
bool is_restarting(const Json& vm) {
  return !vm.value("restarting", Json()).is_null() && vm.at("state") != "stopped";
}

}  // namespace

bool has_exited_badly(const Json& vm) {
  const Json& exit = vm.at("exit");
  return !exit.is_null() && exit != Json{{"code", 0}, {"signal", 0}};
}

// The rest is for a listing, which shows no settings, and for a host of 0.7.0 or before.
bool counts_as_job(const Json& program) {
  if (program.contains("job")) return program.at("job");
  const auto has = [&](const char* field) { return !program.value(field, Json()).is_null(); };
  return has("run") || (!has("kind") && !has("http") && !has("safe_to_end") &&
                        program.value("restart", Json()) == restart_policy::kNever);
}

bool is_job(const Json& vm) { return !vm.at("program").is_null() && counts_as_job(vm.at("program")); }

bool is_unfinished_job(const Json& vm) { return is_job(vm) && vm.at("exit").is_null(); }

bool may_need_kill(const Json& vm) {
  return is_unfinished_job(vm) || vm.at("state") != "running" || vm.value("held_for_calls", false);
}

bool is_finished_job(const Json& vm) {
  const Json& program = vm.at("program");
  return !vm.at("exit").is_null() && !has_exited_badly(vm) &&
         (program.is_null() ||
          (program.value("http", Json()).is_null() && program.value("kind", Json()) != declared::kWorker));
}

bool may_be_unfinished(const Json& vm) { return vm.value("in_doubt", false); }

bool restart_waits(const Json& vm) { return vm.value("restart_waits", false); }

bool has_pending_restart(const Json& vm) {
  return (vm.at("state") == "stopped" || restart_waits(vm)) && vm.value("restarting", Json()) == "stopping";
}

bool may_yet_go_back(const Json& vm) {
  return !is_up(vm) && vm.at("exit").is_null() && !vm.at("program").value("previous", Json()).is_null();
}

bool is_to_run(const Json& vm) { return vm.at("goal").at("run"); }

bool is_held(const Json& vm) { return vm.value("held", false); }

bool is_up(const Json& vm) { return vm.at("program").is_null() || vm.at("program").at("up"); }

bool is_settled(const Json& vm) {
  const std::string state = vm.at("state");
  return state != "unknown" && state != "paused" && state != "starting" && !is_restarting(vm);
}

uint64_t release_of(const Json& vm) {
  const Json& program = vm.at("program");
  return !program.is_null() && program.value("kept", false) && program.at("release").is_number()
             ? program.at("release").get<uint64_t>()
             : 0;
}

uint64_t fence_of(const Json& vm) { return vm.value("rollout_fence", uint64_t{0}); }

std::optional<Duration> own_grace(const Json& vm) {
  const Json& program = vm.at("program");
  if (!program.contains("own_grace_ms")) return std::nullopt;
  return std::chrono::milliseconds(program.at("own_grace_ms").get<int64_t>());
}

std::optional<Duration> grace_for(const Json& vm, std::optional<Duration> in_file) {
  return in_file ? std::max(own_grace(vm).value_or(kDefaultGrace), *in_file) : own_grace(vm);
}

LatestReplies latest_replies(const Json& vm) {
  if (!vm.at("usage").contains("latest_replies")) return {};
  const Json& latest = vm.at("usage").at("latest_replies");
  return {latest.at("count"), latest.at("errors"), latest.at("by_keel"), latest.at("since_error")};
}

// A restart that does not wait has a time limit in each phase, so this wait needs none.
Result<Json> settled_vm(ApiClient& api, const std::string& name, const std::string& query) {
  Result<Json> vm;
  poll_until({.pause = 100ms}, [&] {
    vm = api.get_vm(name, query);
    return !vm || !is_restarting(*vm) || restart_waits(*vm) || vm->at("state") == "paused";
  });
  if (!vm || ((is_settled(*vm) || restart_waits(*vm)) && !vm->at("goal").is_null())) return vm;
  return fail(Errc::unavailable, "{} is {}: {}", name, word(vm->at("state")), word(vm->at("reason")));
}

Result<> change_labels(ApiClient& api, const std::string& name, const Json& changes) {
  return api.json("POST", vm_target(name) + "/labels?labels=" + url_escape(to_text(changes)))
      .map([](const Json&) {});
}

}  // namespace keel::cli
