// Gathers the facts by which a program's end is judged (clean_end.h).
#include "protocol/holder/primary.h"

namespace keel {

// A program without a port has read each outcome that it has taken. A service's kernel adds its own word.
EndFacts Primary::end_facts() const {
  const DeviceState& state = journal_.state();
  static const Environment kUnrecorded;
  const Environment& environment = state.program ? state.program->environment : kUnrecorded;
  return {.has_paid = debts_.has_paid(),
          .safe_to_end = declared::safe_to_end(environment),
          .is_job = declared::counts_as_job(environment),
          .exited_with_0 = state.exit == GuestExit{},
          // A holder of 0.6.0 records only the phase.
          .had_sigterm =
              debts_.had_sigterm() || in_phase(RestartPhase::stopping) || in_phase(RestartPhase::staging),
          .has_unread = !serves_http() && debts_.has_open_swaps(),
          .amid_request = debts_.is_amid_request(),
          .is_stray = debts_.stray().is_set()};
}

EndVerdict Primary::foresee_end() const {
  EndFacts facts = end_facts();
  if (serves_http()) {
    const std::optional<Vitals> vitals = machine_ ? machine_->vitals() : std::nullopt;
    facts.hides_unread = vitals && !vitals->owing.known;
    facts.has_unread = !vitals || debts_.seems_owed(vitals->owing);
  }
  return judge_end(facts);
}

std::optional<EndVerdict> Primary::judge_end_at_rest() {
  KEEL_ASSERT(!machine_);
  EndFacts facts = end_facts();
  if (facts.has_paid && serves_http()) {
    if (!knows_owing()) return std::nullopt;
    facts.hides_unread = !owing_->known;
    facts.amid_request = facts.amid_request || owing_->exit_replied;
    facts.has_unread = owing_->is_amid_payment() || !report_at_rest().present.empty();
  }
  return judge_end(facts);
}

DebtReport Primary::report_at_rest() const {
  return debts_.has_paid() && serves_http() ? debts_.report(*owing_, untaken_) : debts_.report({}, untaken_);
}

std::string Primary::command_to_acknowledge() {
  const uint64_t through = report_at_rest().through;
  debts_.note_shown(through, owing_.value_or(Owing{}));
  return fmt::format("`keel vm swaps {} --acknowledge {}`", local_.meta().name, through);
}

}  // namespace keel
