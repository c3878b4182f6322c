#include "cli/apply/rollout.h"

#include <mutex>
#include <span>

#include "cli/apply/idle.h"
#include "cli/apply/vm_json.h"
#include "cli/root_sender.h"
#include "cli/text.h"
#include "cli/vm_inputs.h"
#include "protocol/ports/program.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

using enum RolloutRecord::State;

constexpr size_t kBatches = 10;

// A restart keeps what it is not told to remove.
void remove_the_rest(VmSpec& spec, const Json& program) {
  if (program.is_null()) return;
  if (!spec.health && !program.value("health", Json()).is_null()) spec.health = "";
  for (const auto& [name, value] : program.at("env").items()) spec.environment.emplace(name, nullptr);
  for (const Json& name : program.at("secrets")) spec.secrets.emplace(name.get<std::string>(), nullptr);
  spec.declarations = in_full(spec.declarations, program);
}

// A VM with clients shows best whether a release works, and a stopped one shows nothing.
int rank_as_trial(const Step* step) {
  if (!is_to_run(step->now)) return 2;
  return latest_replies(step->now).count > 0 ? 0 : 1;
}

class Rollout {
 public:
  Rollout(Crew& crew, Claim& claim, const Plan& plan, const RolloutOptions& options, Watch& watch)
      : crew_(crew), claim_(claim), plan_(plan), options_(options), watch_(watch) {}

  Result<> run(const std::function<Result<>()>& then) {
    Result<> result = begin().and_then([&] { return replace_all(); });
    if (!result && failure_.empty()) return stop(result.error());
    if (result) result = then();
    if (!result && failure_.empty() && changed_.contains(watch_.culprit())) failure_ = watch_.complaint();
    if (!failure_.empty()) return fail_rollout();
    // A VM outside the rollout that does not serve says nothing against it.
    if (!result && result.error().code != Errc::conflict) return result;
    watch_.fence_at(std::nullopt);
    return claim_.enter(committed).and_then([&] { return claim_.unmark(); }).and_then([&] { return result; });
  }

 private:
  Result<> begin() {
    const auto reached = plan_.those([](const Step& step) { return step.mark().has_value(); });
    claim_.begin_marking();
    watch_.fence_at(claim_.record().revision);
    resumes_ = claim_.took_over() || !reached.empty();
    if (!resumes_) return {};
    return claim_.for_each_vm("taking over", std::bind_front(&Claim::fence, &claim_))
        .and_then([&] { return for_each("taking over", reached, &Rollout::mark); })
        .and_then([&] {
          // An earlier command may have restarted it, and not have seen it fail.
          for (const Step* step : reached) {
            if (step->replaces.empty()) add_to_watch(*step, step->now);
          }
          return watch();
        });
  }

  Result<> replace_all() {
    auto steps = plan_.those([](const Step& step) { return !step.replaces.empty(); });
    std::ranges::stable_sort(steps, {},
                             [](const Step* step) { return std::pair(step->declared, rank_as_trial(step)); });
    const size_t batch = options_.batch > 0 ? options_.batch : (steps.size() + kBatches - 1) / kBatches;
    for (auto next = steps.begin(); next != steps.end();) {
      const std::vector<const Step*> those = next_batch({next, steps.end()}, batch);
      next += std::ssize(those);
      Result<> done = for_each("marking", those, &Rollout::mark)
                          .and_then([&] { return for_each("restarting", those, &Rollout::replace); })
                          .and_then([&] { return watch(); });
      if (!done) return done;
      fmt::print(stderr, "{} of {} VMs have their new program\n", next - steps.begin(), steps.size());
    }
    return {};
  }

  // A program's first VM goes alone. A table can have a mistake of its own, so its first goes before its
  // others.
  std::vector<const Step*> next_batch(std::span<const Step* const> left, size_t most) {
    std::vector<const Step*> batch;
    for (const Step* step : left.first(std::min(most, left.size()))) {
      const Declaration& table = *step->declared;
      const std::pair program{table.digest, table.spec.program_name};
      const bool is_new_program = !tried_programs_.contains(program);
      if (is_new_program && !batch.empty()) break;
      batch.push_back(step);
      tried_programs_.insert(program);
      const bool is_new_table = tried_tables_.insert(&table).second;
      const bool has_more = batch.size() < left.size() && left[batch.size()]->declared == &table;
      if (is_new_program || (is_new_table && has_more)) break;
    }
    return batch;
  }

  // A mark that it has is written again, since it may be only a label of 0.4.0.
  Result<> mark(ApiClient& api, const Step& step) {
    const Result<Json> now = settled_vm(api, step.name);
    if (!now) return pass_on(now);
    const Mark mark = Mark::on(*now).value_or(Mark::describing(*now));
    // The mark comes first, since going back restores only the hostnames of a VM that has one.
    return claim_.mark(api, step.name, mark).and_then([&] { return tighten(api, step.tightens); }).map([&] {
      const std::lock_guard lock(mutex_);
      marks_[&step] = mark;
    });
  }

  Mark mark_of(const Step& step) {
    const std::lock_guard lock(mutex_);
    return marks_.at(&step);
  }

  Result<> replace(ApiClient& api, const Step& planned) {
    Step step = planned;
    if (Result<> compared = compare(api, step); !compared) return compared;
    if (fence_of(step.now) > claim_.record().revision) return overtaken();
    if (!step.obstacle.empty()) return blame(step, {Errc::conflict, step.obstacle});
    if (step.replaces.empty()) {
      add_to_watch(planned, step.now);
      // A job may have finished since the plan.
      return set_network(api, step).and_then([&] { return grow(api, step); }).and_then([&] {
        return declare(api, step);
      });
    }
    if (mark_of(planned).would_be_lost_by_restart_of(step.now))
      return fail(Errc::io, "it was given another release meanwhile. Use `keel apply --abort`");
    const Result<Json> restarted = restart(api, step);
    if (!restarted) {
      const Error& error = restarted.error();
      return may_pass(error) || needs_operator(error) ? pass_on(restarted) : blame(step, error);
    }
    {
      const std::lock_guard lock(mutex_);
      changed_.insert(&planned);
    }
    add_to_watch(planned, step.now);
    return {};
  }

  Result<Json> restart(ApiClient& api, const Step& step) const {
    const Declaration& declared = *step.declared;
    VmSpec spec = declared.spec;
    spec.name = step.name;
    remove_the_rest(spec, step.now.at("program"));
    RestartOptions manner = options_.manner();
    manner.grace = grace_for(step.now, declared.grace);
    manner.kill = manner.kill && may_need_kill(step.now);
    manner.spare_requests = !options_.finish_within_s;
    manner.rollout = claim_.record().revision;
    manner.rules = step.rules_with_restart();
    return grow(api, step).and_then([&] { return declare(api, step); }).and_then([&] {
      const std::optional<RootOptions> root = step.root_options();
      return root ? restart_with_root(api, spec, manner, *declared.root, *root)
                  : api.restart_vm(spec, manner);
    });
  }

  // A program that no rollout has started need not answer for its past.
  void add_to_watch(const Step& step, const Json& now) {
    const std::lock_guard lock(mutex_);
    const Mark& mark = marks_.at(&step);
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
    Result<> answer = probe_release(api, step.name, watch_.judged_release(step).value_or(0));
    if (answer) {
      const std::lock_guard lock(mutex_);
      watch_.has_passed_probe(*step.declared);
      return {};
    }
    if (may_pass(answer.error())) return answer;
    if (!answer.error().is(reason::kFailsProbe)) return {};
    const Result<> old = probe_release(api, step.name, mark_of(step).release);
    if (!old) return may_pass(old.error()) ? old : Result<>();
    return blame(step, {Errc::conflict, answer.error().message + ", but not with the old release"});
  }

  tl::unexpected<Error> blame(const Step& step, const Error& error) {
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) failure_ = fmt::format("{}: {}", step.name, printable(error.message));
    return tl::unexpected(error);
  }

  // The release is not at fault, so VMs that have it keep it, for the next command to go on from. A rollout
  // that its first VM has refused ends, since it would only be in the next file's way.
  Result<> stop(const Error& error) {
    const bool has_begun = error.is(reason::kAwaitsStart) || error.is(reason::kHeld);
    const bool was_refused = (needs_operator(error) && !has_begun) || error.is(reason::kSwapsOwed) ||
                             error.is(reason::kRequestsOpen);
    if (was_refused && !resumes_ && changed_.empty()) {
      return claim_.enter(aborting)
          .and_then([&] { return go_back(claim_, way_back()); })
          .and_then([&](const Names&) -> Result<> { return tl::unexpected(error); });
    }
    if (!needs_operator(error)) return tl::unexpected(error);
    return tl::unexpected(Error{Errc::io, error.message + "\nThe rollout stays unfinished", error.reason});
  }

  Result<> fail_rollout() {
    fmt::print(stderr, "keel: going back, because of {}\n", failure_);
    return claim_.enter(aborting, failure_).and_then([&]() -> Result<> {
      return tl::unexpected(take_back(crew_, claim_, way_back()));
    });
  }

  WayBack way_back() const {
    WayBack way = options_.way_back(*plan_.declarations);
    for (const Step* step : changed_) way.restarted.insert(step->name);
    return way;
  }

  Crew& crew_;
  Claim& claim_;
  const Plan& plan_;
  const RolloutOptions& options_;
  std::set<std::pair<std::string, std::string>> tried_programs_;  // By digest and name.
  std::set<const Declaration*> tried_tables_;
  bool resumes_ = false;  // An earlier command has begun it.
  std::mutex mutex_;      // For the rest, while the crew changes them.
  Watch& watch_;
  std::map<const Step*, Mark> marks_;
  std::set<const Step*> changed_;  // By this command, or by one that it goes on from.
  std::set<const Declaration*> probed_;
  std::string failure_;  // The first of a new program.
};

}  // namespace

RestartOptions RolloutOptions::manner() const {
  RestartOptions manner{.timeout = kRestartWait, .once = true, .kill = kill};
  if (finish_within_s) manner.finish_within = seconds(*finish_within_s);
  return manner;
}

WayBack RolloutOptions::way_back(const std::vector<Declaration>& declarations) const {
  WayBack way{manner()};
  for (const Declaration& declared : declarations) {
    for (const std::string& name : declared.names) {
      if (declared.grace) way.graces[name] = *declared.grace;
    }
  }
  return way;
}

Result<> roll_out(Crew& crew, Claim& claim, const Plan& plan, const RolloutOptions& options, Watch& watch,
                  const std::function<Result<>()>& then) {
  return Rollout(crew, claim, plan, options, watch).run(then);
}

Error take_back(Crew& crew, Claim& claim, const WayBack& way) {
  const std::string& failure = claim.record().failure;
  const std::string why = failure.empty() ? "the rollout was aborted" : "the rollout failed at " + failure;
  const Result<> back = go_back(claim, way).and_then([&](const Names&) {
    return check_none_is_left_down(crew, claim.record().vms);
  });
  if (!back) return reword(back.error(), "{}\n{}", why, back.error().message).value();
  return {Errc::conflict, why + "\nEvery VM that was up has the release that it had before the rollout"};
}

}  // namespace keel::cli
