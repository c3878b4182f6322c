#include "backup/chain.h"

#include <utility>

namespace keel::backup {

std::string Draft::seal(const VmFolder& vm) {
  return backup::seal(vm, name, key, description, std::exchange(changes, {}));
}

Chain::Chain(Backlog& backlog, const PublicKey& key, const std::optional<ObjectName>& newest,
             uint64_t highest)
    : backlog_(backlog), key_(key), key_id_(key.id()), highest_(highest) {
  if (newest) head_ = newest->as_head();
  // One key must be enough for any restore.
  if (!newest || newest->key_id != key_id_ || !backlog_.reaches(newest->position)) {
    pass_ = Pass{};
    return;
  }
  backlog_.forget_through(newest->position.number);
  parent_ = newest;
  base_ = newest->base;
  allowance_ = newest->allowance_kib * KiB;
}

void Chain::replace_base() {
  if (!pass_) pass_ = Pass{};
}

void Chain::wish(uint64_t number) {
  if (number <= wish_cut_) return;
  replace_base();
  if (pass_->first == 0) pass_->wish = number;
}

void Chain::catch_up() {
  const PageSet folded = backlog_.take_folded();
  if (parent_) owed_.add(folded);  // A first object's pass has every page still to come.
}

bool Chain::has_news(const Description& description) const {
  return !parent_ || parent_->position != backlog_.last() || described_ != description;
}

std::optional<ReadPlan> Chain::plan_read(size_t most_pages) const {
  if (owed_.has_clears()) return std::nullopt;  // They go first, in an object with no pages.
  // Owed pages keep every object from being whole, but so does the lack of a first base.
  if (pass_ && !pass_->cursor.at_end() && (!has_base() || owed_.empty())) return pass_->cursor;
  if (owed_.empty()) return std::nullopt;
  return owed_.first(most_pages);
}

void Chain::count(const PagesRead& read) {
  const auto* cursor = std::get_if<Cursor>(&read.done);
  if (cursor == nullptr) return owed_.remove(std::get<std::vector<PageRange>>(read.done));
  if (pass_->first == 0) pass_->first = highest_;
  pass_->cursor = *cursor;
  pass_->bytes += read.patches.size();
}

Draft Chain::cut(const std::optional<PagesRead>& read, const Description& description, int64_t time_ms) {
  ++highest_;
  described_ = description;
  if (read) count(*read);
  const Bytes pages = read ? read->patches : Bytes();
  // What was folded during the read may have changed its pages again, or cleared them.
  owed_.add(backlog_.take_folded());
  Draft draft{.key = key_, .description = description, .bytes = pages.size() + backlog_.bytes()};
  draft.changes = backlog_.take_checkpoints();
  draft.changes.push_front({.guest = pages, .devices = owed_.take_clears()});

  allowance_ -= std::min(allowance_, std::max<uint64_t>(draft.bytes, kLeastCost));
  if (pass_ && pass_->cursor.at_end() && owed_.empty()) {
    base_ = pass_->first;
    wish_cut_ = std::max(wish_cut_, pass_->wish);
    allowance_ = std::max(kBaseEvery * pass_->bytes, kLeastAllowance);
    pass_.reset();
  }
  if (allowance_ == 0) replace_base();
  draft.name = {.number = highest_,
                .base = owed_.empty() ? base_ : 0,
                .position = backlog_.last(),
                .time_ms = time_ms,
                .allowance_kib = allowance_ / KiB,
                .key_id = key_id_,
                .parent = parent_ ? parent_->hash : ""};
  return draft;
}

void Chain::stored(const ObjectName& name) {
  parent_ = name;
  if (!name.is_whole()) return;
  head_ = name.as_head();
  head_name_ = name.text();
  wish_met_ = wish_cut_;
}

}  // namespace keel::backup
