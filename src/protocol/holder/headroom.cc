#include "protocol/holder/headroom.h"

#include "base/protobuf.h"

namespace keel {

KEEL_FIELDS(Headroom::Measure, (1, peak), (2, spent), (3, dearest));

namespace {

constexpr uint32_t kMeasureKind = 5;

constexpr uint64_t kRequestGuess = 256 * KiB;  // Twice what the hungriest example takes.
constexpr uint64_t kBodyCopies = 16;           // A body is buffered, copied and parsed.
// So many are no backlog. What they seem to cost is mostly the program's warming up.
constexpr uint64_t kFew = 8;
constexpr Duration kSettling = 500ms;  // For a program that is never idle.
constexpr uint64_t kSteadyShare = 32;
constexpr Duration kPatience = 1s;
constexpr uint64_t kLeniency = 4;

Headroom::Measure stored_measure(const DeviceState& state) {
  const auto found = state.extensions.find({kMeasureKind, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<Headroom::Measure>(Bytes(std::string(found->second))).value_or(Headroom::Measure{});
}

}  // namespace

Headroom::Headroom(Journal& journal)
    : journal_(journal), measure_(stored_measure(journal.state())), settled_(measure_.peak) {}

void Headroom::reset() {
  if (journal_.state().extensions.contains({kMeasureKind, ""}))
    journal_.record(device::Extension{kMeasureKind});
  measure_ = {};
  settled_ = 0;
  free_.reset();
  climbing_until_ = {};
}

void Headroom::observe(const Vitals& vitals, Duration cpu_time, bool replied, Time now) {
  // A new machine's count starts again.
  worked_ += std::max(cpu_time - std::exchange(cpu_time_, cpu_time), Duration{});
  const Measure before = measure_;
  const uint64_t free = vitals.free_bytes;
  if (replied || !moved_at_) moved_at_ = now;
  if (replied) climbing_until_ = {};
  const size_t open = journal_.state().open.size();
  // The next crowd may want something dearer than the last, so it is let in step by step too.
  if ((replied || open < measure_.peak) && open <= measure_.peak / 2) {
    measure_ = {.peak = open, .dearest = measure_.peak > kFew ? cost_each(measure_.peak) : measure_.dearest};
    settled_ = std::min(settled_, open);
  }
  if (open > std::max<uint64_t>(measure_.peak, 1)) {
    measure_.peak = open;
    climbing_until_ = worked_ + kPatience;
  }
  if (free_ && worked_ < climbing_until_) measure_.spent = std::max(measure_.spent + *free_, free) - free;
  free_ = free;
  // Ordinary traffic would change it in every epoch.
  if (std::max(measure_.peak, before.peak) > kFew &&
      (measure_.peak != before.peak || measure_.spent != before.spent))
    journal_.record(device::Extension{kMeasureKind, "", protobuf::encode(measure_)});

  if (measure_.peak != before.peak || free < steady_free_ - steady_free_ / kSteadyShare) {
    steady_since_ = worked_;
    steady_free_ = free;
    if (worked_ < climbing_until_) climbing_until_ = worked_ + kPatience;
  }
  if (vitals.idle || worked_ - steady_since_ >= kSettling) settled_ = measure_.peak;
}

uint64_t Headroom::cost_each(uint64_t payers) const {
  return std::max(measure_.dearest, measure_.spent / std::max(payers, kFew));
}

// Open requests that have no swap to wait for, and are not answered, may be waiting for those behind them.
bool Headroom::waits_for_requests(Time now) const {
  const auto at_rest = [](const auto& stream) { return stream.second.swaps.empty(); };
  return now - moved_at_.value_or(now) >= kPatience && std::ranges::all_of(journal_.state().streams, at_rest);
}

bool Headroom::admits(const Demand& demand, Time now) {
  if (demand.alone) {
    moved_at_ = now;
    return true;
  }
  const uint64_t count = demand.requests;
  if (!free_ || count > std::max(kFew, 2 * settled_)) return false;
  const uint64_t guess = kRequestGuess / (count <= settled_ || waits_for_requests(now) ? kLeniency : 1);
  // Those that have yet to take their memory must not make the others look cheap.
  const uint64_t seen = count > kFew ? cost_each(settled_) : 0;
  const uint64_t unpaid = count - std::min(count, settled_);
  if (std::max(count * guess + demand.bytes * kBodyCopies, (count + unpaid) * seen) > *free_) return false;
  // Its memory can be seen to go before the epoch that took the request arrives.
  if (count > measure_.peak) climbing_until_ = worked_ + kPatience;
  return true;
}

}  // namespace keel
