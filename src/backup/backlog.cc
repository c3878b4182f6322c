#include "backup/backlog.h"

#include <algorithm>
#include <utility>

namespace keel::backup {
namespace {

// With one alone, a VM that is folded again and again could never forget a page.
constexpr size_t kMostFolds = 8;

size_t cost_of(const Checkpoint& checkpoint) {
  constexpr size_t kOverhead = 256;
  return kOverhead + std::max<size_t>(checkpoint.size(), checkpoint.unpacked_size);
}

// A checkpoint's bytes may be a small part of a connection's buffer, all of which they would keep.
Bytes own_copy(const Bytes& bytes) { return bytes.empty() ? Bytes() : Bytes(std::string(bytes.view())); }

}  // namespace

bool Backlog::reaches(Position position) const {
  const auto run = std::ranges::lower_bound(run_ends_, position.number, {}, &Position::number);
  return position.number >= start_ && run != run_ends_.end() && run->generation == position.generation;
}

void Backlog::add(const Checkpoint& checkpoint) {
  KEEL_ASSERT(checkpoint.position.number == last().number + 1);
  if (checkpoint.position.generation != last().generation) run_ends_.emplace_back();
  run_ends_.back() = checkpoint.position;
  Checkpoint& kept = checkpoints_.emplace_back(checkpoint);
  bytes_ += cost_of(kept);
  if (bytes_ > kMostBytes) return fold();
  kept.guest = own_copy(kept.guest);
  kept.devices = own_copy(kept.devices);
}

void Backlog::fold() {
  if (checkpoints_.empty()) return;
  if (folds_.size() < kMostFolds) folds_.emplace_back();
  for (const Checkpoint& checkpoint : std::exchange(checkpoints_, {})) folds_.back().pages.add(checkpoint);
  folds_.back().last = last().number;
  bytes_ = 0;
}

void Backlog::forget_through(CheckpointNumber number) {
  KEEL_ASSERT(number >= start_ && number <= last().number);
  start_ = number;
  while (run_ends_.front().number < number) run_ends_.pop_front();
  while (!folds_.empty() && folds_.front().last <= number) folds_.pop_front();
  for (; !checkpoints_.empty() && checkpoints_.front().position.number <= number; checkpoints_.pop_front())
    bytes_ -= cost_of(checkpoints_.front());
}

PageSet Backlog::take_folded() {
  PageSet pages;
  for (const Fold& fold : folds_) pages.add(fold.pages);
  if (!folds_.empty()) forget_through(folds_.back().last);
  return pages;
}

std::deque<Checkpoint> Backlog::take_checkpoints() {
  KEEL_ASSERT(folds_.empty());
  return std::exchange(*this, Backlog(last())).checkpoints_;
}

}  // namespace keel::backup
