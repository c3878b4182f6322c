// What a VM has committed since some checkpoint. The latest of it is kept as checkpoints. Where those would
// take too much memory they are *folded*: only which pages they changed is kept.
//
// Each replica's host keeps one, so that any of them can take the sending over without a new base.
#pragma once

#include <deque>

#include "backup/page_set.h"

namespace keel::backup {

class Backlog {
 public:
  static constexpr size_t kMostBytes = 64 * MiB;

  explicit Backlog(Position start) : start_(start.number), run_ends_{start} {}

  CheckpointNumber start() const { return start_; }  // It has everything after this.
  Position last() const { return run_ends_.back(); }
  bool empty() const { return start_ == last().number; }
  // Whether that checkpoint is of this history, and all that followed it is here.
  bool reaches(Position position) const;
  size_t bytes() const { return bytes_; }  // Of the checkpoints, once unpacked.

  void add(const Checkpoint& checkpoint);
  void fold();
  void forget_through(CheckpointNumber number);

  // Both move the start. The pages may be more than have changed since it.
  PageSet take_folded();
  std::deque<Checkpoint> take_checkpoints();

 private:
  struct Fold {
    CheckpointNumber last = 0;
    PageSet pages;
  };

  CheckpointNumber start_;
  std::deque<Position> run_ends_;  // The last checkpoint of each generation.
  std::deque<Fold> folds_;
  std::deque<Checkpoint> checkpoints_;  // Those after the folds.
  size_t bytes_ = 0;
};

}  // namespace keel::backup
