#include "protocol/devices/debt_list.h"

#include <ranges>

#include "base/protobuf.h"
#include "protocol/devices/secrets.h"

namespace keel {

KEEL_VALUES(SwapVerdict, SwapVerdict::open, (0, open), (1, made), (2, refused), (3, answered), (4, in_doubt));
KEEL_FIELDS(Debt, (1, id), (2, outlet), (3, swap), (4, number), (5, verdict), (6, key), (7, value),
            (8, value_size), (9, count), (10, unreported), (420, repeats), (600, was_read), (720, tcp),
            (800, is_unsafe_to_repeat));  // 421 excused an entry from holding.

namespace {

// Keys sort as ids do.
std::string key_of(const Debt& debt) { return fmt::format("{:016x}", debt.id); }

}  // namespace

void Debt::hide(const Secrets& secrets) {
  key = has_cut_key() ? secrets.hide_in_cut(key) : secrets.hide(key);
  value = has_cut_value() ? secrets.hide_in_cut(value) : secrets.hide(value);
}

std::deque<Debt> debts_in(const DeviceState& state, extension::Kind kind) {
  const Extensions& all = state.extensions;
  std::deque<Debt> debts;
  for (const auto& [key, value] :
       std::ranges::subrange(all.lower_bound({kind, ""}), all.lower_bound({kind + 1, ""}))) {
    if (Result<Debt> debt = protobuf::decode<Debt>(Bytes(std::string(value))))
      debts.push_back(std::move(*debt));
  }
  return debts;
}

void DebtList::recall() { entries_ = debts_in(journal_.state(), kind_); }

void DebtList::append(std::vector<Debt> debts) {
  for (Debt& debt : debts) record(entries_.emplace_back(std::move(debt)));
  if (entries_.size() <= kMostOwedListed + 1) return;
  Debt rest;
  size_t excess = entries_.size() - kMostOwedListed;
  for (const bool spares_unread : {true, false}) {
    for (Debt& debt : std::exchange(entries_, {})) {
      if (excess == 0 || (spares_unread && !debt.was_read && debt.count == 0)) {
        entries_.push_back(std::move(debt));
        continue;
      }
      --excess;
      rest = {.id = std::max(rest.id, debt.id),
              .count = rest.count + debt.swaps(),
              .unreported = rest.unreported || debt.unreported};
      journal_.record(device::Extension{kind_, key_of(debt)});
    }
  }
  const auto place = std::ranges::upper_bound(entries_, rest.id, {}, &Debt::id);
  record(*entries_.insert(place, std::move(rest)));
}

void DebtList::decide(uint64_t id, SwapVerdict verdict) {
  const auto debt = std::ranges::find(entries_, id, &Debt::id);
  KEEL_ASSERT_VM(debt != entries_.end());
  debt->verdict = verdict;
  record(*debt);
}

void DebtList::drop_through(uint64_t id) {
  while (!entries_.empty() && entries_.front().id <= id) drop_first();
}

void DebtList::drop(uint64_t id) {
  const auto debt = std::ranges::find(entries_, id, &Debt::id);
  if (debt == entries_.end()) return;
  journal_.record(device::Extension{kind_, key_of(*debt)});
  entries_.erase(debt);
}

void DebtList::record(const Debt& debt) {
  journal_.record(device::Extension{kind_, key_of(debt), protobuf::encode(debt)});
}

void DebtList::drop_first() {
  journal_.record(device::Extension{kind_, key_of(entries_.front())});
  entries_.pop_front();
}

}  // namespace keel
