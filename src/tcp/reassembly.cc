#include "tcp/reassembly.h"

#include <utility>

namespace keel::tcp {

Reassembly::Runs::const_iterator Reassembly::run_with(Position position) const {
  auto run = runs_.upper_bound(position);
  return run != runs_.begin() && position < end_of(*--run) ? run : runs_.end();
}

bool Reassembly::holds(Position begin, Position end) const {
  const auto run = run_with(begin);
  return run != runs_.end() && end <= end_of(*run);
}

// The run that has this position or ends there, or else a new one. It gives `end()` if memory has run out.
Reassembly::Runs::iterator Reassembly::run_reaching(Position position) {
  const auto after = runs_.upper_bound(position);
  if (after != runs_.begin() && position <= end_of(*std::prev(after))) return std::prev(after);
  try {
    return runs_.try_emplace(after, position, commons_);
  } catch (const std::bad_alloc&) {
    return runs_.end();
  }
}

bool Reassembly::insert(Position begin, std::string_view bytes) {
  const auto run = run_reaching(begin);
  if (run == runs_.end()) return false;
  Buffer& buffer = run->second;
  const Position end = begin + bytes.size();
  while (end_of(*run) < end) {
    const auto next = std::next(run);
    const Position gap_end = next == runs_.end() ? end : std::min(end, next->first);
    footprint_ -= buffer.footprint();
    buffer.append(bytes.substr(end_of(*run) - begin, gap_end - end_of(*run)));
    footprint_ += buffer.footprint();
    if (end_of(*run) < gap_end) break;
    if (next != runs_.end() && next->first == gap_end) {
      buffer.splice(next->second);
      runs_.erase(next);
    }
  }
  if (buffer.size() == 0) {
    runs_.erase(run);
    return false;
  }
  note_latest(run->first);
  return end_of(*run) >= end;
}

void Reassembly::note_latest(Position position) {
  const auto place = std::find(latest_.begin(), latest_.end() - 1, position);
  std::move_backward(latest_.begin(), place, place + 1);
  latest_.front() = position;
}

void Reassembly::erase(Runs::iterator run) {
  footprint_ -= run->second.footprint();
  runs_.erase(run);
}

std::string_view Reassembly::advance_to(Position next) {
  while (!runs_.empty() && end_of(*runs_.begin()) <= next) erase(runs_.begin());
  if (runs_.empty() || runs_.begin()->first > next) return {};
  auto node = runs_.extract(runs_.begin());
  footprint_ -= node.mapped().footprint();
  node.mapped().drop(next - std::exchange(node.key(), next));
  footprint_ += node.mapped().footprint();
  return runs_.insert(runs_.begin(), std::move(node))->second.front();
}

void Reassembly::clear() {
  runs_.clear();
  footprint_ = 0;
}

void Reassembly::report(SackBlocks& out, size_t most) const {
  const auto given = std::ssize(out);
  const auto add = [&](const Runs::value_type& run) {
    const SackBlock block{on_wire(run.first), on_wire(end_of(run))};
    if (out.size() < most && std::find(out.begin() + given, out.end(), block) == out.end())
      out.push_back(block);
  };
  for (const Position position : latest_) {
    if (const auto run = run_with(position); run != runs_.end()) add(*run);
  }
  for (auto run = runs_.begin(); run != runs_.end() && out.size() < most; ++run) add(*run);
}

}  // namespace keel::tcp
