#include "protocol/holder/lifecycle.h"

#include <boost/describe/enum_to_string.hpp>

#include "protocol/devices/inbox.h"
#include "protocol/holder/import.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr const char* kStoppedByOperator = "stopped by an operator";

}  // namespace

Lifecycle::Stage Lifecycle::stage() const {
  const DeviceState& state = tenure_.state();
  const Restart::Wish wish = restart_ ? restart_->wish() : Restart::Wish::follows_goal;
  if (!state.halted.empty()) return Stage::halted;
  if (state.import.open) return Stage::importing;
  if (restart_ && (restart_->phase() >= RestartPhase::stopping || wish == Restart::Wish::runs))
    return Stage::replacing;
  if (state.exit) return Stage::exited;
  if (!tenure_.record().goal.run) return Stage::stopped;
  if (deletion_ && deletion_->awaits_store()) return Stage::deleting;
  if (wish == Restart::Wish::rests) return Stage::resting;
  if (!tenure_.replicated()) return Stage::protecting;
  return tenure_.is_let_run() ? Stage::running : Stage::held;
}

bool Lifecycle::should_run() const {
  switch (stage()) {
    case Stage::running:
      return true;
    case Stage::replacing:
    case Stage::deleting:
      return restart_lets_run() && !tenure_.state().exit && tenure_.replicated();
    default:
      return false;
  }
}

bool Lifecycle::restart_lets_run() const {
  const Restart::Wish wish = restart_ ? restart_->wish() : Restart::Wish::follows_goal;
  return wish == Restart::Wish::follows_goal ? tenure_.is_let_run() : wish == Restart::Wish::runs;
}

bool Lifecycle::wants_machine() const {
  return should_run() && !tenure_.handing_over && !(deletion_ && deletion_->stops_guest());
}

bool Lifecycle::is_restarting() const {
  return restart_ && restart_->wait() == Restart::Wait::nothing && stage() != Stage::halted;
}

std::string Lifecycle::why_closed() const {
  const Stage now = stage();
  if (now == Stage::halted) return "the VM is halted: " + tenure_.state().halted;
  if (now == Stage::importing) return "the VM is being imported";
  if (now == Stage::exited && !restart_ && !means_.installer.policy_restarts())
    return "the VM's guest has exited";
  if (const std::string copy = tenure_.replaced_by(); !copy.empty())
    return "the VM has been replaced by its copy " + copy;
  return tenure_.record().goal.run ? "" : "the VM is stopped";
}

void Lifecycle::advance(bool handing_over) {
  if (restart_) drive_restart(handing_over);
  tenure_.handing_over = handing_over;
  if (!handing_over) rule_keeper_.advance();
  means_.installer.follow_policy();
  if (deletion_) deletion_->advance(handing_over);
  if (deletion_ && deletion_->is_over()) deletion_.reset();
}

void Lifecycle::drive_restart(bool handing_over) {
  if (stage() == Stage::halted) {
    restart_->suspend({Errc::conflict, why_closed()});
  } else if (handing_over) {
    restart_->suspend({Errc::unavailable, "the VM is moving to another host"});
  } else if (tenure_.replicated()) {
    restart_->advance();
  }
  if (drop_restart_if_over() && restart_) drive_restart(handing_over);
}

bool Lifecycle::drop_restart_if_over() {
  if (!restart_ || !restart_->is_over()) return false;
  restart_ = restart_->take_earlier();
  return true;
}

Deletion& Lifecycle::deletion(Deletion::ChangeGoal change_goal) {
  if (!deletion_) deletion_.emplace(means_, std::move(change_goal), [this] { return should_run(); });
  return *deletion_;
}

void Lifecycle::describe(VmStatus& status) const {
  const DeviceState& state = tenure_.state();
  const bool awaits_first_start = in_phase(RestartPhase::starting) && !tenure_.record().goal.run;
  if (restart_ && !awaits_first_start && restart_->wait() != Restart::Wait::acknowledgement)
    status.restarting = boost::describe::enum_to_string(restart_->announced_phase(), "");
  status.restart_waits = restart_ && restart_->wait() == Restart::Wait::program;
  if (!restart_ && !state.restarts.empty())
    status.restart_failure = first_sentence(state.restarts.back().failure);

  Description now = description(status);
  status.state = now.state;
  status.reason = std::move(now.reason);
  if (now.is_between_programs) status.exit.reset();
  if (now.is_untried) status.fully_protected = false;
}

Lifecycle::Description Lifecycle::description(const VmStatus& status) const {
  const DeviceState& state = tenure_.state();
  const Stage now = stage();
  if (now == Stage::halted) {
    const bool is_held_copy = state.origin && !tenure_.record().goal.run;
    return {is_held_copy ? VmState::stopped : VmState::halted, state.halted};
  }
  if (now == Stage::importing) return {VmState::starting, kImportUnfinished};
  // A hold is what an operator must see to first.
  if (status.held_for_calls) {
    return {VmState::stopped, fmt::format("it was recovered by force, and could repeat calls that it has "
                                          "forgotten; see `keel vm accept {}`",
                                          status.name)};
  }
  if (status.held && !is_restarting())
    return {VmState::stopped, fmt::format("its program is loaded, but {}", kHeldForDebts)};
  if (now == Stage::replacing) return describe_replacing();
  if (now == Stage::exited) return describe_exited(status);

  // In the other stages its guest may have yet to come to rest.
  const Guest& guest = means_.guest;
  if (guest.runs() && guest.run()->has_started()) {
    if (const auto client = means_.inbox.waiting_clients().holder_of_all_room())
      return {VmState::running, fmt::format("its guest waits for the client {} to fetch replies", *client)};
    if (guest.failures() < 2) return {VmState::running, ""};
  }
  if (now == Stage::stopped) return {VmState::stopped, kStoppedByOperator};
  if (now == Stage::deleting)
    return {VmState::paused, "the lease store has yet to say whether a delete of it took effect"};
  if (now == Stage::resting && restart_->pauses_old_program())
    return {VmState::starting, "its old program is paused for the new one's rehearsal"};
  if (!tenure_.replicated()) return {VmState::starting, "making its three replicas"};
  return {.state = VmState::starting,
          .reason = guest.runner_trouble().empty() ? "starting the guest" : guest.runner_trouble(),
          .is_untried = guest.runs() || guest.failures() > 0};
}

Lifecycle::Description Lifecycle::describe_replacing() const {
  const RestartPhase phase = restart_->phase();
  const bool rests = !means_.guest.runs();
  if (phase == RestartPhase::starting && !tenure_.record().goal.run && rests)
    return {VmState::stopped, kStoppedByOperator};
  if (restart_->wait() == Restart::Wait::program && phase != RestartPhase::stopping)
    return {VmState::starting, fmt::format("its program was not up in time. {}", kLeftToRun)};
  if (restart_->wait() == Restart::Wait::program) {
    return {VmState::starting,
            "its old program has outlasted its grace, and may be in the middle of a transfer; a restart with "
            "`--finish-within` kills it"};
  }
  if (restart_->has_sent_sigterm() && restart_->wait() == Restart::Wait::start && rests)
    return {VmState::stopped, "its restart goes on once it is started"};
  return {.state = VmState::starting,
          .reason = phase <= RestartPhase::stopping ? "waiting for its old program to end"
                    : phase < RestartPhase::failed  ? "waiting for its new program to be up"
                                                    : "starting its old release afresh",
          .is_between_programs = true};
}

Lifecycle::Description Lifecycle::describe_exited(const VmStatus& status) const {
  const std::string exit = to_string(*tenure_.state().exit);
  if (status.program && status.program->withdrawn && !status.in_doubt) {
    return {
        VmState::exited,
        fmt::format("its run {} was withdrawn before it began, and starts only if a restart brings it again",
                    status.program->run)};
  }
  if (status.in_doubt) return {VmState::exited, fmt::format("the guest {} {}", exit, kMayBeUnfinished)};
  if (status.program && status.program->not_run && !status.program->run.empty()) {
    return {VmState::exited, fmt::format("its run {} had started before and {}, so it was not run again",
                                         status.program->run, exit)};
  }
  const Installer& installer = means_.installer;
  const std::string next =
      installer.policy_restarts() ? "; its policy will restart it" + installer.policy_trouble() : "";
  return {VmState::exited, "the guest " + exit + next};
}

}  // namespace keel
