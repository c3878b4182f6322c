#include "protocol/holder/takeover.h"

namespace keel {
namespace {

constexpr int kLonePatience = 8;

}  // namespace

Takeover::Takeover(Context& context, Replica& local, Group& group, Membership& membership, Warmup& warmup,
                   Duration patience, std::function<void()> wake)
    : context_(context),
      local_(local),
      group_(group),
      membership_(membership),
      warmup_(warmup),
      patience_(patience),
      wake_(std::move(wake)),
      began_(context.now()),
      members_(group.record().members),
      last_holder_(local.meta().promised_to),
      last_holder_ran_(local.meta().promised.value + 1 == group.generation().value &&
                       local.log().last().generation == local.meta().promised),
      progress_at_(began_) {}

// A holder resumes only when no earlier guest can run, so then its own is the only one to wait for.
void Takeover::on_release(const HostId& from, Generation released) {
  if (last_holder_ran_ && from == last_holder_ && released.value + 1 == group_.generation().value)
    leases_end_ = std::min(leases_end_, context_.now());
}

Takeover::HeadStart::HeadStart(Context& context, Replica& local, const HostId& to, const Route& stand_in)
    : route(stand_in),
      feed{.context = context, .local = local, .log = local.log(), .own_vote = 0, .urgent = true},
      copier(feed, to, route, {}, 0) {}

void Takeover::tick() {
  if (head_start_) return head_start_->copier.tick();
  const VmRecord& record = group_.record();
  const std::optional<Spare>& stand_in = record.goal.stand_in;
  if (step_ != Step::fence || wait_for_backups() < flow::kRecruitForStalled || !stand_in ||
      record.member_on(stand_in->host) != nullptr)
    return;
  // It must vouch for no log, and need a copy in any case.
  const std::optional<Promise>& promise = group_.followers().at(stand_in->host).promise;
  if (promise && promise->freshness.last == 0 && local_.log().base().number > 0)
    head_start_.emplace(context_, local_, stand_in->host, promise->route).copier.tick();
}

Copier* Takeover::copier_for(const Route& route) {
  return head_start_ && head_start_->route == route ? &head_start_->copier : nullptr;
}

Result<std::optional<Journal>> Takeover::advance() {
  if (!context_.trouble.empty()) return fail(Errc::io, "{}", context_.trouble);
  for (Member& member : members_) member.out = member.out && !group_.mark_is_void();
  leases_end_ = std::min(leases_end_, group_.earlier_leases_end(members_));
  if (step_ == Step::fence) choose_log();
  if (step_ == Step::fetch && source_lost()) {
    return fail(Errc::unavailable, "{}, which has the freshest log, has gone silent or restarted", source_);
  }
  if (step_ == Step::fetch) fetch();
  if (step_ > Step::fetch && !local_.whole()) return fail(Errc::corrupt, "this host's replica is damaged");
  if (step_ == Step::settle) settle();
  if (step_ == Step::load && loaded_) {
    if (!*loaded_) return pass_on(*loaded_);
    enter(Step::wait);
  }
  if (step_ == Step::wait && context_.now() >= leases_end_) return std::move(**loaded_);
  alone_since_ = lacks_only_a_backup() ? std::optional(alone_since_.value_or(context_.now())) : std::nullopt;
  // No other host could do better, and a forced recovery needs this one to stay.
  if (lost_commit_ != 0) progress_at_ = context_.now();
  if (stalled()) return fail(Errc::unavailable, "no progress in {}", describe());
  return std::nullopt;
}

// The freshest log of any quorum has them all, unless two disks have gone back.
bool Takeover::has_every_commit(const Freshness& freshness) const {
  return is_freshest_of_quorum(freshness) && missed_commit(freshness) == 0;
}

// One that the lease store knows of, or 0. A later stamp shows that a later takeover has judged it, and an
// operator may have given it up.
CheckpointNumber Takeover::missed_commit(const Freshness& freshness) const {
  const Position commit = group_.noted_commit();
  const bool judged = commit.generation < std::max(group_.record().forced, freshness.stamp);
  return !judged && commit.number > freshness.last ? commit.number : 0;
}

// A log that damage has destroyed still shows how long it was, even if its disk has had to take a new id.
// One that cannot show even that may have been the longest.
bool Takeover::has_lost_more(const Member& member, const Freshness& freshness) const {
  const auto host = group_.followers().find(member.host);
  if (host == group_.followers().end()) return false;
  const std::optional<Promise>& promise = host->second.promise;
  return promise && (promise->log.end_unknown || (promise->log.lost && promise->freshness > freshness));
}

// Only members that are not suspect can show that what a fresher one had was never committed.
bool Takeover::is_freshest_of_quorum(const Freshness& freshness) const {
  return freshness.whole && is_quorum(members_, [&](const Member& member) {
           const Follower* follower = group_.follower(member);
           const bool fresher = follower != nullptr && follower->promise->freshness > freshness;
           return fresher || has_lost_more(member, freshness) ? Standing::absent : group_.standing(member);
         });
}

// The member whose destroyed log may have been longer than any that is left, once all have answered.
const Member* Takeover::longest_lost_log() const {
  Freshness left;
  for (const auto& [host, follower] : group_.followers()) {
    if (group_.record().member_on(host) == nullptr) continue;
    if (!follower.promise) return nullptr;
    if (!follower.promise->log.lost) left = std::max(left, follower.promise->freshness);
  }
  const auto found =
      std::ranges::find_if(members_, [&](const Member& member) { return has_lost_more(member, left); });
  return found == members_.end() ? nullptr : &*found;
}

void Takeover::choose_log() {
  const Follower& own = group_.followers().at(context_.self());
  local_.note_lost_commit(lost_commit_ = 0);
  if (!own.promise || !group_.awaited_witnesses().empty()) return;
  if (local_.whole() && has_every_commit(own.promise->freshness)) {
    local_.note(EventKind::fenced, group_.generation());
    return adopt();
  }
  choose_source();
  const Freshness& freshness = own.promise->freshness;
  lost_commit_ = step_ == Step::fence && is_freshest_of_quorum(freshness) ? missed_commit(freshness) : 0;
  // A fresher member is the better one to go on from, if an operator accepts the loss.
  for (const Member& member : members_) {
    const Follower* other = group_.follower(member);
    if (other != nullptr && other->promise->freshness.whole && other->promise->freshness > freshness)
      lost_commit_ = 0;
  }
  local_.note_lost_commit(lost_commit_);
}

// A damaged replica is one too, if the local log reaches the part of its log that is intact.
bool Takeover::is_source(const Promise& promise) const {
  Freshness freshness = promise.freshness;
  const std::optional<CheckpointNumber>& after = promise.log.intact_after;
  freshness.whole = freshness.whole || (after && local_.whole() && local_.log().match(promise.log) >= after);
  return has_every_commit(freshness);
}

// The freshest log of all is often that of the last holder, which may have lost the VM because it cannot
// send data. A source cannot be changed once asked, so give every other live member a moment to answer, and
// take the stalest log that is fresh enough. Of equal ones, the last holder's comes last.
// A damaged one is the last resort.
void Takeover::choose_source() {
  const Time now = context_.now();
  std::optional<std::tuple<bool, Freshness, bool, HostId>> best;
  for (const Member& member : group_.record().members) {
    const Follower* follower = group_.follower(member);
    const bool held_last = member.host == last_holder_;
    if (follower == nullptr) {
      if (!held_last && now - began_ < timing::kRetry && !context_.peers[member.host].silent(now)) return;
    } else if (member.host != context_.self() && is_source(*follower->promise)) {
      const Freshness& freshness = follower->promise->freshness;
      const std::tuple candidate{!freshness.whole, freshness, held_last, member.host};
      best = std::min(best.value_or(candidate), candidate);
    }
  }
  if (!best) return;
  source_ = std::get<HostId>(*best);
  source_route_ = group_.followers().at(source_).promise->route;
  local_.note(EventKind::fenced, group_.generation());
  local_.note(EventKind::fetching, group_.generation(), fmt::format("from {}", source_));
  enter(Step::fetch);
}

void Takeover::fetch() {
  if (local_.whole() && local_.meta().stamp == group_.generation()) return adopt();
  if (context_.now() - fetched_at_ < timing::kRetry) return;
  fetched_at_ = context_.now();
  context_.send(source_, Fetch{source_route_, local_.route(), local_.shape()});
}

// A restarted source cannot go on: its clock numbers the passes of a copy, and may now be behind.
bool Takeover::source_lost() const {
  const Follower* source = group_.follower({source_, source_route_.replica});
  return source == nullptr || source->promise->route != source_route_ ||
         context_.peers[source_].silent(context_.now());
}

void Takeover::adopt() {
  membership_.foresee_relief();
  feeds_at_ = context_.now() + timing::kTick;
  enter(Step::settle);
}

bool Takeover::lacks_only_a_backup() const {
  const Follower& own = group_.followers().at(context_.self());
  if (step_ == Step::fence) return own.promise && local_.whole() && lost_commit_ == 0;
  return step_ == Step::settle && !group_.settled() && local_.backlog(context_.now()) < timing::kRetry;
}

Duration Takeover::wait_for_backups() const {
  return alone_since_ ? context_.now() - *alone_since_ : Duration{};
}

// To apply a patch is to read its page first. Disks that were slow to write are only slow.
bool Takeover::reads_hang() const {
  return settled_after_ && *settled_after_ < patience_ && step_ < Step::wait && !local_.writing() &&
         context_.now() - progress_at_ > patience_;
}

void Takeover::settle() {
  // A warning goes by another connection than the checkpoints, which must not overtake it.
  if (feeds_at_ && context_.now() < *feeds_at_ && !group_.proposal_is_durable()) return;
  if (std::exchange(feeds_at_, std::nullopt)) group_.adopt();
  if (!group_.settled()) {
    membership_.propose_relief();
    // A later takeover would not wait for the grants of a member that has left.
    if (context_.now() >= leases_end_) membership_.seat_relief();
    return;
  }
  if (!settled_after_) settled_after_ = context_.now() - began_;
  group_.commit([](CheckpointNumber) {});
  group_.tell_commit();
  const Feeder& own = *group_.followers().at(context_.self()).feeder;
  if (!own.vote() || local_.applied() < group_.log().last().number) return;
  local_.note(EventKind::settled, group_.generation(), fmt::format("at checkpoint {}", local_.applied()));
  enter(Step::load);
  if (auto journal = warmup_.take_journal()) {
    loaded_ = std::move(*journal);
    return;
  }
  context_.ports.store.read_state(local_.meta().vm, life_.guard([this](const Result<Bytes>& image) {
    if (!image) local_.mark_damaged(image.error().message);
    loaded_ = image.and_then(Journal::load);
    std::function{wake_}();  // A copy, because waking may destroy this.
  }));
}

void Takeover::enter(Step step) {
  step_ = step;
  head_start_.reset();
  progress_at_ = context_.now();
}

bool Takeover::stalled() {
  uint64_t progress = local_.work_done();
  for (const auto& [host, follower] : group_.followers()) {
    if (follower.feeder) progress += follower.feeder->progress();
  }
  if (std::exchange(progress_, progress) != progress) progress_at_ = context_.now();
  // If its reads hang, the holder invites a backup to claim, which is quicker than to give up.
  const Duration limit = others_could_do_better() && !reads_hang() ? patience_ : kLonePatience * patience_;
  return context_.now() - progress_at_ > limit + (step_ == Step::wait ? timing::kLease : Duration{});
}

// Giving up costs a lease's time, and gains nothing while the other members are dead or as slow.
bool Takeover::others_could_do_better() const {
  return std::ranges::all_of(group_.record().members, [&](const Member& member) {
    const Peer& peer = context_.peers[member.host];
    return member.host == context_.self() || (peer.able && !peer.silent(context_.now()));
  });
}

// The watchdog has claimed by the record, and only the promises show that its mark is void.
std::vector<HostId> Takeover::awaited() const {
  if (step_ != Step::fence) return {};
  auto hosts = awaited_members(members_, [this](const Member& member) { return group_.standing(member); });
  std::erase_if(hosts, [this](const HostId& host) {
    return host == context_.self() || !context_.peers[host].silent(context_.now());
  });
  return hosts;
}

std::string Takeover::describe() const {
  if (const auto awaited = group_.awaited_witnesses(); step_ == Step::fence && !awaited.empty()) {
    return fmt::format(
        "learning how a change of its members ended: start {0}, or if it will never return, run `keel host "
        "lost {0}`",
        awaited.front());
  }
  if (lost_commit_ != 0) {
    return fmt::format(
        "checkpoint {} was committed, and no replica that answers has it and is trusted: bring back any disk "
        "that has, and if the VM still waits, run `keel vm recover`",
        lost_commit_);
  }
  if (const Member* damaged = step_ == Step::fence ? longest_lost_log() : nullptr) {
    return fmt::format(
        "damage has destroyed the end of the log on {}, and no other replica can show that it was never "
        "committed: run `keel vm recover`",
        damaged->host);
  }
  constexpr std::array kSteps{"fencing a majority of replicas", "fetching the freshest log",
                              "bringing a majority of replicas up to date", "reading the VM's state",
                              "waiting for the earlier lease to run out"};
  return kSteps.at(static_cast<size_t>(step_));
}

}  // namespace keel
