// The protocol's timers. They decide only when to act: data safety rests on generations.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace keel::timing {

inline constexpr Duration kTick = 20ms;
inline constexpr Duration kHeartbeat = 100ms;
inline constexpr Duration kBeat = 20ms;
// Each grant states its length (lease/length.h). kLease is that on a path of which nothing is known yet.
inline constexpr Duration kShortestLease = 150ms;
inline constexpr Duration kLease = 1000ms;
inline constexpr Duration kLongestLease = 1500ms;
// A guest is given no more of a long lease than this, since a change of members must wait until the new ones
// uphold all that it was given.
inline constexpr Duration kGivenAhead = 250ms;
// A request with no answer is sent again.
inline constexpr Duration kRetry = 100ms;
// A peer that has not answered for this long is not asked for leases, so that it can take over.
inline constexpr Duration kSilence = 700ms;
// A daemon that makes no progress loses its VMs after this long, unless it has lately been slow.
// It is also the lease on a path that has carried beats, but not for long.
inline constexpr Duration kHung = 800ms;
// A gap between ticks this long means that the host itself was stalled.
inline constexpr Duration kStall = 200ms;
// Each member waits this long for every fresher one to claim first.
inline constexpr Duration kClaimStagger = 300ms;
inline constexpr Duration kTakeoverStep = 1000ms;
// How long a host keeps trying to get a client's request answered.
inline constexpr Duration kSubmit = 15s;
// Each host reads the lease store's seal and its own record this often.
inline constexpr Duration kStoreCheck = 1s;
// A member that has been unreachable for this long is marked out.
inline constexpr Duration kOutAfter = 300ms;
// Each host tests its disk and its outlets this often, since a quiet one would not notice their loss.
inline constexpr Duration kProbe = 1s;
// A busy disk finishes a small write long before this.
inline constexpr Duration kDiskStalled = 2500ms;

// How much of a grant its holder counts on, which allows for clocks 5% apart in rate.
constexpr Duration held(Duration granted) { return granted / 100 * 94; }
// How long another host's clock can take to measure `span`.
constexpr Duration on_slowest_clock(Duration span) { return (span + 93ns) / 94 * 100; }
// How far the pulse can extend a VM's lease before the next heartbeat.
constexpr Duration for_vm(Duration granted) { return std::max(granted, kLease); }

static_assert(held(kLease) < kLease * 95 / 100, "a holder must stop before a replica 5% faster forgets it");
static_assert(on_slowest_clock(held(kLease)) >= kLease && on_slowest_clock(24h) > 24h * 105 / 100);
static_assert(kTick < kHeartbeat && 3 * kHeartbeat < kSilence, "one lost heartbeat is not silence");
static_assert(kSilence + kHeartbeat < held(kLease), "a silent member is fenced again before its grant ends");
static_assert(kHeartbeat + kTick < held(kShortestLease), "heartbeats keep a lease when datagrams stop");
static_assert(kSilence + 4 * kBeat < kHung, "a stall that is no silence is no hang");
static_assert(kShortestLease < kHung && kHung < kLease && kLease <= kLongestLease);
static_assert(kLease + 2 * kClaimStagger + kTakeoverStep < 3s, "the third claimant must still be in time");
static_assert(kLongestLease + kClaimStagger + kTakeoverStep < 3s, "and the second, after the longest lease");

}  // namespace keel::timing
