#include "cli/apply/jobs.h"

#include "cli/apply/vm_json.h"
#include "host/api/environment.h"
#include "protocol/devices/work.h"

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
bool may_repeat_on_older_host(const Step& step) {
  const Json& program = step.now.at("program");
  const Declaration& declared = *step.declared;
  if (!is_job(step.now) && !is_finished_job(step.now)) return false;
  const bool same_code = declared.root ? program.at("name") == declared.spec.program_name
                                       : program.at("sha256") == declared.digest;
  return program.value("previous", Json()) > program.value("release", Json()) ||
         (same_code && program.at("argv") == argv_parameter(declared.spec.arguments) &&
          program.at("env") == declared.spec.environment);
}

}  // namespace

Result<> compare_with_past_jobs(ApiClient& api, Step& step, std::string outline) {
  const Declaration& declared = *step.declared;
  if (declared.spec.http_port != 0 || declared.runs_again() || declared.spec.declarations.run) return {};
  // A root that adds nothing needs no restart, but its job must not be passed over in silence.
  if (step.replaces.empty() &&
      (!declared.root || step.now.at("program").value("root", Json()) == declared.digest))
    return {};
  const Result<std::string> precedent = ask_for_precedent(api, step, std::move(outline));
  if (!precedent && precedent.error().code != Errc::not_found) return pass_on(precedent);
  if (!precedent) {
    if (!step.replaces.empty() && may_repeat_on_older_host(step)) {
      step.obstacle =
          "a host that is yet to be upgraded cannot tell whether its job has run before. Give the job a "
          "`run`";
    }
  } else if (*precedent == "earlier") {
    step.obstacle = fmt::format("it has run this job before. {}", kToRunAgain);
  } else if (*precedent == "current") {
    step.has_run = declared.is_job() || is_finished_job(step.now);
    // Only a declared job stays ended however it ends.
    step.declares = declared.is_job() && !is_job(step.now);
  } else {
    step.has_run = *precedent == "withdrawn";
  }
  return {};
}

}  // namespace keel::cli
