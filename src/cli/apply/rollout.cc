#include "cli/apply/rollout.h"

#include <deque>
#include <mutex>
#include <random>
#include <set>

#include "cli/apply/mark.h"
#include "cli/apply/vm_json.h"
#include "cli/root_sender.h"
#include "cli/text.h"
#include "cli/vm_inputs.h"
#include "protocol/devices/releases.h"
#include "protocol/program/program.h"
#include "protocol/wire/version.h"

namespace keel::cli {
namespace {

constexpr size_t kBatches = 10;
// How hosts of every version say that a restart has not failed, but goes on at the VM's start.
constexpr std::string_view kAwaitsStart = "the VM is stopped, and its old program needs to make a swap";

// A restart keeps what it is not told to remove.
void remove_the_rest(VmSpec& spec, const Json& program) {
  if (program.is_null()) return;
  if (!spec.health && !program.value("health", Json()).is_null()) spec.health = "";
  for (const auto& [name, value] : program.at("env").items()) spec.environment.emplace(name, nullptr);
  for (const Json& name : program.at("secrets")) spec.secrets.emplace(name.get<std::string>(), nullptr);
}

// Such a failure says nothing of the release. Each job here looks at its VM first, so it can be run again.
bool may_pass(const Error& error) {
  return error.code == Errc::unknown || error.code == Errc::unavailable || error.code == Errc::busy ||
         error.message == kAlreadyRestarting;
}

// Only an operator's start lets it finish its work. A guest with the devices may just be waiting for an
// outlet.
bool needs_start(const Json& vm, const Error& refusal) {
  return refusal.code == Errc::busy && vm.at("state") == "stopped" && !vm.at("program").is_null() &&
         (!vm.at("program").value("http", Json()).is_null() || vm.at("open_requests") > 0);
}

Result<> for_the_crew(const std::string& vm, const Result<>& result) {
  if (result || result.error().message == kOvertaken) return result;
  const Error& error = result.error();
  return fail(may_pass(error) ? Errc::unavailable : error.code, "{}: {}", vm, printable(error.message));
}

tl::unexpected<Error> overtaken() { return fail(Errc::unknown, "{}", kOvertaken); }

// What a VM's present program says of how it serves. It has had its time to start.
Declaration as_it_runs(const Json& vm) {
  const Json& program = vm.at("program");
  Declaration present;
  const Json port = program.value("http", Json()), health = program.value("health", Json());
  present.spec.http_port = port.is_null() ? 0 : port.get<uint16_t>();
  if (!health.is_null()) present.spec.health = health;
  present.spec.start_within = kHealthPatience;
  return present;
}

// A VM with clients shows best whether a release works, and a stopped one shows nothing.
int rank_as_trial(const Step* step) {
  if (step->now.at("state") == "stopped") return 2;
  return latest_replies(step->now).count > 0 ? 0 : 1;
}

class Rollout {
 public:
  Rollout(Crew& crew, const RolloutOptions& options, Watch& watch)
      : crew_(crew), options_(options), name_(fmt::format("{:08x}", std::random_device()())), watch_(watch) {}

  Result<> run(const Plan& plan, const std::function<Result<>()>& then) {
    const auto unfinished =
        plan.those([](const Step& step) { return !step.creates() && !step.deletes() && Mark::on(step.now); });
    note_earlier_doubts(plan);
    Result<> result = read_level(plan)
                          .and_then([&] { return for_each("taking over", unfinished, &Rollout::take_over); })
                          .and_then([&] { return withdraw_if_failed(unfinished); })
                          .and_then([&] { return for_each("comparing", unfinished, &Rollout::check_files); })
                          .and_then([&] {
                            // An earlier run may have restarted it, and not have seen it fail.
                            for (const Step* step : unfinished) {
                              if (step->replaces.empty()) add_to_watch(*step, step->now);
                            }
                            return watch();
                          })
                          .and_then([&] { return replace_all(plan); });
    if (!result) return failure_.empty() ? result : go_back();
    result = then();
    if (!result && changed_.contains(watch_.culprit())) {
      failure_ = watch_.complaint();
      return go_back();
    }
    if (!result && result.error().code != Errc::conflict) return result;
    watch_.forget_owners();
    return for_each("finishing", marked(), &Rollout::finish).and_then([&]() -> Result<> {
      if (in_doubt_.empty()) return result;
      return fail(Errc::io, "{}{}", result ? "the rollout is done" : result.error().message, doubts());
    });
  }

 private:
  // A host of an earlier level would run a finished job again on returning to it.
  Result<> read_level(const Plan& plan) {
    const auto is_rolled_out = [](const Step& step) {
      return !step.replaces.empty() || (!step.creates() && Mark::on(step.now));
    };
    if (plan.those(is_rolled_out).empty()) return {};
    return crew_.run("asking the level", 1, [this](ApiClient& api, size_t) {
      return api.get("/v1/status").map([this](const Json& status) {
        at_sixth_level_ = status.at("versions").at("level") >= kSixthLevel;
      });
    });
  }

  Result<> take_over(ApiClient& api, const Step& step) {
    const Result<Json> now = api.get_vm(step.name);
    if (!now) return pass_on(now);
    const std::optional<Mark> mark = Mark::on(*now);
    return mark ? own(api, step, *mark) : overtaken();
  }

  Result<> own(ApiClient& api, const Step& step, Mark mark) {
    const std::string former = std::exchange(mark.owner, name_);
    return set_mark(api, step.name, mark).map([&] {
      const std::lock_guard lock(mutex_);
      marked_[&step] = mark;
      displaced_.insert(former);
    });
  }

  Mark mark_of(const Step& step) {
    const std::lock_guard lock(mutex_);
    return marked_.at(&step);
  }

  // The cluster keeps one earlier release. If an interrupted rollout has left a bad one, the next restart
  // would make that the one to go back to, so its VMs go back first.
  Result<> withdraw_if_failed(const std::vector<const Step*>& unfinished) {
    std::vector<const Step*> steps;
    std::deque<Declaration> declarations;
    std::deque<Step> present;
    Watch watch(crew_, 0);
    for (const Step* step : unfinished) {
      const Mark& mark = marked_.at(step);
      if (step->replaces.empty() || mark.release == release_of(step->now) ||
          step->now.at("program").is_null())
        continue;
      steps.push_back(step);
      watch.add_new(present.emplace_back(
                        Step{step->name, &declarations.emplace_back(as_it_runs(step->now)), step->now}),
                    mark);
    }
    Result<> watched = watch.run();
    if (watched) watched = for_each("probing", untried_among(steps), &Rollout::probe_present);
    const std::string why = watch.culprit() != nullptr ? watch.complaint() : std::exchange(failure_, {});
    if (why.empty()) return watched;
    fmt::print(stderr, "keel: taking back the interrupted rollout, because of {}\n", why);
    return for_each("going back", steps, &Rollout::withdraw);
  }

  // One running service of each group whose present release has no health path and has answered nothing well.
  std::vector<const Step*> untried_among(std::vector<const Step*> steps) const {
    std::set<const Declaration*> tried;
    for (const Step* step : steps) {
      if (const LatestReplies replies = latest_replies(step->now); replies.count > replies.errors)
        tried.insert(step->declared);
    }
    std::erase_if(steps, [&](const Step* step) {
      const VmSpec spec = as_it_runs(step->now).spec;
      return options_.watch_s == 0 || spec.http_port == 0 || spec.health ||
             step->now.at("state") != "running" || !tried.insert(step->declared).second;
    });
    return steps;
  }

  Result<> probe_present(ApiClient& api, const Step& step) {
    const Result<> answer = probe_release(api, step.name, release_of(step.now));
    return answer ? answer : judge_probe(api, step, answer.error());
  }

  Result<> withdraw(ApiClient& api, const Step& step) {
    const Result<> back =
        settled_vm(api, step.name).and_then([&](const Json& now) { return start_old(api, step, now); });
    // The new release may be the only thing that can mend it.
    return !back && may_pass(back.error()) ? back : Result<>();
  }

  // The plan has put this refusal off in case the interrupted rollout went back. In a VM's turn it would take
  // that VM and the others back to different releases.
  Result<> check_files(ApiClient& api, const Step& step) {
    if (step.replaces.empty() || !step.declared->root) return {};
    const std::optional<RootOptions> options = step.root_options();
    if (!options) return {};
    const Result<RootCheck> check = check_root(api, step.name, *step.declared->root, *options);
    // A host that is yet to be upgraded cannot compare files.
    return check || check.error().code == Errc::not_found ? Result<>() : pass_on(check);
  }

  Result<> replace_all(const Plan& plan) {
    auto steps = plan.those([](const Step& step) { return !step.replaces.empty(); });
    std::ranges::stable_sort(steps, {},
                             [](const Step* step) { return std::pair(step->declared, rank_as_trial(step)); });
    const size_t batch = options_.batch > 0 ? options_.batch : (steps.size() + kBatches - 1) / kBatches;
    std::set<const Declaration*> tried;
    for (auto next = steps.begin(); next != steps.end();) {
      // Each declaration's first VM goes alone.
      const bool first = tried.insert((*next)->declared).second;
      std::vector<const Step*> those{*next++};
      while (!first && those.size() < batch && next != steps.end() && tried.contains((*next)->declared))
        those.push_back(*next++);
      Result<> done = for_each("marking", those, &Rollout::mark)
                          .and_then([&] { return for_each("restarting", those, &Rollout::replace); })
                          .and_then([&] { return for_each("restarting", those, &Rollout::mend_mark); })
                          .and_then([&] { return watch(); });
      if (!done) return done;
      fmt::print(stderr, "{} of {} VMs {} their new program\n",
                 next - steps.begin() - std::ssize(await_start_), steps.size(),
                 not_run_.empty() && in_doubt_.empty() ? "run" : "have");
    }
    std::erase_if(not_run_, [this](const std::string& name) { return in_doubt_.contains(name); });
    if (!not_run_.empty()) {
      fmt::print(stderr, "keel: not run again, because the job finished in a rollout that went back: {}\n",
                 some_of(not_run_));
    }
    if (await_start_.empty()) return {};
    return fail(Errc::io,
                "these VMs are stopped, and their old programs need to make a swap before they end: {}. Each "
                "restart goes on at `keel vm start`. The rollout stays unfinished until you repeat the "
                "command after that",
                some_of(await_start_));
  }

  // A program that no rollout has started need not answer for its past.
  void add_to_watch(const Step& step, const Json& now) {
    const std::lock_guard lock(mutex_);
    const Mark& mark = marked_.at(&step);
    if (!mark.is_release_of(now)) changed_.insert(&step);
    if (changed_.contains(&step)) watch_.add_new(step, mark);
  }

  Result<> for_each(std::string_view doing, const std::vector<const Step*>& steps,
                    Result<> (Rollout::*job)(ApiClient&, const Step&)) {
    return crew_.run(doing, steps.size(), [&](ApiClient& api, size_t index) {
      return for_the_crew(steps[index]->name, (this->*job)(api, *steps[index]));
    });
  }

  Result<> watch() {
    Result<> watched = watch_.run();
    if (watch_.culprit() != nullptr) failure_ = watch_.complaint();
    if (!watched) return watched;
    std::vector<const Step*> quiet = watch_.unproven();
    std::erase_if(quiet, [this](const Step* step) { return !probed_.insert(step->declared).second; });
    return for_each("probing", quiet, &Rollout::probe);
  }

  // No request is sure to be harmless, so one of Keel's own goes to a copy. Nor need a good program take it
  // well, so an error counts only if the old release gives none.
  Result<> probe(ApiClient& api, const Step& step) {
    const Result<> answer = probe_release(api, step.name, watch_.judged_release(step).value_or(0));
    if (answer) {
      const std::lock_guard lock(mutex_);
      watch_.has_passed_probe(*step.declared);
      return {};
    }
    return judge_probe(api, step, answer.error());
  }

  Result<> judge_probe(ApiClient& api, const Step& step, const Error& error) {
    if (may_pass(error)) return tl::unexpected(error);
    if (!error.message.starts_with(kFailsProbe)) return {};
    const Result<> old = probe_release(api, step.name, mark_of(step).release);
    if (!old) return may_pass(old.error()) ? Result<>(pass_on(old)) : Result<>();
    return blame(step, {Errc::conflict, error.message + ", but not with the old release"});
  }

  RestartOptions restart_options(const Step& step) const {
    RestartOptions restart{.timeout = kRestartWait};
    if (options_.finish_within_s) restart.finish_within = seconds(*options_.finish_within_s);
    restart.grace = step.declared->grace;
    restart.once = at_sixth_level_;
    return restart;
  }

  // Of two commands, the one that has found the other's marks in its plan goes on.
  bool may_mark(const Step& step, const std::optional<Mark>& found) {
    const std::lock_guard lock(mutex_);
    if (found && found->owner == name_) return true;
    return !marked_.contains(&step) && (!found || displaced_.contains(found->owner));
  }

  Result<> mark(ApiClient& api, const Step& step) {
    const Result<Json> now = settled_vm(api, step.name);
    if (!now) return pass_on(now);
    const std::optional<Mark> found = Mark::on(*now);
    if (!may_mark(step, found)) return overtaken();
    // Only a release that withdraw_if_failed has judged may take the marked one's place.
    const bool judged = Mark::on(step.now) && release_of(*now) == release_of(step.now);
    Mark mark = found && (found->release == release_of(*now) || !judged) ? *found : Mark::describing(*now);
    if (!at_sixth_level_ && mark.release == release_of(*now) && is_finished_job(*now)) mark.down = true;
    return own(api, step, mark);
  }

  Result<> replace(ApiClient& api, const Step& planned) {
    Step step = planned;
    if (Result<> mine = compare(api, step).and_then([&] { return check_owner(step.now, name_); }); !mine)
      return mine;
    if (!step.obstacle.empty()) return blame(step, {Errc::conflict, step.obstacle});
    if (step.replaces.empty()) {
      add_to_watch(planned, step.now);
      return grow(api, step);  // A job may have finished since the plan.
    }
    const Mark mark = mark_of(planned);
    if (mark.release != release_of(step.now)) return overtaken();
    if (const Result<Json> restarted = restart(api, step); !restarted) {
      if (restarted.error().message.starts_with(kAwaitsStart)) {
        const std::lock_guard lock(mutex_);
        await_start_.insert(step.name);
        return {};
      }
      if (needs_start(step.now, restarted.error())) return stop_at(step, restarted.error().message);
      return may_pass(restarted.error()) ? pass_on(restarted) : blame(step, restarted.error());
    }
    {
      const std::lock_guard lock(mutex_);
      changed_.insert(&planned);
      if (step.has_run) not_run_.insert(step.name);
    }
    add_to_watch(planned, step.now);
    return {};
  }

  Result<Json> restart(ApiClient& api, const Step& step) const {
    const Declaration& declared = *step.declared;
    VmSpec spec = declared.spec;
    spec.name = step.name;
    remove_the_rest(spec, step.now.at("program"));
    RestartOptions manner = restart_options(step);
    manner.spare_requests = !options_.finish_within_s;
    return grow(api, step).and_then([&] {
      const std::optional<RootOptions> root = step.root_options();
      return root ? restart_with_root(api, spec, manner, *declared.root, *root)
                  : api.restart_vm(spec, manner);
    });
  }

  // Another command may have come and gone while the restart was on its way.
  Result<> mend_mark(ApiClient& api, const Step& step) {
    return api.get_vm(step.name).and_then([&](const Json& now) {
      note_doubt(step, now);
      return Mark::on(now) ? Result<>() : set_mark(api, step.name, mark_of(step));
    });
  }

  // An operator who knows a program for a finished job stops its VM.
  void note_doubt(const Step& step, const Json& now) {
    const std::lock_guard lock(mutex_);
    in_doubt_.erase(step.name);
    if (may_be_unfinished(now) && now.at("goal").at("run")) in_doubt_.insert(step.name);
  }

  // A repeated command must not call a worker well that the first one left down.
  void note_earlier_doubts(const Plan& plan) {
    for (const Step& step : plan.steps) {
      if (!step.creates() && !step.deletes()) note_doubt(step, step.now);
    }
  }

  std::string doubts() const {
    if (in_doubt_.empty()) return "";
    return fmt::format(
        "\nThese VMs do not run: {}. Each exited with 0 {}. If it is a job that has finished, `keel vm stop` "
        "lets the next apply pass. The VM then needs `keel vm start` to run its next job",
        some_of(in_doubt_), kMayBeUnfinished);
  }

  tl::unexpected<Error> blame(const Step& step, const Error& error) {
    std::string_view why = error.message;
    if (why.starts_with(kKeepsOldProgram)) why.remove_prefix(kKeepsOldProgram.size());
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) failure_ = fmt::format("{}: {}", step.name, printable(why));
    return tl::unexpected(error);
  }

  // The release is not at fault, so VMs that have it keep it, for the next command to go on from.
  tl::unexpected<Error> stop_at(const Step& step, const std::string& why) {
    if (const std::lock_guard lock(mutex_); !changed_.empty())
      return fail(Errc::io, "{}. The rollout stays unfinished until you repeat the command", why);
    return blame(step, {Errc::conflict, why});
  }

  // It spares no request: a program that is being withdrawn may never answer what it has taken.
  Result<> start_old(ApiClient& api, const Step& step, const Json& now) {
    if (Result<> mine = check_owner(now, name_); !mine) return mine;
    const Mark mark = mark_of(step);
    // New sizes alone make no new release, and the program may have crashed on them.
    const bool disturbed = (changed_.contains(&step) && has_exited_badly(now)) || restarts_at_start(now);
    if (mark.down || (mark.is_release_of(now) && !disturbed)) return {};
    if (mark.release == 0) return fail(Errc::conflict, "the cluster did not keep its old release");
    return api.restart_back(step.name, mark.release, restart_options(step)).map([](const Json&) {});
  }

  // One VM that cannot go back must not keep the others from it.
  Result<> put_back(ApiClient& api, const Step& step) {
    const Result<Json> now = settled_vm(api, step.name);
    if (!now) return now.error().code == Errc::not_found ? Result<>() : pass_on(now);
    if (now->at("id") != step.id()) return {};
    Result<> back = start_old(api, step, *now);
    if (!back && may_pass(back.error())) return back;
    const Mark mark = mark_of(step);
    const std::lock_guard lock(mutex_);
    left_on_[&step] = back && !mark.down ? mark.release : release_of(*now);
    if (!back) left_.push_back(fmt::format("{} ({})", step.name, printable(back.error().message)));
    return {};
  }

  Result<> go_back() {
    fmt::print(stderr, "keel: going back, because of {}\n", failure_);
    return for_each("going back", marked(), &Rollout::put_back)
        .and_then([this] { return for_each("finishing", marked(), &Rollout::finish); })
        .and_then([this]() -> Result<> {
          if (!left_.empty())
            return fail(Errc::io, "the rollout failed at {}\nThese VMs could not go back: {}{}", failure_,
                        some_of(left_), doubts());
          if (!in_doubt_.empty()) return fail(Errc::io, "the rollout failed at {}{}", failure_, doubts());
          return fail(Errc::conflict,
                      "the rollout failed at {}\nEvery VM that was up runs the release that it had before",
                      failure_);
        });
  }

  std::vector<const Step*> marked() const {
    const auto steps = std::views::keys(marked_);
    return {steps.begin(), steps.end()};
  }

  // The mark stays if another command's restart has landed since this one last looked.
  Result<> finish(ApiClient& api, const Step& step) {
    const Result<Json> now = settled_vm(api, step.name);
    if (!now) return now.error().code == Errc::not_found ? Result<>() : pass_on(now);
    if (now->at("id") != step.id() || !Mark::on(*now)) return {};
    note_doubt(step, *now);
    std::optional<uint64_t> expected = mark_of(step).release;
    if (changed_.contains(&step)) expected = watch_.judged_release(step);
    if (!failure_.empty()) expected = left_on_.at(&step);
    if (!check_owner(*now, name_) || expected.value_or(release_of(*now)) != release_of(*now))
      return overtaken();
    return set_mark(api, step.name, std::nullopt);
  }

  Crew& crew_;
  const RolloutOptions& options_;
  const std::string name_;  // In its marks.
  bool at_sixth_level_ = false;
  std::mutex mutex_;  // For the rest, while the crew changes them.
  Watch& watch_;
  std::map<const Step*, Mark> marked_;
  std::set<std::string> displaced_;  // The owners whose marks it has taken over.
  std::set<const Step*> changed_;    // By this command, or by one that it goes on from.
  std::set<const Declaration*> probed_;
  std::set<std::string> not_run_;
  std::set<std::string> await_start_;        // Their restarts go on then.
  std::set<std::string> in_doubt_;           // They have exited, and may not have finished.
  std::string failure_;                      // The first of a new program.
  std::map<const Step*, uint64_t> left_on_;  // Each VM's release after going back.
  std::vector<std::string> left_;            // VMs that could not go back, and why.
};

}  // namespace

Result<> roll_out(Crew& crew, const Plan& plan, const RolloutOptions& options, Watch& watch,
                  const std::function<Result<>()>& then) {
  return Rollout(crew, options, watch).run(plan, then);
}

}  // namespace keel::cli
