#include "vm/runner/free_pages.h"

#include <span>
#include <vector>

namespace keel::vm {
namespace {

std::span<const PageRun> runs_of(const FreePages& free) { return {free.runs.data(), free.count}; }

// What is left of `whole` below and above `cut`. Either may be empty.
std::array<PageRun, 2> remainders(PageRun whole, PageRun cut) {
  return {PageRun{whole.first, std::clamp(cut.first, whole.first, whole.end)},
          PageRun{std::clamp(cut.end, whole.first, whole.end), whole.end}};
}

}  // namespace

uint32_t longest_free_run(const FreePages& free) {
  uint32_t longest = 0;
  for (const PageRun run : runs_of(free)) longest = std::max(longest, run.count());
  return longest;
}

bool all_free(const FreePages& free, PageRun run) {
  return std::ranges::any_of(runs_of(free),
                             [=](PageRun other) { return other.first <= run.first && run.end <= other.end; });
}

std::optional<PageRun> find_free(const FreePages& free, uint32_t count) {
  for (uint32_t i = free.count; i-- > 0;) {
    if (free.runs[i].count() >= count) return PageRun{free.runs[i].end - count, free.runs[i].end};
  }
  return std::nullopt;
}

bool mark(FreePages& free, PageRun run, bool as_free) {
  std::vector<PageRun> runs;
  const auto append = [&](PageRun next) {
    if (next.count() == 0) return;
    if (!runs.empty() && runs.back().end == next.first) {
      runs.back().end = next.end;
    } else {
      runs.push_back(next);
    }
  };
  for (const PageRun old : runs_of(free)) append(remainders(old, run)[0]);
  if (as_free) append(run);
  for (const PageRun old : runs_of(free)) append(remainders(old, run)[1]);
  if (runs.size() > FreePages::kMaxRuns) return false;

  std::ranges::copy(runs, free.runs.begin());
  free.count = runs.size();
  if (!as_free) free.untouched = std::ranges::max(remainders(free.untouched, run), {}, &PageRun::count);
  return true;
}

}  // namespace keel::vm
