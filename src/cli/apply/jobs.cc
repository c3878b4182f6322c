#include "cli/apply/jobs.h"

#include "cli/apply/vm_json.h"
#include "host/api/environment.h"
#include "protocol/devices/work.h"
#include "protocol/program/declarations.h"

namespace keel::cli {
namespace {

uint64_t task_of(const Declaration& declared) {
  const VmSpec& spec = declared.spec;
  return work::task_of({spec.program_name, declared.digest, spec.arguments,
                        host::change_environment({}, host::settings_of(spec)).value()});
}

Result<std::string> ask_for_precedent(ApiClient& api, const Step& step, std::string outline) {
  return api
      .call({.method = "POST",
             .target = fmt::format("{}/precedent?task={}", vm_target(step.name), task_of(*step.declared)),
             .body = std::move(outline),
             .content_type = "application/octet-stream",
             .timeout = 3min})
      .and_then(body_json)
      .map([](const Json& answer) { return answer.at("precedent").get<std::string>(); })
      .map_error([](Error error) {
        if (error.code == Errc::unknown) error.code = Errc::unavailable;  // A question has no effect.
        return error;
      });
}

// A host of 0.5.0 would run the job whatever it is that differs, and also after going back from it.
bool may_repeat_on_older_host(const Step& step, const RootCheck& files) {
  const Json& program = step.now.at("program");
  const Declaration& declared = *step.declared;
  if (!is_job(step.now) && !is_finished_job(step.now)) return false;
  const bool has_only_first_root = program.value("release", Json()) == 1 &&
                                   program.value("previous", Json()).is_null() &&
                                   !program.value("root", Json()).is_null();
  if (has_only_first_root && files.brings_new_content) return false;
  const bool same_code = declared.root ? program.at("name") == declared.spec.program_name
                                       : program.at("sha256") == declared.digest;
  return program.value("previous", Json()) > program.value("release", Json()) ||
         (same_code && program.at("argv") == argv_parameter(declared.spec.arguments) &&
          program.at("env") == declared.spec.environment);
}

// A program without a port that has failed may have been a job, and so may those before it.
bool may_run_jobs(const Json& vm) {
  const Json& program = vm.at("program");
  return is_job(vm) || (!vm.at("exit").is_null() && program.value("http", Json()).is_null() &&
                        program.value("kind", Json()) != declared::kWorker);
}

}  // namespace

// A file that declares a program a job only names the run that it has had.
std::string how_to_run_again(const Json& vm) {
  const bool is_undeclared = is_finished_job(vm) && !is_job(vm);
  return fmt::format("To run it again, {}give it `kind = \"job\"` and a new `run`",
                     is_undeclared ? "first declare it with `keel vm set VM --kind job`. Then " : "");
}

Result<> compare_with_past_jobs(ApiClient& api, Step& step, const RootCheck& files) {
  const Declaration& declared = *step.declared;
  // The operator has been told that it was not run again, and may mean either.
  if (step.replaces.empty() && declared.spec.declarations.run && !is_job(step.now) &&
      step.now.at("program").value("not_run", false)) {
    step.obstacle = fmt::format(
        "its job was not declared, so {0} may be a new run or the one that it has had. Say which with `keel "
        "vm "
        "set VM --kind job`: add `--run {0}` if the job must not run again",
        *declared.spec.declarations.run);
  }
  if (declared.spec.http_port != 0 || declared.runs_again() || declared.spec.declarations.run) return {};
  // A root that adds nothing needs no restart, but its job must not be passed over in silence.
  if (step.replaces.empty() &&
      (!declared.root || step.now.at("program").value("root", Json()) == declared.digest))
    return {};
  const Result<std::string> precedent = ask_for_precedent(api, step, files.outline);
  if (!precedent && precedent.error().code != Errc::not_found) return pass_on(precedent);
  if (!precedent) {
    if (!step.replaces.empty() && may_repeat_on_older_host(step, files)) {
      step.obstacle =
          "a host that is yet to be upgraded cannot tell whether its job has run before. Give the job a "
          "`run`";
    }
  } else if (*precedent == "earlier") {
    step.obstacle = fmt::format("it has run this job before. {}{}", how_to_run_again(step.now),
                                declared.is_job() ? "" : ". If it is no job, give it `kind = \"worker\"`");
  } else if (*precedent == "unknown" || *precedent == "suspected") {
    if (!step.replaces.empty() &&
        (declared.is_job() || may_run_jobs(step.now) || *precedent == "suspected")) {
      step.obstacle =
          "it may have run this job before Keel was upgraded. Give the job `kind = \"job\"` and a `run`, or "
          "a "
          "worker `kind = \"worker\"`";
    }
  } else if (*precedent == "unfinished" && !declared.is_job() && step.has_other_release) {
    step.obstacle =
        "its program pays with no client asking, so it may be a batch, whose work a restart would do again. "
        "Give it `kind = \"worker\"` or `kind = \"job\"`";
  } else if (*precedent == "current" || *precedent == "unfinished") {
    step.has_run = declared.is_job() || is_finished_job(step.now);
    // Only a declared job stays ended however it ends.
    step.declares = declared.is_job() && !is_job(step.now);
  } else {
    step.has_run = *precedent == "withdrawn";
  }
  return {};
}

}  // namespace keel::cli
