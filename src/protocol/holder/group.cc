#include "protocol/holder/group.h"

namespace keel {
namespace {

// The log waits this long for a silent replica, so that a short pause costs no copy.
constexpr Duration kKeepForSilent = 3s;
constexpr int kMuchFaster = 8;
constexpr Duration kBehind = 100ms;  // Well past the wait for a convoy.

}  // namespace

Group::Group(Context& context, Replica& local, VmRecord record, Generation released)
    : context_(context),
      local_(local),
      record_(std::move(record)),
      seating_{record_.roster},
      released_(released),
      feed_{context, local, log_, [this](CheckpointNumber number) { damaged_ = number; }} {
  update(record_);
}

void Group::inherit(const std::vector<KnownLife>& lives) {
  for (const auto& [host, life] : lives) {
    context_.peers[host].learn(life);
    if (const auto found = followers_.find(host); found != followers_.end()) found->second.life_known = true;
  }
}

std::vector<KnownLife> Group::lives() const {
  std::vector<KnownLife> lives;
  for (const auto& [host, follower] : followers_) {
    if (follower.life_known) lives.push_back({host, context_.peers[host].life});
  }
  return lives;
}

void Group::read_lives() {
  std::vector<HostId> hosts;
  for (auto& [host, follower] : followers_) {
    if (!follower.life_known && !follower.early)
      follower.life_known = context_.leases.lives_came_with(record_, host);
    if (!follower.life_known) hosts.push_back(host);
  }
  if (hosts.empty() || context_.now() < next_read_) return;
  next_read_ = Time::max();
  context_.leases.check(hosts, life_.guard([this, hosts](const Result<>& read) {
    next_read_ = context_.now() + (read ? Duration{} : timing::kRetry);
    if (!read) return;
    for (auto& [host, follower] : followers_) {
      if (std::ranges::count(hosts, host) == 0) continue;
      follower.life_known = true;
      if (const auto early = std::exchange(follower.early, std::nullopt)) on(host, *early);
    }
    std::function{on_lives}();
  }));
}

void Group::update(const VmRecord& record) {
  record_ = record;
  std::erase_if(followers_, [&](const auto& follower) { return !record_.involves(follower.first); });
  if (record_.roster > seating_.roster) reseat({});
  end_needless_void();
  for (const HostId& host : record_.hosts()) enlist(host);
}

void Group::enlist(const HostId& host) {
  const auto [follower, added] =
      followers_.try_emplace(host, Follower{.peer = &context_.peers[host], .enlisted_at = context_.now()});
  if (added) fence(host, follower->second);
}

void Group::fence(const HostId& host, Follower& follower) {
  follower.fenced_at = context_.now();
  context_.send(host, Fence{record_, follower.fenced_at, released_, seating_});
}

void Group::tick() {
  const Time now = context_.now();
  const auto counted = [&](const Member& member) { return counts(member) && votes(member); };
  feed_.urgent = 2 * std::ranges::count_if(record_.members, counted) <= std::ssize(record_.members);
  const auto answers = [&](const Member& member) {
    const Follower* promised = follower(member);
    return promised != nullptr && now - promised->granted_at < timing::kSilence;
  };
  feed_.cut_off = 2 * std::ranges::count_if(record_.members, answers) <= std::ssize(record_.members);
  if (const Feeder* own = followers_.at(context_.self()).feeder.get()) feed_.own_vote = own->vote();
  read_lives();
  release();
  note_lone_commit();
  for (auto& [host, follower] : followers_) {
    // A replica that restarted, or was made anew, must promise again. A fence renews a lease as well, so it
    // goes only where a renewal would.
    const Peer& peer = context_.peers[host];
    const bool in_touch = follower.promise && now - follower.granted_at < timing::kSilence &&
                          peer.life == follower.promise->route.life && follower.promise->seating >= seating_;
    // A takeover may be waiting for a damaged one to be mended.
    const bool may_improve = !adopted_ && follower.promise && !follower.promise->freshness.whole;
    if ((!in_touch || may_improve) && peer.deserves_renewal(now) &&
        now - follower.fenced_at >= timing::kRetry)
      fence(host, follower);
    if (follower.feeder) follower.feeder->tick();
  }
}

void Group::on(const HostId& from, const Promise& promise) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || promise.route.generation != generation()) return;
  Follower& follower = found->second;
  Peer& peer = context_.peers[from];
  peer.learn(promise.route.life);
  if (promise.route.life < peer.life) return;
  if (!follower.life_known) return void(follower.early = promise);
  on_seating(promise.seating);
  if (follower.promise && follower.promise->route == promise.route) {
    follower.promise->seating = std::max(follower.promise->seating, promise.seating);
    note_void(from, follower.promise->seating);
    if (!adopted_ && promise.freshness.whole && !follower.promise->freshness.whole)
      std::tie(follower.promise->freshness, follower.promise->log) = std::tie(promise.freshness, promise.log);
    return take_lease(follower, promise);
  }
  if (follower.promise && std::tie(promise.route.life, promise.sent_at) <
                              std::tie(follower.promise->route.life, follower.promise->sent_at)) {
    return;
  }
  follower.promise = promise;
  note_void(from, promise.seating);
  begin_lease(follower, promise);
  if (adopted_) start_feeding(from, follower);
}

Feeder* Group::feeder_for(const HostId& from, const Route& route) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || !found->second.promise || found->second.promise->route != route)
    return nullptr;
  return found->second.feeder.get();
}

void Group::adopt() {
  KEEL_ASSERT(local_.whole());
  adopted_ = true;
  update(record_);
  for (const auto& [host, follower] : followers_) {
    if (follower.promise) on_seating(follower.promise->seating);
  }
  log_ = local_.log();
  inherited_ = lone_commit().number;
  feed_.adopted = log_.last().number;
  feed_.committed = local_.committed();
  feed_.keep_after = log_.base().number;
  feed_.urgent = true;
  for (auto& [host, follower] : followers_) {
    if (follower.promise) start_feeding(host, follower);
  }
}

void Group::start_feeding(const HostId& host, Follower& follower) {
  const Promise& promise = *follower.promise;
  follower.feeder = std::make_unique<Feeder>(
      feed_, host, promise.route, host == context_.self() ? local_.shape() : promise.log, promise.suspect);
}

void Group::append(Bytes guest, Bytes devices, Haste haste) {
  const Position position{generation(), log_.last().number + 1};
  log_.push(Checkpoint::pack(position, std::move(guest), std::move(devices)), context_.now());
  if (haste != Haste::none) feed_.last_output = position.number;
  if (!held_from_) held_from_ = position.number;
  const uint64_t unsent = log_.bytes_after(unsent_from_.value_or(position.number) - 1);
  if (!context_.convoy.has_company(record_.id) || (haste == Haste::none && unsent >= Convoy::kMostUnsent))
    haste = Haste::all;
  for (auto& [host, follower] : followers_) {
    if (follower.feeder) follower.feeder->hold_last();
  }
  if (haste == Haste::none) return void(unsent_from_ = unsent_from_.value_or(position.number));
  const Feeder* spare = haste == Haste::majority ? spare_backup() : nullptr;
  if (spare != nullptr &&
      log_.bytes_after(*held_from_ - 1) >= Convoy::most_held(context_.paths[spare_].window()))
    spare = nullptr;
  if (spare != nullptr) awaited_.emplace_back(position.number, context_.convoy.remind([this] { release(); }));
  release(spare);
}

void Group::leave_convoy() {
  if (unsent_from_) release();
}

void Group::release(const Feeder* spare) {
  if (!held_from_) return;
  if (spare == nullptr) held_from_.reset();
  // The wait for the convoy says nothing about any replica's speed.
  if (unsent_from_) log_.restart_clock(*std::exchange(unsent_from_, std::nullopt), context_.now());
  for (auto& [host, follower] : followers_) {
    if (follower.feeder && follower.feeder.get() != spare) follower.feeder->release();
  }
}

// The backup that a commit can do without. One that falls behind becomes the spare, and stays so until the
// other does. So a slow or dead one delays only a single checkpoint, by the convoy's patience.
const Feeder* Group::spare_backup() {
  const Member* chosen = nullptr;
  const Feeder* spare = nullptr;
  for (const Member& member : record_.members) {
    const Follower* promised = follower(member);
    if (promised == nullptr || !promised->feeder || !promised->feeder->vote()) return nullptr;
    const Feeder* feeder = promised->feeder.get();
    if (member.host == context_.self()) continue;
    const bool replaces = spare == nullptr || feeder->vote() < spare->vote() ||
                          (feeder->vote() == spare->vote() && chosen->host != spare_);
    if (!replaces) continue;
    chosen = &member;
    spare = feeder;
  }
  if (spare == nullptr || !next_.empty()) return nullptr;
  spare_ = chosen->host;
  return spare;
}

void Group::pump() {
  for (auto& [host, follower] : followers_) {
    if (follower.feeder) follower.feeder->pump();
  }
}

void Group::commit(const std::function<void(CheckpointNumber)>& each) {
  const auto held = quorum_vote();
  if (held <= feed_.committed) return;
  while (feed_.committed < *held) each(++feed_.committed);
  pump();
  for (; !awaited_.empty() && awaited_.front().first <= feed_.committed; awaited_.pop_front()) {
    // Counted from each sending, or a wait for the spare would lengthen the next.
    Duration longest{};
    for (const auto& [host, follower] : followers_) {
      if (const auto passage =
              follower.feeder ? follower.feeder->passage(awaited_.front().first) : std::nullopt)
        longest = std::max(longest, passage->durable_at - passage->sent_at);
    }
    context_.convoy.note_passage(longest);
  }
  note_lone_commit();
}

Position Group::lone_commit() const {
  const auto own = context_.lone_commits.find(record_.id);
  Position latest = own == context_.lone_commits.end() ? Position{} : own->second;
  for (const auto& [host, follower] : followers_)
    latest = later_commit(latest, context_.leases.lone_commit(host, record_.id).value_or(Position{}));
  return latest.generation >= record_.forced ? latest : Position{};
}

// Two disks that go back could undo what the third lacks, so the lease store is told of it. No output waits
// for that.
void Group::note_lone_commit() {
  if (!adopted_) return;
  const Time now = context_.now();
  const CheckpointNumber confirmed = std::min(feed_.committed, std::max(feed_.last_output, inherited_));
  CheckpointNumber shared = confirmed;
  for (const Member& member : record_.members) {
    const Follower* promised = follower(member);
    shared = std::min(shared, promised && promised->feeder ? promised->feeder->vote().value_or(0) : 0);
  }
  if (unshared_ && shared >= unshared_->first) unshared_.reset();
  if (!unshared_ && shared < confirmed) unshared_ = {confirmed, now};
  if (noted_ != 0 && shared >= noted_) context_.lone_commits.erase(record_.id);
  if (!unshared_ || noted_ == confirmed || !settled()) return;
  const bool all_in_touch = std::ranges::all_of(record_.members, std::bind_front(&Group::votes, this));
  if (all_in_touch && now - unshared_->second < kBehind) return;
  noted_ = confirmed;
  context_.lone_commits[record_.id] = {generation(), noted_};
  context_.on_lone_commit();
}

void Group::tell_commit() {
  for (auto& [host, follower] : followers_) {
    if (follower.feeder) follower.feeder->tell_commit();
  }
}

void Group::trim() {
  const Time now = context_.now();
  CheckpointNumber needed = std::min(feed_.committed, local_.applied());
  CheckpointNumber needed_by_voters = needed;
  for (const auto& [host, follower] : followers_) {
    // One that has yet to answer may be anywhere in the log.
    const auto after = follower.feeder ? follower.feeder->needs_after() : log_.base().number;
    if (!after) continue;
    const bool near = log_.bytes_after(*after) <= context_.config.retained_bytes;
    const bool heard = now - std::max(context_.peers[host].heard_at, follower.enlisted_at) < kKeepForSilent;
    if (near && heard) needed = std::min(needed, *after);
    if (near && heard && follower.feeder && follower.feeder->vote())
      needed_by_voters = std::min(needed_by_voters, *after);
  }
  log_.forget_through(needed);
  feed_.keep_after = needed_by_voters;
}

std::optional<CheckpointNumber> Group::majority_vote(const std::vector<Member>& members) const {
  return majority(members, std::optional<CheckpointNumber>(), [this](const Follower& follower) {
    const bool seated = follower.promise->seating.roster == record_.roster;
    return seated && follower.feeder ? follower.feeder->vote() : std::nullopt;
  });
}

std::optional<CheckpointNumber> Group::quorum_vote() const {
  const auto held = majority_vote(record_.members);
  return next_.empty() ? held : std::min(held, majority_vote(next_));
}

bool Group::next_members_suffice() const {
  return majority_vote(next_) >= feed_.committed && next_members_uphold_lease();
}

const Follower* Group::follower(const Member& member) const {
  const auto found = followers_.find(member.host);
  const bool promised = found != followers_.end() && found->second.promise &&
                        found->second.promise->route.replica == member.replica;
  return promised ? &found->second : nullptr;
}

bool Group::votes(const Member& member) const {
  const Follower* promised = follower(member);
  return promised != nullptr && promised->feeder && promised->feeder->vote() &&
         context_.now() - promised->granted_at < timing::kSilence;
}

const Member* Group::waits_for_unmarking() const {
  const auto out = std::ranges::find_if(record_.members, &Member::out);
  const bool needed = out != record_.members.end() && !counts(*out) && votes(*out) &&
                      std::ranges::count_if(record_.members, std::bind_front(&Group::votes, this)) == 2;
  return needed ? &*out : nullptr;
}

Standing Group::standing(const Member& member) const {
  if (const Follower* promised = follower(member))
    return promised->promise->suspect ? Standing::suspect : Standing::trusted;
  const auto host = followers_.find(member.host);
  if (host == followers_.end() || !host->second.life_known) return Standing::absent;
  return host->second.promise || context_.peers[member.host].lost ? Standing::gone : Standing::absent;
}

bool Group::is_member(const HostId& host) const {
  const Member* member = record_.member_on(host);
  // A host that answers under another id has lost the member's disk.
  return member != nullptr && (follower(*member) != nullptr || !followers_.at(host).promise);
}

ReplicaState Group::state_of(const HostId& host) const {
  const Time now = context_.now();
  const auto found = followers_.find(host);
  if (found == followers_.end() || !found->second.feeder ||
      now - found->second.granted_at > timing::kSilence) {
    return ReplicaState::unreachable;
  }
  const Feeder& feeder = *found->second.feeder;
  // With nothing to write it would pass for current.
  if (const Peer& peer = context_.peers[host]; peer.disk_stalled || peer.link.lasting(now) > flow::kStalled)
    return ReplicaState::behind;
  if (feeder.copying()) return ReplicaState::copying;
  const Member* member = record_.member_on(host);
  const bool out = member != nullptr && !counts(*member) && follower(*member) != nullptr;
  return !out && feeder.vote() && feeder.lag(now) < flow::kCurrentLag ? ReplicaState::current
                                                                      : ReplicaState::behind;
}

Fitness Group::fitness(const HostId& host) const {
  const Peer& peer = context_.peers[host];
  if (state_of(host) == ReplicaState::unreachable || peer.disk_stalled ||
      peer.link.lasting(context_.now()) > flow::kStalled)
    return Fitness::stalled;
  const Feeder& feeder = *followers_.at(host).feeder;
  if (feeder.state() == Feeder::State::stalled) return Fitness::stalled;
  if (!feeder.vote()) return Fitness::filling;
  return feeder.slow() ? Fitness::slow : Fitness::well;
}

bool Group::is_much_slower(const HostId& host) const {
  const auto time = [&](const HostId& to) {
    const flow::Path& path = context_.paths[to];
    return path.distance() + path.time_for(1 * MiB);
  };
  return std::ranges::all_of(record_.members, [&](const Member& member) {
    return member.host == host || kMuchFaster * time(member.host) < time(host);
  });
}

bool Group::fully_protected() const {
  return record_.members.size() == kReplicas &&
         std::ranges::all_of(record_.members, [&](const Member& member) {
           return follower(member) != nullptr && state_of(member.host) == ReplicaState::current;
         });
}

WaitStages Group::stages_of(CheckpointNumber number, Time arrived) const {
  const Time now = context_.now();
  const Time cut = log_.pushed_at(number);
  Time sent = cut;
  Time stored = now;
  for (const auto& [host, follower] : followers_) {
    const auto passage = follower.feeder ? follower.feeder->passage(number) : std::nullopt;
    if (!passage) continue;
    sent = std::max(sent, passage->sent_at);
    stored = std::min(stored, passage->durable_at);
  }
  stored = std::max(stored, sent);
  return {cut - arrived, sent - cut, stored - sent, now - stored};
}

std::vector<FollowerStatus> Group::describe() const {
  std::vector<FollowerStatus> all;
  for (const auto& [host, follower] : followers_) {
    FollowerStatus& status = all.emplace_back(FollowerStatus{host, is_member(host), state_of(host)});
    if (follower.feeder) follower.feeder->describe(status);
  }
  return all;
}

}  // namespace keel
