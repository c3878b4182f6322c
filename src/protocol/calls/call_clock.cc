#include "protocol/calls/call_clock.h"

#include "base/hash.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

struct ClockAnchor {
  Duration at{};
  std::vector<ClockReading> readings;
  std::vector<uint64_t> fresh;  // The clocks of those that were not old even then.
  uint32_t series = 0;
};
KEEL_FIELDS(ClockAnchor, (1, at), (2, readings), (400, fresh), (401, series));

namespace {

// Clocks drift apart with the anchor's age, and not only with a call's.
constexpr Duration kAnchorLasts = 1s;
// Room for the members' clocks and for those of the anchor before.
constexpr size_t kMostReadings = 8;

ClockAnchor anchor_in(const DeviceState& state) {
  const auto stored = state.extensions.find({extension::kCallClock, ""});
  if (stored == state.extensions.end()) return {};
  return protobuf::decode<ClockAnchor>(Bytes(std::string(stored->second))).value_or(ClockAnchor{});
}

uint32_t new_series(const Context& context) {
  return static_cast<uint32_t>(context.ports.clock.random()) | 1;
}

void add_reading(ClockAnchor& anchor, const ClockReading& reading) {
  const auto same = std::ranges::find(anchor.readings, reading.clock, &ClockReading::clock);
  if (same != anchor.readings.end()) {
    same->time = std::max(same->time, reading.time);
  } else if (reading.clock != 0 && anchor.readings.size() < kMostReadings) {
    anchor.readings.push_back(reading);
  }
}

}  // namespace

ClockReading Context::read_clock() const {
  return {config.clock != 0 ? config.clock
          : life            ? hash64(self().value, life.value)
                            : 0,
          now() + ports.clock.slept()};
}

// On a slow link even the latest answer is to a heartbeat of some time ago. But to set the clock, a reading
// must be later than the last holder's anchor, and so from this holder's time.
bool CallClock::has_fresh_reading(const HostId& host) const {
  if (host == context_.self()) return true;
  const Peer& peer = context_.peers[host];
  const Time now = context_.now();
  return peer.clock.clock != 0 && ((is_set() && now - peer.answered < timing::kSilence) ||
                                   (peer.answered >= began_ && !peer.silent(now)));
}

bool CallClock::hears_majority() const {
  const size_t heard = std::ranges::count_if(
      record_.members, [this](const Member& member) { return has_fresh_reading(member.host); });
  return 2 * heard > record_.members.size();
}

bool CallClock::try_to_set() {
  const ClockAnchor anchor = anchor_in(journal_.state());
  std::optional<Time> by_fresh;
  std::optional<Time> by_old;
  // `later` was read no sooner than `asked_at`, by this host's clock.
  const auto bound = [&](const ClockReading& later, Time asked_at) {
    const auto earlier = std::ranges::find(anchor.readings, later.clock, &ClockReading::clock);
    if (earlier == anchor.readings.end() || earlier->time > later.time) return;
    const Time zero = asked_at + context_.ports.clock.slept() - (later.time - earlier->time) - anchor.at;
    if (std::ranges::count(anchor.fresh, later.clock) > 0) by_fresh = std::min(by_fresh.value_or(zero), zero);
    by_old = std::max(by_old.value_or(zero), zero);
  };
  bound(context_.read_clock(), context_.now());
  for (const auto& [host, peer] : context_.peers) bound(peer.clock, peer.answered);
  zero_ = by_fresh ? by_fresh : by_old;
  series_ = anchor.series != 0 ? anchor.series : new_series(context_);
  return is_set();
}

void CallClock::start_afresh() {
  zero_ = context_.read_clock().time;
  series_ = new_series(context_);
}

Duration CallClock::stamp() {
  if (context_.now() - anchored_at_ > kAnchorLasts) anchored_clocks_.clear();
  renew_anchor();
  return context_.read_clock().time - *zero_;
}

void CallClock::follow_members() {
  if (hears_majority()) renew_anchor();
}

void CallClock::renew_anchor() {
  ClockAnchor anchor{.readings = {context_.read_clock()}};
  const Time now = context_.now();
  std::vector<uint64_t> fresh{anchor.readings.front().clock};
  for (const Member& member : record_.members) {
    const Peer& peer = context_.peers[member.host];
    if (member.host == context_.self() || peer.clock.clock == 0) continue;
    add_reading(anchor, peer.clock);
    if (has_fresh_reading(member.host)) fresh.push_back(peer.clock.clock);
  }
  std::ranges::sort(fresh);
  if (std::ranges::includes(anchored_clocks_, fresh)) return;
  // An earlier holder may have read a clock that this one has not. An old reading gives a looser bound.
  if (fresh.size() < record_.members.size()) {
    const ClockAnchor earlier = anchor_in(journal_.state());
    for (const ClockReading& reading : earlier.readings) add_reading(anchor, reading);
  }
  anchor.at = context_.read_clock().time - zero_.value();
  anchor.fresh = fresh;
  anchor.series = series_;
  journal_.record(device::Extension{extension::kCallClock, "", protobuf::encode(anchor)});
  anchored_at_ = now;
  anchored_clocks_ = std::move(fresh);
}

}  // namespace keel
