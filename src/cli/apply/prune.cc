#include "cli/apply/prune.h"

#include "cli/apply/vm_json.h"
#include "cli/deleting.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "protocol/records/record.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

// The plan may be hours old, so this decides again. The host refuses if the labels change once more.
Result<> delete_if_it_matches(ApiClient& api, const Step& step, const Pruning& how) {
  const Result<Json> vm = api.get(vm_target(step.name));
  if (!vm) return pass_on(vm);
  if (vm->at("goal").is_null()) return fail(Errc::unavailable, "the labels of {} cannot be read", step.name);
  if (vm->at("id") != step.id() || !Selector::parse(how.selector)->matches(step.name, vm->at("labels"))) {
    fmt::print(stderr, "keel: not deleted, because it is no longer the VM that matched: {}\n", step.name);
    return {};
  }
  if (is_unfinished_job(*vm) && !how.kills) {
    return fail(Errc::io, reason::kJobUnfinished,
                "{} was not deleted, because its job has not finished. Let it finish, or add --kill",
                step.name);
  }
  Json labels = vm->at("labels");
  labels.erase(kRolloutLabel);
  return delete_vm(api, *vm, /*accept_loss=*/false, "&labels=" + url_escape(to_text(labels)));
}

}  // namespace

// It asks this of every service, since an earlier command may have started one and left no trace of that.
Result<> may_prune(Crew& crew, const Plan& plan, const Watch& watch) {
  if (plan.those(&Step::deletes).empty()) return {};
  if (const Step* stopped = watch.stopped_service()) {
    return fail(
        Errc::unknown,
        "nothing was deleted, because {} is stopped, and so has not shown that it serves. Start it, or "
        "add --watch 0 to delete regardless",
        stopped->name);
  }
  std::set<const Declaration*> groups;
  auto quiet = watch.unproven();
  std::erase_if(quiet, [&](const Step* step) { return !groups.insert(step->declared).second; });
  return crew.run("probing", quiet.size(), [&](ApiClient& api, size_t index) {
    const Step& step = *quiet[index];
    Result<> probed = probe_release(api, step.name, watch.judged_release(step).value_or(0));
    if (probed || probed.error().code == Errc::unavailable) return probed;
    return Result<>(
        fail(Errc::unknown,
             "nothing was deleted, because nothing has shown that the program of {} serves ({}). Send it a "
             "request, give it a health path, or add --watch 0 to delete regardless",
             step.name, printable(probed.error().message)));
  });
}

Result<> prune(Crew& crew, const Plan& plan, const Pruning& how) {
  const auto steps = plan.those(&Step::deletes);
  return crew.run("deleting", steps.size(), [&](ApiClient& api, size_t index) {
    Result<> deleted = delete_if_it_matches(api, *steps[index], how);
    if (deleted || deleted.error().code == Errc::not_found) return Result<>();
    if (deleted.error().is(reason::kOtherLabels)) deleted.error().code = Errc::unavailable;  // To look again.
    return deleted;
  });
}

}  // namespace keel::cli
