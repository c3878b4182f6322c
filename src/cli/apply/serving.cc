#include "cli/apply/serving.h"

#include "cli/apply/errors.h"
#include "cli/apply/record.h"
#include "cli/apply/vm_json.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "cli/vm_inputs.h"
#include "net/timer.h"
#include "protocol/ports/program.h"
#include "protocol/program/restart_policy.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

// For a VM to run again after a failover, or to answer a request that it has.
constexpr Duration kPatience = 30s;

tl::unexpected<Error> does_not_serve(const Step& step, const std::string& why) {
  return fail(Errc::conflict, "{}: {}", step.name, printable(why));
}

// The rate includes health checks, and for a moment the old program. The count does not, but a host from
// before releases were kept has none.
bool sits_on_requests(const Json& vm) {
  const bool never_replied = release_of(vm) != 0 && latest_replies(vm).count == 0;
  return vm.at("open_requests") > 0 && (never_replied || vm.at("usage").at("requests_per_s") == 0);
}

// Why a new program is to be withdrawn, as far as one look at its VM shows.
std::optional<std::string> fault_of_new(const Json& vm, const LatestReplies& before, size_t vms) {
  if (has_exited_badly(vm)) return word(vm.at("reason"));
  const LatestReplies now = latest_replies(vm);
  return errors_have_risen(before, now, vms) ? std::optional(to_string(now)) : std::nullopt;
}

}  // namespace

Result<> probe_release(ApiClient& api, const std::string& vm, uint64_t release) {
  return api.restart_back(vm, release, {.timeout = kRestartWait, .probe = true}).map([](const Json&) {});
}

Watch::Watch(Crew& crew, double watch_s) : crew_(crew), watch_(seconds(watch_s)) {}

void Watch::Vm::enter(Stage next) {
  stage = next;
  has_heard_outlets = false;
  since = steady_now();
  unhealthy = health ? std::optional("waiting for its health path") : std::nullopt;
}

void Watch::add_new(const Step& step, const Mark& before) { add(step, true, before); }

void Watch::add_old(const Step& step) { add(step, false, {}); }

void Watch::add(const Step& step, bool is_new, const Mark& before) {
  Vm& vm = vms_.insert_or_assign(step.name, Vm{&step, is_new, before}).first->second;
  if (!step.creates() && step.replaces.empty()) vm.release = release_of(step.now);
  if (const std::string path = step.declared->spec.health.value_or(""); !path.empty())
    vm.health.emplace(step.name, path);
}

std::vector<std::string> Watch::untried(bool by_health_path) const {
  std::vector<std::string> names;
  for (const auto& [name, vm] : vms_) {
    const bool is_healthy = vm.health && vm.stage == Stage::serves;
    if (vm.is_new && vm.step->declared->spec.http_port != 0 && !vm.has_replied &&
        is_healthy == by_health_path)
      names.push_back(name);
  }
  return names;
}

std::vector<const Step*> Watch::unproven() const {
  std::set<const Declaration*> proven = probed_;
  for (const auto& [name, vm] : vms_) {
    if (vm.has_replied_well) proven.insert(vm.step->declared);
  }
  std::vector<const Step*> steps;
  for (const auto& [name, vm] : vms_) {
    if (watch_ > Duration{} && vm.step->declared->spec.http_port != 0 && !vm.health &&
        vm.stage == Stage::serves && !proven.contains(vm.step->declared))
      steps.push_back(vm.step);
  }
  return steps;
}

const Step* Watch::stopped_service() const {
  std::set<const Declaration*> running;
  for (const auto& [name, vm] : vms_) {
    if (vm.stage == Stage::serves || vm.has_finished) running.insert(vm.step->declared);
  }
  for (const auto& [name, vm] : vms_) {
    if (watch_ > Duration{} && !running.contains(vm.step->declared)) return vm.step;
  }
  return nullptr;
}

Result<> Watch::run() {
  if (vms_.empty()) return {};
  for (auto& [name, vm] : vms_) vm.enter(vm.stage == Stage::serves ? Stage::answering : Stage::starting);
  Time heard = steady_now();
  return wait_for({.timeout_s = 0},
                  [&]() -> Pending {
                    const Result<Json> listing = select_vms(crew_.api(), "name=*");
                    if (listing) heard = steady_now();
                    if (listing) return look(*listing);
                    if (steady_now() - heard < kPatience) return pass_on(listing);
                    return fail(Errc::busy, "{}", listing.error().message);
                  })
      .map_error([](Error error) {
        if (error.code == Errc::busy) error.code = Errc::unknown;
        return error;
      });
}

// Errc::busy ends the wait with no verdict.
Pending Watch::look(const Json& listing) {
  std::optional<std::string> waiting;
  size_t found = 0;
  for (const Json& now : listing.at("vms")) {
    const auto vm = vms_.find(now.at("name"));
    if (vm == vms_.end()) continue;
    ++found;
    Pending pending = judge(vm->second, now);
    if (!pending && pending.error().code == Errc::conflict) {
      culprit_ = vm->second.step;
      complaint_ = pending.error().message;
    }
    if (!pending) return pending;
    if (*pending && !waiting) waiting = fmt::format("{}: {}", vm->first, printable(**pending));
  }
  if (found < vms_.size()) return fail(Errc::busy, "a VM was deleted meanwhile");
  return check_health().map([&] { return waiting; });
}

Pending Watch::judge(Vm& vm, const Json& now) {
  vm.check_due = false;
  if (vm.is_new && revision_ && fence_of(now) > *revision_)
    return fail(Errc::busy, reason::kOvertaken, "{}", overtaken().value().message);
  // Before any hold, which the new program's own crash may have caused.
  if (vm.is_new && vm.release.value_or(release_of(now)) == release_of(now) && !now.at("program").is_null() &&
      now.at("program").at("restarts") > 0)
    return does_not_serve(*vm.step, "its policy had to restart it");
  if (restart_waits(now)) return does_not_serve(*vm.step, word(now.at("reason")));
  // Its release has shown nothing, so no other VM may get it yet.
  if (is_held(now) || now.value("held_for_calls", false))
    return fail(Errc::io, reason::kHeld, "{}", describe_state(now));
  // Some VM of a large fleet may always be on the move, so that alone undoes no verdict.
  if (!is_settled(now)) {
    if (vm.stage == Stage::serves) return kDone;
    if (std::exchange(vm.generation, 0) != 0) vm.enter(Stage::starting);
    if (steady_now() - vm.since < kPatience) return describe_state(now);
    return fail(Errc::busy, "{}", describe_state(now));
  }
  // The last call of a command that was killed can take effect after this one has made its plan.
  if (const uint64_t release = release_of(now);
      std::exchange(vm.release, release).value_or(release) != release)
    return fail(Errc::busy, "{} was given another release meanwhile", vm.step->name);
  // A new primary counts the replies afresh.
  const uint64_t generation = now.at("generation");
  if (std::exchange(vm.generation, generation) != generation && vm.stage != Stage::serves)
    vm.enter(Stage::starting);
  if (const auto fault = vm.is_new ? fault_of_new(now, vm.before.replies, vms_.size()) : std::nullopt)
    return does_not_serve(*vm.step, *fault);
  const LatestReplies replies = latest_replies(now);
  vm.has_replied = vm.has_replied || replies.count > 0;
  vm.has_replied_well = vm.has_replied_well || replies.count > replies.errors;
  if (now.at("state") == "running") return advance(vm, now);
  // An operator has stopped it, or it was a job with an end.
  const Declaration& declared = *vm.step->declared;
  vm.has_finished = declared.spec.http_port == 0 && is_finished_job(now);
  if (now.at("state") == "stopped" || (now.at("state") == "exited" && vm.has_finished)) return kDone;
  // Its policy, or its declaration as a worker, may be about to start it.
  if (!vm.is_new && (declared.spec.restart != restart_policy::kNever || vm.step->declares) &&
      steady_now() - vm.since < kHealthPatience)
    return describe_state(now);
  return does_not_serve(*vm.step, word(now.at("reason")));
}

Pending Watch::advance(Vm& vm, const Json& now) {
  const VmSpec& spec = vm.step->declared->spec;
  const Duration start_within = spec.start_within.value_or(kDefaultStartWithin);
  const bool has_port = spec.http_port != 0;
  const auto wait = std::bind_front(&Watch::wait_or_blame, this, std::ref(vm));
  if (vm.stage == Stage::starting) {
    if (!is_up(now) && !has_port) return "its program is not up yet";
    if (!is_up(now)) return wait(start_within, fmt::format("nothing listens on port {}", *spec.http_port));
    vm.check_due = vm.is_new && vm.unhealthy;
    if (vm.check_due) return wait(start_within, *vm.unhealthy);
    vm.enter(Stage::watched);
  }
  if (vm.stage == Stage::watched) {
    if (vm.is_new && steady_now() - vm.since < watch_) return "watching its new program";
    vm.enter(Stage::answering);
  }
  if (vm.stage == Stage::answering) {
    if (mostly_fails(vm.before.replies, latest_replies(now)))
      return does_not_serve(*vm.step, to_string(latest_replies(now)));
    if (has_port && sits_on_requests(now))
      return wait(kPatience,
                  fmt::format("it answers none of its {} open requests", word(now.at("open_requests"))));
    vm.enter(Stage::healthy);
  }
  if (vm.stage == Stage::healthy) {
    vm.check_due = vm.unhealthy.has_value();
    if (vm.check_due) return wait(kHealthPatience, *vm.unhealthy);
    vm.enter(Stage::serves);
  }
  return kDone;
}

// A program cannot be blamed for a silent bank, and has a moment to catch up once that answers.
Pending Watch::wait_or_blame(Vm& vm, Duration patience, const std::string& why) {
  const Time now = steady_now();
  const Duration waited = now - vm.since;
  if (waited >= std::max<Duration>(1s, patience - kHealthPatience) && waits_for_outlet(vm)) vm.excused = now;
  if (waited < patience) return why;
  if (!vm.excused || now - *vm.excused >= kHealthPatience) return does_not_serve(*vm.step, why);
  if (waited < kPatience) return why;
  return fail(Errc::busy, "{}: {}, but it may be waiting for an outlet", vm.step->name, printable(why));
}

bool Watch::waits_for_outlet(Vm& vm) {
  const Result<Json> now = crew_.api().get_vm(vm.step->name);
  if (!now) return true;
  const Json pending = now->value("pending_outputs", Json());
  if (pending.is_null()) return true;  // It has no primary to say.
  const auto is_awaited = [](const Json& outlet) { return outlet.at("awaited").get<bool>(); };
  if (std::ranges::none_of(pending, is_awaited)) vm.has_heard_outlets = true;
  // A busy program always has some output open. That explains its silence, but only an outlet that answers
  // nothing at all explains a bad answer.
  if (vm.check_due && !vm.health->is_unanswered()) return !vm.has_heard_outlets;
  return std::ranges::any_of(pending, [&](const Json& outlet) {
    return is_awaited(outlet) || outlet.at("open_swaps") > 0 || outlet.at("open_calls") > 0;
  });
}

Result<> Watch::check_health() {
  std::vector<Vm*> due;
  for (auto& [name, vm] : vms_) {
    if (vm.check_due) due.push_back(&vm);
  }
  return crew_.run("asking health paths", due.size(), [&](ApiClient& api, size_t index) {
    due[index]->unhealthy = due[index]->health->ask(api);
    return Result<>();
  });
}

}  // namespace keel::cli
