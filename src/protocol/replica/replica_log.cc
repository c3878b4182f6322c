// How a replica follows its holder's log.
#include "protocol/replica/replica.h"

namespace keel {
namespace {

// The holder paces its guest by what is applied, so it hears of this much without asking.
constexpr uint64_t kReportAppliedBytes = 256 * KiB;
constexpr uint64_t kAppliedRun = kReportAppliedBytes / 2;
constexpr Duration kKeepApplied = 5s;

}  // namespace

void Replica::on(const HostId& from, const Append& append) {
  if (!admit(from, append.route)) return;
  const auto intact = [&](const Checkpoint& checkpoint) { return checkpoint.intact(meta_.sizes); };
  const auto damaged = from == context_.self() || fits(append.reach, meta_.sizes)
                           ? append.checkpoints.end()
                           : std::ranges::find_if_not(append.checkpoints, intact);
  if (damaged != append.checkpoints.end()) {
    const CheckpointNumber number = append.previous.number + 1 + (damaged - append.checkpoints.begin());
    ask_for_record(from);
    return context_.send(from, Rejected{append.route, append.round, shape(), number});
  }
  if (append.hurry != 0) context_.ports.store.hurry(meta_.vm, append.hurry);
  if (!takes_log() || !extend(append)) {
    context_.send(from, Rejected{append.route, append.round, shape()});
    return;
  }
  note_accepted(append.route);
  take_stamp(append.adopted);
  keep_after_ = append.keep_after;
  const CheckpointNumber was_applying = applying_;
  learn_commit(append.route.generation, append.committed);
  const bool stamped = whole() && meta_.stamp == meta_.promised && (!suspect() || matched_ >= append.adopted);
  if (stamped && suspect()) clear_suspicion();
  // The news of a last commit is answered once, when it has been applied.
  const bool answered = last_answer_ && last_answer_->first == from && last_answer_->second.stamped &&
                        last_answer_->second.durable == matched_;
  if (answered && was_applying < applying_ && applying_ == log_.last().number) return;
  when_durable([this, from, arrived = context_.now(),
                answer = Appended{append.route, matched_, 0, stamped}]() mutable {
    answer.applied = std::min(applied_, answer.durable);
    answer.stored = context_.now() - arrived;
    context_.send(from, answer);
    unreported_bytes_ = 0;
    if (answer.route == route()) last_answer_ = {from, answer};
  });
}

bool Replica::extend(const Append& append) {
  // Whatever lies before the base is committed, and so is the same in every later holder's log.
  const auto held = [&](Position position) {
    return position.number < log_.base().number || log_.contains(position);
  };
  if (!held(append.previous)) return false;
  CheckpointNumber number = append.previous.number;
  for (const Checkpoint& checkpoint : append.checkpoints) {
    if (checkpoint.position.number != ++number) return false;
    if (held(checkpoint.position)) continue;
    if (number <= committed_) return false;
    if (number <= log_.last().number) cut(number - 1);
    log_.push(checkpoint, context_.now());
    if (!whole()) doubts_.add_patched(checkpoint);
    context_.ports.store.append(meta_.vm, checkpoint, track_write());
  }
  matched_ = std::max(matched_, number);
  return true;
}

void Replica::cut(CheckpointNumber last_kept) {
  note(EventKind::log_cut, meta_.promised, fmt::format("from {} to {}", log_.last().number, last_kept));
  log_.cut(last_kept);
  // Only a host that was given up can lose a checkpoint that it had begun to apply before a crash. The mark
  // must not vouch for what was cut, or every takeover would wait for that, and it is stored before the cut.
  if (context_.was_lost && last_kept < mixed_until_)
    disown("its images may hold checkpoints that the VM went on without");
  durable_ = std::min(durable_, last_kept);
  mixed_until_ = std::min(mixed_until_, last_kept);
  ++cuts_;
  context_.ports.store.cut(meta_.vm, last_kept, track_write());
}

void Replica::take_stamp(CheckpointNumber adopted) {
  if (whole() && meta_.stamp == meta_.promised) return;
  if (matched_ < std::max(adopted, whole_at_.value_or(0))) return;
  // An older generation's tail was not adopted, and must not gain the weight of the new stamp.
  const CheckpointNumber known = std::max(matched_, committed_);
  if (log_.last().number > known && log_.position(known + 1).generation < meta_.promised) cut(known);
  if (needs_copy()) return;
  if (!whole()) mixed_until_ = log_.last().number;
  meta_.stamp = meta_.promised;
  meta_.copying_over.reset();
  meta_.log_lost = meta_.end_unknown = false;
  whole_at_.reset();
  doubts_ = {};
  overwritten_ = false;
  save();
  note(EventKind::stamped, meta_.stamp);
}

void Replica::clear_suspicion() {
  // The holder may have counted a grant by this host's earlier life until just now.
  grants_.assume_renewed();
  when_durable([this, life = context_.life] {
    if (life != context_.life || context_.suspects.erase(meta_.vm) == 0) return;
    context_.ports.evidence.write(context_.evidence());
    note(EventKind::cleared, meta_.promised);
  });
}

void Replica::retract(CheckpointNumber first) {
  if (first > log_.last().number) return;
  matched_ = std::min(matched_, first - 1);
  cut(first - 1);
}

void Replica::learn_commit(Generation generation, CheckpointNumber committed) {
  if (generation != meta_.promised) return;
  committed_ = std::max(committed_, std::min(committed, matched_));
  apply_committed();
}

std::optional<CheckpointNumber> Replica::images_will_hold() const {
  return whole() && applying_ >= mixed_until_ ? std::optional(applying_) : std::nullopt;
}

void Replica::apply_committed() {
  const CheckpointNumber oldest_pages = pages_due_.empty() ? committed_ : *pages_due_.begin();
  const CheckpointNumber last = std::min({committed_, durable_, oldest_pages});
  if (!takes_log() || !snapshots_allow(last)) return;
  for (uint64_t run = 0; takes_log() && applying_ < last;) {
    const Checkpoint& checkpoint = log_.at(++applying_);
    if (on_applying) on_applying(checkpoint);
    context_.ports.observer.applying(meta_.vm, log_.position(applying_ - 1), checkpoint);
    // The store keeps their order, so one answer does for a run of them.
    run += checkpoint.size();
    Store::Done done;
    if (applying_ == last || !takes_log() || run >= kAppliedRun)
      done = applies_.guard(
          [this, through = applying_, bytes = std::exchange(run, 0)] { on_applied(through, bytes); });
    context_.ports.store.apply(meta_.vm, checkpoint, std::move(done));
  }
}

void Replica::on_applied(CheckpointNumber through, uint64_t bytes) {
  applied_ = through;
  ++work_done_;
  unreported_bytes_ += bytes;
  log_.forget_through(std::min(applied_, keep_after_));
  if (last_answer_ && (applied_ == log_.last().number || unreported_bytes_ >= kReportAppliedBytes)) {
    auto& [holder, answer] = *last_answer_;
    answer.applied = std::min(applied_, answer.durable);
    context_.send(holder, answer);
    unreported_bytes_ = 0;
  }
}

void Replica::forget_old() {
  while (log_.base().number < applied_ &&
         context_.now() - log_.pushed_at(log_.base().number + 1) > kKeepApplied) {
    log_.forget_through(log_.base().number + 1);
  }
}

void Replica::restart_log(Position base) {
  log_ = Log(base);
  durable_ = committed_ = applying_ = applied_ = mixed_until_ = base.number;
  matched_ = 0;
  last_answer_.reset();
  ++cuts_;
  applies_.renew();
  drop_snapshots();
}

}  // namespace keel
