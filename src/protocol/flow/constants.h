// The constants of flow control. They decide only how fast data moves, never what is safe.
#pragma once

#include "base/bytes.h"
#include "protocol/timing.h"

namespace keel::flow {

// No window or slack is smaller than this, which is the least that a runner puts in a full epoch.
inline constexpr uint64_t kLeastBytes = 128 * KiB;
// A window starts here, and returns here once it has learnt nothing for kRemembered.
inline constexpr uint64_t kFirstWindow = 2 * MiB;
inline constexpr uint64_t kMostWindow = 12 * MiB;
inline constexpr Duration kRemembered = 2s;
// Several epochs fill a VM's window, so that copying, sending and syncing overlap.
inline constexpr uint64_t kEpochsInFlight = 4;
// A sender with less than this under way is quiet. It never waits for a turn.
inline constexpr uint64_t kQuietBytes = 32 * KiB;

// A window aims at a delay of kSyncsInWrite of the quickest recent answers plus kQueueing, up to kMostDelay.
inline constexpr int kSyncsInWrite = 3;  // A large body, its record, and the write that they find under way.
inline constexpr Duration kQueueing = 8ms;
inline constexpr Duration kMostDelay = 150ms;
// A busy processor or disk delays even small writes, and no smaller window cures that. So a window shrinks
// below kModestWindow only as far as it must to keep within kBearable.
inline constexpr uint64_t kModestWindow = 1 * MiB;
inline constexpr Duration kBearable = 40ms;
// The quickest answer is forgotten at this pace, so that the aim follows a disk that has become slower.
inline constexpr Duration kQuickestFades = 15s;

// A round trip longer than kBearable is distance, which no smaller window shortens. It is believed only
// while no more than this is under way, or a queue at a slow link would pass for it and grow without end.
inline constexpr uint64_t kBytesBesideDistance = 512 * KiB;

// The guest is paced so that each follower applies a checkpoint within this time of its cut.
inline constexpr Duration kLate = 350ms;
// A follower that lags by less than this is reported as current.
inline constexpr Duration kCurrentLag = 500ms;
// The guest does not wait for a follower whose host misses heartbeats for kAbsent, or that takes nothing
// of what it is sent for kStalled.
inline constexpr Duration kAbsent = 250ms;
inline constexpr Duration kStalled = 1s;

// A stand-in is recruited once one backup alone has been stalled, or slow, for this long, and is dismissed
// once that backup has been well for kDismissAfter. A host recruits for slow backups at most once in
// kRecruitEvery.
inline constexpr Duration kRecruitForStalled = 400ms;
inline constexpr Duration kRecruitForSlow = 2s;
inline constexpr Duration kRecruitEvery = 500ms;
inline constexpr Duration kDismissAfter = 2s;

// A few copies that finish protect more VMs sooner than many that crawl.
inline constexpr long kCopiesAtOnce = 4;
inline constexpr Duration kSavedUp = 25ms;  // How much unused rate the token bucket keeps.

static_assert(kQuietBytes < kLeastBytes && kLeastBytes * kEpochsInFlight <= kFirstWindow);
static_assert(kLeastBytes < kModestWindow && kModestWindow < kFirstWindow && kFirstWindow <= kMostWindow);
static_assert(kQueueing < kBearable && kBearable < kMostDelay);
static_assert(2 * kMostDelay < kLate, "a follower behind a full window must not be late");
static_assert(kLate < kCurrentLag, "a follower that keeps the pace must be current");
static_assert(2 * timing::kHeartbeat < kAbsent && kAbsent < kLate, "a dead follower must hold no guest back");
static_assert(kLate < kStalled && kStalled < kRemembered);
static_assert(timing::kLease + 2 * kLate + 4 * kMostDelay < 3s,
              "a takeover sends the backlog, and waits for four syncs, within the promised time");
static_assert(kStalled < kRecruitForSlow, "one late checkpoint must not call in a stand-in");
static_assert(kSavedUp > timing::kTick, "a waiting copy looks again only at each tick");

}  // namespace keel::flow
