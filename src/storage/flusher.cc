#include "storage/flusher.h"

#include <algorithm>

#include "storage/try.h"

namespace keel::storage {
namespace {

// A commit that arrives during a write waits for all its pages, so only a late flush makes long ones.
constexpr size_t kGentleEffort = 12;
constexpr size_t kMostEffort = 256;
constexpr double kEffortForEachShareLate = 1024;

constexpr Duration kLookAgain = 10ms;
constexpr Duration kLongestRest = 200ms;

}  // namespace

struct Flusher::Job {
  std::vector<std::shared_ptr<Images>> owners;
  Schedule schedule;
  std::function<void()> done;
  std::vector<LazyFile*> files;  // Those not yet synced.
  LazyFile::Pass pass;           // Over the last of them.
  size_t written = 0;

  double share_done() const {
    size_t left = files.size();  // A sync counts as a page.
    for (const LazyFile* file : files) left += file->dirty_pages();
    return static_cast<double>(written) / static_cast<double>(written + left);
  }

  Result<size_t> write(size_t effort) {
    while (!files.empty()) {
      auto pages = files.back()->advance(pass, effort);
      if (pass.finished) {
        files.pop_back();
        pass = {};
      }
      if (pages != size_t{0}) return pages;
    }
    return 0;
  }
};

void Flusher::flush(std::vector<std::shared_ptr<Images>> images, Schedule schedule,
                    std::function<void()> done) {
  const auto job = std::make_shared<Job>(Job{std::move(images), std::move(schedule), std::move(done)});
  for (const auto& owner : job->owners) std::ranges::copy(owner->files(), std::back_inserter(job->files));
  step(job);
}

void Flusher::step(const std::shared_ptr<Job>& job) {
  if (job->files.empty()) {
    disk_.run(
        Crew::background, [this] { return disk_.files().sync(); }, [job] { job->done(); });
    return;
  }
  const Due due = job->schedule();
  const double done = job->share_done();
  const double lateness = std::max(due.required - done, 0.0);
  if (lateness == 0 && done >= due.wanted) return disk_.after(kLookAgain, [this, job] { step(job); });
  const size_t effort =
      std::min(kGentleEffort + static_cast<size_t>(lateness * kEffortForEachShareLate), kMostEffort);
  disk_.run(
      Crew::background, [=] { return job->write(effort); },
      [=, this, began = disk_.now()](size_t written) {
        job->written += written;
        pages_written_ += written;
        if (lateness > 0) return step(job);
        disk_.after(rest_after(disk_.now() - began), [this, job] { step(job); });
      });
}

// A step that takes longer than usual shows that the disk, or this host, is busy. So the rest grows with
// the square of its time.
Duration Flusher::rest_after(Duration took) {
  took = std::max(took, Duration(1us));
  // It falls fast and rises slowly, so that it stays near what an idle disk takes.
  usual_step_ = usual_step_ == Duration{} ? took
                : took < usual_step_      ? (7 * usual_step_ + took) / 8
                                          : usual_step_ + usual_step_ / 128;
  return std::min(std::max(took, took * (took / usual_step_)), kLongestRest);
}

Result<> flush_now(Images& images) {
  for (LazyFile* file : images.files()) {
    for (LazyFile::Pass pass; !pass.finished;) KEEL_TRY(file->advance(pass, SIZE_MAX));
  }
  return {};
}

}  // namespace keel::storage
