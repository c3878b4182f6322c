#include "protocol/holder/accounts.h"

namespace keel {
namespace {

constexpr size_t kMostInquiries = 64;

}  // namespace

Accounts::Accounts(Tenure& tenure, OutputCommit& output, Guest& guest, GuestNetwork& network,
                   std::function<bool()> is_ending)
    : tenure_(tenure),
      debts_(tenure.debts),
      output_(output),
      guest_(guest),
      network_(network),
      is_ending_(std::move(is_ending)) {}

void Accounts::inquire(Acknowledgement seen, Callback<DebtReport> done) {
  if (inquiries_.size() >= kMostInquiries) return done(fail(Errc::busy, "too many are asking for its swaps"));
  inquiries_.push_back({std::move(seen), std::move(done)});
  tenure_.wake();
}

void Accounts::advance() {
  if (!has_collected_debts() || inquiries_.empty()) return;
  if (!tenure_.serves_http() || !debts_.has_paid()) return answer_inquiries({});
  if (!guest_.runs()) {
    if (guest_.knows_owing()) answer_inquiries(*guest_.owing());
  } else if (const std::optional<Vitals> vitals = guest_.vitals(); vitals && !vitals->owing.known) {
    answer_inquiries({});
  } else if (!std::exchange(shown_.asked_for_list, true)) {
    guest_.run()->machine().list_owed();
  }
}

bool Accounts::has_collected_debts() {
  if (!debts_.awaits_collection()) return true;
  const std::optional<EndVerdict> verdict =
      guest_.runs() || !tenure_.replicated() ? std::nullopt : judge_end_at_rest();
  if (!verdict) return false;
  debts_.collect(tenure_.serves_http() ? *guest_.owing() : Owing{}, guest_.untaken(),
                 verdict == EndVerdict::clean, network_.device().traffic(), tenure_.context.level());
  network_.device().clear_traffic();
  output_.cut();
  return true;
}

void Accounts::show_new_list() {
  if (shown_.edition != debts_.edition()) show_debts();
}

void Accounts::show_new_verdicts() {
  if (guest_.runs() && shown_.verdicts != debts_.verdicts()) show_debts();
}

void Accounts::show_debts() {
  shown_.edition = debts_.edition();
  shown_.verdicts = debts_.verdicts();
  if (tenure_.serves_http()) guest_.run()->machine().show_inherited(debts_.for_successor());
}

void Accounts::note_owing(Owing owing) {
  if (!guest_.runs() && (owing.list || !owing.known)) {
    guest_.note_last_owing(std::move(owing));
  } else if (owing.list && std::exchange(shown_.asked_for_list, false)) {
    answer_inquiries(owing);
  }
}

void Accounts::answer_inquiries(const Owing& owing) {
  for (Inquiry& inquiry : std::exchange(inquiries_, {})) {
    Result<DebtReport> report = debts_.report(owing, guest_.untaken());
    const Acknowledgement& seen = inquiry.seen;
    debts_.note_shown(report->through, owing);
    uint64_t highest = seen.through.value_or(0);
    for (const uint64_t id : seen.only) highest = std::max(highest, id);
    if (highest > report->through) {
      report = fail(Errc::invalid, "no swap has had the id {} yet", highest);
    } else if (seen.through || !seen.only.empty()) {
      debts_.acknowledge(seen, owing);
      report = debts_.report(owing, guest_.untaken());
    }
    if (report) {
      const Secrets secrets(tenure_.state());
      for (std::vector<Debt>* debts : {&report->ended, &report->read, &report->present}) {
        for (Debt& debt : *debts) debt.hide(secrets);
      }
    }
    output_.commit_change([done = std::move(inquiry.done), report = std::move(report)] { done(report); });
  }
}

void Accounts::note_ending(bool has_call_open) {
  if (!debts_.had_sigterm()) network_.device().forget_unfinished();
  debts_.note_ending(has_call_open);
}

// A program without a port has read each outcome that it has taken. A service's kernel adds its own word.
EndFacts Accounts::end_facts() const {
  const DeviceState& state = tenure_.state();
  static const Environment kUnrecorded;
  const Environment& environment = state.program ? state.program->environment : kUnrecorded;
  declared::SafeToEnd safe_to_end = declared::safe_to_end(environment);
  // Keel cannot see the requests that come over TCP.
  if (safe_to_end == declared::SafeToEnd::between_requests && !tenure_.rules().listen.empty())
    safe_to_end = declared::SafeToEnd::undeclared;
  return {.has_paid = debts_.has_paid() || debts_.has_traffic(),
          .safe_to_end = safe_to_end,
          .is_job = declared::counts_as_job(environment),
          .exited_with_0 = state.exit == GuestExit{},
          // A holder of 0.6.0 records only the phase.
          .had_sigterm = debts_.had_sigterm() || is_ending_(),
          .has_unread = !tenure_.serves_http() && debts_.has_open_swaps(),
          .amid_request = debts_.is_amid_request(),
          .lost_bytes = state.exit && network_.device().traffic().may_have_lost_bytes(),
          .is_stray = debts_.stray().is_set()};
}

EndFacts Accounts::foresee_facts() const {
  EndFacts facts = end_facts();
  if (tenure_.serves_http()) {
    const std::optional<Vitals> vitals = guest_.vitals();
    facts.hides_unread = vitals && !vitals->owing.known;
    facts.has_unread = !vitals || debts_.seems_owed(vitals->owing);
  }
  return facts;
}

std::optional<EndVerdict> Accounts::judge_end_at_rest() {
  KEEL_ASSERT_VM(!guest_.runs());
  EndFacts facts = end_facts();
  if (facts.has_paid && tenure_.serves_http()) {
    if (!guest_.knows_owing()) return std::nullopt;
    const Owing& owing = *guest_.owing();
    facts.hides_unread = !owing.known;
    facts.amid_request = facts.amid_request || owing.exit_replied;
    facts.has_unread = owing.is_amid_payment() || !report_at_rest().present.empty();
  }
  return judge_end(facts);
}

DebtReport Accounts::report_at_rest() const {
  return debts_.has_paid() && tenure_.serves_http() ? debts_.report(*guest_.owing(), guest_.untaken())
                                                    : debts_.report({}, guest_.untaken());
}

std::string Accounts::command_to_acknowledge() {
  const uint64_t through = report_at_rest().through;
  debts_.note_shown(through, guest_.owing().value_or(Owing{}));
  return fmt::format("`keel vm swaps {} --acknowledge {}`", tenure_.meta().name, through);
}

}  // namespace keel
