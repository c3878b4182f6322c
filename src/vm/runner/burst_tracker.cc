#include "vm/runner/burst_tracker.h"

#include <sys/resource.h>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// Memory changes trackers in steps of 0.6 to 2.5 ms, which any request waits behind.
constexpr uint32_t kStep = 32 * MiB / kPageSize;
// A burst is this many whole pages, each within this time of the last on average.
constexpr size_t kEvidence = 512;
constexpr Duration kSlowestPage = 25us;
// Changing sides gains nothing for a guest that waits for its replicas anyway. So it must first have written
// about this many pages in a row, while it was held for under a quarter of the time.
constexpr size_t kUnheldPages = 2048;
constexpr Duration kLull = 50ms;
// Scanning cannot see that a guest has gone over to small changes, so it stops now and then to find out.
constexpr Duration kLongestScanning = 3s;
// A signal costs as much as scanning this many pages.
constexpr size_t kScannedPerSignal = 4096;

size_t page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

}  // namespace

size_t BurstTracker::count_written() const { return active() ? page_faults() - faults_at_cut_ : 0; }

size_t BurstTracker::send_changes(DaemonLink& link, Packer& packer, const ContentAt& content_at) {
  if (!active()) return 0;
  size_t cold = 0;
  scanning_->take_written([&](uint32_t page) {
    if (open_.is_open(page)) return;  // Its frame has just come back, and it is sent as an open page.
    link.send_patch([&](char* out) { return packer.write(out, Space::memory, page, content_at(page)); });
    cold += open_.written_lately(page) ? 0 : 1;
    open_.note_written(page);
  });
  return cold;
}

void BurstTracker::after_cut(Time now, Duration held, size_t whole_pages, size_t epoch_pages) {
  // The runner's own time must not count against the guest, or each step would end the burst.
  const bool fast = now - cut_ended_ - held <= kSlowestPage * static_cast<int64_t>(whole_pages);
  const bool unheld = 4 * held < now - std::exchange(cut_began_, now);
  unheld_pages_ =
      fast && unheld ? std::min(unheld_pages_ + whole_pages, 4 * kUnheldPages) : unheld_pages_ / 2;
  evidence_ = fast ? std::min(evidence_ + whole_pages, 4 * kEvidence) : evidence_ / 2;
  if (!active()) began_ = now;
  const bool pays = scanning_ != nullptr && memory_pages_ <= epoch_pages * kScannedPerSignal;
  if (pays && evidence_ >= kEvidence && now - began_ < kLongestScanning) {
    burst_until_ = now + kLull;
    if (end_ < memory_pages_ && unheld_pages_ >= kUnheldPages)
      move_end(std::min((end_ / kStep + 1) * kStep, memory_pages_));
  } else if (now >= step_back_due()) {
    step_back();
  }
  if (active()) faults_at_cut_ = page_faults();
  cut_ended_ = host_now();
}

void BurstTracker::step_back() {
  move_end(std::max((end_ - 1) / kStep * kStep, kFirstGuestPage));
  if (!active()) evidence_ = 0;
}

void BurstTracker::move_end(uint32_t end) {
  const PageRun between{std::min(end, end_), std::max(end, end_)};
  open_.close_all_in(between);
  const std::vector<PageRun> moved = pager_.attached(between);
  scanning_->move_scanned_end(end, moved);
  for (const PageRun run : moved) {
    pager_.drop_unloaded(run);
    // Last, because a scan reports a dropped page as written.
    end > end_ ? scanning_->protect_scanned(run) : mapping_.protect(run);
  }
  end_ = end;
}

}  // namespace keel::vm
