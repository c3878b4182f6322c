#include "vm/runner/preloader.h"

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// A pass over less takes a moment, and a host's many small VMs are better off without the RAM.
constexpr uint32_t kLeastPages = pages_for(64 * MiB);
// When many VMs come at once, their first answers need all of the host's processors.
constexpr Duration kStartAfter = 1s;
constexpr Duration kShortestPause = 250us;
constexpr Duration kLongestPause = 50ms;

}  // namespace

void Preloader::start(Time now) {
  if (space_.direct().count() - space_.free_pages() < kLeastPages || channel().control.setup.trial) return;
  for (PageBatch& batch : channel().desk.batches) batches_.push_back({.given = &batch});
  due_ = now + kStartAfter;
}

Image::Batch* Preloader::find(PageBatch::State state) {
  const auto found = std::ranges::find_if(
      batches_, [state](const Image::Batch& batch) { return batch.given->state == state; });
  return found != batches_.end() ? &*found : nullptr;
}

void Preloader::step(const Load& load) {
  const Time began = host_now();
  // Only a page that the guest touches may end the runner.
  while (const Image::Batch* failed = find(PageBatch::kUnreadable)) failed->given->state = PageBatch::kUnused;
  const Image::Batch* ready = find(PageBatch::kRead);
  if (ready != nullptr) take(*ready, load);
  order_next();
  const auto unused = [](const Image::Batch& batch) { return batch.given->state == PageBatch::kUnused; };
  if (next_ >= space_.direct().end && std::ranges::all_of(batches_, unused)) return end();
  // The guest keeps at least half of its time.
  const Time now = host_now();
  pause_ = std::clamp(ready != nullptr ? now - began : pause_ * 3 / 2, kShortestPause, kLongestPause);
  due_ = now + pause_;
}

void Preloader::take(const Image::Batch& batch, const Load& load) {
  const PageRun pages = space_.direct().within({batch.first, batch.first + PageBatch::kPages});
  for (uint32_t page = pages.first; page < pages.end; page += Image::kMaxRead) {
    if (batch.given->with_data[(page - batch.first) / Image::kMaxRead] != 0 && pager_.lacks(page))
      load(page, batch);
  }
  next_ = std::max(next_, batch.given->zeros_until / Image::kMaxRead * Image::kMaxRead);
  batch.given->state = PageBatch::kUnused;
}

void Preloader::order_next() {
  while (next_ < space_.direct().end && !pager_.lacks(next_)) next_ += Image::kMaxRead;
  Image::Batch* batch = find(PageBatch::kUnused);
  if (next_ >= space_.direct().end || batch == nullptr) return;
  // So that no frame lies in two batches, unless it is larger than one.
  batch->first = next_ / PageBatch::kPages * PageBatch::kPages;
  if (Image::order(*batch)) next_ = batch->first + PageBatch::kPages;
}

void Preloader::end() {
  for (const Image::Batch& batch : std::exchange(batches_, {}))
    madvise(batch.given, sizeof(PageBatch), MADV_REMOVE);
  due_ = Time::max();
}

}  // namespace keel::vm
