// When a holder hands its VM to another host, and how: stop the guest, commit its last checkpoint, give up
// the lease. If the heir then fails to claim, an ordinary takeover follows.
#include "protocol/holder/holder.h"

namespace keel {
namespace {

// An heir further behind would lengthen the gap that clients see.
constexpr Duration kHeirLag = 150ms;
constexpr Duration kLastCheckpoint = 500ms;
constexpr Duration kOwnDiskLag = 500ms;
constexpr Duration kSlowDisk = 2s;
constexpr Duration kNoOutlet = 1500ms;
constexpr auto kAny = [](const HostId&) { return true; };

}  // namespace

std::optional<HostId> Holder::best_backup(const std::function<bool(const HostId&)>& suits) const {
  const VmRecord& record = group_.record();
  std::optional<std::pair<std::pair<bool, uint64_t>, HostId>> best;
  for (const Member& member : record.members) {
    const HostId& host = member.host;
    if (host == context_.self() || group_.follower(member) == nullptr || !context_.peers[host].able ||
        group_.state_of(host) != ReplicaState::current || !suits(host)) {
      continue;
    }
    // The hash spreads a host's VMs over its peers.
    const std::pair rank{std::ranges::count(record.goal.hosts, host) > 0,
                         hash64(host.value, record.id.value)};
    best = std::max(best, std::optional(std::pair(rank, host)));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// Only if both backups have stayed well ahead. One alone cannot commit without this host's disk, and where
// every disk stalls now and then, the VM would go from host to host.
std::optional<HostId> Holder::backup_with_faster_disk() {
  const Time now = context_.now();
  const auto lag = [&](const HostId& host) { return group_.followers().at(host).feeder->lag(now); };
  const auto ahead = [&](const Member& member) {
    return member.host == context_.self() || (group_.state_of(member.host) == ReplicaState::current &&
                                              lag(context_.self()) - lag(member.host) > kOwnDiskLag);
  };
  const bool slow = group_.state_of(context_.self()) != ReplicaState::current &&
                    std::ranges::all_of(group_.record().members, ahead);
  slow_since_ = slow ? std::optional(slow_since_.value_or(now)) : std::nullopt;
  return slow && now - *slow_since_ > kSlowDisk ? best_backup(kAny) : std::nullopt;
}

std::optional<HostId> Holder::backup_with_outlet() {
  const bool cut_off =
      !primary_->stream().trouble().empty() && !context_.peers[context_.self()].outlet_reachable;
  auto backup = cut_off
                    ? best_backup([&](const HostId& host) { return context_.peers[host].outlet_reachable; })
                    : std::nullopt;
  // When the service itself returns, a backup may merely notice first.
  no_outlet_since_ = backup ? std::optional(no_outlet_since_.value_or(context_.now())) : std::nullopt;
  return backup && context_.now() - *no_outlet_since_ > kNoOutlet ? backup : std::nullopt;
}

std::optional<Holder::Leaving> Holder::reason_to_leave() {
  const Time now = context_.now();
  const VmRecord& record = group_.record();
  if (outbid_since_ && now - *outbid_since_ > 2 * timing::kLease && has_lease()) {
    return Leaving{context_.self(), "a claim that no host followed up has passed its generation"};
  }
  if (const auto& to = record.goal.primary; to && group_.state_of(*to) == ReplicaState::current &&
                                            group_.followers().at(*to).feeder->lag(now) < kHeirLag &&
                                            !membership_.changing()) {
    if (*to != context_.self()) return Leaving{*to, "planned move"};
  }
  if (!context_.trouble.empty() || !local_.whole()) {
    if (const auto heir = best_backup(kAny)) return Leaving{*heir, "this host's replica is out of service"};
    // Its own next takeover fetches a sound copy.
    if (context_.trouble.empty() && has_lease())
      return Leaving{context_.self(), "this host's replica is damaged"};
  }
  const bool unwanted = !record.goal.primary && std::ranges::count(record.goal.hosts, context_.self()) == 0;
  if (context_.leaving || unwanted) {
    if (const auto heir = best_backup(kAny)) return Leaving{*heir, "this host is leaving"};
  }
  if (const auto heir = backup_with_faster_disk()) return Leaving{*heir, "this host's disk is slow"};
  if (const auto heir = backup_with_outlet())
    return Leaving{*heir, "this host cannot reach the external service"};
  return std::nullopt;
}

void Holder::consider_leaving() {
  if (leaving_ || context_.now() < leave_after_) return;
  leaving_ = reason_to_leave();
  if (!leaving_) return;
  // Without the lease store nobody could claim the VM, so it is better left running. The read also shows
  // whether a move has just been cancelled.
  context_.directory.read(group_.record().name, life_.guard([this](const Result<VmRecord>& record) {
    leaving_ = record ? reason_to_leave() : std::nullopt;
    if (!leaving_) {
      leave_after_ = context_.now() + (record ? Duration{} : timing::kLease);
      return;
    }
    leaving_->began = context_.now();
    local_.note(EventKind::handing_over, group_.generation(),
                fmt::format("to {}: {}", leaving_->heir, leaving_->why));
    group_.tell_commit();
    advance();
  }));
}

bool Holder::ready_to_leave() const {
  if (context_.now() - *leaving_->began > kLastCheckpoint) return true;
  const CheckpointNumber last = group_.log().last().number;
  if (!primary_->at_rest() || group_.committed() < last) return false;
  const auto heir = group_.followers().find(leaving_->heir);
  return heir == group_.followers().end() || heir->first == context_.self() || !heir->second.feeder ||
         heir->second.feeder->vote() >= last;
}

}  // namespace keel
