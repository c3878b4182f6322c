#include "cli/apply/idle.h"

#include "cli/apply/vm_json.h"
#include "cli/text.h"
#include "protocol/program/declarations.h"

namespace keel::cli {
namespace {

Result<std::map<std::string, Json>> look_at(Crew& crew, const Names& names) {
  const std::vector<std::string> vms(names.begin(), names.end());
  std::map<std::string, Json> seen;
  for (const std::string& vm : vms) seen[vm];
  const auto look = [&](ApiClient& api, size_t index) -> Result<> {
    Result<Json> now = settled_vm(api, vms[index]);
    if (now) seen.at(vms[index]) = std::move(*now);
    return now || now.error().code == Errc::not_found ? Result<>() : pass_on(now);
  };
  return crew.run("checking", vms.size(), look).map([&] {
    std::erase_if(seen, [](const auto& each) { return each.second.is_null(); });
    return std::move(seen);
  });
}

Result<> none_is_left_down(const std::map<std::string, Json>& vms) {
  Names held, in_doubt;
  for (const auto& [name, vm] : vms) {
    if (is_held(vm)) held.insert(name);
    if (may_be_unfinished(vm) && is_to_run(vm)) in_doubt.insert(name);
  }
  if (!held.empty()) {
    return fail(Errc::io,
                "These VMs do not run: {}. Each waits until `keel vm swaps` has acknowledged its list",
                some_of(held));
  }
  if (in_doubt.empty()) return {};
  return fail(Errc::io,
              "These VMs do not run: {}. A restart has ended each, and its program counts as a job, since it "
              "has no port. Declare whether it is one, with `kind` in the file",
              some_of(in_doubt));
}

// Only such a file can give a stopped VM a new run.
bool is_declared_job(const Step& step) { return step.declared->spec.declarations.kind == declared::kJob; }

bool has_started_its_run(const Json& vm, const Declarations& declared) {
  const Json& program = vm.at("program");
  if (!is_job(vm) || program.value("withdrawn", false) ||
      (declared.run && program.at("run") != *declared.run))
    return false;
  return !vm.at("exit").is_null() || vm.at("state") == "running";
}

}  // namespace

Result<> check_none_is_left_down(Crew& crew, const Names& vms) {
  return look_at(crew, vms).and_then(none_is_left_down);
}

Result<> check_all_have_run(Crew& crew, const Plan& plan) {
  const auto steps = plan.those([](const Step& step) {
    if (step.deletes() || step.declared->spec.http_port != 0) return false;
    return is_declared_job(step) || !step.replaces.empty() || step.has_run ||
           (!step.creates() && may_be_unfinished(step.now));
  });
  Names names;
  for (const Step* step : steps) names.insert(step->name);
  return look_at(crew, names).and_then([&](const std::map<std::string, Json>& vms) -> Result<> {
    if (Result<> running = none_is_left_down(vms); !running) return running;
    Names not_run, not_started;
    for (const Step* step : steps) {
      if (!vms.contains(step->name)) return fail(Errc::unknown, "{} was deleted meanwhile", step->name);
      const Json& vm = vms.at(step->name);
      if (is_declared_job(*step) && !has_started_its_run(vm, step->declared->spec.declarations))
        not_started.insert(step->name);
      if (step->has_run || (!step->replaces.empty() && vm.at("program").value("not_run", false)))
        not_run.insert(step->name);
    }
    if (!not_run.empty())
      fmt::print(
          stderr,
          "keel: not run again, because the job has run before: {}. To run it again, give it a new `run`\n",
          some_of(not_run));
    if (not_started.empty()) return {};
    return fail(Errc::io, "These VMs have their jobs, but are stopped: {}. `keel vm start` runs each",
                some_of(not_started));
  });
}

}  // namespace keel::cli
