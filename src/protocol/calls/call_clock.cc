#include "protocol/calls/call_clock.h"

#include "base/hash.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

struct ClockAnchor {
  Duration at{};
  std::vector<ClockReading> readings;
};
KEEL_FIELDS(ClockAnchor, (1, at), (2, readings));

namespace {

// Clocks drift apart with the anchor's age, and not only with a call's.
constexpr Duration kAnchorLasts = 1s;

}  // namespace

ClockReading Context::read_clock() const {
  return {config.clock != 0 ? config.clock : life ? hash64(self().value, life.value) : 0, now()};
}

bool CallClock::try_to_set() {
  const auto& all = journal_.state().extensions;
  const auto stored = all.find({extension::kCallClock, ""});
  if (stored == all.end()) return false;
  const auto anchor =
      protobuf::decode<ClockAnchor>(Bytes(std::string(stored->second))).value_or(ClockAnchor{});
  // `later` was read no sooner than `asked_at`, by this host's clock.
  const auto bound = [&](const ClockReading& later, Time asked_at) {
    const auto earlier = std::ranges::find(anchor.readings, later.clock, &ClockReading::clock);
    if (earlier == anchor.readings.end() || earlier->time > later.time) return;
    zero_ = std::max(zero_, std::optional(asked_at - (later.time - earlier->time) - anchor.at));
  };
  bound(context_.read_clock(), context_.now());
  for (const auto& [host, peer] : context_.peers) bound(peer.clock, peer.answered);
  return is_set();
}

Duration CallClock::stamp() {
  if (context_.now() - anchored_at_ > kAnchorLasts) anchored_clocks_.clear();
  follow_members();
  return context_.now() - *zero_;
}

void CallClock::follow_members() {
  ClockAnchor anchor{.readings = {context_.read_clock()}};
  const Time now = context_.now();
  std::vector<uint64_t> fresh{anchor.readings.front().clock};
  for (const Member& member : record_.members) {
    const Peer& peer = context_.peers[member.host];
    if (member.host == context_.self() || peer.clock.clock == 0) continue;
    anchor.readings.push_back(peer.clock);
    if (now - peer.answered < timing::kSilence) fresh.push_back(peer.clock.clock);
  }
  std::ranges::sort(fresh);
  if (std::ranges::includes(anchored_clocks_, fresh)) return;
  anchor.at = now - zero_.value();
  journal_.record(device::Extension{extension::kCallClock, "", protobuf::encode(anchor)});
  anchored_at_ = now;
  anchored_clocks_ = std::move(fresh);
}

}  // namespace keel
