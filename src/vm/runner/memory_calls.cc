#include "vm/runner/memory_calls.h"

#include <cstring>

#include "vm/kernel_interface.h"

namespace keel::vm {
namespace {

constexpr uint32_t kReadWrite = kMapped | PROT_READ | PROT_WRITE;
constexpr PageRun kFirst2GiB{0, page_of(2 * GiB)};
constexpr uint64_t kLinuxsAddresses = (uint64_t{1} << 47) - kPageSize;
constexpr uint32_t kRoomToMove = 16;  // Regions, so that the table is not full after a frame has moved.
constexpr uint64_t kProtSem = 8;      // Linux accepts and ignores it.

bool aligned(uint64_t address) { return address % kPageSize == 0; }

int64_t start_of(PageRun run) { return static_cast<int64_t>(address_of(run.first)); }

}  // namespace

// Calls `use` with each part of `run` that has a place in the image: all of it, unless it is sparse.
template <class Use>
void MemoryCalls::for_each_in_image(PageRun run, Use use) {
  if (run.first < space_.sparse().first) return use(run);
  while (!run.empty()) {
    const auto loan = space_.loans().lower_bound(space_.frame_around(run.first).first);
    if (loan == space_.loans().end() || loan->first >= run.end) return;
    const PageRun part = space_.frame_around(loan->first).within(run);
    run.first = part.end;
    use(part);
  }
}

void MemoryCalls::zero(PageRun run) {
  PageRun& zeroed = guest_.state.call.zeroed;
  if (zeroed.empty()) zeroed = {run.first, run.first};
  if (zeroed.contains(run.first)) run.first = std::min(zeroed.end, run.end);
  for_each_in_image(run, [&](PageRun part) {
    if (part.empty() || space_.untouched().contains(part)) return;
    const bool whole_frame = space_.sparse().contains(part) && part.count() == space_.frame_size();
    if (whole_frame && memory_.free_frame(part.first)) return scheduler_.yield();
    const Memory::Unlocked unlocked(memory_, part);
    for (uint32_t page = part.first; page < part.end; ++page) {
      if (space_.untouched().contains(page)) {
        page = space_.untouched().end - 1;
        continue;
      }
      scheduler_.yield();
      if (!memory_.holds_zeros(page))
        std::memset(memory_.writable(address_of(page), kPageSize), 0, kPageSize);
      zeroed.end = page + 1;
    }
  });
  zeroed.end = std::max(zeroed.end, run.end);
}

// The target holds zeros.
void MemoryCalls::copy(PageRun from, uint32_t to) {
  const Memory::Unlocked source(memory_, from);
  const Memory::Unlocked target(memory_, {to, to + from.count()});
  uint64_t& copied = guest_.state.call.copied;
  for_each_in_image(from.within({from.first + static_cast<uint32_t>(copied), from.end}), [&](PageRun part) {
    for (uint32_t page = part.first; page < part.end; ++page) {
      copied = page - from.first;
      scheduler_.yield();
      if (memory_.holds_zeros(page)) continue;
      std::array<char, kPageSize> content;
      memory_.readable(address_of(page), kPageSize).copy(content.data(), kPageSize);
      std::memcpy(memory_.writable(address_of(to + (page - from.first)), kPageSize), content.data(),
                  kPageSize);
    }
  });
}

void MemoryCalls::map(PageRun run, uint32_t kind) {
  // Most mappings are to be read and written, and then the host's protection changes only once.
  const Memory::Unlocked unlocked(memory_, run.within(space_.direct()));
  zero(run);
  memory_.set(run, kind);
}

bool MemoryCalls::unmap(PageRun run) {
  if (run.empty()) return true;
  const Region around = space_.region_at(run.first);
  const bool splits = around.pages.first < run.first && run.end < around.pages.end;
  if (splits && (around.kind & kMapped) != 0 && space_.full()) return false;
  space_.for_each(run, [this](Region region) {
    if ((region.kind & kMapped) != 0) memory_.set(region.pages, kUnmapped);
  });
  // Direct pages are zeroed when they are next handed out, but frames must be freed to be of use.
  guest_.state.being_freed = run.within(space_.sparse());
  return true;
}

void MemoryCalls::free_frames() {
  PageRun& run = guest_.state.being_freed;
  for_each_in_image(run, [this](PageRun part) {
    if (space_.all_free(space_.frame_around(part.first))) memory_.free_frame(part.first);
    scheduler_.yield();
  });
  run = {};
}

// The kernel's heap is sparse, and the guest ends if it touches a page for which no frame is free. So the
// program is refused before it takes the last frames, and the kernel before it outgrows them.
bool MemoryCalls::affordable(PageRun run) const {
  const uint32_t reserve = guest_.reserved_frames();
  if (kKernelPages.contains(run)) return space_.has_frames(run.count() / space_.frame_size() + reserve / 4);
  const bool takes_nothing = space_.sparse().contains(run) || space_.leading(run, kMapped) == run;
  return takes_nothing || space_.has_frames(reserve, run);
}

bool MemoryCalls::may_replace(PageRun run) const {
  bool withheld = false;
  space_.for_each(run, [&](Region region) { withheld |= region.kind == kWithheld; });
  return !withheld && run.within(kKernelPages).empty() &&
         (space_.direct().contains(run) || space_.sparse().contains(run));
}

// Moves the lowest lent frame among these direct pages to the highest free one, unless that is below `floor`
// or no higher. Each move is whole at a cut, so a call that is made again goes on from there.
bool MemoryCalls::raise_frame(PageRun among, uint32_t floor) {
  scheduler_.yield();
  std::optional<uint32_t> lowest;
  space_.for_each(among, [&](Region region) {
    const uint32_t page = region.pages.first;
    if (!lowest && region.kind == kWithheld && space_.place_of(page) != page) lowest = page;
  });
  if (!lowest || !space_.has_room(kRoomToMove) || !space_.has_frames(guest_.reserved_frames() + 1) ||
      !space_.has_frames(1, {0, std::max(*lowest, floor)}))
    return false;
  const PageRun pages = space_.frame_around(space_.place_of(*lowest));
  std::string content;
  {
    const Memory::Unlocked unlocked(memory_, pages);
    content = memory_.readable(address_of(pages.first), pages.bytes());
  }
  memory_.free_frame(pages.first);
  const Memory::Unlocked unlocked(memory_, pages);
  content.copy(memory_.writable(address_of(pages.first), pages.bytes()), pages.bytes());
  return true;
}

// Frames lie wherever there was room when they were lent, and may cut the free memory into pieces.
std::optional<PageRun> MemoryCalls::find_place(uint32_t count, bool sparse) {
  if (sparse) return space_.find_free({space_.sparse().first, kEndOfReservations}, count);
  const bool could_fit = count + guest_.reserved_frames() * space_.frame_size() <= space_.free_pages();
  for (;;) {
    const auto place = space_.find_free(space_.direct(), count);
    if (place || !could_fit || !raise_frame(space_.direct(), 0)) return place;
  }
}

int64_t MemoryCalls::brk(uint64_t end, uint64_t heap_start, uint64_t& heap_end) {
  const uint32_t limit = kKernelPages.contains(page_of(heap_start)) ? kKernelPages.end : kEndOfReservations;
  if (end >= heap_start && end <= address_of(limit)) {
    const PageRun more{pages_for(heap_end), pages_for(end)};
    if (more.empty()) {
      if (unmap({more.end, more.first})) heap_end = end;
    } else if (space_.all_free(more) && !space_.full() && affordable(more)) {
      map(more, kReadWrite);
      heap_end = end;
    }
  }
  return static_cast<int64_t>(heap_end);
}

// Programs that find out how much they can reserve try again and again, so only the first gets a note.
int64_t MemoryCalls::refuse_vast(uint64_t size) {
  if (size < kLinuxsAddresses && !std::exchange(refused_vast_, true))
    guest_.note("refused a mapping of %lu GiB: a guest can reserve under 4 TiB in all", size / GiB);
  return -ENOMEM;
}

int64_t MemoryCalls::mmap(uint64_t address, uint64_t size, uint64_t protection, uint64_t flags) {
  const uint64_t type = flags & MAP_TYPE;
  const bool fixed = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0;
  if (size == 0 || (type != MAP_PRIVATE && type != MAP_SHARED) || (fixed && !aligned(address)))
    return -EINVAL;
  if (size > address_of(kEndOfReservations - space_.sparse().first)) return refuse_vast(size);
  if (!in_address_space(fixed ? address : 0, size) || space_.full() || (flags & MAP_HUGETLB) != 0) {
    return -ENOMEM;
  }
  const uint32_t kind = kMapped | (protection & kAnyAccess) | (type == MAP_SHARED ? kShared : 0);
  const uint32_t count = pages_for(size);
  const PageRun asked =
      in_address_space(address, size) ? PageRun{page_of(address), page_of(address) + count} : PageRun{};
  // Memory that is asked for outright is set aside at once, so that the guest learns when there is no more.
  // A program with no heap has no libc. Go is one, and maps tables of which it will use a page or two.
  // A kernel that has the heaps says so by the flag.
  const bool reservation =
      (kind & kAnyAccess) == 0 || (flags & (MAP_NORESERVE | MAP_STACK)) != 0 ||
      (guest_.state.has_processes == 0 && guest_.state.heap_end == guest_.state.heap_start);
  std::optional<PageRun> run;
  if (fixed) {
    while (!may_replace(asked)) {
      if (!space_.direct().contains(asked) || !raise_frame(asked, asked.end)) return -ENOMEM;
    }
    if ((flags & MAP_FIXED_NOREPLACE) != 0 && !space_.all_free(asked)) return -EEXIST;
    run = asked;
  } else if (space_.all_free(asked) && asked.end <= kEndOfReservations) {
    run = asked;
  } else if ((flags & MAP_32BIT) != 0) {
    run = space_.find_free(space_.direct().within(kFirst2GiB), count);
  } else {
    run = find_place(count, reservation);
  }
  if (!run || !affordable(*run)) return -ENOMEM;
  map(*run, kind);
  return start_of(*run);
}

int64_t MemoryCalls::munmap(uint64_t address, uint64_t size) {
  if (!aligned(address) || size == 0 || address > kLinuxsAddresses || size > kLinuxsAddresses - address)
    return -EINVAL;
  const uint64_t end = std::min(address + size, address_of(kEndOfPages));
  if (address >= end) return 0;
  // To a program the kernel's pages are a gap. The kernel gives its own back by brk.
  const PageRun run = pages_of(address, end - address);
  if (!unmap(run.within({0, kKernelPages.first})) || !unmap(run.within({kKernelPages.end, kEndOfPages})))
    return -ENOMEM;
  guest_.state.being_freed = run.within(space_.sparse());
  return 0;
}

int64_t MemoryCalls::check_mapped(uint64_t address, uint64_t size) const {
  const PageRun run = pages_of(address, size);
  return size == 0 || (in_address_space(address, size) && space_.leading(run, kMapped) == run) ? 0 : -ENOMEM;
}

// Like Linux, this changes the pages before a hole and then fails.
int64_t MemoryCalls::mprotect(uint64_t address, uint64_t size, uint64_t protection) {
  if (!aligned(address)) return -EINVAL;
  if (size == 0) return 0;
  if ((protection & ~(kAnyAccess | kProtSem | kBriefly)) != 0) return -EINVAL;
  if (!in_address_space(address, size)) return -ENOMEM;
  const PageRun run = space_.leading(pages_of(address, size), kMapped);
  const bool whole_regions = space_.region_at(run.first).pages.first == run.first &&
                             space_.region_at(run.end - 1).pages.end == run.end;
  const bool fits = (protection & kBriefly) != 0 ? space_.has_room(2) : !space_.full();
  if (!fits && !whole_regions) return -ENOMEM;
  // This is how a thread's heap grows, and how its stack is made.
  const bool commits = (protection & PROT_WRITE) != 0 && space_.region_at(run.first).kind == kMapped &&
                       !space_.image_page(run.end - 1) && !kKernelPages.contains(run);
  if (commits && !run.empty() && !space_.has_frames(guest_.reserved_frames())) return -ENOMEM;
  space_.for_each(run, [&](Region region) {
    memory_.set(region.pages, (protection & kBriefly) != 0
                                  ? (region.kind & ~kAnyAccess) | (protection & kAnyAccess)
                                  : with_protection(region.kind, protection));
  });
  return check_mapped(address, size);
}

int64_t MemoryCalls::mremap(uint64_t address, uint64_t size, uint64_t new_size, uint64_t flags,
                            uint64_t target) {
  const bool fixed = (flags & MREMAP_FIXED) != 0;
  const bool may_move = (flags & MREMAP_MAYMOVE) != 0;
  if (!aligned(address) || size == 0 || new_size == 0 || (flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED)) != 0 ||
      (fixed && (!may_move || !aligned(target) || !in_address_space(target, new_size)))) {
    return -EINVAL;
  }
  if (!in_address_space(address, size)) return -EFAULT;
  if (!in_address_space(0, new_size) || space_.full()) return -ENOMEM;
  const PageRun old = pages_of(address, size);
  if (fixed && !pages_of(target, new_size).within(old).empty()) return -EINVAL;
  const uint32_t count = pages_for(new_size);
  const PageRun kept{old.first, old.first + std::min(count, old.count())};
  const Region region = space_.region_at(old.first);
  if ((region.kind & kMapped) == 0) return -EFAULT;
  if (!fixed && count <= old.count()) {
    unmap({kept.end, old.end});
    return start_of(old);
  }
  if (!region.pages.contains(kept)) return -EFAULT;
  if (count > old.count() && (region.kind & kFromFile) != 0) {  // Nothing says which file it is a copy of.
    guest_.note("refused mremap that grows a mapping of a file");
    return -ENOMEM;
  }

  if (fixed) {
    const PageRun to = pages_of(target, new_size);
    return may_replace(to) && affordable(to) ? move(old, to, region.kind) : -ENOMEM;
  }
  if (const PageRun more{old.end, old.first + count};
      !more.empty() && space_.all_free(more) && may_replace(more) && affordable(more)) {
    map(more, region.kind);
    return start_of(old);
  }
  const auto to = may_move ? find_place(count, space_.sparse().contains(old)) : std::nullopt;
  return to && affordable(*to) ? move(old, *to, region.kind) : -ENOMEM;
}

// How many frames the target has yet to borrow. A call that is made again after a cut has some of them.
uint32_t MemoryCalls::frames_to_copy(PageRun from, uint32_t to) {
  uint32_t count = 0;
  uint32_t page = to;
  for_each_in_image(from, [&](PageRun part) {
    page = std::max(page, to + (part.first - from.first));
    for (; page < to + (part.end - from.first); page = space_.frame_around(page).end)
      count += space_.image_page(page) ? 0 : 1;
  });
  return count;
}

int64_t MemoryCalls::move(PageRun from, PageRun to, uint32_t kind) {
  const PageRun kept = from.within({from.first, from.first + to.count()});
  const uint32_t frames = frames_to_copy(kept, to.first);
  if (frames > 0 && !space_.has_frames(frames + guest_.reserved_frames())) {
    guest_.note("refused mremap of a mapping whose copy does not fit in the memory");
    return -ENOMEM;
  }
  zero(to);
  copy(kept, to.first);
  memory_.set(to, kind);
  unmap(from);
  return start_of(to);
}

// Allocators give memory back in pieces that are smaller than a frame. A mapped file's page must keep its
// frame, by which the kernel knows that it has had stores.
void MemoryCalls::free_if_blank(uint32_t page) {
  if (!space_.sparse().contains(page) || !space_.image_page(page)) return;
  const PageRun frame = space_.frame_around(page);
  bool is_blank = true;
  space_.for_each(frame, [&](Region region) {
    is_blank &= (region.kind & kFromFile) == 0;
    if (!is_blank || region.kind == kUnmapped) return;
    std::optional<Memory::Unlocked> unlocked;  // It costs two system calls.
    if ((region.kind & (PROT_READ | kAbsent)) != PROT_READ) unlocked.emplace(memory_, region.pages);
    for (uint32_t each = region.pages.first; is_blank && each < region.pages.end; ++each)
      is_blank = memory_.holds_zeros(each);
  });
  if (is_blank) memory_.free_frame(page);
}

int64_t MemoryCalls::discard(PageRun run, bool shared) {
  int64_t result = 0;
  space_.for_each(run, [&](Region region) {
    if (result != 0 || (region.kind & kMapped) == 0) return;
    if (shared && (region.kind & kShared) == 0) {
      result = -EINVAL;
    } else if (shared && (region.kind & PROT_WRITE) == 0) {
      result = -EACCES;
    } else if ((region.kind & kFromFile) != 0) {
      // Linux would read the file again, which gives the same unless the guest has written these pages.
      if ((region.kind & (PROT_WRITE | kWasWritable)) == 0) return;
      guest_.note("refused madvise(MADV_DONTNEED) on a copy of a file that is or was writable");
      result = -EINVAL;
    } else if (shared || (region.kind & kShared) == 0) {
      zero(region.pages);
      for (const uint32_t page : {region.pages.first, region.pages.end - 1}) free_if_blank(page);
    }
  });
  return result;
}

int64_t MemoryCalls::madvise(uint64_t address, uint64_t size, uint64_t advice) {
  // The rest is only advice, or concerns fork, swap or core files.
  const bool known = advice <= MADV_DONTNEED || (advice >= MADV_FREE && advice <= MADV_POPULATE_WRITE);
  if (!aligned(address) || !known || address + size < address) return -EINVAL;
  // Linux takes such pages once it needs them, and then nobody here would know which they were. Direct pages
  // would give nothing back, and only the kernel knows whose bytes a page has once there are processes.
  if (advice == MADV_FREE && address >= address_of(space_.sparse().first) && guest_.state.has_processes == 0)
    advice = MADV_DONTNEED;
  if ((advice == MADV_DONTNEED || advice == MADV_REMOVE) && in_address_space(address, size)) {
    if (const int64_t error = discard(pages_of(address, size), advice == MADV_REMOVE)) return error;
  }
  return check_mapped(address, size);
}

}  // namespace keel::vm
