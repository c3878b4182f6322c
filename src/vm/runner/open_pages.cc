#include "vm/runner/open_pages.h"

#include <cstring>

#include "vm/runner/twin_patch.h"

namespace keel::vm {
namespace {

constexpr uint32_t kSoonInCuts = 64;
// A hot page must be unchanged for this long, and for this many cuts, to be closed. When few are open they
// get more cuts, since comparing them all costs little.
constexpr Duration kLeastIdleTime = 25ms;
constexpr uint64_t kLeastIdleCuts = 8;
constexpr uint64_t kIdleComparisons = 1024;
// If this many hot pages fault in one epoch, the faults themselves are filling epochs. A guest that is short
// of CPU would then find each page closed again on every round, so pages get as long as it takes to be hot.
constexpr size_t kThrashing = 16;
// A page can be written all the time and never change, as with counts of references and locks. So one that
// faults again just after it was closed stays open this many times longer.
constexpr uint64_t kMorePatience = 4;
constexpr uint64_t kMostPatience = 256;
constexpr uint32_t kJustClosedInCuts = 4;
// While a guest only computes, and keeps changing this many pages all over, their twins would double the
// cost of a cut and save nothing. They are then kept up only now and again, to see if that still holds.
constexpr ptrdiff_t kChurning = 256;
constexpr uint64_t kCutsPerFreshTwin = 8;
// To look for a shorter form costs as much as to send this many bytes.
constexpr size_t kSmallPatch = 512;

}  // namespace

OpenPages::OpenPages(Mapping& mapping, uint32_t memory_pages)
    : mapping_(mapping),
      is_open_(zeroed_array<uint64_t>(memory_pages / 64 + 1)),
      written_(zeroed_array<Written>(kMaxEpochPages)) {}

bool OpenPages::written_lately(uint32_t page) const {
  const Written written = written_[page % written_.size()];
  return written.page == page && static_cast<uint32_t>(cuts_) - written.cut <= kSoonInCuts;
}

void OpenPages::add(uint32_t page, uint32_t place, bool with_twin) {
  pages_.push_back({.number = page,
                    .place = place,
                    .hot = with_twin && written_lately(page),
                    .twin_stale = !with_twin,
                    .twin = std::make_unique_for_overwrite<Content>()});
  if (with_twin) {
    std::memcpy(pages_.back().twin->data(), at(address_of(place)), kPageSize);
    const Written written = written_[page % written_.size()];
    if (written.page == page && static_cast<uint32_t>(cuts_) - written.cut < kJustClosedInCuts)
      pages_.back().patience = written.patience;
  }
  is_open_[page / 64] |= bit_of(page);
  ++opened_since_cut_;
  reopened_since_cut_ += pages_.back().hot ? 1 : 0;
}

void OpenPages::replace(PageRun pages, uint32_t place) {
  std::erase_if(pages_, [pages](const Page& page) { return pages.contains(page.number); });
  for (uint32_t i = 0; i < pages.count(); ++i) add(pages.first + i, place + i, false);
  mapping_.unprotect({place, place + pages.count()});
}

void OpenPages::reopen(PageRun places) {
  for (const Page& page : pages_) {
    if (places.contains(page.place)) mapping_.unprotect({page.place, page.place + 1});
  }
}

char* OpenPages::write_patch(char* out, Page& page, const char* content, Packer& packer) {
  page.changed = page.sent_whole = true;
  if (!page.twin_stale) {
    const Page& next = *std::min(&page + 1, &pages_.back());
    const Differences differences(page.twin->data(), content, next.twin->data(), at(address_of(next.place)));
    const size_t bytes = differences.bytes();
    char* end = bytes > kSmallPatch ? write_sparse_patch(out, page.number, content, bytes - kSmallPatch / 2)
                                    : nullptr;
    if (end == nullptr) end = differences.write_patch(out, page.number);
    page.changed = bytes > 0;
    page.sent_whole = end == nullptr;
    if (end != nullptr) return end;
  } else if (char* end = write_sparse_patch(out, page.number, content, kPageSize - kSmallPatch)) {
    return end;
  }
  return packer.write(out, Space::memory, page.number, content);
}

size_t OpenPages::send_changes(DaemonLink& link, Packer& packer, const ContentAt& content_at) {
  size_t whole = 0;
  for (Page& page : pages_) {
    link.send_patch([&](char* out) { return write_patch(out, page, content_at(page.place), packer); });
    // Only direct pages can be scanned instead, and a page that was replaced took no fault.
    whole += !page.sent_whole || page.hot || page.twin_stale || page.place != page.number ? 0 : 1;
  }
  return whole;
}

template <class Predicate>
void OpenPages::close_if(Predicate should_close) {
  std::erase_if(pages_, [&](Page& page) {
    if (!should_close(page)) return false;
    is_open_[page.number / 64] &= ~bit_of(page.number);
    note_written(page.number, std::min(kMorePatience * (cuts_ - page.changed_in_cut), kMostPatience));
    closing_.push_back(page.place);
    return true;
  });
  std::ranges::sort(closing_);
  for (size_t i = 0, first = 0; i < closing_.size(); ++i) {
    const uint32_t page = closing_[i];
    if (i + 1 < closing_.size() && closing_[i + 1] == page + 1) continue;
    mapping_.protect({closing_[std::exchange(first, i + 1)], page + 1});
  }
  closing_.clear();
}

void OpenPages::close_cold(Time now, bool had_output) {
  ++cuts_;
  const uint64_t least_idle_cuts = reopened_since_cut_ >= kThrashing ? kSoonInCuts : kLeastIdleCuts;
  const uint64_t idle_cuts = std::max(least_idle_cuts, kIdleComparisons / (pages_.size() + 1));
  const bool churning = !had_output && cuts_ % kCutsPerFreshTwin != 0 &&
                        std::ranges::count_if(pages_, &Page::sent_whole) > kChurning;
  size_t kept = 0;
  for (Page& page : pages_) {
    // A page that has just faulted was written, if only with the bytes that it held.
    if (page.changed || page.changed_in_cut == 0) {
      page.changed_in_cut = cuts_;
      page.changed_at = now;
    }
    const bool idle = cuts_ - page.changed_in_cut > std::max<uint64_t>(idle_cuts, page.patience) &&
                      now - page.changed_at > kLeastIdleTime;
    page.hot = page.hot && !idle && kept++ < kMaxEpochPages;
    const bool was_stale = std::exchange(page.twin_stale, churning && page.sent_whole);
    if (page.hot && was_stale && !page.twin_stale) {
      std::memcpy(page.twin->data(), at(address_of(page.place)), kPageSize);
    }
  }
  close_if([](const Page& page) { return !page.hot; });
  opened_since_cut_ = 0;
  reopened_since_cut_ = 0;
}

void OpenPages::close_all_in(PageRun places) {
  close_if([places](const Page& page) { return places.contains(page.place); });
}

}  // namespace keel::vm
