#include "protocol/holder/pacer.h"

namespace keel {

void Pacer::cut(Haste haste) {
  uncommitted_.push_back({haste, context_.now()});
  outputs_first_.cut(haste == Haste::majority, context_.now());
}

void Pacer::committed() {
  KEEL_ASSERT(!uncommitted_.empty());
  const Cut& oldest = uncommitted_.front();
  if (oldest.haste == Haste::majority) outputs_first_.output_committed(oldest.at, context_.now());
  uncommitted_.pop_front();
}

// Of a stand-in and the backup that it stands in for, only the one with the seat is needed, if that is well.
bool Pacer::waits_for(const HostId& host) const {
  const VmRecord& record = group_.record();
  if (!record.goal.stand_in) return true;
  const auto well = [&](const Member& member) { return group_.fitness(member.host) == Fitness::well; };
  const auto members_well = static_cast<size_t>(std::ranges::count_if(record.members, well));
  // A member that is both far behind and slow could not take over in time however long the guest waited.
  if (group_.is_member(host))
    return host != record.goal.stand_in->seat || group_.fitness(host) != Fitness::filling ||
           members_well + 1 < record.members.size() || !group_.is_much_slower(host);
  // A backup that has lost its seat for being slow must not hold back a guest that has just lost a member.
  return host == record.goal.stand_in->seat ? 2 * members_well < kReplicas
                                            : members_well < record.members.size();
}

bool Pacer::is_too_far_behind(const HostId& host, const Feeder& feeder) const {
  const Time now = context_.now();
  if (!outputs_first_.pays(now) || !feeder.vote()) return false;
  // An answer may need bulk first. So a long backlog, as after a pause, is left to the slack, which has it
  // paid back gradually.
  const Duration behind = feeder.time_behind(now);
  if (behind <= flow::kPayersLag || behind > flow::kLate) return false;
  // A disk of its own that is much slower than the others must fall behind, which makes the holder hand over.
  return host != context_.self() || !group_.is_much_slower(host);
}

Room Pacer::room() const {
  const Time now = context_.now();
  const Log& log = group_.log();
  const auto left = [&](uint64_t limit, CheckpointNumber after) {
    return static_cast<int64_t>(limit) - static_cast<int64_t>(log.bytes_after(after));
  };
  const auto free_places = [](uint64_t taken) {
    return flow::kEpochsInFlight - std::min(taken, flow::kEpochsInFlight);
  };
  // The log is held until the local replica has applied it, however slow that is.
  const int64_t in_memory = left(context_.config.retained_bytes / 2, local_.applied());
  Room room{.epochs = free_places(uncommitted_.size()),
            .bytes = in_memory,
            .epoch_bytes = flow::kMostWindow / flow::kEpochsInFlight,
            .output_epochs =
                free_places(uncommitted_.size() - std::ranges::count(uncommitted_, Haste::none, &Cut::haste)),
            .output_bytes = in_memory};
  // A checkpoint that had to wait for its turn to commit would only stand ahead of the next output.
  boost::container::small_vector<uint64_t, 2 * kReplicas> shares(kReplicas / 2 + 1, 0);
  bool holds_bulk = outputs_first_.holds_bulk(now);
  for (const auto& [host, follower] : group_.followers()) {
    const Feeder* feeder = follower.feeder.get();
    const auto credit =
        feeder != nullptr && waits_for(host) ? feeder->credit(outputs_first_.cheap_epoch(now)) : std::nullopt;
    if (!credit) continue;
    holds_bulk = holds_bulk || is_too_far_behind(host, *feeder);
    shares.push_back(credit->uncommitted_bytes);
    room.bytes = std::min(room.bytes, credit->bytes);
    room.output_bytes = std::min(room.output_bytes, credit->output_bytes);
    room.epoch_bytes = std::min(room.epoch_bytes, credit->epoch_bytes);
  }
  std::ranges::sort(shares, std::greater());
  room.epoch_bytes = std::max(room.epoch_bytes, flow::kLeastBytes);
  room.bytes = std::min(room.bytes, left(std::max<uint64_t>(shares[kReplicas / 2], 1), group_.committed()));
  if (holds_bulk) room.bytes = std::min<int64_t>(room.bytes, 0);
  return room;
}

}  // namespace keel
