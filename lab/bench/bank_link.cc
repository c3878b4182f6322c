#include "bench/bank_link.h"

#include "bank/payments.h"
#include "load/teller.h"

namespace keel::bench {
namespace {

constexpr Duration kPing = 100ms;
constexpr Duration kPatience = 60s;

// Calls come in no order, so the guest's number for one is in its key.
Decision decision_of_payment(const bank::AuditEntry& entry, Seconds at) {
  return {.at = at,
          .number = std::strtoull(&entry.key[entry.key.rfind('/') + 1], nullptr, 10),
          .digest = load::outcome_digest(bank::digest_in_payment(entry.value), true, std::nullopt),
          .stamp = load::stamp_of(entry.value)};
}

Decision decision_of(const bank::AuditEntry& entry, Seconds at) {
  if (bank::is_payments_stream(entry.stream)) return decision_of_payment(entry, at);
  const auto found = entry.swapped ? std::nullopt : std::optional<std::string_view>(entry.found);
  Decision decision{
      .at = at,
      .number = entry.number,
      .generation = entry.token.generation.value,
      .digest = load::outcome_digest(load::request_digest(entry.key, entry.value), entry.swapped, found)};
  if (entry.value.size() >= sizeof(load::Stamp)) decision.stamp = load::stamp_of(entry.value);
  return decision;
}

}  // namespace

BankLink::BankLink(const Site& site, const Workload& workload, RunClock clock)
    : site_(site),
      behaviour_{workload.reply_median_ms, workload.reply_p99_ms, workload.lose_reply, workload.seed},
      clock_(clock),
      pinger_([this](const std::stop_token& stop) {
        do {
          ping();
          std::this_thread::sleep_for(kPing);
        } while (!stop.stop_requested());
      }) {}

BankLink::~BankLink() {
  pinger_ = {};
  std::ignore = site_.bank->behave({});
  std::ignore = site_.bank->stall({});
}

Result<> BankLink::behave() { return site_.bank->behave(behaviour_); }

void BankLink::ping() {
  if (site_.local) return bank_clock_.sample_own();
  const Time asked = steady_now();
  const Result<int64_t> theirs = site_.bank->ping();
  const Time answered = steady_now();
  if (!theirs) {
    silences_.missed(std::string(kBank), clock_.of(asked));
    return;
  }
  bank_clock_.sample(asked, *theirs, answered);
  if (!silences_.silent() || behave()) silences_.answered(clock_.of(answered));
}

Result<> BankLink::finish(const Names& streams, History& history) {
  pinger_ = {};
  if (!bank_clock_.known()) return fail(Errc::unavailable, "the bank never told its time");
  history.faults.insert(history.faults.end(), silences_.records().begin(), silences_.records().end());
  std::unordered_map<std::string_view, VmHistory*> vms;
  for (VmIndex vm = 0; vm < streams.size(); ++vm) vms[streams[vm]] = &history.vms[vm];

  Time deadline = steady_now() + kPatience;
  for (uint64_t offset = 0;;) {
    const Result<bank::AuditPage> page = site_.bank->audit(offset);
    if (!page && steady_now() > deadline) {
      return fail(Errc::unavailable, "cannot read the bank's audit log: {}", page.error().message);
    }
    if (!page) {
      std::this_thread::sleep_for(kPing);
      continue;
    }
    if (page->entries.empty()) break;
    for (const bank::AuditEntry& entry : page->entries) {
      const auto vm = vms.find(entry.stream);
      if (vm == vms.end()) continue;
      if (entry.kind == bank::AuditKind::resent) ++vm->second->resent;
      if (entry.kind == bank::AuditKind::stale_generation) ++vm->second->refused_by_bank;
      if (entry.kind != bank::AuditKind::applied) continue;
      vm->second->decisions.push_back(decision_of(entry, clock_.of(bank_clock_.convert(entry.durable_ns))));
    }
    offset = page->next;
    deadline = steady_now() + kPatience;
  }
  for (const auto& [stream, vm] : vms) {
    if (bank::is_payments_stream(stream)) std::ranges::stable_sort(vm->decisions, {}, &Decision::number);
  }
  return {};
}

}  // namespace keel::bench
