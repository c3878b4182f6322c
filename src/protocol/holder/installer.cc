#include "protocol/holder/installer.h"

#include "protocol/devices/streams.h"
#include "protocol/holder/admission.h"
#include "protocol/program/declarations.h"
#include "protocol/program/restart_policy.h"
#include "protocol/releases/releases.h"
#include "protocol/releases/runs.h"

namespace keel {
namespace {

// A policy's wait doubles between these. A program that has lasted for the longer starts again from the
// shorter.
constexpr Duration kFirstBackOff = 100ms;
constexpr Duration kLongestBackOff = 60s;

}  // namespace

bool Installer::may_install() { return parts_.accounts.has_collected_debts() && parts_.guest.knows_clock(); }

Bytes Installer::install(const Program& program, Duration up_after, const Bytes& image,
                         std::string_view why) {
  Guest& guest = parts_.guest;
  Journal& journal = tenure_.journal;
  KEEL_ASSERT_VM(!guest.runs() && journal.state().exit);
  if (guest.clock().wall_ns != 0) journal.record(as_event(guest.clock()));
  program_life_.renew();
  std::string changes(sizeof(PatchHeader), '\0');
  write_clear_patch(changes.data(), Space::memory);
  changes.append(image.view());
  tenure_.note(EventKind::restarted, fmt::format("sha256 {}; {}", program.sha256, why));
  tenure_.activity.program_changed();
  if (ReplyTally::in(tenure_.state()).count > 0) ReplyTally::save(tenure_.journal, {});
  if (auto retired = retire_secrets(journal.state())) journal.record(std::move(*retired));
  tenure_.debts.change_program();
  journal.record(device::Ended{});
  if (runs::awaits_start(journal.state())) journal.record(runs::awaiting_start(false));
  parts_.streams.change_program(program, guest.untaken());
  journal.record(start_of(program, up_after));
  parts_.admission.take_back_requests();
  parts_.inbox.withdraw_unsuited();
  guest.program_replaced();
  return Bytes(std::move(changes));
}

bool Installer::policy_restarts() const {
  const DeviceState& state = tenure_.state();
  if (!state.exit || !state.program || !state.halted.empty() || !tenure_.record().goal.run) return false;
  // It was left down for want of that declaration.
  if (declared::is_worker(state.program->environment) &&
      releases_in(state).current.value_or(Release{}).in_doubt)
    return true;
  const std::string policy = restart_policy::of(state.program->environment);
  return policy == restart_policy::kAlways ||
         (policy == restart_policy::kOnFailure && *state.exit != GuestExit{});
}

void Installer::follow_policy() {
  if (!policy_restarts() || !is_free_()) return;
  const Time now = tenure_.context.now();
  if (!policy_.due) {
    const bool lasted = now - policy_.restarted_at >= kLongestBackOff;
    policy_.wait = lasted ? kFirstBackOff : std::min(2 * policy_.wait, kLongestBackOff);
    policy_.due = now + policy_.wait;
  }
  if (now < *policy_.due || !tenure_.replicated() || !tenure_.images_ready() || !may_install()) return;
  policy_.due = Time::max();
  Program program = *tenure_.state().program;
  restart_policy::set_count(program.environment, restart_policy::count_in(program.environment) + 1);
  const std::optional<Release> current = releases_in(tenure_.state()).current;
  const auto on_loaded = [this, program](const Result<Bytes>& image) { restart_by_policy(program, image); };
  tenure_.context.ports.machines.load_again(tenure_.meta().vm, tenure_.guest_sizes(), program,
                                            current ? current->executable : std::nullopt,
                                            tenure_.guard(program_life_, on_loaded));
}

void Installer::restart_by_policy(const Program& program, const Result<Bytes>& image) {
  policy_ = {.wait = policy_.wait, .restarted_at = tenure_.context.now()};
  if (!image) {
    policy_.trouble = ", but the last try failed: " + image.error().message;
    if (image.error().code == Errc::corrupt) tenure_.local.mark_damaged(image.error().message);
  } else if (is_free_() && policy_restarts() && may_install()) {
    if (Releases all = releases_in(tenure_.state());
        all.current && std::exchange(all.current->in_doubt, false))
      tenure_.journal.record(as_event(all));
    // Its declarations may have changed since the image was asked for.
    Program latest = *tenure_.state().program;
    restart_policy::set_count(latest.environment, restart_policy::count_in(program.environment));
    parts_.output.cut(install(latest, kDefaultUpAfter, *image, "by its policy"));
  }
  tenure_.wake();
}

}  // namespace keel
