#include "protocol/holder/headroom.h"

#include "base/protobuf.h"

namespace keel {

KEEL_FIELDS(Headroom::Measure, (1, peak), (2, spent), (3, dearest), (4, replies), (5, highest));

namespace {

constexpr uint32_t kMeasureKind = 5;

constexpr uint64_t kRequestGuess = 256 * KiB;  // Twice what the hungriest example takes.
constexpr uint64_t kBodyCopies = 16;           // A body is buffered, copied and parsed.
// A request that is at work has this much of the VM's memory to itself, however cheap those before it were.
constexpr uint64_t kRequestShare = 4 * MiB;
constexpr uint64_t kLeniency = 4;
// So many are no backlog. What they seem to cost is mostly the program's warming up.
constexpr uint64_t kFew = 8;
// Clients that are answered together are all away until their replies are committed and they send again.
constexpr Duration kTurnaround = 10ms;
constexpr Duration kPatience = 1s;
// Requests that are silent for this long have taken what they need, whatever others once did.
constexpr Duration kSurelyStuck = 10s;

Headroom::Measure stored_measure(const DeviceState& state) {
  const auto found = state.extensions.find({kMeasureKind, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<Headroom::Measure>(Bytes(std::string(found->second))).value_or(Headroom::Measure{});
}

}  // namespace

Headroom::Headroom(Journal& journal)
    : journal_(journal),
      measure_(stored_measure(journal.state())),
      stored_(measure_),
      window_(std::max<uint64_t>(kFew, journal.state().open.size())) {}

void Headroom::reset() {
  if (journal_.state().extensions.contains({kMeasureKind, ""}))
    journal_.record(device::Extension{kMeasureKind});
  measure_ = stored_ = {};
  window_ = kFew;
  window_full_ = false;
  stuck_since_.reset();
  alarms_ = 0;
  resting_.clear();
  free_.reset();
}

void Headroom::observe(const Sample& sample, Time now) {
  const uint64_t open = journal_.state().open.size() + sample.untaken + sample.replies;
  const uint64_t free = sample.free_bytes;
  measure_.peak = std::max(measure_.peak, open);
  if (free_ && measure_.paid() < measure_.peak)
    measure_.spent = std::max(measure_.spent + *free_, free) - free;
  free_ = free;

  std::erase_if(resting_, [this](uint64_t ticket) { return !journal_.state().open.contains(ticket); });
  if (sample.replies > 0 || !moved_at_) moved_at_ = now;
  if (stuck_since_ && (sample.replies > 0 || has_open_swap())) stuck_since_.reset();
  measure_.replies = std::min(measure_.replies + sample.replies, 2 * measure_.peak);
  if (window_full_) window_ += sample.replies;

  // Requests that seldom hold their memory at the same time look cheap, until the bank pauses.
  if (measure_.peak > kFew) measure_.highest = std::max(measure_.highest, measure_.spent / measure_.peak);

  if (2 * open > measure_.peak) {
    crowded_at_ = now;
  } else if (now - crowded_at_ >= kTurnaround) {
    // The crowd has gone, and the next may want something dearer.
    const uint64_t kept = measure_.peak > kFew ? measure_.spent / measure_.peak : 0;
    measure_ = {.peak = open, .dearest = std::max(measure_.dearest, kept), .replies = 2 * open};
    window_ = std::clamp(2 * open, kFew, window_);
    alarms_ = 0;
  }

  // Light traffic would change it in every epoch.
  if (std::max(measure_.peak, stored_.peak) >= kFew && measure_ != stored_) {
    stored_ = measure_;
    journal_.record(device::Extension{kMeasureKind, "", protobuf::encode(measure_)});
  }
}

uint64_t Headroom::cost_each(uint64_t payers) const {
  return std::max({measure_.dearest, measure_.highest, measure_.spent / std::max(payers, kFew)});
}

bool Headroom::has_open_swap() const {
  const auto at_rest = [](const auto& stream) { return stream.second.swaps.empty(); };
  return !std::ranges::all_of(journal_.state().streams, at_rest);
}

bool Headroom::has_idle_outlet() const {
  const DeviceState& state = journal_.state();
  return std::ranges::any_of(state.outlets,
                             [&](const std::string& name) { return state.stream(name).swaps.empty(); });
}

// Open requests that have no swap to wait for may be waiting for those behind them, and those at one outlet
// must not hold up those for another. If all outlets are waited for, the one behind may still need none.
void Headroom::widen_without_replies(Time now) {
  const uint64_t taken = journal_.state().open.size();
  moved_at_ = now;
  const auto tickets = std::views::keys(journal_.state().open);
  resting_.assign(tickets.begin(), tickets.end());
  if (!has_idle_outlet()) {
    window_ = std::max(window_, taken + 1);
    return;
  }
  window_ = std::max(window_, 2 * taken);
  measure_.replies = std::max(measure_.replies, 2 * taken);
  if (has_open_swap()) return;
  ++alarms_;
  stuck_since_ = stuck_since_.value_or(now);
  if (now - *stuck_since_ >= kSurelyStuck) measure_.dearest = measure_.highest = 0;
}

bool Headroom::admits(const Demand& demand, uint64_t memory_bytes, Time now) {
  window_full_ = false;
  if (demand.alone) {
    moved_at_ = now;
    return true;
  }
  if (!free_) return false;
  // They may only be slow, so each doubling takes longer than the last.
  if (now - moved_at_.value_or(now) >= kPatience * (has_open_swap() ? 1 : 1 + alarms_))
    widen_without_replies(now);
  const uint64_t count = demand.requests;
  const uint64_t paid = measure_.paid();
  const uint64_t guess = kRequestGuess / (count <= paid || stuck_since_ ? kLeniency : 1);
  // Those that have yet to take their memory must not make the others look cheap, and will lower what is
  // free.
  const uint64_t seen = count > kFew ? cost_each(paid) : 0;
  // Any of them may be about to take it, unless they have all come to rest.
  const uint64_t unpaid = stuck_since_ ? count - std::min(count, paid) : count;
  if (!stuck_since_ && count > std::max(kFew, memory_bytes / kRequestShare) + resting_.size()) return false;
  window_full_ = count > window_;
  return !window_full_ &&
         std::max(count * guess + demand.bytes * kBodyCopies, (count + unpaid) * seen) <= *free_;
}

}  // namespace keel
