#include "protocol/devices/debts.h"

#include <ranges>

#include "base/protobuf.h"
#include "protocol/devices/extension_kinds.h"
#include "protocol/devices/releases.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"

namespace keel {

KEEL_VALUES(SwapVerdict, SwapVerdict::open, (0, open), (1, made), (2, refused), (3, answered), (4, in_doubt));
KEEL_FIELDS(Debt, (1, id), (2, outlet), (3, swap), (4, number), (5, verdict), (6, key), (7, value),
            (8, value_size), (9, count), (10, unreported), (420, repeats));
KEEL_FIELDS(DebtAccount::Mark, (1, outlet), (2, last));
KEEL_FIELDS(DebtAccount, (1, base), (2, acknowledged), (3, held_until), (4, marks), (5, loaded_at),
            (6, made_calls));

namespace {

// Keys sort as ids do.
std::string key_of(const Debt& debt) { return fmt::format("{:016x}", debt.id); }

device::Extension as_event(const Debt& debt) {
  return {extension::kDebt, key_of(debt), protobuf::encode(debt)};
}

uint64_t swaps_in(const Debt& debt) { return std::max<uint64_t>(debt.count, 1); }

SwapVerdict verdict_of(const Outcome& outcome) {
  return outcome.swapped ? SwapVerdict::made : SwapVerdict::refused;
}

}  // namespace

// An import can bring any state at all.
void Debts::recall() {
  const auto& all = state().extensions;
  account_ = {};
  if (const auto found = all.find({extension::kDebtAccount, ""}); found != all.end())
    account_ = protobuf::decode<DebtAccount>(Bytes(std::string(found->second))).value_or(DebtAccount{});
  if (const int64_t loaded_at = clock_in(state()).wall_ns;
      std::exchange(account_.loaded_at, loaded_at) != loaded_at) {
    account_.base = std::max(account_.base, account_.acknowledged);
  }
  repeats_.recall();
  list_.clear();
  for (const auto& [key, value] : std::ranges::subrange(all.lower_bound({extension::kDebt, ""}),
                                                        all.lower_bound({extension::kDebt + 1, ""}))) {
    if (Result<Debt> debt = protobuf::decode<Debt>(Bytes(std::string(value))))
      list_.push_back(std::move(*debt));
  }
  note_change();
}

uint64_t Debts::mark(const std::string& outlet) const {
  const auto found = std::ranges::find(account_.marks, outlet, &DebtAccount::Mark::outlet);
  return found == account_.marks.end() ? 0 : found->last;
}

void Debts::set_mark(const std::string& outlet, uint64_t last) {
  if (last <= mark(outlet)) return;
  std::erase_if(account_.marks, [&](const DebtAccount::Mark& each) { return each.outlet == outlet; });
  account_.marks.push_back({outlet, last});
}

bool Debts::is_service() const {
  return state().program && http_guest::port_in(state().program->environment) != 0;
}

bool Debts::has_made_swaps() const {
  return account_.made_calls || std::ranges::any_of(state().outlets, [this](const std::string& outlet) {
           return state().stream(outlet).issued() > mark(outlet);
         });
}

bool Debts::has_open_swaps() const {
  return std::ranges::any_of(state().outlets, std::bind_front(&Debts::has_open_swaps_at, this));
}

bool Debts::has_open_swaps_at(const std::string& outlet) const {
  const StreamState& stream = state().stream(outlet);
  return stream.issued() > std::max(stream.learned, mark(outlet));
}

bool Debts::is_excused(const Owing& owing) const {
  return owing.known ? owing.last <= acknowledged_serial() : !has_made_swaps() || acknowledged_serial() > 0;
}

bool Debts::awaits_collection() const {
  return state().exit && !state().import.open && has_made_swaps() && is_service();
}

bool Debts::holds_program() const {
  return account_.held_until > account_.acknowledged && !state().exit &&
         !(state().program && declared::reconciles(state().program->environment));
}

void Debts::add_open_swaps(const std::string& outlet, uint64_t& last_id, std::vector<Debt>& to) const {
  const StreamState& stream = state().stream(outlet);
  for (uint64_t swap = std::max(stream.learned, mark(outlet)) + 1; swap <= stream.issued(); ++swap) {
    const SwapRequest& request = stream.swaps[swap - stream.learned - 1];
    to.push_back({.id = ++last_id,
                  .outlet = outlet,
                  .swap = swap,
                  .key = request.key,
                  .value = request.value.substr(0, kOwedValueBytes),
                  .value_size = static_cast<uint32_t>(request.value.size())});
  }
}

// A call's record knows better than any entry. So does a copy's review, of swaps that were open at the
// export.
SwapVerdict Debts::verdict_now(const Debt& debt) const {
  if (debt.count > 0) return debt.verdict;
  if (debt.swap == 0) return outcome_of_(debt.call()).value_or(CallOutcome{.verdict = debt.verdict}).verdict;
  const std::vector<Outcome>& inherited = state().stream(debt.outlet).inherited.outcomes;
  const auto found = std::ranges::lower_bound(inherited, debt.swap, {}, &Outcome::number);
  return found != inherited.end() && found->number == debt.swap ? verdict_of(*found) : debt.verdict;
}

// Leaves one entry for each call, under its first id unless somebody has acknowledged that.
void Debts::merge_repeats(std::vector<Debt>& debts) const {
  std::set<uint64_t> seen = listed_calls_;
  for (Debt& debt : debts) {
    const uint64_t call = repeats_.call_of(debt.id);
    (call > std::max(account_.base, account_.acknowledged) ? debt.id : debt.repeats) = call;
  }
  std::erase_if(debts, [&](const Debt& debt) { return !seen.insert(debt.call()).second; });
  std::ranges::sort(debts, {}, &Debt::id);
}

// The ids rise, whatever the guest claims.
std::vector<Debt> Debts::of_present(const Owing& owing, const std::deque<GuestInput>& untaken) const {
  if (!is_service() || !has_made_swaps()) return {};
  const OutletNames& outlets = state().outlets;
  const uint64_t base = account_.base;
  std::vector<Debt> debts;
  if (!owing.known || !owing.list) {
    uint64_t made = 0;
    for (const std::string& outlet : outlets)
      made += state().stream(outlet).issued() - std::min(state().stream(outlet).issued(), mark(outlet));
    // Each counts as one serial, so an acknowledgement leaves those that came after it.
    if (made > acknowledged_serial())
      debts.push_back({.id = base + made, .count = made - acknowledged_serial(), .unreported = true});
    // Until it has ended, the open ones would have no lasting ids.
    uint64_t last_id = std::max(base + made, account_.acknowledged);
    for (const std::string& outlet : state().exit ? outlets : OutletNames{})
      add_open_swaps(outlet, last_id, debts);
  } else {
    const OwedList& list = *owing.list;
    uint64_t last = acknowledged_serial();
    for (const OwedSwap& swap : list.swaps) {
      if (swap.serial <= last || swap.serial > owing.last || swap.outlet >= outlets.size()) continue;
      last = swap.serial;
      debts.push_back({base + swap.serial, outlets[swap.outlet], swap.swap, swap.number, swap.verdict,
                       swap.key, swap.value, swap.value_size});
    }
    merge_repeats(debts);
    if (const uint64_t newest = std::min(list.newest_unlisted, owing.last);
        list.unlisted > 0 && newest > acknowledged_serial()) {
      Debt rest{.id = base + newest, .count = std::min(list.unlisted, newest - acknowledged_serial())};
      rest.count += std::erase_if(debts, [&](const Debt& debt) { return debt.id == rest.id; });
      debts.insert(std::ranges::upper_bound(debts, rest.id, {}, &Debt::id), rest);
    }
  }
  std::map<std::pair<std::string_view, uint64_t>, SwapVerdict> verdicts;
  for (const GuestInput& input : untaken) {
    if (const auto* outcome = std::get_if<Outcome>(&input)) {
      const auto [place, swap] = SwapId::unpack(outcome->number);
      verdicts[{outlets.at(place), swap}] = verdict_of(*outcome);
    }
  }
  for (Debt& debt : debts) {
    if (const auto found = verdicts.find({debt.outlet, debt.swap}); found != verdicts.end())
      debt.verdict = found->second;
  }
  return debts;
}

DebtReport Debts::report(const Owing& owing, const std::deque<GuestInput>& untaken) const {
  DebtReport report{{list_.begin(), list_.end()}, of_present(owing, untaken)};
  report.through = std::max({account_.base + (has_made_swaps() ? owing.last : 0), account_.acknowledged,
                             report.present.empty() ? 0 : report.present.back().id});
  for (std::vector<Debt>* debts : {&report.ended, &report.present}) {
    for (Debt& debt : *debts) debt.verdict = verdict_now(debt);
  }
  report.holds_program = holds_program();
  return report;
}

std::vector<InheritedSwap> Debts::for_successor() const {
  std::vector<InheritedSwap> all;
  for (const Debt& debt : list_) {
    InheritedSwap& swap = all.emplace_back();
    swap.serial = debt.id;
    swap.swap = debt.swap;
    swap.number = debt.number.value_or(0);
    swap.verdict = verdict_now(debt);
    swap.key = debt.key;
    swap.value = debt.value;
    swap.value_size = debt.value_size;
    swap.outlet_name = debt.outlet;
    swap.count = debt.count;
  }
  return all;
}

std::vector<SwapVerdict> Debts::verdicts() const {
  std::vector<SwapVerdict> all;
  all.reserve(list_.size());
  for (const Debt& debt : list_) all.push_back(verdict_now(debt));
  return all;
}

void Debts::collect(const Owing& owing, const std::deque<GuestInput>& untaken, bool holds) {
  KEEL_ASSERT(awaits_collection());
  DebtReport all = report(owing, untaken);
  // A busy program with an old kernel always has later swaps than its operator has answered for.
  const auto is_news = [&](const Debt& debt) { return !debt.unreported || acknowledged_serial() == 0; };
  if (holds && std::ranges::any_of(all.present, is_news)) account_.held_until = all.present.back().id;
  account_.base = all.through;
  account_.made_calls = false;
  for (const std::string& outlet : state().outlets) set_mark(outlet, state().stream(outlet).issued());
  append(std::move(all.present));
  repeats_.clear();
  ++edition_;
  record_account();
}

// A program with the devices is given the outcomes that the one before it left open, if it has their outlet.
void Debts::change_program(const Program& next) {
  KEEL_ASSERT(!awaits_collection());
  const DebtAccount before = account_;
  const OutletNames heirs =
      http_guest::port_in(next.environment) == 0 ? outlets_in(next.environment) : OutletNames{};
  account_.base = std::max(account_.base, account_.acknowledged);
  std::vector<Debt> orphans;
  for (const auto& [outlet, stream] : state().streams) {
    if (std::ranges::count(heirs, outlet) > 0) continue;
    add_open_swaps(outlet, account_.base, orphans);
    set_mark(outlet, stream.issued());
  }
  append(std::move(orphans));
  const bool changed = account_ != before || state().extensions.contains({extension::kDebtAccount, ""});
  account_.loaded_at = clock_in(state()).wall_ns;
  if (changed) record_account();
}

// The oldest entries give way to one that counts them.
void Debts::append(std::vector<Debt> debts) {
  if (debts.empty()) return;
  for (Debt& debt : debts) journal_.record(as_event(list_.emplace_back(std::move(debt))));
  if (list_.size() > kMostOwedListed + 1) {
    Debt rest;
    for (; list_.size() > kMostOwedListed; drop_first()) {
      const Debt& first = list_.front();
      rest = {.id = first.id,
              .count = rest.count + swaps_in(first),
              .unreported = rest.unreported || first.unreported};
    }
    journal_.record(as_event(list_.emplace_front(std::move(rest))));
  }
  note_change();
}

void Debts::drop_first() {
  journal_.record(device::Extension{extension::kDebt, key_of(list_.front())});
  list_.pop_front();
}

void Debts::decided(const std::string& outlet, const Outcome& outcome) {
  if (list_.empty() || outcome.number > mark(outlet)) return;
  for (Debt& debt : list_) {
    if (debt.swap != outcome.number || debt.outlet != outlet || debt.verdict != SwapVerdict::open) continue;
    debt.verdict = verdict_of(outcome);
    journal_.record(as_event(debt));
    ++edition_;
  }
}

uint64_t Debts::note_call(uint64_t serial) {
  if (is_service() && !std::exchange(account_.made_calls, true)) record_account();
  return account_.base + serial;
}

void Debts::note_repeat(uint64_t id, uint64_t serial) {
  if (const uint64_t repeat = note_call(serial); id != 0 && id < repeat) repeats_.add(repeat, id);
}

bool Debts::is_listed(uint64_t id, bool consumed) const {
  if (listed_calls_.contains(id) || (id > account_.acknowledged && id <= counted_through_)) return true;
  return !consumed && repeats_.latest_of(id) > std::max(account_.base, account_.acknowledged);
}

void Debts::call_decided(uint64_t id, SwapVerdict verdict) {
  const auto debt = std::ranges::lower_bound(list_, id, {}, &Debt::id);
  if (debt == list_.end() || debt->id != id || debt->count != 0 || debt->verdict == verdict) return;
  debt->verdict = verdict;
  journal_.record(as_event(*debt));
  ++edition_;
}

void Debts::acknowledge(uint64_t through) {
  if (through <= account_.acknowledged) return;
  account_.acknowledged = through;
  while (!list_.empty() && list_.front().id <= through) drop_first();
  record_account();
  note_change();
}

void Debts::lift_hold() {
  if (std::exchange(account_.held_until, 0) != 0) record_account();
}

void Debts::note_change() {
  ++edition_;
  count_ = counted_through_ = 0;
  listed_calls_.clear();
  for (const Debt& debt : list_) {
    count_ += swaps_in(debt);
    debt.count > 0 ? void(counted_through_ = debt.id) : void(listed_calls_.insert(debt.call()));
  }
}

void Debts::record_account() {
  journal_.record(device::Extension{extension::kDebtAccount, "", protobuf::encode(account_)});
}

}  // namespace keel
