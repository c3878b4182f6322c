// A guest's page table: which pages are mapped and how, and which frames its sparse pages have borrowed.
// It is only bookkeeping, for the loader and the runner. layout.h has the format.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "vm/layout.h"

namespace keel::vm {

class AddressSpace {
 public:
  using ReadPages = std::function<void(PageRun, char*)>;
  // Gets an image page's number and content, and the offset and size of the part that has changed.
  using WritePage = std::function<void(uint32_t, const char*, size_t, size_t)>;

  // `state` is kept up to date from now on. Call `create` or `open` before anything else.
  AddressSpace(PageTable& state, uint32_t memory_pages);

  // Where a new VM's table goes. It has room for a region on each page, up to Linux's limit.
  static PageRun place_for_table(uint32_t memory_pages);
  // Makes an empty table, which replaces whatever the image holds in `place`.
  void create(PageRun place);
  bool fits_in_image() const;  // Whether `open` can trust the state, as far as the size of the table goes.
  void open(const ReadPages& read);
  void write_changes(const WritePage& write);

  PageRun direct() const { return {kFirstGuestPage, memory_pages_}; }
  PageRun sparse() const { return {frames_ * frame_pages_, kEndOfPages}; }
  PageRun untouched() const { return state_.untouched; }

  // The region that holds `page`, or else the gap between regions that does.
  Region region_at(uint32_t page) const;
  // Calls `use` with each region and gap in `run`, cut to fit it. `use` may change the table.
  template <class Use>
  void for_each(PageRun run, Use use) const {
    while (!run.empty()) {
      Region region = region_at(run.first);
      region.pages = region.pages.within(run);
      run.first = region.pages.end;
      use(region);
    }
  }
  // The part of `run` before its first page whose kind has none of the bits in `any_of`, or one in `none_of`.
  PageRun leading(PageRun run, uint32_t any_of, uint32_t none_of = 0) const;
  bool all_free(PageRun run) const;
  uint32_t longest_free_run() const;  // Of direct pages.
  uint32_t free_pages() const { return direct().count() - used_pages_; }
  // Whether so many frames could be lent, even if `without` were taken.
  bool has_frames(uint32_t count, PageRun without = {}) const;
  // The highest free place in `range`, which leaves the heap the most room to grow.
  std::optional<PageRun> find_free(PageRun range, uint32_t count, uint32_t alignment = 1) const;

  size_t regions() const { return index_.size(); }
  // Whether changes that add regions must be refused. A system call that starts before then cannot overflow.
  bool full() const;
  bool has_room(uint32_t more_regions) const;
  void set(PageRun run, uint32_t kind);

  uint32_t frame_size() const { return frame_pages_; }
  // The frame-sized, aligned run around a page.
  PageRun frame_around(uint32_t page) const;
  // Each borrower's first sparse page, and the first direct page of its frame.
  const std::map<uint32_t, uint32_t>& loans() const { return loans_; }
  // Where a page is in the image. Nothing if it is sparse and has no frame.
  std::optional<uint32_t> image_page(uint32_t page) const;
  // The reverse.
  uint32_t place_of(uint32_t image_page) const;
  // Finds a frame for the sparse pages around `page`. Nothing if memory has run out.
  std::optional<PageRun> lend(uint32_t page);
  // Frees the frame of the sparse pages around `page`, and returns it.
  PageRun take_back(uint32_t page);

 private:
  struct Entry {
    Region region;
    uint32_t slot;
  };
  using Index = std::map<uint32_t, Entry>;  // By the region's end, so that upper_bound finds a page.

  size_t offset_of(uint32_t slot) const { return frames_ * sizeof(uint32_t) + slot * sizeof(Region); }
  std::optional<PageRun> frame_for_full_table() const;
  void add(Region region);
  void remove(Index::iterator entry);
  template <class T>
  void store(size_t offset, const T& value);
  template <class T>
  T fetch(size_t offset) const;
  void grow_table(size_t size);

  PageTable& state_;
  uint32_t memory_pages_;
  uint32_t frame_pages_;
  uint32_t frames_;
  std::vector<char> table_;                                // As many of its pages as have been in use.
  std::map<uint32_t, std::pair<size_t, size_t>> changed_;  // For a page of the table, a range of its bytes.
  Index index_;
  uint32_t used_pages_ = 0;  // Of the direct ones.
  std::map<uint32_t, uint32_t> loans_;
  // Each system call names a few buffers, and usually the same ones. Both are indexed by a page's frame.
  mutable std::array<Region, 31> regions_found_;
  mutable std::array<std::pair<uint32_t, uint32_t>, 31> loans_found_;
};

}  // namespace keel::vm
