#include "protocol/holder/pacer.h"

namespace keel {
namespace {

constexpr int64_t kUnlimited = int64_t{1} << 50;
// Past this, a busy guest puts more work into each epoch, which costs less than more epochs would.
constexpr uint64_t kEpochsInFlight = 4;
constexpr Duration kSample = 100ms;
// A replica this far behind is either waited for or written off, well before it is half a second behind.
constexpr Duration kLagToJudge = 200ms;
constexpr Duration kLagToBrake = 350ms;
constexpr int kFairSamplesToTrust = 10;
// On a slow link checkpoints arrive less often than samples, so one sample alone says little.
constexpr double kMemory = 0.55;
constexpr Duration kStill = 250ms;
constexpr Duration kLongestStride = 1500ms;
constexpr int64_t kBrakeSlack = 1 * MiB;
constexpr Duration kReserveLasts = 40ms;
// Output leaves only with an epoch, so the few bytes that a copy allows are spent on many small ones.
constexpr uint64_t kBrakedEpoch = 128 * KiB;

}  // namespace

void Pacer::tick() {
  const Time now = context_.now();
  if (now - sampled_at_ < kSample) return;
  sampled_at_ = now;
  window_.tick(now);
  std::erase_if(speeds_, [&](const auto& speed) { return !group_.followers().contains(speed.first); });
  double best = 0;
  for (const auto& [host, follower] : group_.followers()) {
    if (!follower.feeder) continue;
    Speed& speed = speeds_[host];
    const uint64_t applied = follower.feeder->applied_bytes();
    const uint64_t fresh = applied - std::min(std::exchange(speed.applied_bytes, applied), applied);
    if (fresh > 0) {
      const Duration gap = now - std::exchange(speed.moved_at, now);
      if (speed.slow && gap < kLongestStride) speed.stride = std::max(gap, speed.stride * 7 / 8);
    }
    if (follower.feeder->copying())
      speed.moved_at = now;  // So that the guest does not run free when the copy ends.
    speed.lately = speed.lately * kMemory + static_cast<double>(fresh);
    best = std::max(best, speed.lately);
  }
  for (const auto& [host, follower] : group_.followers()) {
    if (!follower.feeder) continue;
    const Feeder& feeder = *follower.feeder;
    Speed& speed = speeds_[host];
    const bool fair = 3 * speed.lately > best && now - speed.moved_at < kStill;
    speed.fair_samples = fair ? speed.fair_samples + 1 : 0;
    const bool slow =
        feeder.lag(now) > kLagToJudge && (speed.slow ? speed.fair_samples < kFairSamplesToTrust : !fair);
    if (slow && !speed.slow && feeder.vote() && best > 3 * speed.lately) {
      local_.note(EventKind::replica_slow, group_.generation(), host.value);
    }
    speed.slow = slow;
  }
}

bool Pacer::braked_by_copy(const HostId& host, const Feeder& feeder) const {
  return feeder.copying() && feeder.copier()->brakes(!group_.is_member(host));
}

int64_t Pacer::room_for(const HostId& host, const Feeder& feeder, Time now) {
  Speed& speed = speeds_[host];
  const bool joining = !group_.is_member(host);
  if (braked_by_copy(host, feeder)) return feeder.copier()->guest_allowance().value_or(kUnlimited);
  if (feeder.copying()) return kUnlimited;
  const bool far = group_.log().bytes_after(feeder.applied()) > context_.config.retained_bytes / 4;
  // A joining replica that was let go between each two checkpoints would never gain.
  const bool moving = now - speed.moved_at < std::max(kStill, speed.stride + kSample);
  const bool waited_for = !speed.slow || (joining && moving);
  if (!waited_for || !feeder.needs_after() || (!far && feeder.lag(now) < kLagToBrake)) {
    speed.brake.reset();
    return kUnlimited;
  }
  // Half its speed lets it gain, while output still flows.
  const int64_t spent =
      static_cast<int64_t>(group_.log().bytes_pushed()) - static_cast<int64_t>(feeder.applied_bytes() / 2);
  if (!speed.brake) speed.brake = {spent + (far ? 0 : kBrakeSlack), now};
  // It applies in batches, and now and then stalls. A reserve, paid out over time, bridges those gaps.
  const double paid_out = std::min(to_ms(now - speed.brake->since) / to_ms(kReserveLasts), 1.0);
  const auto reserve =
      static_cast<int64_t>(paid_out * static_cast<double>(context_.config.retained_bytes) / 8);
  return speed.brake->limit + reserve - spent;
}

void Pacer::committed(CheckpointNumber number, Duration took) {
  window_.committed(group_.log().at(number).size(), group_.log().bytes_after(number), took,
                    context_.small_write, context_.now());
}

Room Pacer::room() {
  const Time now = context_.now();
  const Log& log = group_.log();
  // The log is held until the local replica has applied it, however slow that is.
  auto bytes = static_cast<int64_t>(context_.config.retained_bytes / 2) -
               static_cast<int64_t>(log.bytes_after(local_.applied()));
  uint64_t epoch_bytes = window_.epoch_bytes();
  for (const auto& [host, follower] : group_.followers()) {
    if (!follower.feeder) continue;
    bytes = std::min(bytes, room_for(host, *follower.feeder, now));
    if (braked_by_copy(host, *follower.feeder)) epoch_bytes = kBrakedEpoch;
  }
  bytes = std::min(bytes, static_cast<int64_t>(window_.bytes()) -
                              static_cast<int64_t>(log.bytes_after(group_.committed())));
  const uint64_t in_flight = std::min(log.last().number - group_.committed(), kEpochsInFlight);
  return {kEpochsInFlight - in_flight, bytes, epoch_bytes};
}

}  // namespace keel
