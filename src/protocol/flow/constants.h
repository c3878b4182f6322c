// The constants of flow control. They decide only how fast data moves, never what is safe.
#pragma once

#include "base/bytes.h"
#include "protocol/timing.h"

namespace keel::flow {

// No window or full epoch is smaller than this. A sender with less under way never waits for a turn.
inline constexpr uint64_t kLeastBytes = 32 * KiB;
// A window starts here, or higher in step with the round trip, and starts again once it has learnt nothing
// for kRemembered.
inline constexpr uint64_t kFirstWindow = 256 * KiB;
inline constexpr uint64_t kFirstDistantWindow = 2 * MiB;
inline constexpr uint64_t kMostWindow = 12 * MiB;
inline constexpr Duration kRemembered = 2s;

// A window aims at this much queue on the wire, which a request, its checkpoint, the answer and the swap all
// wait behind.
inline constexpr Duration kWireQueue = 1500us;
// Each VM that waits for a turn adds this much. Paths that meet at one link or disk then share it by their
// numbers of VMs, and none is crowded out.
inline constexpr uint64_t kQueueOfVm = kLeastBytes / 2;
// A message and its answer also wait for a processor about this often, which no smaller window cures.
inline constexpr int kWakeUps = 8;
// What no smaller window has cured in this time is the path's own round trip.
inline constexpr Duration kLongestQueue = 500ms;

// At the store it aims at kSyncsInWrite of the quickest recent syncs plus a queue, up to kMostDelay. The
// queue is as long as the store needs to stay busy, up to kStoreQueue.
inline constexpr int kSyncsInWrite = 3;  // A large body, its record, and the write that they find under way.
inline constexpr Duration kStoreQueue = 20ms;
inline constexpr Duration kMostDelay = 150ms;
// The quickest sync is forgotten at this pace, so that the aim follows a disk that has become slower.
inline constexpr Duration kQuickestFades = 15s;

// A VM has this many epochs uncommitted, so that copying, sending and syncing overlap, and as many again with
// outputs. An output waits for all before it, so each holds only what the path carries in kEpochTime.
inline constexpr uint64_t kEpochsInFlight = 4;
inline constexpr Duration kEpochTime = 2ms;
// A smaller epoch costs more processor time than its pages do, so only a small window calls for one.
inline constexpr uint64_t kCheapEpoch = 128 * KiB;

// A round trip longer than kNear is distance, which no smaller window shortens. It is believed only
// while no more than this is under way, or a queue at a slow link would pass for it and grow without end.
inline constexpr Duration kNear = 40ms;
inline constexpr uint64_t kBytesBesideDistance = 512 * KiB;

// The guest is paced so that each follower applies a checkpoint within this time of its cut.
inline constexpr Duration kLate = 350ms;
// Epochs with no output stop short of that, and leave one part in kOutputShare to those with one.
inline constexpr int kOutputShare = 4;
inline constexpr Duration kLateForBulk = kLate - kLate / kOutputShare;
// The other work of a guest that has outputs waits while any follower is this much further behind than its
// window explains. A crash or a move can make the outputs wait for that follower.
inline constexpr Duration kPayersLag = timing::kTick;
// Twice as far behind, it is the outputs that fill the path. They then get the turns of this many other VMs,
// since the guest must stop answering once the follower is late.
inline constexpr uint64_t kWeightOfOutputs = 8;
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
// Those that commits wait for have slots of their own. Each begins as a short one, and after kShortCopySteps
// needs a slot for long ones, so that a few large VMs do not hold up hundreds of small ones.
inline constexpr long kShortUrgentCopies = 8;
inline constexpr long kLongUrgentCopies = 4;
inline constexpr uint64_t kShortCopySteps = 128;
inline constexpr Duration kSavedUp = 25ms;  // How much unused rate the token bucket keeps.

static_assert(kLeastBytes < kCheapEpoch && 2 * kCheapEpoch <= kFirstWindow);
static_assert(kFirstWindow < kFirstDistantWindow && kFirstDistantWindow <= kMostWindow);
static_assert(kWireQueue < kStoreQueue && kStoreQueue < kMostDelay);
static_assert(2 * kMostDelay < kLate, "a follower behind a full window must not be late");
static_assert(kMostDelay + 2 * kPayersLag < kLateForBulk);
static_assert(kLate < kCurrentLag, "a follower that keeps the pace must be current");
static_assert(2 * timing::kHeartbeat < kAbsent && kAbsent < kLate, "a dead follower must hold no guest back");
static_assert(kLate < kStalled && kStalled < kRemembered);
static_assert(timing::kLease + 2 * kLate + 4 * kMostDelay < 3s,
              "a takeover sends the backlog, and waits for four syncs, within the promised time");
static_assert(kStalled < kRecruitForSlow, "one late checkpoint must not call in a stand-in");
static_assert(kSavedUp > timing::kTick, "a waiting copy looks again only at each tick");

}  // namespace keel::flow
