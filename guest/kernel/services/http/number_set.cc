#include "kernel/services/http/number_set.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>
#include <vector>

namespace keel::kernel {
namespace {

constexpr size_t kBatch = 1024;
constexpr size_t kMostRunsInPeriod = 32;
constexpr size_t kRunsThatShowPeriod = 64;  // Too many to repeat by chance.
// A counter with no gaps takes a run in every lane, so the stride must leave room for this many of those.
constexpr size_t kRunsForEachLane = 64;
constexpr size_t kLargestLeaf = 256;
constexpr size_t kLeafGrowth = 16;

}  // namespace

void NumberSet::Run::take_in(const Run& next) {
  unsure = unsure || next.unsure || gap_to(next) > 0;
  more = next.last() - first;
}

NumberSet::Has NumberSet::has(uint64_t number) const {
  if (batch_.contains(number)) return Has::yes;
  const uint64_t place = lanes_.place_of(number);
  const auto run = std::ranges::lower_bound(runs_, place, {}, &Run::last);
  if (std::ranges::binary_search(std::prev(leaves_.upper_bound(number))->second, number)) return Has::yes;
  if (run != runs_.end() && run->first <= place) return run->unsure ? Has::unsure : Has::yes;
  return scattered_ >= most_scattered_ && number <= highest_ ? Has::unsure : Has::no;
}

template <class Predicate>
void NumberSet::join(Predicate fills) {
  auto kept = runs_.begin();
  for (auto run = std::next(kept); run != runs_.end(); ++run) {
    if (fills(*kept, *run)) {
      kept->take_in(*run);
    } else if (++kept != run) {
      *kept = *run;
    }
  }
  runs_.erase(std::next(kept), runs_.end());
}

void NumberSet::add(uint64_t number, bool may_grow) {
  if (has(number) != Has::no) return;
  batch_.insert(number);
  highest_ = std::max(highest_, number);
  if (batch_.size() < kBatch) return;
  if (!may_grow) return keep_batch_in_runs(std::min(std::max(runs_.size(), 4 * kBatch), most_runs_));
  if (runs_.size() + kBatch <= most_runs_ || scattered_ >= most_scattered_ || !batch_is_scattered())
    return keep_batch_in_runs(most_runs_);
  for (; !batch_.empty(); batch_.erase(batch_.begin())) keep_scattered(*batch_.begin());
}

// Counters in ranges of their own fall into few gaps, and those that share a range take few different steps.
bool NumberSet::batch_is_scattered() const {
  std::set<ptrdiff_t> gaps;
  std::set<uint64_t> steps;
  uint64_t before = 0;
  for (const uint64_t number : batch_) {
    gaps.insert(std::ranges::lower_bound(runs_, lanes_.place_of(number), {}, &Run::last) - runs_.begin());
    steps.insert(number - std::exchange(before, number));
  }
  return std::min(gaps.size(), steps.size()) > kBatch / 4;
}

void NumberSet::keep_scattered(uint64_t number) {
  if (keeps_elsewhere(number)) return;
  std::vector<uint64_t>& leaf = std::prev(leaves_.upper_bound(number))->second;
  if (std::ranges::binary_search(leaf, number)) return;  // A try that found no memory got this far.
  if (leaf.size() == leaf.capacity()) leaf.reserve(leaf.size() + kLeafGrowth);
  leaf.insert(std::ranges::lower_bound(leaf, number), number);
  ++scattered_;
  if (leaf.size() < kLargestLeaf) return;
  const auto middle = leaf.begin() + std::ssize(leaf) / 2;
  std::vector<uint64_t> lower(leaf.begin(), middle);
  leaves_.try_emplace(*middle, middle, leaf.end());
  leaf = std::move(lower);
}

void NumberSet::keep_batch_in_runs(size_t most_runs) {
  const auto old_size = std::ssize(runs_);
  runs_.resize(runs_.size() + batch_.size());
  std::ranges::transform(batch_, runs_.begin() + old_size,
                         [this](uint64_t added) { return Run{lanes_.place_of(added)}; });
  batch_.clear();
  std::ranges::sort(runs_.begin() + old_size, runs_.end(), {}, &Run::first);
  std::ranges::inplace_merge(runs_, runs_.begin() + old_size, {}, &Run::first);
  join([](const Run& run, const Run& next) { return run.gap_to(next) == 0; });
  while (runs_.size() > most_runs) {
    if (!lengthen_stride()) fill_narrowest(runs_.size() - most_runs);
  }
}

uint64_t NumberSet::common_period() const {
  const uint64_t longest = most_runs_ / kRunsForEachLane / lanes_.stride;
  uint64_t common = 1;
  for (size_t from = 0, to = kRunsThatShowPeriod; to + kMostRunsInPeriod <= runs_.size();
       from = to, to += kRunsThatShowPeriod) {
    for (size_t later = 1; later <= kMostRunsInPeriod; ++later) {
      const uint64_t period = runs_[from + later].first - runs_[from].first;
      if (period > longest) break;
      size_t i = from;
      while (i < to && runs_[i + later].first - runs_[i].first == period) ++i;
      if (i < to) continue;
      if (std::lcm(common, period) <= longest) common = std::lcm(common, period);
      break;
    }
  }
  return common;
}

bool NumberSet::lengthen_stride() {
  const uint64_t period = common_period();
  if (period == 1) return false;
  const Lanes lanes{lanes_.stride * period};
  std::deque<Run> runs;
  std::vector<Run*> latest(lanes.stride);  // In each lane.
  for (const Run& old : runs_) {
    for (uint64_t skipped = 0; skipped < period && skipped <= old.more; ++skipped) {
      const uint64_t number = lanes_.number_at(old.first + skipped);
      const Run part{lanes.place_of(number), (old.more - skipped) / period, old.unsure};
      Run*& before = latest[number % lanes.stride];
      if (before != nullptr && before->gap_to(part) == 0) {
        before->take_in(part);
      } else {
        before = &runs.emplace_back(part);
      }
    }
    if (runs.size() >= runs_.size()) return false;
  }
  std::ranges::sort(runs, {}, &Run::first);
  runs_ = std::move(runs);
  lanes_ = lanes;
  return true;
}

std::vector<uint64_t> NumberSet::spared_places(size_t most) const {
  std::vector<uint64_t> places;
  for (const uint64_t number : expected()) {
    for (uint64_t lane = 0; lane < lanes_.stride && places.size() < most; ++lane)
      places.push_back(lanes_.place_of(number + lane));
  }
  std::ranges::sort(places);
  return places;
}

void NumberSet::fill_narrowest(size_t gaps) {
  const std::vector<uint64_t> spared = spared_places((runs_.size() - gaps) / 2);
  const auto width = [&](const Run& run, const Run& next) {
    const auto place = std::ranges::upper_bound(spared, run.last());
    return place != spared.end() && *place < next.first ? UINT64_MAX : run.gap_to(next);
  };
  std::priority_queue<uint64_t> narrowest;
  for (size_t i = 1; i < runs_.size(); ++i) {
    const uint64_t gap = width(runs_[i - 1], runs_[i]);
    if (narrowest.size() == gaps && gap >= narrowest.top()) continue;
    narrowest.push(gap);
    if (narrowest.size() > gaps) narrowest.pop();
  }
  const uint64_t widest = narrowest.top();
  size_t as_wide = 0;
  for (; !narrowest.empty() && narrowest.top() == widest; narrowest.pop()) ++as_wide;
  join([&](const Run& run, const Run& next) {
    const uint64_t gap = width(run, next);
    if (gap != widest || as_wide == 0) return gap < widest;
    --as_wide;
    return true;
  });
}

}  // namespace keel::kernel
