// VMs that call each other end their programs in turn. One that is ending takes no requests, and is not
// killed while it waits for a callee, so two at once could wait for each other for ever.
//
// Each shows that it is about to end before it asks its callees. So of any that form a ring, the last to ask
// sees another, and goes on serving.
#include "protocol/holder/restart.h"
#include "protocol/wire/reasons.h"

namespace keel {

RestartPhase Restart::announced_phase() const {
  return std::holds_alternative<Announcing>(state_) ? RestartPhase::finishing : phase();
}

void Restart::await_turn() {
  const bool may_wait_for_callee =
      progress_.spares_swaps && !progress_.stops_for && !devices().exit && tenure_.is_let_run();
  if (!may_wait_for_callee) return enter(RestartPhase::finishing);
  since_ = now();
  become(Announcing{});
}

void Restart::step(Announcing& state) {
  Context& context = tenure_.context;
  for (const std::string& outlet : std::exchange(work_.asked, true) ? OutletNames{} : devices().outlets) {
    const std::string callee = context.ports.outlets.callee_of(outlet);
    if (callee.empty() || callee == tenure_.meta().name) continue;
    ++state.unanswered;
    // It may answer at once, so the next tick takes the step.
    context.ask_about(callee, tenure_.guard(life_, [&state, callee](const std::optional<VmStatus>& status) {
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
