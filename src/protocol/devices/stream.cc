#include "protocol/devices/stream.h"

#include "protocol/devices/inquiry.h"

namespace keel {
namespace {

// Between tries a stream waits for this share of the time that it has been failing, so a short outage is
// hardly lengthened and a long one costs the service little.
constexpr int kWaitDivisor = 4;
constexpr Duration kLongestWait = 2s;
constexpr Duration kReminder = 60s;  // Between events about the same trouble.
constexpr Duration kOverdue = 400ms;

}  // namespace

std::string stream_name(VmId vm, const std::string& outlet) {
  return outlet == kDefaultOutlet ? stream_name(vm) : stream_name(vm) + '-' + outlet;
}

std::string service_of(const std::string& outlet) {
  return outlet == kDefaultOutlet ? "the external service" : "the outlet " + outlet;
}

Stream::Stream(Context& context, const Replica& local, Generation generation, std::string outlet,
               const DeviceState& state, Hooks hooks)
    : context_(context),
      local_(local),
      outlet_(std::move(outlet)),
      devices_(state),
      hooks_(std::move(hooks)),
      name_(stream_name(local.meta().vm, outlet_)),
      token_{generation} {
  start_from_state();
}

void Stream::start_from_state() {
  ever_sent_ = state().sendable();
  released_ = 0;
  answered_ = state().learned;
}

void Stream::note(EventKind kind, const std::string& detail) const {
  local_.note(kind, token_.generation, outlet_ == kDefaultOutlet ? detail : outlet_ + ": " + detail);
}

std::vector<Outcome> Stream::for_guest(std::vector<Outcome> outcomes) const {
  for (Outcome& outcome : outcomes) outcome.number += state().inherited.last;
  return outcomes;
}

Opened Stream::for_guest(Opened opened) const {
  const auto& [last, inherited] = state().inherited;
  const bool none_settled = opened.outcomes.size() == opened.last_applied;
  opened = {opened.last_applied + last, for_guest(std::move(opened.outcomes))};
  if (none_settled) opened.outcomes.insert(opened.outcomes.begin(), inherited.begin(), inherited.end());
  return opened;
}

void Stream::release(uint64_t sendable, uint64_t learned) {
  released_ = sendable;
  settled_ = learned;
}

void Stream::pump(Time lease_deadline) {
  lease_deadline_ = lease_deadline;
  if (!devices_.halted.empty() || devices_.import.open || (stage_ == Stage::open && answered_ >= released_))
    return;
  const Time now = context_.now();
  if (now >= lease_deadline_) return;
  if (stage_ == Stage::closed && now >= reopen_at_) open();
  if (in_flight_ > 0 && now >= look_at_) look();
  const size_t window = trouble_.empty() ? kMaxBatchesInFlight : 1;
  while (stage_ == Stage::open && sent_ < released_ && in_flight_ < window) send_batch();
}

void Stream::fence_earlier() {
  if (!fence_at_ || context_.now() < *fence_at_) return;
  fence_at_.reset();
  // It is the token of the first real open, so it changes nothing if it lands after that.
  context_.ports.outlets.named(outlet_).open(name_, {token_.generation, 1},
                                             guard([this](const Result<Opened>& opened) {
                                               if (!opened) fence_at_ = context_.now() + kOverdue;
                                             }));
}

bool Stream::held_up() const {
  const bool calling = stage_ == Stage::opening || in_flight_ > 0;
  return !trouble_.empty() || (calling && context_.now() - quiet_since_ > kOverdue);
}

void Stream::heard() { context_.outlet_heard_at[outlet_] = quiet_since_ = context_.now(); }

void Stream::open() {
  if (!failing_since_) quiet_since_ = context_.now();
  stage_ = Stage::opening;
  ++token_.attempt;
  context_.ports.outlets.named(outlet_).open(name_, token_, guard([this](const Result<Opened>& opened) {
                                               opened ? on_opened(for_guest(*opened)) : close(opened.error());
                                             }));
}

std::string Stream::contradiction(const Opened& opened) const {
  if (opened.last_applied > ever_sent_) {
    return fmt::format(
        "the service has applied request {}, but the VM's checkpoint accounts for only {}: its replicas "
        "have lost data",
        for_service(opened.last_applied), for_service(ever_sent_));
  }
  const uint64_t known = early_.empty() ? answered_ : early_.rbegin()->first;
  if (opened.last_applied < known) {
    return fmt::format(
        "the service has applied only {} requests, but it had answered request {}: it has lost data",
        for_service(opened.last_applied), for_service(known));
  }
  if (opened.last_applied - answered_ > opened.outcomes.size()) {
    return fmt::format(
        "the service was told to drop the outcome of request {}, which the VM's checkpoint lacks: its "
        "replicas have lost data",
        for_service(answered_ + 1));
  }
  return {};
}

void Stream::on_opened(const Opened& opened) {
  heard();
  if (std::string reason = contradiction(opened); !reason.empty())
    return hooks_.halt(outlet_ == kDefaultOutlet ? reason
                                                 : fmt::format("at {}, {}", service_of(outlet_), reason));
  stage_ = Stage::open;
  fenced_ = false;
  sent_ = opened.last_applied;
  // A service may open streams and still refuse every batch.
  if (!verified_ || sent_ > answered_ || sent_ >= released_) progressed();
  take(opened.outcomes);
  pump(lease_deadline_);
  if (!std::exchange(verified_, true)) hooks_.verified();
}

void Stream::send_batch() {
  const uint64_t first = sent_ + 1;
  const size_t count = std::min<uint64_t>(released_ - sent_, kMaxBatchRequests);
  const auto begin = state().swaps.begin() + static_cast<ptrdiff_t>(sent_ - state().learned);
  sent_ += count;
  ever_sent_ = std::max(ever_sent_, sent_);
  if (in_flight_++ == 0) {
    quiet_since_ = context_.now();
    await_next();
  }
  context_.ports.outlets.named(outlet_).send(
      name_, token_,
      {for_service(first), {begin, begin + static_cast<ptrdiff_t>(count)}, for_service(settled_)},
      guard([this, first, count](Result<std::vector<Outcome>> outcomes) {
        if (outcomes) outcomes = for_guest(std::move(*outcomes));
        on_outcomes(first, count, std::move(outcomes));
      }));
}

void Stream::on_outcomes(uint64_t first, size_t count, Result<std::vector<Outcome>> outcomes) {
  if (!outcomes) return close(outcomes.error());
  uint64_t number = first;
  const auto in_turn = [&](const Outcome& outcome) { return outcome.number == number++; };
  if (outcomes->size() != count || !std::ranges::all_of(*outcomes, in_turn)) {
    return close({Errc::invalid, "the service answered for other requests than were sent"});
  }
  --in_flight_;
  heard();
  if (first == answered_ + 1) progressed();
  take(std::move(*outcomes));
  pump(lease_deadline_);
}

// The answer may be stuck on its connection, or the service may be slow. A new token would make a slow one
// begin again. An open under the present token changes nothing, and gives all that is decided.
void Stream::look() {
  const Time now = context_.now();
  look_at_ = now + (now - awaited_since_) + kOverdue;  // This may get stuck too.
  const auto seen = [this](const Result<Opened>& opened) {
    if (!opened) return;  // The batch's own call says whether the stream has failed.
    const uint64_t before = answered_;
    take(for_guest(opened->outcomes));
    if (answered_ == before) return;
    heard();
    progressed();
    pump(lease_deadline_);
  };
  context_.ports.outlets.named(outlet_).open(name_, token_, guard(seen));
}

void Stream::take(std::vector<Outcome> outcomes) {
  for (Outcome& outcome : outcomes) {
    if (outcome.number > answered_ && outcome.number <= sent_) early_[outcome.number] = std::move(outcome);
  }
  while (auto next = early_.extract(answered_ + 1)) {
    ++answered_;
    await_next();
    hooks_.deliver(std::move(next.mapped()));
  }
  // Calls that are stuck have nothing more to tell.
  if (answered_ == sent_ && std::exchange(in_flight_, 0) > 0) attempt_.renew();
}

void Stream::await_next() {
  awaited_since_ = context_.now();
  look_at_ = awaited_since_ + kOverdue;
}

void Stream::progressed() {
  if (!verified_ || !trouble_.empty())
    note(EventKind::stream_opened, fmt::format("at request {}", for_service(sent_)));
  failing_since_.reset();
  trouble_.clear();
}

void Stream::close(const Error& error) {
  const Time now = context_.now();
  // One lost answer is routine, so reopen at once.
  const bool routine = !failing_since_ && stage_ == Stage::open && error.code != Errc::fenced;
  if (!failing_since_) failing_since_ = now;
  fenced_ = error.code == Errc::fenced;
  if (!routine) {
    if (trouble_.empty() || now >= trouble_noted_at_ + kReminder) {
      trouble_noted_at_ = now;
      note(error.code == Errc::fenced ? EventKind::stream_fenced : EventKind::stream_failed, error.message);
    }
    trouble_ =
        fmt::format("output waits for {}: {}", service_of(outlet_), replaced_ ? kReplaced : error.message);
    reopen_at_ = now + std::clamp((now - *failing_since_) / kWaitDivisor, timing::kRetry, kLongestWait);
  }
  stage_ = Stage::closed;
  in_flight_ = 0;
  attempt_.renew();
  if (fenced_ && !verified_ && !replaced_) {
    ask_if_replaced(context_.ports.outlets.named(outlet_), name_,
                    guard([this](bool replaced) { replaced_ = replaced; }));
  }
  pump(lease_deadline_);
}

}  // namespace keel
