// The pages that the guest can write without a fault. Each has a twin, which holds what the last epoch
// left in it, so that a cut sends only the bytes that differ.
//
// A fault costs as much as 5 to 20 comparisons. Most pages are protected again at the first cut, but one
// that faults again soon is hot, and stays open until it has been unchanged for a while.
#pragma once

#include <vector>

#include "vm/runner/daemon_link.h"
#include "vm/runner/mapping.h"
#include "vm/runner/packer.h"

namespace keel::vm {

// Makes one of the guest's pages readable until the end of a cut, and returns its content.
using ContentAt = std::function<const char*(uint32_t)>;

class OpenPages {
 public:
  OpenPages(Mapping& mapping, uint32_t memory_pages);

  // The image's pages from `page` on are present at the guest's `places`. It stops at one that is open.
  void open(uint32_t page, PageRun places) {
    uint32_t end = places.first;
    while (end < places.end && !is_open(page)) add(page++, end++, true);
    if (end != places.first) mapping_.unprotect({places.first, end});
  }
  bool is_open(uint32_t page) const { return (is_open_[page / 64] & bit_of(page)) != 0; }
  // The image's pages are now present from `place` on, with new content that must be sent whole.
  void replace(PageRun pages, uint32_t place);
  // Unprotects again the open pages among the guest's pages `places`.
  void reopen(PageRun places);
  size_t size() const { return pages_.size(); }
  size_t opened_since_cut() const { return opened_since_cut_; }

  // Whether a write to a page that is not open would make it hot, and a note that it has just been written.
  bool written_lately(uint32_t page) const;
  void note_written(uint32_t page, uint16_t patience = 0) {
    written_[page % written_.size()] = {page, static_cast<uint32_t>(cuts_), patience};
  }

  // Returns how many pages that are not hot had to be sent whole.
  size_t send_changes(DaemonLink& link, Packer& packer, const ContentAt& content_at);
  // These two are for when the guest has not run since `send_changes`.
  void close_cold(Time now, bool had_output);
  void close_all_in(PageRun places);

 private:
  using Content = std::array<char, kPageSize>;

  struct Page {
    uint32_t number;
    uint32_t place;
    bool hot;
    bool changed = false;
    bool sent_whole = false;
    bool twin_stale = false;
    uint16_t patience = 0;  // It stays open for at least so many cuts without a change.
    uint64_t changed_in_cut = 0;
    Time changed_at;
    std::unique_ptr<Content> twin;
  };
  struct Written {
    uint32_t page;
    uint32_t cut;
    uint16_t patience;  // What it gets if closing it turns out to have been a waste.
  };

  static uint64_t bit_of(uint32_t page) { return uint64_t{1} << page % 64; }
  void add(uint32_t page, uint32_t place, bool with_twin);
  char* write_patch(char* out, Page& page, const char* content, Packer& packer);
  template <class Predicate>
  void close_if(Predicate should_close);

  Mapping& mapping_;
  std::vector<Page> pages_;
  std::span<uint64_t> is_open_;
  std::span<Written> written_;  // Indexed by page number, modulo its size.
  std::vector<uint32_t> closing_;
  size_t opened_since_cut_ = 0;
  size_t reopened_since_cut_ = 0;  // Those of them that are hot.
  uint64_t cuts_ = 0;
};

}  // namespace keel::vm
