#include "storage/flusher.h"

#include <algorithm>

#include "storage/try.h"

namespace keel::storage {
namespace {

// A commit that arrives during a write waits for all its pages, so only a late flush makes long ones.
constexpr size_t kGentlePages = 8;
constexpr size_t kMostPages = 256;
constexpr double kPagesForEachShareLate = 1024;
constexpr size_t kWritesWhenLate = 4;

constexpr Duration kShortestPause = 1ms;
constexpr size_t kFewestSteps = 1000;  // For reckoning the pause: a flush with fewer ends early.

}  // namespace

struct Flusher::Job {
  std::vector<std::shared_ptr<Images>> owners;
  Duration spread;
  Due due;
  std::function<void()> done;
  std::vector<LazyFile*> files;  // Those not yet synced.
  size_t written = 0;

  size_t pages_left() const {
    size_t pages = files.size();  // A sync counts as one.
    for (const LazyFile* file : files) pages += file->dirty_pages();
    return pages;
  }

  Result<size_t> write(size_t writes, size_t pages_in_each) {
    size_t pages = 0;
    while (writes > 0 && !files.empty()) {
      const auto progress = files.back()->flush_step(pages_in_each);
      KEEL_TRY(progress);
      if (progress->synced) files.pop_back();
      if (progress->pages > 0) --writes;
      pages += progress->pages;
    }
    return pages;
  }
};

void Flusher::flush(std::vector<std::shared_ptr<Images>> images, Duration spread, Due due,
                    std::function<void()> done) {
  const auto job = std::make_shared<Job>(Job{std::move(images), spread, std::move(due), std::move(done)});
  for (const auto& owner : job->owners) std::ranges::copy(owner->files(), std::back_inserter(job->files));
  step(job);
}

void Flusher::step(const std::shared_ptr<Job>& job) {
  if (job->files.empty()) {
    disk_.run(
        Crew::background, [this] { return disk_.files().sync(); }, [job] { job->done(); });
    return;
  }
  const size_t total = job->written + job->pages_left();
  const double lateness = job->due() - static_cast<double>(job->written) / static_cast<double>(total);
  const bool late = lateness > 0;
  const size_t pages =
      late ? std::min(kGentlePages + static_cast<size_t>(lateness * kPagesForEachShareLate), kMostPages)
           : kGentlePages;
  const Duration pause =
      std::max<Duration>(job->spread / std::max(total / kGentlePages, kFewestSteps), kShortestPause);
  disk_.run(
      Crew::background, [=] { return job->write(late ? kWritesWhenLate : 1, pages); },
      [=, this](size_t written) {
        job->written += written;
        pages_written_ += written;
        if (late) return step(job);
        disk_.after(pause, [this, job] { step(job); });
      });
}

Result<> flush_now(Images& images) {
  // With no limit on its pages, the first step syncs.
  for (LazyFile* file : images.files()) KEEL_TRY(file->flush_step(SIZE_MAX));
  return {};
}

}  // namespace keel::storage
