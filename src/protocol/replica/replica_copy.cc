// How a replica is filled by a copy. It takes and applies the log meanwhile, over pages of any age. A patch
// holds bytes, so a page is right once it has been copied as of some checkpoint and all later ones are
// applied. The replica keeps voting with its old log's length, so a takeover never adopts less than it had
// helped to commit.
#include "protocol/replica/copier.h"
#include "protocol/replica/replica.h"

namespace keel {

void Replica::break_off_copy() {
  filling_ = false;
  whole_at_.reset();
}

void Replica::tell_holder_shape() {
  if (last_answer_) context_.send(last_answer_->first, Rejected{route(), kAnyRound, shape()});
}

void Replica::ask_for_copy() {
  if (!takes_log()) tell_holder_shape();
}

void Replica::on(const HostId& from, const CopyBegin& begin) {
  if (!admit(from, begin.route) || begin.pass < pass_) return;
  if (begin.pass == pass_) return confirm_copy_step(from, kCopyBeginStep);
  // A copy drops the log, which may be the only other one with the last commits. So mending goes first.
  const bool mending = meta_.mendable && !(mender_ && mender_->stuck());
  if (std::exchange(just_mended_, false) || mending) declined_pass_ = std::max(declined_pass_, begin.pass);
  if (mending) return;
  stop_mending();
  if (whole()) {
    if (begin.last != log_.last() || begin.pass <= declined_pass_ || from == context_.self())
      return context_.send(from, Rejected{begin.route, kAnyRound, shape()});
    meta_.copying_over = log_.last().number;
    save();
  }
  // To vouch for more, which no other replica may have, would stop a later takeover.
  if (meta_.stamp < meta_.promised && meta_.copying_over > begin.adopted) {
    meta_.copying_over = begin.adopted;
    save();
  }
  note_accepted(begin.route);
  pass_ = begin.pass;
  filling_ = overwritten_ = true;
  whole_at_.reset();
  restart_log(begin.start);
  context_.ports.store.begin_copy(meta_.vm, begin.start, track_write());
  confirm_copy_step(from, kCopyBeginStep);
}

// Pages of an earlier pass may be older than the log that this one began.
bool Replica::in_pass(const HostId& from, const Route& route, uint64_t pass) {
  return admit(from, route) && filling_ && pass == pass_;
}

void Replica::confirm_copy_step(const HostId& to, uint64_t step) {
  constexpr uint32_t kShelfAndTables =
      ImageSizes::kShelfPages + ImageSizes::kInboxPages + ImageSizes::kFarPages;
  when_durable(
      [this, to, arrived = context_.now(), done = CopyDone{route(), pass_, step, kShelfAndTables}]() mutable {
        done.stored = context_.now() - arrived;
        context_.send(to, done);
      });
}

void Replica::on(const HostId& from, const CopyCompare& compare) {
  const PageRange& range = compare.range;
  if (!in_pass(from, compare.route, compare.pass) || range.space > Space::state) return;
  const ImageSizes& sizes = meta_.sizes;
  if (range.count > 0 && (!sizes.has(range.space, range.first) ||
                          range.count > sizes.run_at(range.space, sizes.place_of(range.space, range.first))))
    return ask_for_record(from);
  if (compare.unused) {
    const auto tell = [this, from, compare](uint32_t unused) {
      ++work_done_;
      const uint32_t unsure = compare.range.count - unused;
      context_.send(from, CopySums{compare.route, compare.pass, compare.range, {}, compare.step, unsure});
    };
    return context_.ports.store.count_unused(meta_.vm, range, life_.guard(tell));
  }
  const auto answer = [this, from, compare](std::vector<uint64_t> sums) {
    // The sender's disk may have failed at the same page, which must not pass for agreement.
    std::ranges::replace(sums, kLostSum, kLostSum - 1);
    if (digest_of(sums) == compare.digest) sums.clear();
    CopySums reply{compare.route, compare.pass, compare.range, std::move(sums), compare.step};
    if (compare.range.count == 0) return when_durable([this, from, reply] { context_.send(from, reply); });
    ++work_done_;
    context_.send(from, std::move(reply));
  };
  context_.ports.store.read_sums(meta_.vm, range, doubts_.within(range), life_.guard(answer));
}

void Replica::on(const HostId& from, const CopyPages& pages) {
  // Such pages would undo patches that will not come again.
  if (!in_pass(from, pages.route, pages.pass) || pages.as_of < applying_) return;
  if (!valid_changes(pages.changes.view(), meta_.sizes, Author::daemon)) return ask_for_record(from);
  const auto due = pages_due_.insert(pages.as_of);
  context_.ports.store.write_pages(meta_.vm, pages.changes, track_write());
  when_durable([this, due] {
    pages_due_.erase(due);
    apply_committed();
  });
  confirm_copy_step(from, pages.step);
}

void Replica::on(const HostId& from, const CopyEnd& end) {
  if (!admit(from, end.route) || end.pass != pass_) return;
  if (std::exchange(filling_, false)) whole_at_ = end.whole_at;
  takes_log() ? confirm_copy_step(from, kCopyEndStep) : ask_for_copy();
}

}  // namespace keel
