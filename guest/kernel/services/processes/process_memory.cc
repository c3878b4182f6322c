#include "kernel/services/processes/process_memory.h"

#include "kernel/services/files/shared_mappings.h"
#include "kernel/services/processes/saved_pages.h"

namespace keel::kernel {
namespace {

using vm::address_of;
using vm::kAbsent;
using vm::KernelCall;
using vm::kMapped;
using vm::PageRun;
using vm::Region;

// Each touch looks at every memory.
constexpr size_t kMostMemories = 256;
constexpr size_t kLeastRoomForChild = 1 * MiB;
// A fault costs as much as to copy about this many pages.
constexpr uint32_t kChunk = 16;
// A child that is about to call exec touches fewer pages than this, and so does its parent meanwhile.
constexpr size_t kSplitSingly = 256;
// No mapping has this kind, so the runner joins it with no neighbour, and to change it back needs no room.
constexpr uint32_t kBeingFilled = kMapped | PROT_WRITE | PROT_EXEC | vm::kShared | vm::kFromFile;
constexpr std::array kProgramsPages{PageRun{0, vm::kKernelPages.first},
                                    PageRun{vm::kKernelPages.end, vm::kEndOfPages}};
constexpr files::Block kZeros{};

boost::intrusive::list<ProcessMemory, SizeNotKept> memories;
// The guest can be ended in the middle of a change, and its end uses the program's memory.
int changes_under_way = 0;

template <class Steps>
void change_memories(Steps steps) {
  ++changes_under_way;
  without_fail(steps);
  --changes_under_way;
}

int64_t set_live_kind(PageRun run, uint32_t kind) {
  return call_runner(KernelCall::set_kind, address_of(run.first), run.bytes(), kind);
}

files::Block& live(uint32_t page) {
  return *reinterpret_cast<files::Block*>(address_of(page));  // NOLINT(performance-no-int-to-ptr)
}

PageRun aligned_run(uint32_t page, uint32_t count) {
  return {page / count * count, (page / count + 1) * count};
}

size_t room_for_regions() {
  static const size_t kRoom = vm::most_regions(vm::page_of(keel_memory_size()));
  return kRoom;
}

bool is_only_one_left() { return &memories.front() == &memories.back(); }

bool is_backed(uint32_t page) { return call_runner(KernelCall::is_backed, address_of(page)) != 0; }

bool is_held(uint32_t kind) { return (kind & (kMapped | kAbsent)) == kMapped; }

template <class Use>
void for_each_mapped(const ProcessMemory& memory, PageRun run, Use use) {
  for_each_region(run, std::bind_front(&ProcessMemory::region_at, &memory), [&](Region region) {
    if ((region.kind & kMapped) != 0) use(region);
  });
}

void unmap_unless_permanent(PageRun run) {
  const uint32_t vdso = vm::page_of(launch().vdso);
  for (const PageRun part : {run.within({0, vdso}), run.within({vdso + 1, first_stack_pages().first})}) {
    if (!part.empty() && unmap_live(address_of(part.first), part.bytes()) < 0) throw Failure{ENOMEM};
  }
}

// After this no source goes on at both sides of the run.
void split_around(ProcessMemory::Sources& sources, PageRun run) {
  for (ProcessMemory::Source& source : sources) {
    if (source.pages.first >= run.first || source.pages.end <= run.end) continue;
    ProcessMemory::Source& rest = sources.emplace_front(source);
    rest.offset += address_of(run.end - std::exchange(rest.pages.first, run.end));
    source.pages.end = run.end;
  }
}

void cut_out(ProcessMemory::Sources& sources, PageRun run) {
  sources.remove_if([run](const ProcessMemory::Source& source) { return run.contains(source.pages); });
  for (ProcessMemory::Source& source : sources) {
    if (run.contains(source.pages.end - 1)) source.pages.end = run.first;
    if (run.contains(source.pages.first))
      source.offset += address_of(run.end - std::exchange(source.pages.first, run.end));
  }
}

}  // namespace

void start_paging() { call_runner(KernelCall::start_paging); }

PageRun first_stack_pages() {
  return {vm::kEndOfPages - vm::stack_pages(vm::page_of(keel_memory_size())), vm::kEndOfPages};
}

ProcessMemory::ProcessMemory() {
  if (!memories.empty()) {
    memories.front().keep_record();
    kinds_.emplace();
  }
  memories.push_back(*this);
}

ProcessMemory::~ProcessMemory() {
  change_memories([this] {
    for (const PageRun run : kProgramsPages) {
      for_each_mapped(*this, run, [this](Region own) {
        for_each_region(own.pages, std::bind_front(&ProcessMemory::others_at, this), [this](Region others) {
          others.kind == vm::kUnmapped ? unmap_unless_permanent(others.pages) : disturb_others(others.pages);
        });
      });
    }
  });
}

void ProcessMemory::keep_record() {
  if (kinds_) return;
  kinds_.emplace();
  for (const PageRun run : kProgramsPages) note_live(run);
}

int64_t ProcessMemory::prepare_for_child() {
  start_paging();
  if (memories.size() >= kMostMemories)
    return refuse("more than " + std::to_string(kMostMemories) + " processes", EAGAIN);
  if (call_runner(KernelCall::can_back, kLeastRoomForChild) == 0) return -ENOMEM;
  if (memories.size() == 1) call_runner(KernelCall::start_copying_on_write);
  if (!std::exchange(keeps_heaps, true)) call_runner(KernelCall::start_processes, &heap);
  return 0;
}

std::shared_ptr<Memory> ProcessMemory::fork() {
  std::shared_ptr<ProcessMemory> child;
  change_memories([&] {
    child = std::make_shared<ProcessMemory>();
    child->stack_end = stack_end;
    child->heap = heap;
    child->kinds_ = kinds_;
    child->saved_ = saved_;
    child->add(sources_);
    child->mapped_ = Sources(mapped_);
    pages_split_ = 0;
    regions_at_fork_ = child->regions_at_fork_ = kinds_.value().mapped_regions();
    show({0, vm::kEndOfPages});
    child->disturbed_ = {};
  });
  return child;
}

Region ProcessMemory::region_at(uint32_t page) const {
  return kinds_ ? kinds_->at(page) : live_region_at(page);
}

bool ProcessMemory::holds(uint32_t page) const { return is_held(region_at(page).kind); }

Region ProcessMemory::others_at(uint32_t page) const {
  Region joined{{0, UINT32_MAX}};
  for (const ProcessMemory& other : memories) {
    if (&other == this) continue;
    const Region region = other.region_at(page);
    joined = {joined.pages.within(region.pages), joined.kind | region.kind};
  }
  return joined;
}

// What the address space must show while this memory is in use.
Region ProcessMemory::shown_at(uint32_t page) const {
  Region shown = region_at(page);
  if ((shown.kind & (PROT_WRITE | vm::kShared | kAbsent)) != PROT_WRITE) return shown;
  for (const ProcessMemory& other : memories) {
    if (&other == this) continue;
    const Region region = other.region_at(page);
    shown.pages = shown.pages.within(region.pages);
    if (is_held(region.kind)) return {shown.pages, shown.kind | vm::kCopyOnWrite};
  }
  return shown;
}

// Another memory's pages in this one's small gaps would each take a region of the page table. But shared
// pages must stay as they are, since any process's call may read or write a mapped file through them.
bool ProcessMemory::may_show_over(PageRun gap) const {
  if (const uint32_t least = least_taken(); least == 1 || gap.count() > least) return false;
  bool is_private = true;
  for_each_region(gap, std::bind_front(&ProcessMemory::others_at, this),
                  [&](Region others) { is_private &= (others.kind & (kMapped | vm::kShared)) == kMapped; });
  return is_private;
}

// Each call to the runner costs a system call on the host, so neighbours go together.
void ProcessMemory::show(PageRun run) {
  Region joined;
  const auto send = [&] {
    const int64_t result = (joined.kind & kMapped) != 0 ? set_live_kind(joined.pages, joined.kind) : 0;
    if (result < 0) throw Failure{ENOMEM};
    if (result > 0) disturb_others(joined.pages);
  };
  for_each_region(run, std::bind_front(&ProcessMemory::shown_at, this), [&](Region region) {
    if (region.kind != joined.kind && (region.kind != vm::kUnmapped || !may_show_over(region.pages))) {
      send();
      joined = region;
    }
    joined.pages.end = region.pages.end;
  });
  send();
}

void ProcessMemory::disturb_others(PageRun run) const {
  for (ProcessMemory& other : memories) {
    if (&other == this) continue;
    const Region first = other.region_at(run.first);
    if (first.kind != vm::kUnmapped || !first.pages.contains(run)) other.disturbed_.set(run, kMapped);
  }
}

void ProcessMemory::enter() {
  if (disturbed_.empty() || changes_under_way > 0) return;
  change_memories([this] {
    const PageKinds disturbed = std::exchange(disturbed_, {});
    for_each_region({0, vm::kEndOfPages}, std::bind_front(&PageKinds::at, &disturbed), [this](Region region) {
      if (region.kind != vm::kUnmapped) show(region.pages);
    });
  });
  if (is_only_one_left()) take_what_others_left();
}

// The live bytes of its absent pages are nobody's now, and would take memory until each page is touched.
void ProcessMemory::take_what_others_left() {
  for (auto saved = saved_.begin(); saved != saved_.end();) {
    const uint32_t page = saved->first;
    if (is_backed(page)) bring_in(address_of(page), kPageSize, PROT_READ);
    saved = saved_.upper_bound(page);
  }
  for_each_mapped(*this, {vm::page_of(keel_memory_size()), vm::kEndOfPages}, [](Region region) {
    if ((region.kind & (kAbsent | vm::kFromFile | vm::kShared)) == kAbsent)
      forward(SYS_madvise, address_of(region.pages.first), region.pages.bytes(), MADV_DONTNEED);
  });
}

void ProcessMemory::note_live(PageRun run) {
  if (!kinds_) return;
  change_memories([&, &kinds = *kinds_] {
    for_each_region(run, live_region_at, [&](Region region) {
      if (vm::kKernelPages.contains(region.pages)) return;
      kinds.set(region.pages, (region.kind & kMapped) != 0 ? region.kind : vm::kUnmapped);
      if ((region.kind & vm::kFromFile) == 0) return;
      for_each_shared_file(region.pages, [&](PageRun part) { kinds.set(part, region.kind | vm::kShared); });
    });
  });
}

void ProcessMemory::set(PageRun run, uint32_t kind) {
  change_memories([&] {
    kinds_.value().set(run, kind);
    disturb_others(run);
    show(run);
  });
}

void ProcessMemory::prepare_to_forget(PageRun run) {
  split_around(sources_, run);
  split_around(mapped_, run);
}

void ProcessMemory::forget(PageRun run) {
  saved_.erase(saved_.lower_bound(run.first), saved_.lower_bound(run.end));
  cut_out(sources_, run);
  cut_out(mapped_, run);
}

void ProcessMemory::keep_open(Sources mapped, PageRun run) {
  for (Source& source : mapped) source.pages = run;
  mapped_.splice(mapped_.end(), mapped);
}

ProcessMemory::Sources ProcessMemory::open_at(uint32_t page) const {
  const auto found =
      std::ranges::find_if(mapped_, [page](const Source& one) { return one.pages.contains(page); });
  return found == mapped_.end() ? Sources() : Sources{*found};
}

void ProcessMemory::read_source(uint32_t page, files::Block& out) const {
  const auto source =
      std::ranges::find_if(sources_, [page](const Source& one) { return one.pages.contains(page); });
  if (source == sources_.end()) return out.fill(0);
  const uint64_t offset = source->offset + address_of(page - source->pages.first);
  const size_t count = volume().read(source->file, offset, out);
  read_mapped(source->file, offset, std::span(out).first(count));
  std::fill(out.begin() + count, out.end(), 0);
}

void ProcessMemory::stop_using(files::Inode file) {
  for (ProcessMemory& memory : memories) {
    const auto copy = [&memory](Region region) {
      if ((region.kind & kAbsent) == 0) return;
      const uint64_t address = address_of(region.pages.first);
      const bool has_place = memory.is_alone() && address < as_word(keel_memory_size());
      if (!has_place && call_runner(KernelCall::can_back, region.pages.bytes()) == 0) throw Failure{ENOMEM};
      // No memory has other bytes at a shared page, so it can be filled whichever is in use.
      if (memory.is_alone() || (region.kind & vm::kShared) != 0)
        return static_cast<void>(memory.bring_in(address, region.pages.bytes(), PROT_READ));
      for (uint32_t page = region.pages.first; page < region.pages.end; ++page) {
        if (memory.saved_.contains(page)) continue;
        const PagePointer content = save_page(kZeros);
        memory.read_source(page, *content);
        memory.saved_[page] = content;
      }
    };
    for (const Source& source : memory.sources_) {
      if (source.file == file) for_each_mapped(memory, source.pages, copy);
    }
    memory.sources_.remove_if([file](const Source& source) { return source.file == file; });
  }
}

bool ProcessMemory::bring_in(uint64_t address, size_t size, int access) {
  if (changes_under_way > 0 || !vm::in_address_space(address, size)) return false;
  bool brought = false;
  for (PageRun rest = vm::pages_of(address, size); !rest.empty();) {
    const Region shown = shown_at(rest.first);
    if ((shown.kind & kMapped) == 0) break;
    if ((shown.kind & vm::absent_for(access)) == 0) {
      rest.first = shown.pages.end;
      continue;
    }
    const PageRun worth = worth_taking(rest.first);
    const PageRun least = aligned_run(rest.first, least_taken());
    const PageRun both{std::min(worth.first, least.first), std::max(worth.end, least.end)};
    change_memories([&] { take(both.within(shown.pages)); });
    brought = true;
  }
  return brought;
}

// Scattered pages each take a region of the page table. So once they fill a quarter of that, pages come in
// aligned runs, which double so fast that all of the memory is taken before the table is full.
uint32_t ProcessMemory::least_taken() const {
  constexpr size_t kMostDoublings = 16;
  if (!kinds_) return 1;
  size_t others = 0;
  for (const ProcessMemory& other : memories) {
    if (&other != this) others = std::max(others, other.kinds_.value().regions());
  }
  const size_t room = room_for_regions();
  const size_t excess = std::max(kinds_->regions() + others, room / 4) - room / 4;
  return 1U << std::min(excess * 2 * kMostDoublings / room, kMostDoublings);
}

bool ProcessMemory::may_split_at(PageRun run) const {
  return may_add_region() ||
         (region_at(run.first).pages.first == run.first && region_at(run.end).pages.first == run.end);
}

// The last eighth of the table is for frames, the kernel, and the runs that are still to be taken.
bool ProcessMemory::may_add_region() const {
  if (is_only_one_left()) return true;
  size_t added = 0;
  for (const ProcessMemory& other : memories) {
    const size_t regions = other.kinds_.value().mapped_regions();
    if (&other != this) added = std::max(added, regions - std::min(regions, other.regions_at_fork_));
  }
  return kinds_.value().mapped_regions() + added < room_for_regions() / 8 * 7;
}

// As for a write, the aligned run around each end is taken from the others whole.
void ProcessMemory::prepare_to_let_go(PageRun run) {
  const uint32_t least = least_taken();
  for (const uint32_t end : {run.first, run.end}) {
    const Region own = region_at(end);
    if (end % least == 0 || own.pages.first == end || !is_held(own.kind) || (own.kind & vm::kShared) != 0)
      continue;
    for_each_region(aligned_run(end, least).within(own.pages),
                    std::bind_front(&ProcessMemory::sole_hold_at, this), [this](Region sole) {
                      if (sole.kind == vm::kUnmapped) change_memories([&] { take(sole.pages); });
                    });
  }
}

Region ProcessMemory::sole_hold_at(uint32_t page) const {
  const Region own = region_at(page);
  if (!is_held(own.kind)) return {own.pages};
  PageRun pages = own.pages;
  for (const ProcessMemory& other : memories) {
    if (&other == this) continue;
    const Region region = other.region_at(page);
    pages = pages.within(region.pages);
    if (is_held(region.kind)) return {pages};
  }
  return {pages, kMapped};
}

// A page with a saved copy is one that processes take from each other, so it comes alone, and never unasked.
// But what a process has left behind is taken from nobody.
PageRun ProcessMemory::worth_taking(uint32_t page) {
  const PageRun chunk = aligned_run(page, kChunk);
  PageRun unheld = chunk;
  for (const ProcessMemory& memory : memories) {
    const Region region = memory.region_at(page);
    unheld = is_held(region.kind) ? PageRun{} : unheld.within(region.pages);
  }
  if (!unheld.empty()) return unheld;
  if (saved_.contains(page) || (holds(page) && ++pages_split_ <= kSplitSingly)) return {page, page + 1};
  const auto next = saved_.upper_bound(page);
  const PageRun unsaved{next == saved_.begin() ? 0 : std::prev(next)->first + 1,
                        next == saved_.end() ? UINT32_MAX : next->first};
  return unsaved.within(chunk);
}

// The run is within one region of those shown.
void ProcessMemory::take(PageRun run) {
  const uint32_t kind = region_at(run.first).kind;
  const uint32_t present = kind & ~kAbsent;
  const uint32_t open = (kind & PROT_WRITE) != 0 ? present : kBeingFilled;
  if (set_live_kind(run, open) < 0) {  // A full page table can still change a whole region.
    run = shown_at(run.first).pages;
    if (set_live_kind(run, open) < 0) throw Failure{ENOMEM};
  }
  for (uint32_t page = run.first; page < run.end; ++page) take_page(page, kind);
  if (open != present && set_live_kind(run, present) < 0) throw Failure{ENOMEM};
  if (kinds_) kinds_->set(run, present);
  disturb_others(run);
}

void ProcessMemory::take_page(uint32_t page, uint32_t kind) {
  // Even to read an untouched page would take memory for it.
  const files::Block& content = is_backed(page) ? live(page) : kZeros;
  const auto copy = [&] { return content == kZeros ? nullptr : save_page(content); };
  if (is_held(kind)) return evict_others(page, copy());

  const auto saved = saved_.extract(page);
  files::Block original;
  if (!saved) read_source(page, original);
  const files::Block& wanted = saved ? *saved.mapped() : original;
  const bool differs = content != wanted;
  const auto is_holder = [&](const ProcessMemory& other) { return &other != this && other.holds(page); };
  if ((differs || (kind & PROT_WRITE) != 0) && std::ranges::any_of(memories, is_holder)) {
    // A checkpoint then has only the bytes in which the two differ, or none if they have changed places
    // again.
    if (saved && saved.mapped().use_count() == 1) {
      if (differs) live(page) = std::exchange(*saved.mapped(), content);
      return evict_others(page, saved.mapped());
    }
    evict_others(page, copy());
  }
  if (differs) live(page) = wanted;
}

// A null copy is one of zeros.
void ProcessMemory::evict_others(uint32_t page, const PagePointer& copy) const {
  for (ProcessMemory& other : memories) {
    if (&other == this || !other.holds(page)) continue;
    const uint32_t kind = other.region_at(page).kind;
    if (copy || (kind & vm::kFromFile) != 0) other.saved_[page] = copy ? copy : save_page(kZeros);
    other.kinds_.value().set({page, page + 1}, kind | kAbsent);
  }
}

}  // namespace keel::kernel
