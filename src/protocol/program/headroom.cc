#include "protocol/program/headroom.h"

#include "base/protobuf.h"

namespace keel {

KEEL_FIELDS(Headroom::Measure, (1, peak), (2, spent), (3, dearest), (4, replies), (5, highest));

namespace {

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
// Requests that are open for this long are taken to have what they need. Without some such time, those that
// wait for a later one of their own kind would wait for ever.
constexpr Duration kParked = 15s;
// A program that keeps timers is never dormant. After so long with no reply to a silent request, it is taken
// to have no sleepers.
constexpr Duration kStuck = 30s;
constexpr uint64_t kOutOfTurnShare = 8;  // Of the bound.
constexpr uint64_t kLeastOutOfTurn = 2;

uint64_t bound_for(uint64_t memory_bytes) { return std::max(kFew, memory_bytes / kRequestShare); }

Headroom::Measure stored_measure(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kMeasure, ""});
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
  if (journal_.state().extensions.contains({extension::kMeasure, ""}))
    journal_.record(device::Extension{extension::kMeasure});
  measure_ = stored_ = {};
  window_ = kFew;
  window_full_ = false;
  open_since_.clear();
  silent_.clear();
  parked_ = vouched_ = 0;
  free_.reset();
}

void Headroom::observe(const Sample& sample, Time now) {
  const uint64_t open = journal_.state().open.size() + sample.untaken + sample.replies;
  const uint64_t free = sample.free_bytes;
  measure_.peak = std::max(measure_.peak, open);
  if (free_ && measure_.paid() < measure_.peak)
    measure_.spent = std::max(measure_.spent + *free_, free) - free;
  free_ = free;

  note_ended(now);
  watch_silence(sample.dormant, now);
  if (sample.replies > 0) replied_at_ = now;
  if (sample.replies > 0 || !moved_at_) moved_at_ = now;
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
  }

  // Light traffic would change it in every epoch.
  if (std::max(measure_.peak, stored_.peak) >= kFew && measure_ != stored_) {
    stored_ = measure_;
    journal_.record(device::Extension{extension::kMeasure, "", protobuf::encode(measure_)});
  }
}

uint64_t Headroom::cost_each(uint64_t payers) const {
  return std::max({measure_.dearest, measure_.highest, measure_.spent / std::max(payers, kFew)});
}

// A long poll looks like a handler that will wake and take much memory, until it ends. If half of the memory
// has stayed free by then, twice as many fit. But a handler may have held its memory only for a swap, too
// briefly to be seen until the bank pauses. Whose a swap was is not known, so none may have been made
// meanwhile.
void Headroom::note_ended(Time now) {
  const auto is_stalled = [&](const auto& each) { return now - each.second.since >= kPatience; };
  if (2 * *free_ < memory_bytes_ || std::ranges::any_of(oldest_swaps_, is_stalled)) doubted_at_ = now;
  if (doubted_at_ == now || now - poll_ended_at_ >= kParked) vouched_ = 0;
  uint64_t swaps = 0;
  for (const auto& stream : std::views::values(journal_.state().streams)) swaps += stream.issued();
  if (std::exchange(swaps_, swaps) != swaps) swapped_at_ = now;
  const uint64_t most = 2 * open_since_.size();
  std::erase_if(open_since_, [&](const auto& each) {
    const auto& [ticket, since] = each;
    if (journal_.state().open.contains(ticket)) return false;
    if (now - since < kPatience) return true;
    silent_ended_at_ = now;
    if (since <= std::max(doubted_at_, swapped_at_) || now - since >= kParked) return true;
    poll_ended_at_ = now;
    if (vouched_ < most) ++vouched_;
    return true;
  });
}

void Headroom::watch_silence(bool dormant, Time now) {
  const DeviceState& state = journal_.state();
  oldest_since_ = now;
  silent_.clear();
  parked_ = 0;
  for (const uint64_t ticket : std::views::keys(state.open)) {
    Time& since = open_since_.try_emplace(ticket, now).first->second;
    if (dormant) since = std::min(since, now - kParked);
    oldest_since_ = std::min(oldest_since_, since);
    const Duration age = now - since;
    if (age >= kPatience) silent_.push_back(ticket);
    if (age >= kParked) ++parked_;
  }
  for (const std::string& outlet : state.outlets) {
    const auto& stream = state.stream(outlet);
    const uint64_t oldest = stream.issued() - stream.swaps.size() + 1;
    if (stream.swaps.empty()) {
      oldest_swaps_.erase(outlet);
    } else if (OldestSwap& known = oldest_swaps_[outlet]; known.number != oldest) {
      known = {oldest, now};
    }
  }
}

std::optional<uint64_t> Headroom::swaps_at_stalled_outlets(Time now) const {
  const DeviceState& state = journal_.state();
  uint64_t swaps = 0;
  size_t stalled = 0;
  for (const std::string& outlet : state.outlets) {
    const auto oldest = oldest_swaps_.find(outlet);
    if (oldest == oldest_swaps_.end() || now - oldest->second.since < kPatience) continue;
    swaps += state.stream(outlet).swaps.size();
    ++stalled;
  }
  return stalled < state.outlets.size() ? std::optional(swaps) : std::nullopt;
}

bool Headroom::admits(const Demand& demand, uint64_t memory_bytes, Time now) {
  memory_bytes_ = memory_bytes;
  window_full_ = false;
  if (demand.alone) {
    moved_at_ = now;
    return true;
  }
  if (!free_) return false;
  const uint64_t bound = bound_for(memory_bytes);
  const uint64_t taken = journal_.state().open.size();
  const std::optional<uint64_t> stalled_swaps = swaps_at_stalled_outlets(now);
  if (now - moved_at_.value_or(now) >= kPatience) {
    moved_at_ = now;
    // Those that wait for a bank have shown what they take. Others have not, so they get twice the share.
    window_ = std::max(window_, std::min(2 * taken, bound / 2));
    if (!stalled_swaps) window_ = std::max(window_, taken + 1);
  }
  const bool stuck = oldest_swaps_.empty() &&
                     std::min({demand.waited, now - oldest_since_, now - silent_ended_at_}) >= kStuck;
  const uint64_t parked = stuck ? silent_.size() : std::min<uint64_t>(silent_.size(), parked_ + vouched_);
  // Requests at a dead outlet must not hold up those for another. If all are dead, more would only wait too.
  const uint64_t at_rest = stalled_swaps ? std::max(parked, std::min(*stalled_swaps, taken)) : 0;
  // A heap that the program has kept must not shut out the request that others wait for.
  if (stuck || (parked_ > 0 && oldest_swaps_.empty() && now - replied_at_ >= kParked))
    measure_.dearest = measure_.highest = 0;

  const uint64_t count = demand.requests;
  const uint64_t at_work = count - std::min(count, at_rest);
  if (at_work > bound) return false;
  // Each of these may be about to take its share, and a collector as much again. One part stays spare.
  const uint64_t unseen = std::min(demand.before_swap, at_work);
  const bool only_waiters = stuck && now - replied_at_ >= kPatience;
  if (at_work > kFew && !only_waiters && (unseen + 1) * 2 * kRequestShare > *free_) return false;
  window_full_ = at_work > std::max(window_, 2 * at_rest);
  const uint64_t paid = std::max(measure_.paid(), at_rest);
  const uint64_t lenient = count <= paid ? count : count - at_work;
  const uint64_t guess = (count - lenient) * kRequestGuess + lenient * kRequestGuess / kLeniency;
  // Those that have yet to take their memory must not make the others look cheap, and will lower what is
  // free.
  const uint64_t seen = count > kFew ? cost_each(paid) : 0;
  return !window_full_ && std::max(guess + demand.bytes * kBodyCopies, (count + at_work) * seen) <= *free_;
}

size_t Headroom::most_out_of_turn(uint64_t memory_bytes) const {
  if (free_.value_or(0) < kRequestGuess) return 0;
  return std::max(kLeastOutOfTurn, bound_for(memory_bytes) / kOutOfTurnShare);
}

}  // namespace keel
