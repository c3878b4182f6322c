#include "vm/address_space.h"

#include <cstring>
#include <utility>

namespace keel::vm {
namespace {

constexpr uint32_t kSpareRegions = 8;
constexpr uint32_t kSpareForCalls = 5;  // Frames may take the rest.

// What is left of `whole` below and above `cut`. Either may be empty.
std::array<PageRun, 2> remainders(PageRun whole, PageRun cut) {
  return {whole.within({0, cut.first}), whole.within({cut.end, UINT32_MAX})};
}

}  // namespace

AddressSpace::AddressSpace(PageTable& state, uint32_t memory_pages)
    : state_(state),
      memory_pages_(memory_pages),
      frame_pages_(frame_pages(memory_pages)),
      frames_((memory_pages + frame_pages_ - 1) / frame_pages_) {}

PageRun AddressSpace::place_for_table(uint32_t memory_pages) {
  const uint32_t frames = memory_pages / frame_pages(memory_pages) + 1;
  const uint32_t pages = pages_for(frames * sizeof(uint32_t) + most_regions(memory_pages) * sizeof(Region));
  return pages <= kPagesBeforeGuest.count() ? kPagesBeforeGuest : PageRun{memory_pages - pages, memory_pages};
}

void AddressSpace::create(PageRun place) {
  state_ = {.place = place};
  grow_table(place.bytes());
  for (uint32_t page = 0; page < place.count(); ++page) changed_[page] = {0, kPageSize};
  set(place.within(direct()), kWithheld);
}

bool AddressSpace::fits_in_image() const {
  const PageRun place = state_.place;
  return !place.empty() && place.end <= memory_pages_ && offset_of(state_.regions) <= place.bytes();
}

void AddressSpace::open(const ReadPages& read) {
  grow_table(offset_of(state_.regions));
  read({state_.place.first, state_.place.first + pages_for(table_.size())}, table_.data());
  for (uint32_t frame = 0; frame < frames_; ++frame) {
    if (const auto borrower = fetch<uint32_t>(frame * sizeof frame)) loans_[borrower] = frame * frame_pages_;
  }
  for (uint32_t slot = 0; slot < state_.regions; ++slot) {
    const auto region = fetch<Region>(offset_of(slot));
    index_[region.pages.end] = {region, slot};
    used_pages_ += region.pages.within(direct()).count();
  }
}

void AddressSpace::write_changes(const WritePage& write) {
  for (const auto& [page, range] : std::exchange(changed_, {})) {
    write(state_.place.first + page, &table_[address_of(page)], range.first, range.second - range.first);
  }
}

void AddressSpace::grow_table(size_t size) {
  if (size > table_.size()) table_.resize(address_of(pages_for(size)));
}

template <class T>
T AddressSpace::fetch(size_t offset) const {
  T value;
  std::memcpy(&value, &table_[offset], sizeof value);
  return value;
}

template <class T>
void AddressSpace::store(size_t offset, const T& value) {
  const size_t end = offset + sizeof value;
  grow_table(end);
  std::memcpy(&table_[offset], &value, sizeof value);
  for (uint32_t page = page_of(offset); page < pages_for(end); ++page) {
    auto& [from, to] = changed_.try_emplace(page, kPageSize, 0).first->second;
    from = std::min(from, std::max(offset, address_of(page)) - address_of(page));
    to = std::max(to, std::min(end - address_of(page), kPageSize));
  }
}

Region AddressSpace::region_at(uint32_t page) const {
  Region& found = regions_found_[frame_around(page).first % regions_found_.size()];
  if (found.pages.contains(page)) return found;
  const auto above = index_.upper_bound(page);
  if (above != index_.end() && above->second.region.pages.contains(page)) return found = above->second.region;
  return {{above == index_.begin() ? 0 : std::prev(above)->first,
           above == index_.end() ? UINT32_MAX : above->second.region.pages.first}};
}

PageRun AddressSpace::leading(PageRun run, uint32_t any_of, uint32_t none_of) const {
  for (uint32_t page = run.first; page < run.end;) {
    const Region region = region_at(page);
    if ((region.kind & any_of) == 0 || (region.kind & none_of) != 0) return {run.first, page};
    page = region.pages.end;
  }
  return run;
}

bool AddressSpace::all_free(PageRun run) const {
  const Region region = region_at(run.first);
  return region.kind == kUnmapped && region.pages.contains(run) &&
         (direct().contains(run) || sparse().contains(run));
}

uint32_t AddressSpace::longest_free_run() const {
  uint32_t longest = 0;
  for_each(direct(), [&](Region region) {
    if (region.kind == kUnmapped) longest = std::max(longest, region.pages.count());
  });
  return longest;
}

bool AddressSpace::has_frames(uint32_t count, PageRun without) const {
  uint32_t found = 0;
  for (uint32_t page = direct().first; page < direct().end && found < count;) {
    const Region region = region_at(page);
    page = region.pages.end;
    if (region.kind != kUnmapped) continue;
    for (const PageRun gap : remainders(region.pages.within(direct()), without)) {
      const uint32_t first = (gap.first + frame_pages_ - 1) / frame_pages_;
      found += std::max(gap.end / frame_pages_, first) - first;
    }
  }
  return found >= count;
}

std::optional<PageRun> AddressSpace::find_free(PageRun range, uint32_t count, uint32_t alignment) const {
  for (auto above = index_.lower_bound(range.end);; --above) {
    const uint32_t first = above == index_.begin() ? 0 : std::prev(above)->first;
    const uint32_t end = above == index_.end() ? range.end : above->second.region.pages.first;
    const PageRun gap = range.within({first, end});
    if (gap.count() >= count) {
      const uint32_t start = (gap.end - count) / alignment * alignment;
      if (start >= gap.first) return PageRun{start, start + count};
    }
    if (first <= range.first) return std::nullopt;
  }
}

bool AddressSpace::full() const { return !has_room(kSpareRegions); }

bool AddressSpace::has_room(uint32_t more_regions) const {
  return offset_of(state_.regions + more_regions) <= state_.place.bytes();
}

void AddressSpace::add(Region region) {
  if (region.pages.empty()) return;
  store(offset_of(state_.regions), region);
  index_[region.pages.end] = {region, state_.regions++};
  used_pages_ += region.pages.within(direct()).count();
}

// The last slot fills the hole, so that a change rewrites a few bytes however large the table is.
void AddressSpace::remove(Index::iterator entry) {
  regions_found_ = {};
  used_pages_ -= entry->second.region.pages.within(direct()).count();
  const size_t last_offset = offset_of(--state_.regions);
  const auto last = fetch<Region>(last_offset);
  store(offset_of(entry->second.slot), last);
  store(last_offset, Region{});
  index_.at(last.pages.end).slot = entry->second.slot;
  index_.erase(entry);
}

void AddressSpace::set(PageRun run, uint32_t kind) {
  if (run.empty()) return;
  if (kind != kUnmapped) {
    state_.untouched = std::ranges::max(remainders(state_.untouched, run), {}, &PageRun::count);
  }
  // Regions that overlap or touch the run either join it, or keep what is outside it.
  std::array<Region, 2> outside;
  PageRun joined = run;
  for (auto entry = index_.lower_bound(run.first);
       entry != index_.end() && entry->second.region.pages.first <= run.end;) {
    const Region old = entry->second.region;
    if (old.kind != kind && old.pages.within(run).empty()) {
      ++entry;
      continue;
    }
    remove(entry++);
    const auto rest = remainders(old.pages, run);
    for (size_t side = 0; side < rest.size(); ++side) {
      if (old.kind != kind && !rest[side].empty()) outside[side] = {rest[side], old.kind};
    }
    if (old.kind == kind) {
      joined = {std::min(joined.first, old.pages.first), std::max(joined.end, old.pages.end)};
    }
  }
  for (const Region region : outside) add(region);
  if (kind != kUnmapped) add({joined, kind});
}

PageRun AddressSpace::frame_around(uint32_t page) const {
  const uint32_t first = page & ~(frame_pages_ - 1);
  return {first, first + frame_pages_};
}

std::optional<uint32_t> AddressSpace::image_page(uint32_t page) const {
  if (page < memory_pages_) return page;
  const uint32_t borrower = frame_around(page).first;
  auto& found = loans_found_[borrower % loans_found_.size()];
  if (found.first != borrower) {
    const auto loan = loans_.find(borrower);
    if (loan == loans_.end()) return std::nullopt;
    found = *loan;
  }
  return found.second + (page - borrower);
}

uint32_t AddressSpace::place_of(uint32_t image_page) const {
  const auto borrower = fetch<uint32_t>(image_page / frame_pages_ * sizeof(uint32_t));
  return borrower != 0 ? borrower + image_page % frame_pages_ : image_page;
}

// A frame beside another adds no region. Failing that, the longest gap has room for the most neighbours.
std::optional<PageRun> AddressSpace::frame_for_full_table() const {
  std::optional<PageRun> beside;
  PageRun longest;
  for_each(direct(), [&](Region region) {
    if (region.kind == kUnmapped && region.pages.count() > longest.count()) longest = region.pages;
    if (region.kind != kWithheld) return;
    for (const uint32_t first : {region.pages.end, region.pages.first - frame_pages_}) {
      const PageRun frame = frame_around(first);
      if (frame.first == first && first < direct().end && direct().contains(frame) && all_free(frame))
        beside = frame;
    }
  });
  return beside || !has_room(kSpareForCalls + 1) ? beside : find_free(longest, frame_pages_, frame_pages_);
}

std::optional<PageRun> AddressSpace::lend(uint32_t page) {
  const auto frame = full() ? frame_for_full_table() : find_free(direct(), frame_pages_, frame_pages_);
  if (!frame) return std::nullopt;
  const uint32_t borrower = frame_around(page).first;
  set(*frame, kWithheld);
  store(frame->first / frame_pages_ * sizeof borrower, borrower);
  loans_[borrower] = frame->first;
  return frame;
}

PageRun AddressSpace::take_back(uint32_t page) {
  const PageRun frame = frame_around(loans_.extract(frame_around(page).first).mapped());
  loans_found_ = {};
  set(frame, kUnmapped);
  store(frame.first / frame_pages_ * sizeof(uint32_t), uint32_t{0});
  return frame;
}

}  // namespace keel::vm
