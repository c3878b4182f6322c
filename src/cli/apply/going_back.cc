#include "cli/apply/going_back.h"

#include <mutex>

#include "cli/apply/vm_json.h"
#include "cli/text.h"
#include "cli/vm_expose.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {
namespace {

bool needs_restart(const Json& vm, const Mark& mark, bool restarted) {
  const bool disturbed = (restarted && has_exited_badly(vm)) || has_pending_restart(vm);
  return !mark.down && (!mark.is_release_of(vm) || disturbed);
}

// It spares no request: a program that is being withdrawn may never answer what it has taken.
Result<> start_base(ApiClient& api, const Json& now, const Mark& mark, const WayBack& way,
                    uint64_t revision) {
  const std::string vm = now.at("name");
  if (mark.release == 0) return fail(Errc::conflict, "the cluster did not keep its old release");
  RestartOptions manner = way.manner;
  manner.rollout = revision;
  manner.grace = grace_for(now, way.graces.contains(vm) ? std::optional(way.graces.at(vm)) : std::nullopt);
  if (!may_need_kill(now) || (is_unfinished_job(now) && !way.kills_jobs)) manner.kill = false;
  return api.restart_back(vm, mark.release, manner).map([](const Json&) {});
}

// While the VMs still have their marks, which show the ones that have their old release.
Result<> restore_hostnames(Claim& claim) {
  const Tightenings& all = claim.record().tightenings;
  if (all.empty()) return {};
  Names owners;
  for (const Tightening& each : all) {
    for (const auto& [hostname, vm] : each.vms) owners.insert(vm);
  }
  Json exposed;
  const auto list = [&](ApiClient& api, size_t) {
    return list_hostnames(api).map([&](Json found) { exposed = std::move(found); });
  };
  const auto restore = [&](ApiClient& api, const std::string& vm) -> Result<> {
    if (!owners.contains(vm)) return {};
    const Result<Json> now = settled_vm(api, vm);
    if (!now) return pass_on(now);
    const std::optional<Mark> mark = Mark::on(*now);
    if (!mark) return {};
    if (mark->is_release_of(*now) && !may_yet_go_back(*now)) return undo_tightening(api, vm, all, exposed);
    fmt::print(stderr, "keel: {} may yet serve with either release, so its hostnames stay tightened\n", vm);
    return {};
  };
  return claim.crew().run("listing hostnames", 1, list).and_then([&] {
    return claim.for_each_vm("restoring hostnames", restore);
  });
}

}  // namespace

Result<Names> go_back(Claim& claim, const WayBack& way) {
  KEEL_ASSERT(claim.record().state == RolloutRecord::State::aborting);
  std::mutex mutex;
  Names returned;
  std::vector<std::string> waiting;  // For an operator.
  std::vector<std::string> left;     // For good.
  // Even a VM that the rollout has not reached is fenced, since a frozen command may have a restart for it.
  const auto put_back = [&](ApiClient& api, const std::string& vm) -> Result<> {
    const Result<Json> now = claim.fence(api, vm).and_then([&] { return settled_vm(api, vm); });
    if (!now) return pass_on(now);
    const std::optional<Mark> mark = Mark::on(*now);
    if (!mark || !needs_restart(*now, *mark, way.restarted.contains(vm))) return {};
    Result<> back = start_base(api, *now, *mark, way, claim.record().revision);
    if (!back && may_pass(back.error())) return back;
    // One VM that cannot go back must not keep the others from it.
    const std::lock_guard lock(mutex);
    if (back || back.error().is(reason::kHeld)) {
      returned.insert(vm);
    } else {
      (needs_operator(back.error()) ? waiting : left)
          .push_back(fmt::format("{} ({})", vm, printable(back.error().message)));
    }
    return {};
  };
  if (const Result<> done = claim.for_each_vm("going back", put_back); !done) return pass_on(done);
  if (!waiting.empty()) {
    return fail(Errc::io,
                "These VMs have yet to go back: {}\nThe rollout stays unfinished until `keel apply --abort` "
                "has returned them",
                some_of(waiting));
  }
  if (const Result<> restored = restore_hostnames(claim); !restored) return pass_on(restored);
  return claim.close().and_then([&]() -> Result<Names> {
    if (left.empty()) return std::move(returned);
    return fail(Errc::io, "These VMs could not go back: {}", some_of(left));
  });
}

}  // namespace keel::cli
