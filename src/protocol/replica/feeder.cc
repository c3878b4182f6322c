#include "protocol/replica/feeder.h"

namespace keel {
namespace {

// A replica applies when it hears of a commit. Hearing of many at once, it writes each hot page only once.
constexpr Duration kUntoldCommit = 80ms;
constexpr uint64_t kUntoldCommitBytes = 512 * KiB;
// A checkpoint of this size can take longer to apply than a commit takes.
constexpr uint64_t kSlowToApply = 64 * KiB;
// After this long without news, an empty append carries the commit point and exposes any lost message.
constexpr Duration kNudge = 50ms;
// Hundreds of replicas can be waiting for their pages, with nothing else to hear.
constexpr Duration kNudgeInCopy = 1s;
// A very slow replica takes seconds over a single checkpoint, and an answer needs two or three of those.
// So it may keep a guest from answering for only this long, and falls further behind instead.
constexpr Duration kLongestHold = 700ms;

uint64_t most_ahead(const Feed& feed) { return feed.context.config.retained_bytes / 8 * 3; }

// Its guest's next output is likely to follow, and should not wait while this is applied. So a backup applies
// it at once. The primary has the answers to pass on first, and applies it while the next one travels.
bool has_large_output(const Feed& feed, CheckpointNumber number) {
  return number > feed.log.base().number && number <= feed.last_output && number + 1 >= feed.last_output &&
         feed.log.at(number).size() >= kSlowToApply;
}

}  // namespace

Feeder::Feeder(const Feed& feed, HostId to, Route route, const LogShape& shape, bool suspect)
    : feed_(feed),
      to_(std::move(to)),
      route_(route),
      whole_at_(suspect ? feed.log.last().number : feed.adopted),
      sender_(feed.context.paths[to_], [this] { pump(); }),
      slack_(most_ahead(feed)),
      moved_at_(feed.context.now()),
      had_credit_at_(moved_at_) {
  follow_from(shape);
}

void Feeder::follow_from(const LogShape& shape) {
  const bool in_own_copy = copier_ && shape.filling && shape.pass == copier_->pass();
  const auto shared = shape.needs_copy && !in_own_copy ? std::nullopt : feed_.log.match(shape);
  // Otherwise its images hold checkpoints that were not adopted.
  if (shared >= shape.committed) {
    if (!in_own_copy) copier_.reset();
    return go_back(*shared);
  }
  ++round_;
  sender_.forget();
  vote_.reset();
  durable_ = applied_ = 0;
  unanswered_since_.reset();
  ++copies_;
  const Position last = shape.filling || shape.run_ends.empty() ? Position{} : shape.run_ends.back();
  const uint64_t earlier = std::max(shape.pass, copier_ ? copier_->pass() : 0);
  copier_.reset();  // For its slot.
  copier_ = std::make_unique<Copier>(feed_, to_, route_, last, earlier);
  tick_copier();
}

void Feeder::tick_copier() {
  const bool was_queued = state() == State::queued;
  copier_->tick();
  if (!was_queued || state() == State::queued) return;
  // From now on the guest keeps within its reach, or the log could outrun the copy.
  sent_ = applied_ = told_commit_ = copier_->start();
  moved_at_ = feed_.context.now();
  slack_.forgive(feed_.log.bytes_after(applied_));
}

void Feeder::go_back(CheckpointNumber last_held) {
  ++round_;
  sender_.forget();
  sent_ = last_held;
  unapplied_.clear();
  unapplied_bytes_ = 0;
  if (sent_ >= feed_.log.last().number) send({});
  pump();
}

void Feeder::pump() {
  const Log& log = feed_.log;
  if (!takes_log() || sent_ < log.base().number) return;
  const Time now = feed_.context.now();
  if (feed_.context.peers[to_].silent(now)) return;
  const uint64_t most_unapplied = feed_.context.config.retained_bytes / 2;
  const CheckpointNumber last = held_from_ ? *held_from_ - 1 : log.last().number;
  const auto has_more = [&] {
    // What is uncommitted cannot be applied, and a copy that a commit waits for may need it here first.
    const bool needed = sent_ < whole_at_ || (feed_.urgent && sent_ >= feed_.committed);
    return sent_ < last && (unapplied_bytes_ < most_unapplied || needed);
  };
  // While no majority can commit, as in a takeover, it does not wait for a turn.
  while (has_more()) {
    const bool hurry = hurries(now);
    if (!feed_.urgent && !hurry && !sender_.may_send(log.bytes_after(sent_), now)) break;
    std::vector<Checkpoint> batch;
    size_t bytes = 0;
    for (const uint64_t most = std::min(window().epoch_bytes(now), flow::kCheapEpoch);
         bytes < most && has_more(); bytes += batch.back().size()) {
      batch.push_back(log.at(++sent_));
      unapplied_.push_back({sent_, batch.back().size(), log.pushed_at(sent_), now});
      unapplied_bytes_ += batch.back().size();
    }
    const bool of_outputs = vote_ && sent_ <= feed_.last_output && time_behind(now) > 2 * flow::kPayersLag;
    sender_.sent(sent_, bytes, now, of_outputs ? flow::kWeightOfOutputs : 1);
    send(std::move(batch), hurry);
  }
  // A guest with little slack must not wait for the next checkpoint to carry the news.
  if (untold_bytes() >= slack_.bytes() / 4) tell_commit();
  if (to_ != feed_.context.self() && has_large_output(feed_, may_apply())) tell_commit();
}

// A replica that has not kept up with the commits will be no part of the next. If its disk has just slowed,
// outputs would otherwise pile up there past any window, and a takeover's promise would wait behind them.
bool Feeder::hurries(Time now) const {
  const Log& log = feed_.log;
  return sent_ >= feed_.committed && sent_ < feed_.last_output && sender_.may_hurry(now) &&
         log.bytes_after(durable_) <= log.bytes_after(feed_.committed) + flow::kCheapEpoch;
}

uint64_t Feeder::untold_bytes() const {
  return feed_.log.bytes_after(told_commit_) - feed_.log.bytes_after(std::max(may_apply(), told_commit_));
}

void Feeder::hold_last() {
  if (!held_from_) held_from_ = feed_.log.last().number;
}

void Feeder::release() {
  held_from_.reset();
  pump();
}

void Feeder::keep_within(uint64_t most) {
  kept_within_ = most;
  kept_until_ = feed_.context.now() + timing::kRetry;
}

CheckpointNumber Feeder::may_apply() const {
  return std::min({feed_.committed, sent_, copier_ ? copier_->may_apply() : sent_});
}

void Feeder::tell_commit() {
  if (takes_log() && told_commit_ < may_apply()) send({});
}

void Feeder::send(std::vector<Checkpoint> checkpoints, bool hurry) {
  // If it has fallen off the end of the log, naming the base draws the rejection that starts a copy.
  const CheckpointNumber previous = std::max(sent_ - checkpoints.size(), feed_.log.base().number);
  sent_at_ = feed_.context.now();
  // What it applies at once must not overfill a slow disk.
  const uint64_t most_untold =
      std::clamp(window().bytes_in(flow::kStoreQueue), flow::kCheapEpoch, kUntoldCommitBytes);
  if (checkpoints.empty() || sent_at_ - told_at_ >= kUntoldCommit || untold_bytes() >= most_untold ||
      has_large_output(feed_, may_apply())) {
    told_commit_ = may_apply();
    told_at_ = sent_at_;
  }
  if (!unanswered_since_) unanswered_since_ = sent_at_;
  feed_.context.send(to_,
                     Append{route_, round_, whole_at_, feed_.log.position(previous), std::move(checkpoints),
                            told_commit_, feed_.keep_after, hurry ? feed_.last_output : 0});
}

void Feeder::tick() {
  const Time now = feed_.context.now();
  if (state() == State::queued || (takes_log() && taken() >= std::min(feed_.committed, sent_)))
    moved_at_ = now;
  if (copier_) tick_copier();
  if (!takes_log()) return;
  const auto left = credit();
  if (left && left->bytes <= static_cast<int64_t>(flow::kLeastBytes)) held_guest_at_ = now;
  // A payer's bulk waits for it then, so it may never come to be late.
  if (left && vote_ && durable_ < feed_.committed && time_behind(now) > flow::kPayersLag)
    held_guest_at_ = now;
  if (!left || left->bytes > 0) had_credit_at_ = now;
  if (state() == State::stalled || now - std::max(had_credit_at_, feed_.answered_at) > kLongestHold) {
    slack_.forgive(feed_.log.bytes_after(taken()));
    had_credit_at_ = now;
  }
  const bool slow = vote_ && now - moved_at_ > flow::kStalled && !feed_.context.peers[to_].silent(now);
  if (!std::exchange(reported_slow_, slow || (reported_slow_ && lag(now) > flow::kLate)) && slow)
    feed_.local.note(EventKind::replica_slow, route_.generation, to_.value);
  Peer& peer = feed_.context.peers[to_];
  if (peer.silent(now)) return;
  if (unanswered_since_ && now - *unanswered_since_ > timing::kRetry && !peer.probed_since)
    peer.probed_since = now;
  pump();
  const bool has_all = applied_ >= feed_.log.last().number;
  if (!(vote_ && has_all) && now - sent_at_ >= (has_all && copying() ? kNudgeInCopy : kNudge)) send({});
}

void Feeder::heard() {
  unanswered_since_.reset();
  feed_.context.peers[to_].probed_since.reset();
}

void Feeder::on(const Appended& appended) {
  if (!takes_log() || appended.durable > feed_.log.last().number) return;
  heard();
  // An answer from before a copy can arrive during it or after, so its stamp vouches only for its own number.
  if (appended.stamped && !copying()) vote_ = std::max(vote_.value_or(0), appended.durable);
  for (auto sent = std::ranges::upper_bound(unapplied_, durable_, {}, &Sent::number);
       sent != unapplied_.end() && sent->number <= appended.durable; ++sent) {
    sent->durable_at = feed_.context.now();
  }
  durable_ = std::max(durable_, appended.durable);
  applied_ = std::max(applied_, appended.applied);
  sent_ = std::max(sent_, appended.durable);
  // No wire leads to this host's own replica.
  sender_.confirmed(durable_, feed_.context.now(),
                    to_ == feed_.context.self() ? std::nullopt : appended.stored);
  note_taken();
  pump();
}

// Until it is whole, what it applies is held back by the copy and says nothing of its speed.
CheckpointNumber Feeder::taken() const { return vote_ ? applied_ : std::max(applied_, durable_); }

void Feeder::note_taken() {
  const Time now = feed_.context.now();
  // A fast guest would be seconds ahead of a slow path by the time that a checkpoint is seen to be late.
  const Duration ahead = sender_.path().time_for(feed_.log.bytes_after(durable_));
  for (; !unapplied_.empty() && unapplied_.front().number <= taken(); unapplied_.pop_front()) {
    const Sent& sent = unapplied_.front();
    unapplied_bytes_ -= sent.bytes;
    // One that is being filled cannot take over however close it is, and need only stay on the log.
    // Nor would a slower guest bring a distant one any closer.
    const Duration lag =
        copying() ? Duration{} : std::max(now - sent.pushed_at - sender_.path().distance(), ahead);
    slack_.taken(sent.bytes, sent.bytes + feed_.log.bytes_after(sent.number), lag, now);
    moved_at_ = now;
  }
}

Feeder::State Feeder::state() const {
  if (copier_ && copier_->stage() == Copier::Stage::queued) return State::queued;
  const Time now = feed_.context.now();
  const bool stalled =
      sent_ < feed_.log.base().number || now - feed_.context.peers[to_].heard_at > flow::kAbsent ||
      (sender_.path().stalled(now) && taken() < feed_.log.last().number) || now - moved_at_ > flow::kStalled;
  return stalled ? State::stalled : State::following;
}

bool Feeder::slow() const {
  const Time now = feed_.context.now();
  return held_guest_lately() || slack_.lately_late(now) || lag(now) > flow::kLate;
}

std::optional<Feeder::Credit> Feeder::credit(uint64_t cheap_epoch) const {
  if (state() != State::following) return std::nullopt;
  // One that is too distant ever to be in time need only stay on the log.
  const uint64_t ahead =
      sender_.path().distance() > flow::kLate ? std::max(slack_.bytes(), slack_.most()) : slack_.bytes();
  // What was only forgiven earns outputs no larger share.
  uint64_t for_outputs = std::min(ahead, slack_.most()) / (flow::kOutputShare - 1);
  const Time now = feed_.context.now();
  // A share that grew with the backlog would come to be more than the replica takes until it is next
  // forgiven.
  if (lag(now) > kLongestHold + sender_.path().distance())
    for_outputs = std::min(for_outputs,
                           std::max(window().bytes_in(kLongestHold / flow::kOutputShare), flow::kLeastBytes));
  // The last epoch that fits may overshoot, even with an overdraft, by less than the outputs' share.
  const uint64_t epoch = std::min(for_outputs / Pace::kOverdraft, window().epoch_bytes(now, cheap_epoch));
  // The slack also shrinks when other VMs make the replica late. This one's outputs then still get their
  // time.
  const uint64_t in_their_time = sender_.path().fair_bytes_in(flow::kLate / flow::kOutputShare);
  for_outputs = std::max(for_outputs, std::min(in_their_time, slack_.most() / (flow::kOutputShare - 1)));
  const int64_t left = static_cast<int64_t>(ahead) - static_cast<int64_t>(feed_.log.bytes_after(taken()));
  const int64_t kept =
      static_cast<int64_t>(kept_within_) - static_cast<int64_t>(feed_.log.bytes_after(applied_));
  return Credit{now < kept_until_ ? std::min(left, kept) : left, left + static_cast<int64_t>(for_outputs),
                epoch, sender_.share(now, cheap_epoch)};
}

void Feeder::on(const Rejected& rejected) {
  heard();
  if (rejected.damaged > feed_.log.base().number && rejected.damaged <= feed_.log.last().number &&
      !feed_.log.at(rejected.damaged).intact(feed_.local.meta().sizes)) {
    return feed_.on_damage(rejected.damaged);
  }
  // That is from before the present copy, or is what it will mend.
  if (copier_ && rejected.log.needs_copy && rejected.log.pass < copier_->pass()) return;
  // The answer to its beginning is on its way, or will be asked for again.
  if (!takes_log() && rejected.log.filling) return;
  if (rejected.round == round_ || rejected.round == kAnyRound) follow_from(rejected.log);
}

void Feeder::on(const CopySums& sums) {
  if (copier_) copier_->on(sums);
}

void Feeder::on(const CopyDone& done) {
  if (!copying()) return;
  const bool took_log = takes_log();
  copier_->on(done);
  if (!took_log && takes_log()) return go_back(copier_->start());
  // It takes the stamp from the next append.
  copying() ? pump() : send({});
}

std::optional<CheckpointNumber> Feeder::needs_after() const {
  // One that has fallen off the end of the log gains nothing from the rest.
  if (state() == State::queued || sent_ < feed_.log.base().number) return std::nullopt;
  return taken();
}

Duration Feeder::lag(Time now) const {
  const Log& log = feed_.log;
  if (applied_ >= log.last().number) return {};
  if (applied_ >= log.base().number) return now - log.pushed_at(applied_ + 1);
  return now - (unapplied_.empty() ? kLongAgo : unapplied_.front().pushed_at);
}

Duration Feeder::time_behind(Time now) const {
  const Log& log = feed_.log;
  const CheckpointNumber stored = std::max({durable_, applied_, log.base().number});
  if (stored >= log.last().number) return {};
  const Duration overdue = now - log.pushed_at(stored + 1) - window().patience();
  // By the time that shows, a guest that keeps to a quicker follower's pace has added several times as much.
  const auto waiting = static_cast<int64_t>(log.bytes_after(stored) - window().bytes(now));
  const auto each_second = static_cast<int64_t>(window().bytes_in(1s));
  return each_second > 0 ? std::max(overdue, Duration(1s) * waiting / each_second) : overdue;
}

Duration Feeder::delay(Time now) const {
  return std::max(sender_.path().delay(now),
                  unapplied_.empty() ? Duration{} : now - unapplied_.front().sent_at);
}

std::optional<Feeder::Passage> Feeder::passage(CheckpointNumber number) const {
  const auto sent = std::ranges::lower_bound(unapplied_, number, {}, &Sent::number);
  if (sent == unapplied_.end() || sent->number != number || !sent->durable_at) return std::nullopt;
  return Passage{sent->sent_at, *sent->durable_at};
}

void Feeder::describe(FollowerStatus& status) const {
  status.durable = durable_;
  status.applied = applied_;
  if (!copier_) return;
  status.copy_pass = copies_;
  copier_->describe(status);
}

}  // namespace keel
