#include "protocol/replica/log.h"

#include <algorithm>

namespace keel {

const Log::Entry& Log::entry(CheckpointNumber number) const {
  KEEL_ASSERT(number > base_.number && number <= last().number);
  return entries_[number - base_.number - 1];
}

Position Log::position(CheckpointNumber number) const {
  return number == base_.number ? base_ : at(number).position;
}

bool Log::contains(Position wanted) const {
  return wanted.number >= base_.number && wanted.number <= last().number && position(wanted.number) == wanted;
}

uint64_t Log::bytes_after(CheckpointNumber number) const {
  const CheckpointNumber first = std::max(number, base_.number) + 1;
  return first > last().number ? 0 : bytes_pushed_ - entry(first).bytes_before;
}

void Log::push(Checkpoint checkpoint, Time now) {
  KEEL_ASSERT(checkpoint.position.number == last().number + 1);
  const size_t size = checkpoint.size();
  entries_.push_back({std::move(checkpoint), bytes_pushed_, now});
  bytes_pushed_ += size;
}

void Log::restart_clock(CheckpointNumber first, Time now) {
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->checkpoint.position.number >= first;
       ++entry)
    entry->pushed_at = now;
}

void Log::cut(CheckpointNumber last_kept) {
  KEEL_ASSERT(last_kept >= base_.number);
  bytes_pushed_ -= bytes_after(last_kept);
  while (last().number > last_kept) entries_.pop_back();
}

void Log::forget_through(CheckpointNumber number) {
  while (base_.number < number && !entries_.empty()) {
    base_ = entries_.front().checkpoint.position;
    entries_.pop_front();
  }
}

std::vector<Position> Log::holes() const {
  std::vector<Position> found;
  for (const Entry& held : entries_) {
    if (held.checkpoint.is_hole()) found.push_back(held.checkpoint.position);
  }
  return found;
}

bool Log::lacks(const Checkpoint& checkpoint) const {
  if (checkpoint.position == base_ || !contains(checkpoint.position)) return false;
  const Checkpoint& own = at(checkpoint.position.number);
  return own.is_hole() && own.checksum == checkpoint.checksum;
}

void Log::fill_hole(const Checkpoint& intact) {
  KEEL_ASSERT(lacks(intact));
  auto held = entries_.begin() + static_cast<ptrdiff_t>(intact.position.number - base_.number - 1);
  held->checkpoint = intact;
  while (++held != entries_.end()) held->bytes_before += intact.size();
  bytes_pushed_ += intact.size();
}

std::vector<Position> Log::run_ends() const {
  std::vector<Position> ends{base_};
  for (const Entry& held : entries_) {
    if (held.checkpoint.position.generation != ends.back().generation) ends.emplace_back();
    ends.back() = held.checkpoint.position;
  }
  return ends;
}

// One holder cuts all of a generation's checkpoints, so two logs that both have some agree up to the end
// of the shorter run.
std::optional<CheckpointNumber> Log::match(const LogShape& other) const {
  std::optional<CheckpointNumber> shared;
  for (const Position& mine : run_ends()) {
    const auto theirs = std::ranges::find(other.run_ends, mine.generation, &Position::generation);
    if (theirs != other.run_ends.end()) shared = std::min(mine.number, theirs->number);
  }
  return shared >= base_.number ? shared : std::nullopt;
}

}  // namespace keel
