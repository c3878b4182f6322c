#include "storage/flusher.h"

#include "storage/try.h"

namespace keel::storage {
namespace {

// A commit that arrives during a write waits for this many pages.
constexpr size_t kPagesPerWrite = 32;

}  // namespace

struct Flusher::Job {
  std::vector<std::shared_ptr<Images>> owners;
  std::function<Pace()> pace;
  std::function<void()> done;
  std::vector<LazyFile*> files;  // Those not yet synced.

  Result<size_t> write(size_t writes) {
    size_t pages = 0;
    while (writes > 0 && !files.empty()) {
      const auto progress = files.back()->flush_step(kPagesPerWrite);
      KEEL_TRY(progress);
      if (progress->synced) files.pop_back();
      if (progress->pages > 0) --writes;
      pages += progress->pages;
    }
    return pages;
  }
};

void Flusher::flush(std::vector<std::shared_ptr<Images>> images, std::function<Pace()> pace,
                    std::function<void()> done) {
  const auto job = std::make_shared<Job>(Job{std::move(images), std::move(pace), std::move(done)});
  for (const auto& owner : job->owners) std::ranges::copy(owner->files(), std::back_inserter(job->files));
  step(job);
}

void Flusher::step(const std::shared_ptr<Job>& job) {
  if (job->files.empty()) {
    disk_.run(
        Crew::background, [this] { return disk_.files().sync(); }, [job] { job->done(); });
    return;
  }
  const Pace pace = job->pace();
  disk_.run(
      Crew::background, [job, pace] { return job->write(pace.writes); },
      [this, job, pace](size_t pages) {
        pages_written_ += pages;
        if (pace.pause == Duration{}) return step(job);
        disk_.after(pace.pause, [this, job] { step(job); });
      });
}

Result<> flush_now(Images& images) {
  // With no limit on its pages, the first step syncs.
  for (LazyFile* file : images.files()) KEEL_TRY(file->flush_step(SIZE_MAX));
  return {};
}

}  // namespace keel::storage
