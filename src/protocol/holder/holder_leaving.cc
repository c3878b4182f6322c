// When a holder hands its VM to another host, and how. While the guest still runs, the heir warms up and the
// holder claims the next generation for it. Only then does it stop the guest, commit its last checkpoint and
// give up the lease. If the heir then fails, an ordinary takeover follows.
#include "protocol/holder/holder.h"

namespace keel {
namespace {

// An heir further behind would lengthen the gap that clients see, so it gets some time to come closer.
constexpr uint64_t kHeirBehind = 256 * KiB;
constexpr Duration kCatchUp = 500ms;
// Hand-overs that begin together wait for each other with their guests stopped, so a drain spaces them.
constexpr Duration kSpacing = 5ms;
constexpr Duration kHeirSilence = 3 * timing::kHeartbeat;
constexpr Duration kLastCheckpoint = 500ms;
constexpr Duration kOwnDiskLag = 500ms;
constexpr Duration kSlowDisk = 1s;
constexpr Duration kNoOutlet = 1500ms;
// When the lease store itself goes or returns, one host may notice this much before another.
constexpr Duration kNoStore = 3s;
// The backups are asked to make a claim that has been unanswered for this long.
constexpr Duration kClaimOverdue = 250ms;
constexpr Duration kOwnDiskStuck = 1500ms;
// Links that have stopped reach kSlowLink after 0.5 s, so the holder bears with them for a second in all.
constexpr Duration kSlowLink = 250ms;
constexpr Duration kSlowLinkFor = 500ms;
// A link that is narrow, or loses packets, can be this quick on average and still hold output up.
constexpr Duration kUnevenLink = 70ms;
// On a link that takes seconds over one checkpoint, a sounding has its own turn, and can be quicker still.
constexpr Duration kNarrowLink = 20ms;
constexpr int kMuchNearer = 4;
constexpr auto kAny = [](const HostId&) { return true; };

Duration commit_wait(const Group& group, Time now) {
  const Log& log = group.log();
  return group.committed() < log.last().number ? now - log.pushed_at(group.committed() + 1) : Duration{};
}

}  // namespace

std::optional<HostId> Holder::best_backup(const std::function<bool(const HostId&)>& suits) const {
  const VmRecord& record = group_.record();
  std::optional<std::pair<std::tuple<bool, bool, uint64_t>, HostId>> best;
  for (const Member& member : record.members) {
    const HostId& host = member.host;
    if (host == context_.self() || group_.follower(member) == nullptr || !context_.peers[host].able ||
        group_.state_of(host) != ReplicaState::current || !suits(host)) {
      continue;
    }
    // The hash spreads a host's VMs over its peers.
    const std::tuple rank{std::ranges::count(record.goal.hosts, host) > 0,
                          context_.peers[host].lease_store_reachable, hash64(host.value, record.id.value)};
    best = std::max(best, std::optional(std::pair(rank, host)));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// Only if both backups are doing well, and much better. One alone cannot commit without this host's disk, and
// where every disk is overloaded, the VM would go from host to host.
std::optional<HostId> Holder::backup_with_faster_disk() {
  const Time now = context_.now();
  const auto delay = [&](const HostId& host) { return group_.followers().at(host).feeder->delay(now); };
  // Flow control keeps the queue of a slow disk short, by holding the guest back.
  // And a quiet VM has no queue at all.
  const bool plainly_slower =
      context_.disk_stalled() || (group_.followers().at(context_.self()).feeder->held_guest_lately() &&
                                  group_.is_much_slower(context_.self()));
  const auto ahead = [&](const Member& member) {
    return member.host == context_.self() ||
           (group_.state_of(member.host) == ReplicaState::current && delay(member.host) < flow::kLate &&
            (plainly_slower || delay(context_.self()) - delay(member.host) > kOwnDiskLag));
  };
  const bool slow = group_.state_of(context_.self()) != ReplicaState::current &&
                    std::ranges::all_of(group_.record().members, ahead);
  slow_since_ = slow ? std::optional(slow_since_.value_or(now)) : std::nullopt;
  return slow && now - *slow_since_ > kSlowDisk ? best_backup(kAny) : std::nullopt;
}

// Without it, commits wait for this host's disk.
std::optional<HostId> Holder::backup_missed_while_stuck() const {
  if (local_.backlog(context_.now()) < kOwnDiskLag || group_.committed() >= group_.log().last().number)
    return std::nullopt;
  for (const Member& member : group_.record().members) {
    if (member.host != context_.self() && group_.state_of(member.host) == ReplicaState::unreachable)
      return member.host;
  }
  return std::nullopt;
}

// That of the backup which is easiest to reach.
Duration Holder::least_link_delay(const std::function<Duration(const Link&)>& measure) const {
  std::optional<Duration> least;
  for (const Member& member : group_.record().members) {
    if (member.host != context_.self())
      least = std::min(least.value_or(Duration::max()), measure(context_.peers[member.host].link));
  }
  return least.value_or(Duration{});
}

// Its answers may be late, so its grants and its place in the log are no guide.
bool Holder::could_claim(const Member& member) const {
  const Peer& peer = context_.peers[member.host];
  const Follower* follower = group_.follower(member);
  return member.host != context_.self() && !member.out && follower != nullptr &&
         follower->promise->route.life == peer.life && (!follower->feeder || follower->feeder->vote()) &&
         !peer.silent(context_.now()) && peer.able && peer.lease_store_reachable;
}

bool Holder::output_late() const {
  if (!primary_) return false;
  const Streams& streams = primary_->streams();
  return commit_wait(group_, context_.now()) > flow::kLate ||
         std::ranges::any_of(streams.in_use(), std::bind_front(&Streams::held_up, &streams));
}

// The same sounding is timed on each link, so a network that is slow for all shows no backup as better.
std::optional<HostId> Holder::backup_with_better_links() {
  const Time now = context_.now();
  if (output_late()) output_late_at_ = now;
  const Duration bar = primary_ && commit_wait(group_, now) > flow::kStalled ? kNarrowLink
                       : now - output_late_at_ < flow::kRemembered           ? kUnevenLink
                                                                             : kSlowLink;
  const Duration usual = least_link_delay(&Link::usual);
  if (usual > kNarrowLink && commit_wait(group_, now) > flow::kLate) links_doubted_at_ = now;
  // Losses come at random, so a dip just below the bar does not start the wait anew.
  if (usual > bar && !links_slow_since_) links_slow_since_ = now;
  if (usual < bar / 2) links_slow_since_.reset();
  const VmRecord& record = group_.record();
  // The end of an outage frees both links. Under loss, the one that brings the backups' word is free by
  // chance.
  const auto still_slow = [&](const Member& member) {
    return member.host != context_.self() && context_.peers[member.host].link.delay(now) >= bar / 2;
  };
  if (usual <= bar || now - *links_slow_since_ < kSlowLinkFor ||
      std::ranges::none_of(record.members, still_slow))
    return std::nullopt;
  // What a backup said of the other may be old, if this host has not heard that one for long either.
  const auto much_nearer = [&](const Peer& backup, const HostDelay& other) {
    return record.member_on(other.host) != nullptr && other.host != context_.self() &&
           (now - backup.answered < timing::kSilence ||
            now - context_.peers[other.host].heard_at < timing::kLongestLease) &&
           kMuchNearer * other.delay < usual;
  };
  // It would hand the VM straight back. A takeover does not know yet which outlets the VM uses.
  const auto lacks_an_outlet = [&](const HostId& host) {
    const auto reaches = [this](const HostId& who, const std::string& outlet) {
      return std::ranges::count(context_.peers[who].reachable_outlets, outlet) > 0;
    };
    const OutletNames outlets = primary_ ? primary_->streams().in_use() : context_.ports.outlets.names();
    return std::ranges::any_of(outlets, [&](const std::string& outlet) {
      const auto heard = context_.outlet_heard_at.find(outlet);
      const bool answers = heard != context_.outlet_heard_at.end() && now - heard->second < kNoOutlet;
      return (answers || reaches(context_.self(), outlet)) && !reaches(host, outlet);
    });
  };
  std::optional<std::pair<uint64_t, HostId>> best;
  for (const Member& member : record.members) {
    const Peer& backup = context_.peers[member.host];
    if (could_claim(member) && !lacks_an_outlet(member.host) &&
        std::ranges::any_of(backup.delays, std::bind_front(much_nearer, std::cref(backup))))
      best =
          std::max(best, std::optional(std::pair(hash64(member.host.value, record.id.value), member.host)));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// A hand-over takes a commit and several answers, which are just what this host cannot get.
std::optional<Holder::Rescue> Holder::rescue() {
  if (const auto heir = backup_with_better_links())
    return Rescue{*heir, "its backups reach each other much sooner than it reaches them"};
  const auto missed = primary_ && !leaving_ ? backup_missed_while_stuck() : std::nullopt;
  if (!missed || local_.backlog(context_.now()) < kOwnDiskStuck) return std::nullopt;
  // It must reach the other backup, or it would wait for this host's disk as well.
  for (const Member& member : group_.record().members) {
    if (could_claim(member) && group_.votes(member) &&
        std::ranges::count(context_.peers[member.host].heard_hosts, *missed) > 0)
      return Rescue{member.host,
                    fmt::format("its disk has stalled, and of the backups it reaches only {}", member.host)};
  }
  return std::nullopt;
}

// The backup must reach more of the VM's outlets, or two hosts that each lack one would trade it for ever.
std::optional<HostId> Holder::backup_with_outlet() {
  const Streams& streams = primary_->streams();
  const auto reached_by = [&](const HostId& host) {
    return std::ranges::count_if(streams.in_use(), [&](const std::string& outlet) {
      return (host == context_.self() && !streams.held_up(outlet)) ||
             std::ranges::count(context_.peers[host].reachable_outlets, outlet) > 0;
    });
  };
  const auto here = reached_by(context_.self());
  auto backup = here < std::ssize(streams.in_use())
                    ? best_backup([&](const HostId& host) { return reached_by(host) > here; })
                    : std::nullopt;
  // When the service itself returns, a backup may merely notice first.
  no_outlet_since_ = backup ? std::optional(no_outlet_since_.value_or(context_.now())) : std::nullopt;
  return backup && context_.now() - *no_outlet_since_ > kNoOutlet ? backup : std::nullopt;
}

// Only a holder marks a member out or replaces it, and both take the lease store.
std::optional<HostId> Holder::backup_with_lease_store() {
  const VmRecord& record = group_.record();
  const auto needs_mark = [&](const Member& member) {
    return !member.out && group_.state_of(member.host) == ReplicaState::unreachable;
  };
  const auto needs_seat = [&](const HostId& host) { return record.member_on(host) == nullptr; };
  const auto has_store = [&](const HostId& host) { return context_.peers[host].lease_store_reachable; };
  const bool stuck = !context_.leases.reachable() && record.goal.primary != context_.self() &&
                     (std::ranges::any_of(record.members, needs_mark) ||
                      std::ranges::any_of(record.goal.hosts, needs_seat)) &&
                     best_backup(has_store);
  no_store_since_ = stuck ? std::optional(no_store_since_.value_or(context_.now())) : std::nullopt;
  if (!stuck || context_.now() - *no_store_since_ < kNoStore) return std::nullopt;
  // One that lacks an outlet would hand the VM straight back.
  const auto reaches = [&](const HostId& host, const std::string& outlet) {
    return std::ranges::count(context_.peers[host].reachable_outlets, outlet) > 0;
  };
  return best_backup([&](const HostId& host) {
    return has_store(host) &&
           std::ranges::all_of(primary_->streams().in_use(), [&](const std::string& outlet) {
             return reaches(host, outlet) || !reaches(context_.self(), outlet);
           });
  });
}

// The members take turns, so that a VM reaches the only one that can run it.
std::optional<HostId> Holder::next_backup() const {
  std::vector<Member> members = group_.record().members;
  std::ranges::rotate(members, std::ranges::find(members, context_.self(), &Member::host));
  for (const Member& member : members) {
    if (auto heir = best_backup([&](const HostId& host) { return host == member.host; })) return heir;
  }
  return std::nullopt;
}

std::optional<Holder::Leaving> Holder::reason_to_leave() {
  const Time now = context_.now();
  const VmRecord& record = group_.record();
  if (outbid_since_ && now - *outbid_since_ > 2 * timing::kLease && has_lease()) {
    return Leaving{context_.self(), "a claim that no host followed up has passed its generation"};
  }
  if (outbid_since_) return std::nullopt;  // No swap of the record that it holds can succeed.
  for (const auto& to : {record.goal.primary, record.goal.stopover}) {
    if (!to || *to == context_.self() || membership_.changing()) continue;
    // A hand-over would make a rehearsal begin again, and lose the new files.
    if (primary_->restarting() && !leaving_) continue;
    // Behind a full link an heir is current only now and then, and must not start over each time.
    const ReplicaState state = group_.state_of(*to);
    if (state == ReplicaState::current ||
        (state == ReplicaState::behind && leaving_ && leaving_->heir == *to))
      return Leaving{*to, "planned move"};
  }
  if (!context_.trouble.empty() || !local_.whole()) {
    if (const auto heir = best_backup(kAny)) return Leaving{*heir, "this host's replica is out of service"};
    // Its own next takeover fetches a sound copy.
    if (context_.trouble.empty() && has_lease())
      return Leaving{context_.self(), "this host's replica is damaged"};
  }
  if (primary_->cannot_run()) {
    context_.runner_failed_at = now;
    if (const auto heir = next_backup()) return Leaving{*heir, "this host cannot run the guest"};
  }
  const bool unwanted = !record.goal.primary && std::ranges::count(record.goal.hosts, context_.self()) == 0;
  if (context_.leaving || unwanted) {
    if (const auto heir = best_backup(kAny)) return Leaving{*heir, "this host is leaving"};
  }
  if (const auto heir = backup_with_faster_disk()) return Leaving{*heir, "this host's disk is slow"};
  if (const auto heir = backup_with_outlet())
    return Leaving{*heir, "this host cannot reach the external service"};
  if (const auto heir = backup_with_lease_store())
    return Leaving{*heir, "its members need a change, and this host cannot reach the lease store"};
  return std::nullopt;
}

void Holder::consider_leaving() {
  const Time now = context_.now();
  if (claim_open()) return press_claim();
  if (now < leave_after_ || (leaving_ && leaving_->began)) return;
  auto wanted = reason_to_leave();
  if (!wanted || !leaving_ || wanted->heir != leaving_->heir) leaving_ = std::move(wanted);
  if (!leaving_) return;
  if (leaving_->heir == context_.self()) return check_lease_store();
  if (now - leaving_->asked_at < timing::kRetry) return;
  if (leaving_->asked_at == kLongAgo && context_.trouble.empty()) {
    if (context_.next_handover > now) return;
    context_.next_handover = std::max(context_.next_handover, now - timing::kTick) + kSpacing;
  }
  leaving_->asked_at = now;
  context_.send(leaving_->heir, Prepare{group_.followers().at(leaving_->heir).promise->route});
}

// This host is to claim anew. Without the lease store it could not, so the VM is better left running.
void Holder::check_lease_store() {
  leave_after_ = Time::max();
  context_.directory.read(group_.record().name, life_.guard([this](const Result<VmRecord>& record) {
    leave_after_ = context_.now() + (record ? Duration{} : timing::kLease);
    leaving_ = record ? reason_to_leave() : std::nullopt;
    if (!leaving_ || leaving_->heir != context_.self()) return;
    leaving_->claim = group_.record();
    begin_leaving();
    advance();
  }));
}

void Holder::on(const HostId& from, const Prepared& prepared) {
  if (!leaving_ || leaving_->warm_since || from != leaving_->heir || !group_.feeder_for(from, prepared.route))
    return;
  leaving_->warm_since = context_.now();
  advance();
}

// The heir applies each commit as it comes, so that little is left when the guest stops.
void Holder::keep_heir_close() {
  group_.tell_commit();
  const auto heir = group_.followers().find(leaving_->heir);
  if (leaving_->claim || !leaving_->warm_since || heir == group_.followers().end()) return;
  const bool close = group_.log().bytes_after(heir->second.feeder->applied()) <= kHeirBehind;
  const Duration patience = group_.record().goal.primary ? kCatchUp : timing::kRetry;
  const bool late = context_.now() - *leaving_->warm_since > patience;
  if (!(close || late) || group_.state_of(heir->first) != ReplicaState::current) return;
  leaving_->claim =
      group_.record().claimed_by(heir->first, heir->second.promise->route.life, group_.generation());
  leaving_->asked_at = context_.now();
  send_claim();
}

// This host may be cut from the lease store, and so may its heir. The guest runs on until some host's swap
// is known to be decided.
void Holder::press_claim() {
  const Time now = context_.now();
  if (now - leaving_->asked_at >= kClaimOverdue) {
    leaving_->asked_at = now;
    for (const auto& [host, follower] : group_.followers()) {
      if (host != context_.self() && follower.promise)
        context_.send(host, Prepare{follower.promise->route, leaving_->claim});
    }
  }
  if (now >= leave_after_) send_claim();
}

// The swap names a revision, so it fails if the move has been cancelled, and the same swap again is harmless.
void Holder::send_claim() {
  leave_after_ = Time::max();
  context_.directory.swap(
      *leaving_->claim,
      life_.guard([this, revision = leaving_->claim->revision](const Result<VmRecord>& now) {
        // The answer says nothing of a later claim.
        if (claim_open() && leaving_->claim->revision == revision) {
          leave_after_ = context_.now() + timing::kRetry;
          if (now) settle_claim(*now);
        }
        advance();
      }));
}

void Holder::settle_claim(const VmRecord& record) {
  leave_after_ = context_.now() + timing::kTick;
  if (record.generation != leaving_->claim->generation || record.holder != leaving_->heir)
    return leaving_.reset();
  leaving_->claim = record;
  context_.directory.announce(record, record);
  begin_leaving();
}

void Holder::begin_leaving() {
  leaving_->began = context_.now();
  local_.note(EventKind::handing_over, group_.generation(),
              fmt::format("to {}: {}", leaving_->heir, leaving_->why));
}

bool Holder::heir_silent() const {
  return context_.now() - context_.peers[leaving_->heir].heard_at > kHeirSilence;
}

// Its own record names this host, which then takes the VM back.
void Holder::leave() {
  end(Handover{heir_silent() ? group_.record() : *leaving_->claim, group_.generation(), group_.committed()});
}

bool Holder::ready_to_leave() const {
  if (context_.now() - *leaving_->began > kLastCheckpoint) return true;
  const CheckpointNumber last = group_.log().last().number;
  if (!primary_->at_rest() || group_.committed() < last) return false;
  const auto heir = group_.followers().find(leaving_->heir);
  return heir == group_.followers().end() || heir->first == context_.self() || !heir->second.feeder ||
         heir->second.feeder->vote() >= last || heir_silent();
}

}  // namespace keel
