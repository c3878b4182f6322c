#include "protocol/devices/debt_repeats.h"

#include <ranges>

#include "base/protobuf.h"
#include "protocol/state/extension_kinds.h"

namespace keel {

struct DebtRepeat {
  uint64_t repeat = 0;
  uint64_t call = 0;
};
KEEL_FIELDS(DebtRepeat, (1, repeat), (2, call));

namespace {

// No program can wait for more at once, so one that retries a stuck call for ever pushes no other's out.
constexpr size_t kMostForOneCall = limits::kOpenSwaps;
constexpr size_t kMost = 4 * kMostForOneCall;

std::string key_of(uint64_t repeat) { return fmt::format("{:016x}", repeat); }

}  // namespace

void DebtRepeats::recall() {
  calls_.clear();
  repeats_.clear();
  const Extensions& all = journal_.state().extensions;
  for (const auto& [key, value] : std::ranges::subrange(all.lower_bound({extension::kDebtRepeat, ""}),
                                                        all.lower_bound({extension::kDebtRepeat + 1, ""}))) {
    const Result<DebtRepeat> one = protobuf::decode<DebtRepeat>(Bytes(std::string(value)));
    if (one && calls_.emplace(one->repeat, one->call).second) repeats_[one->call].insert(one->repeat);
  }
}

void DebtRepeats::add(uint64_t repeat, uint64_t call) {
  if (!calls_.emplace(repeat, call).second) return;
  std::set<uint64_t>& of_call = repeats_[call];
  of_call.insert(repeat);
  journal_.record(
      device::Extension{extension::kDebtRepeat, key_of(repeat), protobuf::encode(DebtRepeat{repeat, call})});
  if (of_call.size() > kMostForOneCall) erase(*of_call.begin());
  if (calls_.size() > kMost) erase(calls_.begin()->first);
}

void DebtRepeats::erase(uint64_t repeat) {
  const auto of_call = repeats_.find(calls_.extract(repeat).mapped());
  of_call->second.erase(repeat);
  if (of_call->second.empty()) repeats_.erase(of_call);
  journal_.record(device::Extension{extension::kDebtRepeat, key_of(repeat)});
}

void DebtRepeats::clear() {
  while (!calls_.empty()) erase(calls_.begin()->first);
}

uint64_t DebtRepeats::call_of(uint64_t id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? id : found->second;
}

uint64_t DebtRepeats::latest_of(uint64_t call) const {
  const auto found = repeats_.find(call);
  return found == repeats_.end() ? call : *found->second.rbegin();
}

}  // namespace keel
