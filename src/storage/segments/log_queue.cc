#include "storage/segments/log_queue.h"

#include <algorithm>

namespace keel::storage::segments {

uint64_t LogQueue::Entry::fitting(uint64_t room) const {
  if (left() <= room || packed) return std::min(left(), room);
  uint64_t size = 0;
  uint64_t skip = placed_size;
  for (const Bytes& part : body) {
    std::string_view rest = part.view().substr(std::min(skip, part.size()));
    skip -= part.size() - rest.size();
    while (!rest.empty()) {
      const auto patch = take_patch(rest);
      if (!patch || patch->payload.size() > kPageSize) return room;
      const uint64_t further = size + sizeof(PatchHeader) + patch->payload.size();
      if (further > room) return size;
      size = further;
    }
  }
  return size;
}

LogQueue::Line& LogQueue::line_of(VmId vm) {
  Line& line = lines_[vm];
  line.vm = vm;
  return line;
}

void LogQueue::add(VmId vm, Entry entry) {
  Line& line = line_of(vm);
  if (line.entries.empty()) {
    line.served = std::max(line.served, clock_);  // Being idle earns nothing.
    if (std::ranges::find(waiting_, &line) == waiting_.end()) waiting_.push_back(&line);
  }
  line.removed = entry.record.has_remove();
  line.entries.push_back(std::move(entry));
}

std::vector<std::function<void()>> LogQueue::abandon(VmId vm) {
  Line& line = line_of(vm);
  line.hurried_through = 0;
  std::vector<std::function<void()>> abandoned;
  for (Entry& entry : std::exchange(line.entries, {})) {
    if (entry.record.has_remove()) {
      line.entries.push_back(std::move(entry));
    } else {
      abandoned.push_back(std::move(entry.done));
    }
  }
  return abandoned;
}

void LogQueue::measure(Line& line, uint64_t frame_size) const {
  line.size = 0;
  line.hurried_size.reset();
  const bool within_budget = line.served <= clock_ + budget_;
  for (auto entry = line.entries.begin(); entry != line.entries.end() && line.size < frame_size; ++entry) {
    line.size += entry->left();
    const stored::Record& record = entry->record;
    if (within_budget && record.has_append() && record.append().position().number() <= line.hurried_through)
      line.hurried_size = line.size;
  }
}

std::span<LogQueue::Line* const> LogQueue::in_order(uint64_t frame_size) {
  std::erase_if(waiting_, [this](const Line* line) {
    const bool empty = line->entries.empty();
    if (empty && line->removed) lines_.erase(VmId(line->vm));
    return empty;
  });
  if (waiting_.empty()) clock_ = most_served_;  // Nobody has lost by what the others took.
  for (Line* line : waiting_) {
    // Nor does a long wait for room earn more than a turn.
    line->served = std::max(line->served + frame_size, clock_) - frame_size;
    measure(*line, frame_size);
  }
  std::ranges::sort(waiting_, {}, [frame_size](const Line* line) {
    const uint64_t finish = line->served + std::min(line->hurried_size.value_or(line->size), frame_size);
    return std::tuple(!line->hurried_size, finish, line->vm);
  });
  return waiting_;
}

void LogQueue::charge(Line& line, uint64_t bytes) {
  if (!line.hurried_size && bytes > 0) clock_ = std::max(clock_, line.served);
  line.served += bytes;
  most_served_ = std::max(most_served_, line.served);
}

}  // namespace keel::storage::segments
