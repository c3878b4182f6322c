#include "vm/runner/pager.h"

#include <bit>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

void append(std::vector<PageRun>& runs, PageRun next) {
  if (next.empty()) return;
  if (!runs.empty() && runs.back().end == next.first) {
    runs.back().end = next.end;
  } else {
    runs.push_back(next);
  }
}

void drop(PageRun run) {
  if (!run.empty()) must(madvise(at(address_of(run.first)), run.bytes(), MADV_DONTNEED), "drop pages");
}

}  // namespace

Pager::Pager(const Image& image, const AddressSpace& space, Mapping& mapping)
    : image_(image),
      space_(space),
      mapping_(mapping),
      // With shared protections, each run of loaded chunks is a mapping of its own on the host.
      chunk_pages_(mapping.shares_protections() ? space.frame_size() : Image::kMaxRead),
      loaded_(space.sparse().first / chunk_pages_),
      blank_(space.sparse().first / Image::kMaxRead),
      displacements_(zeroed_array<uint32_t>(kMaxFrames)) {
  attach(space.direct());
}

void Pager::attach(PageRun places) {
  char* memory = map_at(address_of(places.first), places.bytes());
  madvise(memory, places.bytes(), MADV_NOHUGEPAGE);
  // The kernel rejoins the parts of a mapping only if it was first written as one.
  *static_cast<volatile char*>(memory) = 0;
  set_protection(places, PROT_NONE);
  mapping_.adopt(places);
  drop(places);
}

void Pager::move(PageRun frame, uint32_t place) {
  must(munmap(at(address_of(place_of(frame.first))), frame.bytes()), "move a frame");
  attach({place, place + frame.count()});
  displacements_[frame.first / frame.count()] = place - frame.first;
}

PageRun Pager::load(uint32_t page, uint32_t place, const Image::Batch& at_hand) {
  // A frame that was lent before this runner started has no page loaded yet.
  const PageRun frame = space_.frame_around(page);
  const bool moves = place_of(page) != place;
  if (moves) move(frame, space_.frame_around(place).first);

  const uint32_t first = page / chunk_pages_ * chunk_pages_;
  const PageRun chunk = space_.direct().within({first, first + chunk_pages_});
  for (uint32_t next = chunk.first; next < chunk.end; next += Image::kMaxRead) {
    load_run(chunk.within({next, next + Image::kMaxRead}), at_hand);
  }
  loaded_[page / chunk_pages_] = true;
  if (!moves && !mapping_.shares_protections()) return {};
  return space_.frame_around(place);
}

void Pager::load_zeros(PageRun frame, uint32_t place) {
  move(frame, place);
  mapping_.fill({place, place + frame.count()}, nullptr);
  std::fill_n(loaded_.begin() + frame.first / chunk_pages_, frame.count() / chunk_pages_, true);
}

void Pager::load_run(PageRun run, const Image::Batch& at_hand) {
  if (blank_[run.first / Image::kMaxRead]) {
    return mapping_.fill({place_of(run.first), place_of(run.first) + run.count()}, nullptr);
  }
  const auto found = at_hand.find(run);
  const auto [with_data, zeros_until, pages] = found ? *found : image_.ask(run);
  note_zeros({run.first + Image::kMaxRead, zeros_until});
  const uint32_t place = place_of(run.first);
  for (uint32_t i = 0; i < run.count();) {
    const uint32_t rest = with_data >> i;
    const bool data = (rest & 1) != 0;
    const uint32_t end = std::min(run.count(), i + (data ? std::countr_one(rest) : std::countr_zero(rest)));
    mapping_.fill({place + i, place + end}, data ? pages + address_of(i) : nullptr);
    i = end;
  }
}

void Pager::note_zeros(PageRun run) {
  const size_t end = std::min<size_t>(run.end / Image::kMaxRead, blank_.size());
  const size_t first = std::min<size_t>(run.first / Image::kMaxRead, end);
  std::fill_n(blank_.begin() + static_cast<ptrdiff_t>(first), end - first, true);
}

void Pager::forget(uint32_t page) {
  blank_[page / Image::kMaxRead] = false;
  if (!loaded_[page / chunk_pages_]) return;
  loaded_[page / chunk_pages_] = false;
  const uint32_t first = page / chunk_pages_ * chunk_pages_;
  const PageRun chunk = space_.direct().within({first, first + chunk_pages_});
  drop({place_of(chunk.first), place_of(chunk.first) + chunk.count()});
}

void Pager::expect_at(PageRun frame, uint32_t place) {
  if (place_of(frame.first) == place) return;
  for (uint32_t page = frame.first; page < frame.end; page += chunk_pages_) {
    if (loaded_[page / chunk_pages_]) forget(page);
  }
  // Another frame may now belong where this one is.
  if (place_of(frame.first) != frame.first) move(frame, frame.first);
}

std::vector<PageRun> Pager::attached(PageRun places) const {
  std::vector<PageRun> runs;
  const PageRun direct = places.within(space_.direct());
  for (uint32_t page = direct.first; page < direct.end; page = space_.frame_around(page).end) {
    if (place_of(page) == page) append(runs, space_.frame_around(page).within(direct));
  }
  for (auto loan = space_.loans().lower_bound(space_.frame_around(places.first).first);
       loan != space_.loans().end() && loan->first < places.end; ++loan) {
    if (place_of(loan->second) == loan->first) append(runs, space_.frame_around(loan->first).within(places));
  }
  return runs;
}

std::vector<PageRun> Pager::present(PageRun places) const {
  std::vector<PageRun> runs;
  for (uint32_t place = places.first; place < places.end;) {
    const uint32_t end = std::min(places.end, (place / chunk_pages_ + 1) * chunk_pages_);
    if (loaded_[space_.image_page(place).value_or(0) / chunk_pages_]) append(runs, {place, end});
    place = end;
  }
  return runs;
}

void Pager::drop_unloaded(PageRun run) const {
  for (const PageRun loaded : present(run)) drop({std::exchange(run.first, loaded.end), loaded.first});
  drop(run);
}

}  // namespace keel::vm
