#include "sim/world/fake_bank.h"

namespace keel::sim {

FakeBank::FakeBank(Simulation& sim, Audit& audit, std::string outlet)
    : sim_(sim), audit_(audit), outlet_(std::move(outlet)) {
  start_ledger();
}

void FakeBank::start_ledger() {
  ledger_ = std::make_unique<bank::Ledger>([this](const bank::AuditEntry& entry) { record(entry); });
}

void FakeBank::record(const bank::AuditEntry& entry) {
  sim_.trace("bank: {} {} #{} token g{}.{}", boost::describe::enum_to_string(entry.kind, "?"), entry.stream,
             entry.number, entry.token.generation, entry.token.attempt);
  log_.push_back(entry);
  if (entry.kind == bank::AuditKind::resent) {
    sim_.fail("promise 1: request {} was sent again after the bank had applied it", entry.number);
  } else if (entry.kind == bank::AuditKind::applied) {
    ++sim_.counters[Sight::swaps_applied];
    decided_[entry.stream].push_back({entry.number, entry.swapped, entry.found});
  } else if (entry.kind != bank::AuditKind::opened) {
    ++sim_.counters[Sight::bank_fenced_a_call];
  }
}

void FakeBank::check_outcome(VmId vm, const Outcome& outcome) {
  const std::vector<Outcome>& decided = decided_[stream_name(vm, outlet_)];
  if (outcome.number - 1 >= decided.size() || decided[outcome.number - 1] != outcome) {
    sim_.fail("promise 1: the guest was told an outcome of request {} that is not the bank's",
              outcome.number);
  }
}

void FakeBank::restore(size_t entries) {
  start_ledger();
  log_.resize(entries);
  for (const bank::AuditEntry& entry : log_) KEEL_ASSERT(ledger_->replay(entry));
}

void FakeBank::heal() {
  down = false;
  cut_off.clear();
  flakiness = 0;
}

template <class T>
void BankOutlet::call(std::function<void(Callback<T>)> serve, Callback<T> done) {
  Simulation& sim = bank_.sim_;
  const bool reached = !bank_.down && !bank_.cut_off.contains(process_.host());
  if (reached && !sim.random.chance(bank_.flakiness)) {
    const Duration there = bank_.hold_up(process_.host());
    const Duration back = bank_.hold_up(process_.host());
    const auto answer = [&sim, &process = process_, back, done = std::move(done)](Result<T> result) {
      process.post(back + sim.random.spread(200us, 20ms),
                   [done, result = std::move(result)] { done(result); });
    };
    return sim.after(there + sim.random.spread(100us, 3ms),
                     [serve = std::move(serve), answer] { serve(answer); });
  }
  const Duration patience = sim.random.spread(1ms, 1s);
  process_.post(patience,
                [done = std::move(done)] { done(fail(Errc::unknown, "the bank does not answer")); });
  if (!sim.random.chance(reached ? 0.7 : 0.2)) return;
  const Duration delay = sim.random.spread(100us, 6s);
  ++sim.counters[delay > patience ? Sight::bank_call_arrived_late : Sight::bank_answer_lost];
  sim.after(delay, [serve = std::move(serve)] { serve([](const Result<T>&) {}); });
}

void BankOutlet::open(const std::string& stream, Token token, Callback<Opened> done) {
  call<Opened>(
      [&bank = bank_, stream, token](const auto& answer) { answer(bank.ledger_->open(stream, token)); },
      std::move(done));
}

void BankOutlet::send(const std::string& stream, Token token, Batch batch,
                      Callback<std::vector<Outcome>> done) {
  for (size_t i = 0; i < batch.requests.size(); ++i) {
    const std::string& value = batch.requests[i].value;
    bank_.audit_.released(value, "promise 1: a swap was sent");
    if (!value.ends_with(fmt::format(" {} {}", bank_.outlet_, batch.first + i))) {
      bank_.sim_.fail("promise 1: swap '{}' was sent to {} as number {}", value, bank_.outlet_,
                      batch.first + i);
    }
  }
  call<std::vector<Outcome>>(
      [&bank = bank_, stream, token, batch = std::move(batch)](auto answer) {
        bank.ledger_->send(stream, token, batch, Time(bank.sim_.now()), std::move(answer));
        if (bank.ledger_->last_applied(stream) >= batch.first) return;
        bank.sim_.after(bank::kTurnWait, [&bank] { bank.ledger_->expire(Time(bank.sim_.now())); });
      },
      std::move(done));
}

void BankOutlet::ping(Callback<> done) {
  call<void>([](const auto& answer) { answer(Result<>{}); }, std::move(done));
}

}  // namespace keel::sim
