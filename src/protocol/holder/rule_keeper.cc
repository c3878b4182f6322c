#include "protocol/holder/rule_keeper.h"

namespace keel {

void RuleKeeper::advance() {
  if (!rule_changes::any_in(tenure_.state()) || tenure_.context.now() < next_try_ ||
      tenure_.state().import.open || !tenure_.replicated())
    return;
  const std::vector<RuleChange> changes = rule_changes::in(tenure_.state());
  if (written_ && written_->changes == changes.size()) {
    if (tenure_.record().revision < written_->revision) return;
    written_.reset();
    tenure_.journal.record(rule_changes::as_event({}));
    output_.cut();
    for (OutputCommit::Action& waiter : std::exchange(waiters_, {})) output_.after_commit(std::move(waiter));
    return;
  }
  // Until the commit, a failover could still bring the other program back.
  next_try_ = Time::max();
  output_.commit_change(tenure_.guard(life_, [this, changes] {
    tenure_.context.directory.read(tenure_.meta().name,
                                   tenure_.guard(life_, std::bind_front(&RuleKeeper::write, this, changes)));
  }));
}

// It swaps even if the record has the rules already, since an earlier swap with other rules may yet land.
void RuleKeeper::write(const std::vector<RuleChange>& changes, const Result<VmRecord>& seen) {
  if (!seen || seen->id != tenure_.meta().vm || seen->generation != tenure_.generation() ||
      seen->goal.deleted)
    return try_again_later();
  VmRecord next = *seen;
  next.goal.network = rule_changes::apply(changes, seen->goal.network);
  const auto on_swap = [this, seen = *seen, next, count = changes.size()](const Result<VmRecord>& now) {
    if (!now || now->id != next.id || now->revision == seen.revision ||
        now->goal.network != next.goal.network)
      return try_again_later();
    written_ = {count, now->revision};
    next_try_ = kLongAgo;
    tenure_.context.directory.announce(seen, *now);
    tenure_.wake();
  };
  tenure_.context.directory.swap(next, tenure_.guard(life_, on_swap));
}

void RuleKeeper::try_again_later() { next_try_ = tenure_.context.now() + timing::kRetry; }

Callback<> RuleKeeper::once_written(Callback<> done) {
  return tenure_.guard(life_, [this, done = std::move(done)](const Result<>& result) {
    if (!rule_changes::any_in(tenure_.state())) return done(result);
    waiters_.emplace_back([done, result] { done(result); });
  });
}

}  // namespace keel
