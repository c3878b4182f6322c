#include "protocol/holder/pacer.h"

namespace keel {

void Pacer::cut() { loads_.push_back(group_.log().bytes_after(group_.committed())); }

void Pacer::committed(Duration took) {
  KEEL_ASSERT(!loads_.empty());
  window_.observe(loads_.front(), took, context_.now());
  loads_.pop_front();
}

Room Pacer::room() const {
  const Log& log = group_.log();
  const auto left = [&](uint64_t limit, CheckpointNumber after) {
    return static_cast<int64_t>(limit) - static_cast<int64_t>(log.bytes_after(after));
  };
  const uint64_t window = window_.bytes(context_.now());
  Room room{.epochs = flow::kEpochsInFlight - std::min<uint64_t>(loads_.size(), flow::kEpochsInFlight),
            // The log is held until the local replica has applied it, however slow that is.
            .bytes = std::min(left(window, group_.committed()),
                              left(context_.config.retained_bytes / 2, local_.applied())),
            .epoch_bytes = window / flow::kEpochsInFlight};
  // Of a stand-in and the backup that it stands in for, only the one with the seat is needed, if that is
  // well.
  const VmRecord& record = group_.record();
  const auto well = [&](const Member& member) { return group_.fitness(member.host) == Fitness::well; };
  const auto members_well = static_cast<size_t>(std::ranges::count_if(record.members, well));
  const auto needed = [&](const HostId& host) {
    if (!record.goal.stand_in) return true;
    // A member that is both far behind and slow could not take over in time however long the guest waited.
    if (group_.is_member(host))
      return host != record.goal.stand_in->seat || group_.fitness(host) != Fitness::filling ||
             members_well + 1 < record.members.size() || !group_.is_much_slower(host);
    // A backup that has lost its seat for being slow must not hold back a guest that has just lost a member.
    return host == record.goal.stand_in->seat ? 2 * members_well < kReplicas
                                              : members_well < record.members.size();
  };
  size_t waiting = 0;
  size_t flowing = 0;
  for (const auto& [host, follower] : group_.followers()) {
    const Feeder* feeder = follower.feeder.get();
    if (feeder == nullptr || !needed(host)) continue;
    if (feeder->state() == Feeder::State::following) ++(feeder->waits_for_turn() ? waiting : flowing);
    const auto credit = feeder->credit();
    if (!credit) continue;
    room.bytes = std::min(room.bytes, credit->bytes);
    room.epoch_bytes = std::min(room.epoch_bytes, credit->epoch_bytes);
  }
  // While a commit waits for its turn, a further checkpoint would only stand ahead of the next output.
  if (!loads_.empty() && waiting > 0 && 2 * flowing < kReplicas) room.epochs = 0;
  room.epoch_bytes = std::max(room.epoch_bytes, flow::kLeastBytes);
  return room;
}

}  // namespace keel
