// VMs that call each other end their programs in turn. One that is ending takes no requests, and is not
// killed while it waits for a callee, so two at once could wait for each other for ever.
//
// Each shows that it is about to end before it asks its callees. So of any that form a ring, the last to ask
// sees another, and goes on serving.
#include "protocol/holder/primary.h"
#include "protocol/wire/reasons.h"

namespace keel {

// A callee may be silent because its call back is among the requests that are kept waiting. Nothing marks
// such a call, and other VMs' new work could keep the program busy for ever. So they get in only once it
// seems stuck.
bool Primary::needs_call_back() {
  constexpr Duration kStuck = 2s;
  const Time now = context_.now();
  const auto is_silent_vm = [this](const PendingOutput& pending) {
    return pending.awaited && !context_.ports.outlets.callee_of(pending.outlet).empty();
  };
  const bool waits =
      holds_requests() && serves_http() && std::ranges::any_of(pending_outputs(), is_silent_vm);
  const bool has_stuck = holds_requests() && callee_silent_since_ && now - *callee_silent_since_ >= kStuck;
  if (!has_stuck)
    callee_silent_since_ = waits ? std::optional(callee_silent_since_.value_or(now)) : std::nullopt;
  return waits && has_stuck;
}

RestartPhase Restart::announced_phase() const {
  return std::holds_alternative<Announcing>(state_) ? RestartPhase::finishing : phase();
}

void Restart::await_turn() {
  const bool may_wait_for_callee =
      progress_.spares_swaps && !progress_.stops_for && !devices().exit && primary_.is_let_run();
  if (!may_wait_for_callee) return enter(RestartPhase::finishing);
  since_ = now();
  become(Announcing{});
}

void Restart::step(Announcing& state) {
  Context& context = primary_.context_;
  for (const std::string& outlet : std::exchange(work_.asked, true) ? OutletNames{} : devices().outlets) {
    const std::string callee = context.ports.outlets.callee_of(outlet);
    if (callee.empty() || callee == primary_.local_.meta().name) continue;
    ++state.unanswered;
    // It may answer at once, so the next tick takes the step.
    context.ask_about(callee, life_.guard([&state, callee](const std::optional<VmStatus>& status) {
      --state.unanswered;
      if (status && (status->restarting == "finishing" || status->restarting == "stopping"))
        state.ending = callee;
    }));
  }
  if (state.unanswered > 0) return;
  if (state.ending.empty()) return enter(RestartPhase::finishing);
  if (now() - since_ >= 2 * progress_.finish_within + std::max(progress_.grace, kDefaultGrace)) {
    return settle(
        fail(Errc::busy, reason::kCalleeRestarting,
             "the old program was left as it is, because it can call {}, whose own program is still ending. "
             "Try again later, or end it regardless with `--finish-within`",
             state.ending),
        false);
  }
  // Two that have seen each other must not try again in step.
  constexpr uint64_t kSlots = 20;
  const auto slot = static_cast<int>(context.ports.clock.random() % kSlots);
  become(Yielding{now() + timing::kRetry + slot * timing::kTick});
}

void Restart::step(Yielding& state) {
  if (now() >= state.until) become(Announcing{});
}

}  // namespace keel
