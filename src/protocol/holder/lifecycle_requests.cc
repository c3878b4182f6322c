// What a primary makes of a request to restart, a declaration or a rollout's mark. restart.h has the restart
// itself.
#include "base/growth.h"
#include "protocol/holder/lifecycle.h"
#include "protocol/program/declarations.h"
#include "protocol/program/restart_policy.h"
#include "protocol/releases/past_restarts.h"
#include "protocol/releases/rollout_mark.h"
#include "protocol/releases/runs.h"
#include "protocol/releases/unnamed_restarts.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

using enum RestartPhase;

// The state has only the text.
Result<> result_of(const device::Restarted& restarted) {
  const std::string& failure = restarted.failure;
  if (failure.empty()) return {};
  if (failure.starts_with(kKeepsOldProgram))
    return keeps_old_program(failure.substr(kKeepsOldProgram.size()));
  return fail(Errc::conflict, "{}", failure);
}

tl::unexpected<Error> already_restarting() {
  return fail(Errc::conflict, reason::kAlreadyRestarting, "{}", kAlreadyRestarting);
}

tl::unexpected<Error> unfinished(const Release& job, const std::string& vm) {
  if (!declared::kind(job.program.environment).empty()) {
    return fail(Errc::conflict, reason::kJobUnfinished,
                "the VM's job has not finished its run {}, which could not be started again. Let it finish, "
                "or end it with `--kill`",
                job.run);
  }
  return fail(
      Errc::conflict, reason::kJobUnfinished,
      "the program of {0} has no port, so it counts as a job, and it has not finished. Let it finish, or end "
      "it with `--kill`. If it is no job, and can always be started again: `keel vm set {0} --kind worker`",
      vm);
}

}  // namespace

Result<> Lifecycle::check_open_to_change() const {
  if (stage() == Stage::halted || stage() == Stage::importing)
    return fail(Errc::conflict, "{}", why_closed());
  return {};
}

void Lifecycle::begin_restart(RestartRequest request, Callback<> done) {
  drop_restart_if_over();
  done = rule_keeper_.once_written(std::move(done));
  const DeviceState& state = tenure_.state();
  // One whose program has begun can have a record before it has ended.
  const bool under_way = restart_ && restart_->id() == request.id && state.halted.empty();
  if (const auto past = past_restarts::find(state, request.id); past && !under_way) {
    return means_.output.after_commit([done = std::move(done), result = result_of(*past)] { done(result); });
  }
  if (!under_way && past_restarts::has_namesake(state, request.id)) {
    return done(
        fail(Errc::conflict,
             "an earlier restart with this `request` had another program, other files or other settings"));
  }
  if (const Result<> current = RolloutMark::in(state).admit(request.rollout); !current) return done(current);
  if (const Result<> open = check_open_to_change(); !open) return done(open);
  request.sizes = request.sizes.value_or(tenure_.guest_sizes());
  // They may come from a record that is out of date, and a file system cannot shrink.
  request.sizes->disk_pages = std::max(request.sizes->disk_pages, tenure_.guest_sizes().disk_pages);
  request.with.start_within = std::max(request.with.start_within, request.with.up_after);
  if (under_way) {
    restart_->take_program(std::move(request));
    restart_->add_waiter(std::move(done));
    return tenure_.wake();
  }
  if (restart_ && (request.probes || restart_->wait() == Restart::Wait::nothing))
    return done(already_restarting());
  if (!holds(tenure_.meta().sizes, *request.sizes))
    return done(fail(Errc::unavailable, "the VM is still growing"));
  if (!tenure_.replicated())
    return done(fail(Errc::unavailable, "the VM is still making its three replicas"));
  if (const Result<> room = past_restarts::make_room(tenure_.journal); !room) return done(room);
  keep_unnamed_restarts(tenure_.journal, restart_ != nullptr);
  if (request.old_restarts_settled) settle_unnamed_restarts(tenure_.journal);
  runs::add_missing(tenure_.journal);
  const std::optional<Release> current = releases_in(tenure_.state()).current;
  const bool is_job = current && !current->run.empty();
  // A release that stays ended is loaded again only to get its files.
  const bool is_done =
      current && (is_job || has_finished(*current, state.exit)) && request.file_choices.empty();
  const bool has_it_already =
      current && (request.back ? request.back == current->number && (!state.exit || is_done)
                               : repeats_present_run(request, *current));
  if (!request.probes && has_it_already && (!restart_ || in_phase(starting))) {
    tenure_.journal.record(device::Restarted{request.id});  // Or a repeat would undo a later release.
    return means_.output.commit_change({}, std::move(done));
  }
  // One that has had SIGTERM is ending already.
  if (is_job && !state.exit && !request.kills && !request.probes && !in_phase(stopping))
    return done(unfinished(*current, tenure_.record().name));
  if (is_job && runs::awaits_start(state) && !tenure_.is_let_run())
    request.grace = {};  // It must not start just to end.
  Result<Release> next = choose_release(request);
  if (!next) return done(pass_on(next));
  restart_ = std::make_unique<Restart>(means_, std::move(request), std::move(*next), std::move(restart_));
  restart_->add_waiter(std::move(done));
  tenure_.wake();
}

// Such a restart could only kill the run that it asks for.
bool Lifecycle::repeats_present_run(const RestartRequest& request, const Release& current) const {
  const Program& program = request.with.program;
  const std::optional<std::string> run = declared::run(program.environment);
  return run && !tenure_.state().exit && is_same_release(current, {.program = program, .run = *run}) &&
         declared::all_in(program.environment) == declared::all_in(current.program.environment) &&
         !(request.rules && RuleChange::between(tenure_.rules(), *request.rules));
}

bool Lifecycle::knows_restart(uint64_t id) const {
  return (restart_ && restart_->id() == id) || past_restarts::find(tenure_.state(), id);
}

Result<Release> Lifecycle::choose_release(const RestartRequest& request) const {
  const Releases all = releases_in(tenure_.state());
  if (request.back) {
    const Release* found = all.find(*request.back);
    if (found == nullptr) return fail(Errc::conflict, "the VM does not keep release {}", *request.back);
    Release old = *found;
    old.not_run = !old.run.empty();
    old.hostnames.clear();
    if (all.current && old.number == all.current->number) {
      old.finished = has_finished(old, tenure_.state().exit);
    } else {
      old.rules =
          all.current && all.current->rules ? std::optional(all.current->rules->reversed()) : std::nullopt;
    }
    // A probe changes nothing, and is not to fail for want of a choice.
    const FileChoices choices = request.probes ? FileChoices{.keep = {"/"}} : request.file_choices;
    remove_variable(old.program.environment, kFileChoicesVariable);
    if (!choices.empty() && old.program.has_root())
      old.program.environment.push_back(fmt::format("{}={}", kFileChoicesVariable, choices.text()));
    return old;
  }
  const NewProgram& with = request.with;
  const std::optional<Program>& old = tenure_.state().program;
  if (!valid_changes(with.image.view(), *request.sizes, Author::guest) ||
      with.executable.size() > limits::kProgram)
    return fail(Errc::invalid, "the program does not fit the VM");
  if (request.keeps_arguments && old && old->arguments != with.program.arguments)
    return fail(Errc::unavailable, "another restart has just changed the VM's arguments");
  if (old && old->environment != request.old_environment)
    return fail(Errc::unavailable, "another restart has just changed the VM's environment");

  Release next{.number = all.last_number + 1,
               .program = with.program,
               .up_after = with.up_after,
               .start_within = with.start_within,
               .knows_root = with.files || (all.current && all.current->knows_root)};
  if (declared::counts_as_job(with.program.environment)) {
    const std::optional<std::string> name = declared::run(with.program.environment);
    if (request.once && !name) {
      return fail(Errc::conflict, reason::kJobHasRun,
                  "the program is a job, which the VM may have run before, so a rollout starts it only for a "
                  "new `run`. If it is no job, give it `kind = \"worker\"`");
    }
    if (request.once && all.current && runs::may_mean_past_run(*all.current, with.program)) {
      return fail(
          Errc::conflict, reason::kJobHasRun,
          "the program has had a run without a name, so {} may be that run or a new one. Name the run "
          "that it has had with `keel vm set --run`",
          *name);
    }
    next.run = name.value_or(runs::name_for(next.number));
    if (const Result<> allowed = may_name_run(next.run); !allowed) return pass_on(allowed);
  }
  if (request.rules) next.rules = RuleChange::between(tenure_.rules(), *request.rules);
  if (all.current && is_same_release(*all.current, next) && !next.rules) {
    next.number = all.current->number;
    next.rules = all.current->rules;
  }
  return next;
}

Result<> Lifecycle::may_name_run(const std::string& name) const {
  if (runs::has_room_for(tenure_.state(), name)) return {};
  return fail(Errc::too_large, "a VM remembers at most {} names of runs. Give none, or use another VM",
              limits::kNamedRuns);
}

// For the current release, whose run has no name from an operator yet.
Result<> Lifecycle::name_run(Release& job, const std::string& name) {
  if (!runs::is_unnamed(name) && name != job.last_run && runs::end_of(tenure_.state(), name))
    return fail(Errc::conflict, "the VM has had another run named {}", name);
  return may_name_run(name).map([&] {
    job.run = name;
    tenure_.journal.record(runs::as_event(name, tenure_.state().exit));
  });
}

// The guest's memory has the environment that it was loaded with, but only hosts act on these variables.
void Lifecycle::declare(const Environment& seen, const Environment& wanted, Callback<> done) {
  drop_restart_if_over();
  const DeviceState& state = tenure_.state();
  if (const Result<> open = check_open_to_change(); !open) return done(open);
  Releases all = releases_in(tenure_.state());
  if (!state.program || !all.current)
    return done(fail(Errc::conflict, "the VM has not recorded its program, so it must be restarted first"));
  if (state.program->environment != seen)
    return done(fail(Errc::unavailable, "a restart has just changed the VM's environment"));
  if (restart_ && (is_restarting() || restart_->phase() < starting)) return done(already_restarting());
  if (declared::safe_to_end(wanted) == declared::SafeToEnd::between_requests &&
      !tenure_.rules().listen.empty())
    return done(fail(Errc::conflict,
                     "a VM with --listen cannot be safe to end between-requests, since Keel "
                     "does not see the requests that come over TCP"));

  Release& current = *all.current;
  const std::optional<std::string> run = declared::run(wanted);
  if (!declared::counts_as_job(wanted)) {
    if (!current.run.empty()) current.last_run = std::exchange(current.run, {});
    current.not_run = false;
  } else if (current.run.empty() || (run && runs::is_unnamed(current.run))) {
    if (const Result<> named = name_run(current, run.value_or(runs::name_for(current.number))); !named)
      return done(named);
  } else if (run && *run != current.run) {
    return done(fail(Errc::conflict, "the job's run is named {}, and another needs a restart", current.run));
  }
  Program program = *state.program;
  program.environment = current.program.environment = wanted;
  restart_policy::set_count(current.program.environment, 0);
  tenure_.journal.record(std::move(program));
  tenure_.journal.record(as_event(all));
  means_.output.commit_change({}, std::move(done));
  tenure_.wake();
}

void Lifecycle::resume_restart() {
  // A cluster below level 5 noted its restarts here. They had no copy of their program to go on with.
  if (tenure_.state().extensions.contains({extension::kInterim, ""}))
    tenure_.journal.record(device::Extension{extension::kInterim});
  std::optional<RestartProgress> progress = restart_in(tenure_.state());
  if (!progress) return;
  // Only a damaged import can claim these.
  const bool between_programs = progress->phase == staging || progress->phase == failed;
  if (!holds(tenure_.meta().sizes, progress->sizes) || (between_programs && !tenure_.state().exit)) return;
  // Up to 0.7.0 a restart did not note that it goes back to a job.
  const std::optional<Release> previous = releases_in(tenure_.state()).previous;
  if (Release& next = progress->next;
      previous && previous->number == next.number && progress->phase <= staging)
    next.not_run = declared::counts_as_job(next.program.environment);
  restart_ = std::make_unique<Restart>(means_, std::move(*progress));
}

// A restart that began below the fence runs to its end. So success also says that none is under way, and the
// caller then sees all that an earlier command will ever have done.
void Lifecycle::mark_for_rollout(uint64_t revision, const std::optional<std::string>& base, Callback<> done) {
  // The import's end brings the original's.
  if (tenure_.state().import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  const RolloutMark mark = RolloutMark::in(tenure_.state());
  Result<> result = mark.admit(revision);
  if (result && is_restarting())
    result = fail(Errc::busy, reason::kAlreadyRestarting, "the VM is fenced, but is still restarting");
  const RolloutMark next{std::max(mark.fence, revision), result ? base.value_or(mark.base) : mark.base};
  if (next.fence != mark.fence || next.base != mark.base) tenure_.journal.record(next.as_event());
  means_.output.commit_change(std::move(result), std::move(done));
}

}  // namespace keel
