// The recent end of a VM's log, in memory.
#pragma once

#include <deque>

#include "protocol/wire/messages.h"

namespace keel {

class Log {
 public:
  explicit Log(Position base = {}) : base_(base) {}

  Position base() const { return base_; }  // The checkpoint just before the first one held.
  Position last() const { return entries_.empty() ? base_ : entries_.back().checkpoint.position; }
  // For numbers from the base to the last.
  Position position(CheckpointNumber number) const;
  bool contains(Position position) const;

  // For numbers after the base.
  const Checkpoint& at(CheckpointNumber number) const { return entry(number).checkpoint; }
  Time pushed_at(CheckpointNumber number) const { return entry(number).pushed_at; }

  // Of those held.
  uint64_t bytes_after(CheckpointNumber number) const;

  void push(Checkpoint checkpoint, Time now);
  void restart_clock(CheckpointNumber first, Time now);  // As if it and the later ones were pushed now.
  void cut(CheckpointNumber last_kept);
  void forget_through(CheckpointNumber number);

  std::vector<Position> holes() const;
  bool lacks(const Checkpoint& checkpoint) const;  // Whether it has a hole for just that one.
  void fill_hole(const Checkpoint& intact);

  std::vector<Position> run_ends() const;
  // The last checkpoint that the other log shares with this one, if that is the base or later.
  std::optional<CheckpointNumber> match(const LogShape& other) const;

 private:
  struct Entry {
    Checkpoint checkpoint;
    uint64_t bytes_before = 0;
    Time pushed_at;
  };

  const Entry& entry(CheckpointNumber number) const;

  Position base_;
  std::deque<Entry> entries_;
  uint64_t bytes_pushed_ = 0;
};

}  // namespace keel
