#include "cli/apply/rollout.h"

#include <mutex>
#include <set>

#include "cli/apply/errors.h"
#include "cli/apply/mark.h"
#include "cli/apply/serving.h"
#include "cli/apply/vm_json.h"
#include "cli/root_sender.h"
#include "cli/text.h"
#include "cli/vm_inputs.h"
#include "protocol/program.h"

namespace keel::cli {
namespace {

constexpr size_t kBatches = 10;
constexpr Duration kRestartWait = 6h;  // A host allows up to an hour for each phase.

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

Result<> for_the_crew(const std::string& vm, const Result<>& result) {
  if (result) return {};
  const Error& error = result.error();
  return fail(may_pass(error) ? Errc::unavailable : error.code, "{}: {}", vm, printable(error.message));
}

class Rollout {
 public:
  Rollout(Crew& crew, const RolloutOptions& options)
      : crew_(crew), options_(options), watch_(crew, options.watch_s) {}

  Result<> run(const Plan& plan) {
    for (const Step& step : plan.steps) {
      const auto mark = step.creates() || step.deletes() ? std::nullopt : Mark::on(step.now);
      if (!mark) continue;
      marked_.emplace(&step, *mark);
      // An earlier run restarted it, and may not have seen it fail.
      if (step.replaces.empty()) watch_.add_new(step, mark->replies);
    }
    Result<> result = watch().and_then([&] { return replace_all(plan); });
    if (result) return remove_marks();
    return failure_.empty() ? result : go_back();
  }

 private:
  Result<> replace_all(const Plan& plan) {
    const auto steps = plan.those([](const Step& step) { return !step.replaces.empty(); });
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
                          .and_then([&] {
                            for (const Step* step : those) watch_.add_new(*step, marked_.at(step).replies);
                            return watch();
                          });
      if (!done) return done;
      fmt::print(stderr, "{} of {} VMs run their new program\n", next - steps.begin(), steps.size());
    }
    return {};
  }

  Result<> for_each(std::string_view doing, const std::vector<const Step*>& steps,
                    Result<> (Rollout::*job)(ApiClient&, const Step&)) {
    return crew_.run(doing, steps.size(), [&](ApiClient& api, size_t index) {
      return for_the_crew(steps[index]->name, (this->*job)(api, *steps[index]));
    });
  }

  Result<> watch() {
    Result<> watched = watch_.run();
    if (!watched && watched.error().code == Errc::conflict) failure_ = watched.error().message;
    return watched;
  }

  RestartOptions restart_options(const Step& step) const {
    RestartOptions restart{.timeout = kRestartWait};
    if (options_.finish_within_s) restart.finish_within = seconds(*options_.finish_within_s);
    restart.grace = step.declared->grace;
    return restart;
  }

  // The cluster keeps one earlier release. If an interrupted rollout has left a bad one on this VM, the next
  // restart would make that the one to go back to, so the VM goes back first.
  Result<> mark(ApiClient& api, const Step& step) {
    Result<Json> now = settled_vm(api, step.name);
    if (!now) return pass_on(now);
    std::optional<Mark> mark = Mark::on(*now);
    if (mark && mark->release != release_of(*now)) {
      Result<> healthy = await_health(api, *now, kHealthPatience);
      if (!healthy && may_pass(healthy.error())) return healthy;
      const bool bad =
          !healthy || fault_of_new(*now, mark->replies) || mostly_fails(mark->replies, latest_replies(*now));
      Result<> back = bad ? start_old(api, step, *mark) : Result<>();
      if (!back && may_pass(back.error())) return back;
      // The new release may be the only thing that can mend it.
      if (!bad || !back) mark.reset();
    }
    mark = mark.value_or(Mark::describing(*now));
    return set_mark(api, step.name, mark).map([&] {
      const std::lock_guard lock(mutex_);
      marked_[&step] = *mark;
    });
  }

  Result<> replace(ApiClient& api, const Step& planned) {
    Step step = planned;
    if (Result<> compared = compare(api, step); !compared) return compared;
    if (!step.obstacle.empty()) return blame(step, {Errc::conflict, step.obstacle});
    if (step.replaces.empty()) return {};
    const Declaration& declared = *step.declared;
    VmSpec spec = declared.spec;
    spec.name = step.name;
    remove_the_rest(spec, step.now.at("program"));
    RestartOptions restart = restart_options(step);
    restart.spare_requests = !options_.finish_within_s;
    const Result<Json> grown = step.grows ? api.grow_vm(step.name, spec.memory_mib, spec.disk_mib) : Json();
    const Result<Json> restarted = grown.and_then([&](const Json&) {
      return declared.root ? restart_with_root(api, spec, restart, *declared.root, declared.root_options)
                           : api.restart_vm(spec, restart);
    });
    if (restarted) return {};
    return may_pass(restarted.error()) ? pass_on(restarted) : blame(step, restarted.error());
  }

  tl::unexpected<Error> blame(const Step& step, const Error& error) {
    std::string_view why = error.message;
    if (why.starts_with(kKeepsOldProgram)) why.remove_prefix(kKeepsOldProgram.size());
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) failure_ = fmt::format("{}: {}", step.name, printable(why));
    return tl::unexpected(error);
  }

  // It spares no request: a program that is being withdrawn may never answer what it has taken.
  Result<> start_old(ApiClient& api, const Step& step, const Mark& mark) const {
    if (!mark.release) return {};
    if (*mark.release == 0) return fail(Errc::conflict, "the cluster did not keep its old release");
    return api.restart_back(step.name, *mark.release, restart_options(step)).map([](const Json&) {});
  }

  // One VM that cannot go back must not keep the others from it.
  Result<> put_back(ApiClient& api, const Step& step) {
    const Result<Json> now = settled_vm(api, step.name);
    if (!now) return now.error().code == Errc::not_found ? Result<>() : pass_on(now);
    if (now->at("id") != step.id()) return {};
    Result<> back = start_old(api, step, marked_.at(&step));
    if (!back && may_pass(back.error())) return back;
    const std::lock_guard lock(mutex_);
    if (!back) left_.push_back(fmt::format("{} ({})", step.name, printable(back.error().message)));
    return {};
  }

  Result<> go_back() {
    fmt::print(stderr, "keel: going back, because of {}\n", failure_);
    return for_each("going back", marked(), &Rollout::put_back)
        .and_then([this] { return remove_marks(); })
        .and_then([this]() -> Result<> {
          if (!left_.empty())
            return fail(Errc::io, "the rollout failed at {}\nThese VMs could not go back: {}", failure_,
                        some_of(left_));
          return fail(Errc::conflict,
                      "the rollout failed at {}\nEvery VM that was up runs the release that it had before",
                      failure_);
        });
  }

  std::vector<const Step*> marked() const {
    const auto steps = std::views::keys(marked_);
    return {steps.begin(), steps.end()};
  }

  Result<> remove_marks() {
    const std::vector<const Step*> steps = marked();
    return crew_.run("finishing", steps.size(), [&](ApiClient& api, size_t index) {
      const Result<> removed = set_mark(api, steps[index]->name, std::nullopt);
      return !removed && removed.error().code == Errc::not_found ? Result<>()
                                                                 : for_the_crew(steps[index]->name, removed);
    });
  }

  Crew& crew_;
  const RolloutOptions& options_;
  Watch watch_;
  std::mutex mutex_;  // For the rest, while the crew is at work.
  std::map<const Step*, Mark> marked_;
  std::string failure_;            // The first of a new program.
  std::vector<std::string> left_;  // VMs that could not go back, and why.
};

}  // namespace

Result<> roll_out(Crew& crew, const Plan& plan, const RolloutOptions& options) {
  return Rollout(crew, options).run(plan);
}

}  // namespace keel::cli
