#include "kernel/services/http/number_set.h"

#include <algorithm>
#include <queue>

namespace keel::kernel {
namespace {

constexpr size_t kBatch = 1024;

}  // namespace

bool NumberSet::contains(uint64_t number) const {
  const auto run = std::ranges::lower_bound(runs_, number, {}, &Run::last);
  return batch_.contains(number) || (run != runs_.end() && run->first <= number);
}

template <class Predicate>
void NumberSet::join(Predicate fills) {
  auto kept = runs_.begin();
  for (auto run = std::next(kept); run != runs_.end(); ++run) {
    if (fills(run->first - kept->last - 1)) {
      kept->last = run->last;
    } else if (++kept != run) {
      *kept = *run;
    }
  }
  runs_.erase(std::next(kept), runs_.end());
}

void NumberSet::add(uint64_t number) {
  if (contains(number)) return;
  batch_.insert(number);
  if (batch_.size() < kBatch) return;
  const auto old_size = std::ssize(runs_);
  for (const uint64_t added : batch_) runs_.push_back({added, added});
  batch_.clear();
  std::ranges::inplace_merge(runs_, runs_.begin() + old_size, {}, &Run::first);
  join([](uint64_t gap) { return gap == 0; });
  if (runs_.size() > most_runs_) fill_narrowest(runs_.size() - most_runs_);
}

void NumberSet::fill_narrowest(size_t gaps) {
  std::priority_queue<uint64_t> narrowest;
  for (size_t i = 1; i < runs_.size(); ++i) {
    const uint64_t gap = runs_[i].first - runs_[i - 1].last - 1;
    if (narrowest.size() == gaps && gap >= narrowest.top()) continue;
    narrowest.push(gap);
    if (narrowest.size() > gaps) narrowest.pop();
  }
  const uint64_t widest = narrowest.top();
  size_t as_wide = 0;
  for (; !narrowest.empty() && narrowest.top() == widest; narrowest.pop()) ++as_wide;
  join([&](uint64_t gap) {
    if (gap != widest || as_wide == 0) return gap < widest;
    --as_wide;
    return true;
  });
}

}  // namespace keel::kernel
