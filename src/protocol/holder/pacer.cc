#include "protocol/holder/pacer.h"

namespace keel {
namespace {

constexpr int64_t kUnlimited = int64_t{1} << 50;
// Past this, a busy guest puts more work into each epoch, which costs less than more epochs would.
constexpr uint64_t kEpochsInFlight = 8;
constexpr Duration kSample = 100ms;
// A replica this far behind is either waited for or written off, well before it is half a second behind.
constexpr Duration kLagToJudge = 200ms;
constexpr Duration kLagToBrake = 350ms;
constexpr int kFairSamplesToTrust = 10;
constexpr int64_t kBrakeSlack = 1 * MiB;

}  // namespace

void Pacer::tick() {
  const Time now = context_.now();
  if (now - sampled_at_ < kSample) return;
  sampled_at_ = now;
  std::erase_if(speeds_, [&](const auto& speed) { return !group_.followers().contains(speed.first); });
  const auto applied_lately = [&](const HostId& host, const Feeder& feeder) {
    return feeder.applied_bytes() - std::min(speeds_[host].applied_bytes, feeder.applied_bytes());
  };
  uint64_t best = 0;
  for (const auto& [host, follower] : group_.followers()) {
    if (follower.feeder) best = std::max(best, applied_lately(host, *follower.feeder));
  }
  for (const auto& [host, follower] : group_.followers()) {
    if (!follower.feeder) continue;
    const Feeder& feeder = *follower.feeder;
    Speed& speed = speeds_[host];
    const bool fair = 3 * applied_lately(host, feeder) > best;
    speed.applied_bytes = feeder.applied_bytes();
    speed.fair_samples = fair ? speed.fair_samples + 1 : 0;
    const bool slow =
        feeder.lag(now) > kLagToJudge && (speed.slow ? speed.fair_samples < kFairSamplesToTrust : !fair);
    if (slow && !speed.slow && feeder.vote() && best > 0) {
      local_.note(EventKind::replica_slow, group_.generation(), host.value);
    }
    speed.slow = slow;
  }
}

int64_t Pacer::room_for(const HostId& host, const Feeder& feeder, Time now) {
  Speed& speed = speeds_[host];
  const bool joining = !group_.is_member(host);
  if (feeder.copying()) return feeder.copier()->guest_allowance(joining).value_or(kUnlimited);
  const bool far = group_.log().bytes_after(feeder.applied()) > context_.config.retained_bytes / 4;
  const bool waited_for = !speed.slow || (joining && speed.fair_samples > 0);
  if (!waited_for || !feeder.needs_after() || (!far && feeder.lag(now) < kLagToBrake)) {
    speed.brake.reset();
    return kUnlimited;
  }
  // Half its speed lets it gain, while output still flows.
  const int64_t spent =
      static_cast<int64_t>(group_.log().bytes_pushed()) - static_cast<int64_t>(feeder.applied_bytes() / 2);
  if (!speed.brake) speed.brake = spent + (far ? 0 : kBrakeSlack);
  return *speed.brake - spent;
}

void Pacer::committed(CheckpointNumber number, Duration took) {
  window_.committed(group_.log().at(number).size(), group_.log().bytes_after(number), took);
}

Room Pacer::room() {
  const Time now = context_.now();
  const Log& log = group_.log();
  // The log is held until the local replica has applied it, however slow that is.
  auto bytes = static_cast<int64_t>(context_.config.retained_bytes / 2) -
               static_cast<int64_t>(log.bytes_after(local_.applied()));
  for (const auto& [host, follower] : group_.followers()) {
    if (follower.feeder) bytes = std::min(bytes, room_for(host, *follower.feeder, now));
  }
  bytes = std::min(bytes, static_cast<int64_t>(window_.bytes()) -
                              static_cast<int64_t>(log.bytes_after(group_.committed())));
  const uint64_t in_flight = std::min(log.last().number - group_.committed(), kEpochsInFlight);
  return {kEpochsInFlight - in_flight, bytes, window_.epoch_bytes()};
}

}  // namespace keel
