#include "kernel/services/processes/memory_calls.h"

#include "kernel/services/files/shared_mappings.h"
#include "kernel/services/processes/process_memory.h"

namespace keel::kernel {
namespace {

using vm::address_of;
using vm::kAbsent;
using vm::kFromFile;
using vm::kShared;
using vm::kUnmapped;
using vm::PageRun;
using vm::Region;

constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr uint64_t kEndOfLinuxsAddresses = (uint64_t{1} << 47) - kPageSize;

// Empty for arguments that the runner will refuse.
PageRun run_of(uint64_t address, size_t size) {
  return address % kPageSize == 0 && vm::in_address_space(address, size) ? vm::pages_of(address, size)
                                                                         : PageRun{};
}

Region own_at(uint32_t page) { return current_memory().region_at(page); }
Region others_at(uint32_t page) { return current_memory().others_at(page); }

uint32_t kinds_in(PageRun run, Region (*region_at)(uint32_t)) {
  uint32_t kinds = kUnmapped;
  for_each_region(run, region_at, [&](Region region) { kinds |= region.kind; });
  return kinds;
}

bool is_contested(PageRun run) { return kinds_in(run, others_at) != kUnmapped; }

// Gives `live` the address and size of each part that no other process maps, and `contested` the process's
// own regions and gaps in the rest. It stops at the first error.
template <class Live, class Contested>
int64_t in_parts(uint64_t address, size_t size, Live live, Contested contested) {
  if (!is_contested(run_of(address, size))) return live(address, size);
  int64_t result = 0;
  for_each_region(run_of(address, size), others_at, [&](Region others) {
    if (others.kind != kUnmapped) {
      for_each_region(others.pages, own_at,
                      [&](Region own) { result = result < 0 ? result : contested(own); });
    } else if (result >= 0) {
      result = live(address_of(others.pages.first), others.pages.bytes());
    }
  });
  return result;
}

// For after the runner has been asked to replace or unmap pages. A call that fails may have unmapped some.
int64_t note_replaced(PageRun run, int64_t result) {
  if (result >= 0 || kinds_in(run, live_region_at) == kUnmapped) current_memory().forget(run);
  current_memory().note_live(run);
  return result;
}

int64_t replace_record(PageRun run, uint32_t kind) {
  current_memory().prepare_to_forget(run);
  current_memory().forget(run);
  current_memory().set(run, kind);
  return 0;
}

int64_t discard_live(PageRun run) {
  return forward(SYS_madvise, address_of(run.first), run.bytes(), MADV_DONTNEED);
}

// For pages that another process maps too. Those that only this one holds are zeroed where they are, which
// takes no region.
int64_t replace_contested(PageRun run, uint32_t kind) {
  ProcessMemory& memory = current_memory();
  memory.prepare_to_let_go(run);
  if (kind == kUnmapped) return replace_record(run, kind);
  if ((kind & kFromFile) != 0) return replace_record(run, kind | kAbsent);
  int64_t result = 0;
  for_each_region(run, std::bind_front(&ProcessMemory::sole_hold_at, &memory), [&](Region sole) {
    const bool in_place = sole.kind != kUnmapped;
    replace_record(sole.pages, in_place ? kind : kind | kAbsent);
    if (in_place) result = std::min(result, discard_live(sole.pages));
  });
  return result;
}

bool splits_too_much(PageRun run) { return !current_memory().may_split_at(run); }

int64_t sys_munmap(uint64_t address, size_t size) {
  // Linux has more addresses, and so unmaps the part that a guest has too.
  if (vm::in_address_space(address, kPageSize) && size <= kEndOfLinuxsAddresses - address)
    size = std::min(size, address_of(vm::kEndOfPages) - address);
  if (splits_too_much(run_of(address, size))) return -ENOMEM;
  const auto live = [](uint64_t start, size_t bytes) {
    current_memory().prepare_to_forget(run_of(start, bytes));
    return note_replaced(run_of(start, bytes), unmap_live(start, bytes));
  };
  return in_parts(address, size, live, [](Region own) { return replace_contested(own.pages, kUnmapped); });
}

int64_t map_uncontested(uint64_t address, size_t size, int protection, int flags, DiskFile* file,
                        uint64_t offset) {
  const PageRun replaced = (flags & MAP_FIXED) != 0 ? run_of(address, size) : PageRun{};
  current_memory().prepare_to_forget(replaced);
  try {
    const int64_t start = map_live(address, size, protection, flags, file, offset);
    return note_replaced(start < 0 ? replaced : run_of(start, size), start);
  } catch (...) {
    note_replaced(replaced, -ENOMEM);
    throw;
  }
}

// Maps zeros, or with kFromFile pages that are absent.
int64_t map_unfilled(uint64_t address, size_t size, uint32_t kind, int flags) {
  const bool is_file = (kind & kFromFile) != 0;
  const auto protection = static_cast<int>(is_file ? kReadWrite : kind & vm::kAnyAccess);
  const int64_t start = map_uncontested(address, size, protection, flags | MAP_ANONYMOUS, nullptr, 0);
  if (start < 0 || !is_file) return start;
  if (call_runner(vm::KernelCall::set_kind, start, size, kind | kAbsent) < 0) {
    sys_munmap(start, size);
    return -ENOMEM;
  }
  current_memory().note_live(run_of(start, size));
  return start;
}

// Maps all of the run's pages that no process has, or else none. Only those can lack memory.
int64_t map_gaps(PageRun run, uint32_t kind, int flags) {
  std::vector<PageRun> gaps;
  for_each_region(run, live_region_at, [&](Region region) {
    if ((region.kind & vm::kMapped) == 0) gaps.push_back(region.pages);
  });
  for (size_t done = 0; done < gaps.size(); ++done) {
    const int64_t result = map_unfilled(address_of(gaps[done].first), gaps[done].bytes(), kind, flags);
    if (result >= 0) continue;
    for (const PageRun gap : std::span(gaps).first(done)) sys_munmap(address_of(gap.first), gap.bytes());
    return result;
  }
  return 0;
}

int64_t map_contested(uint64_t address, size_t size, uint32_t kind, int flags) {
  const PageRun run = run_of(address, size);
  if ((flags & MAP_FIXED_NOREPLACE) != 0 && kinds_in(run, own_at) != kUnmapped) return -EEXIST;
  if ((flags & MAP_TYPE) != MAP_PRIVATE || (kinds_in(run, others_at) & kShared) != 0)
    return refuse("a fixed mapping at another process's addresses, where either is shared", ENOMEM);
  if (splits_too_much(run)) return -ENOMEM;
  if (const int64_t error = map_gaps(run, kind, flags)) return error;
  flags = (flags & ~MAP_FIXED_NOREPLACE) | MAP_FIXED;
  const int64_t result = in_parts(
      address, size, [&](uint64_t start, size_t bytes) { return map_unfilled(start, bytes, kind, flags); },
      [&](Region own) { return replace_contested(own.pages, kind); });
  return result < 0 ? result : static_cast<int64_t>(address);
}

int64_t sys_mmap(uint64_t address, size_t size, int protection, int flags, int descriptor, uint64_t offset) {
  if (offset % kPageSize != 0) return -EINVAL;
  if ((flags & MAP_FIXED) != 0 ? splits_too_much(run_of(address, size)) : !current_memory().may_add_region())
    return -ENOMEM;
  if ((flags & MAP_ANONYMOUS) != 0) return map_pages(address, size, protection, flags, nullptr, offset);
  auto& file = file_at<DiskFile>(descriptor, ENODEV);
  const bool writes = (flags & MAP_SHARED) != 0 && (protection & PROT_WRITE) != 0;
  if (!file.can_read() || (writes && !file.can_write())) return -EACCES;
  if (!S_ISREG(file.status().st_mode)) return -ENODEV;
  ProcessMemory::Sources mapped{{{}, file.inode, offset, find_file(descriptor)}};
  int64_t result = 0;
  try {
    result = map_pages(address, size, protection, flags, &file, offset);
    if (result >= 0) current_memory().keep_open(std::move(mapped), run_of(result, size));
  } catch (const Failure& failure) {
    result = -failure.error;
  }
  // Linux would page such a file in and out, so the program's author does not expect this error.
  if (result == -ENOMEM && size > keel_memory_size())
    return refuse("a mapping of a file that is larger than the VM's memory", ENOMEM);
  return result;
}

// A page has one address, so processes that write to the same part of a file must use the same mapping.
std::optional<uint64_t> join_shared_file(const DiskFile& file, uint64_t offset, size_t size, int protection) {
  const auto address = find_shared_file(file.inode, offset, size, protection);
  if (!address || size == 0 || kinds_in(run_of(*address, size), own_at) != kUnmapped) return std::nullopt;
  current_memory().set(run_of(*address, size), vm::kMapped | kShared | kFromFile | protection);
  return address;
}

int64_t sys_mprotect(uint64_t address, size_t size, int protection) {
  if (splits_too_much(run_of(address, size))) return -ENOMEM;
  const auto live = [&](uint64_t start, size_t bytes) {
    const int64_t result = protect_live(start, bytes, protection);
    current_memory().note_live(run_of(start, bytes));
    return result;
  };
  return in_parts(address, size, live, [&](Region own) -> int64_t {
    if ((protection & ~vm::kAnyAccess) != 0) return -EINVAL;
    if (own.kind == kUnmapped) return -ENOMEM;
    const uint32_t kind = vm::with_protection(own.kind, protection);
    if (kind != own.kind && (kind & kShared) != 0 && (kind & kFromFile) != 0)
      return refuse("mprotect of a file's mapping that processes share", EACCES);
    current_memory().set(own.pages, kind);
    return 0;
  });
}

int64_t discard(Region own) {
  // The runner refuses a copy of a file that may have been written, but does not know which are shared.
  if ((own.kind & kFromFile) != 0) {
    uint32_t shared = 0;
    for_each_shared_file(own.pages, [&](PageRun part) { shared += part.count(); });
    return shared == own.pages.count() ? 0 : discard_live(own.pages);
  }
  return in_parts(
      address_of(own.pages.first), own.pages.bytes(),
      [&](uint64_t start, size_t bytes) {
        current_memory().forget(run_of(start, bytes));
        return discard_live(run_of(start, bytes));
      },
      [](Region part) { return replace_contested(part.pages, part.kind & ~kAbsent); });
}

int64_t sys_madvise(uint64_t address, size_t size, int advice) {
  // Generators of random numbers rely on it to notice a fork, and use other means if it fails.
  if (advice == MADV_WIPEONFORK) return refuse("madvise(MADV_WIPEONFORK)", EINVAL);
  const bool gives_back = advice == MADV_DONTNEED || (advice == MADV_FREE && address >= keel_memory_size());
  if (!gives_back) return forward(SYS_madvise, address, size, advice);
  const PageRun run = run_of(address, size);
  int64_t result = run.empty() ? forward(SYS_madvise, address, size, advice) : 0;
  bool has_gap = false;
  for_each_region(run, own_at, [&](Region own) {
    has_gap |= (own.kind & vm::kMapped) == 0;
    if (result >= 0 && (own.kind & (vm::kMapped | kShared)) == vm::kMapped) result = discard(own);
  });
  return result >= 0 && has_gap ? -ENOMEM : result;
}

int64_t remap_contested(uint64_t address, size_t size, size_t new_size, int flags) {
  if (new_size == 0 || !vm::in_address_space(0, new_size)) return new_size == 0 ? -EINVAL : -ENOMEM;
  const PageRun old = run_of(address, size);
  const size_t kept = address_of(vm::pages_for(new_size));
  if ((flags & MREMAP_FIXED) == 0 && kept <= old.bytes()) {
    const int64_t result = kept < old.bytes() ? sys_munmap(address + kept, old.bytes() - kept) : 0;
    return result < 0 ? result : static_cast<int64_t>(address);
  }
  if (flags == 0) return -ENOMEM;
  if (flags != MREMAP_MAYMOVE || (kinds_in(old, own_at) & ~kAbsent) != (vm::kMapped | kReadWrite))
    return refuse("mremap at another process's addresses, except as realloc uses it", ENOMEM);
  const std::string_view bytes = readable(address, old.bytes());
  const int64_t start = map_pages(0, new_size, kReadWrite, kZeros);
  if (start < 0) return start;
  if (call_runner(vm::KernelCall::is_backed, start) == 0 &&
      call_runner(vm::KernelCall::can_back, bytes.size()) == 0) {
    sys_munmap(start, new_size);
    return -ENOMEM;
  }
  for (size_t at = 0; at < bytes.size(); at += kPageSize) {
    // Even to read an untouched page would take memory for it.
    if (call_runner(vm::KernelCall::is_backed, address + at) != 0)
      bytes.copy(writable(start + at, kPageSize).data(), kPageSize, at);
  }
  sys_munmap(address, size);
  return start;
}

int64_t sys_mremap(uint64_t address, size_t size, size_t new_size, int flags, uint64_t target) {
  ProcessMemory& memory = current_memory();
  const PageRun old = run_of(address, size);
  const PageRun replaced = (flags & MREMAP_FIXED) != 0 ? run_of(target, new_size) : PageRun{};
  if (is_contested(old) || is_contested(replaced)) return remap_contested(address, size, new_size, flags);
  if (!memory.may_add_region()) return -ENOMEM;
  memory.bring_in(address_of(old.first), old.bytes(), PROT_READ);
  for (const PageRun run : {old, replaced}) memory.prepare_to_forget(run);
  ProcessMemory::Sources mapped = memory.open_at(old.first);
  const int64_t start = remap_live(address, size, new_size, flags, target);
  if (start < 0) return start;
  note_replaced(old, start);
  note_replaced(run_of(start, new_size), start);
  memory.keep_open(std::move(mapped), run_of(start, new_size));
  return start;
}

int64_t sys_msync(uint64_t address, size_t size, int flags) {
  const int64_t result = forward(SYS_msync, address, size, flags);
  if (result == 0) touch_mapped(address, size);
  return result;
}

int64_t sys_brk(uint64_t end) {
  vm::Heap& heap = current_memory().heap;
  if (end >= heap.start && end <= address_of(vm::kEndOfReservations)) {
    const uint64_t before = address_of(vm::pages_for(heap.end));
    const uint64_t after = address_of(vm::pages_for(end));
    int64_t result = 0;
    if (after > before) result = map_pages(before, after - before, kReadWrite, kZeros | MAP_FIXED_NOREPLACE);
    if (after < before) result = sys_munmap(after, before - after);
    if (result >= 0) heap.end = end;
  }
  return static_cast<int64_t>(heap.end);
}

const FileCalls kCalls{
    {SYS_mmap, handler<sys_mmap>},         {SYS_munmap, handler<sys_munmap>},
    {SYS_mprotect, handler<sys_mprotect>}, {SYS_madvise, handler<sys_madvise>},
    {SYS_mremap, handler<sys_mremap>},     {SYS_brk, handler<sys_brk>},
    {SYS_msync, handler<sys_msync>},
};

}  // namespace

int64_t map_pages(uint64_t address, size_t size, int protection, int flags, DiskFile* file, uint64_t offset) {
  ProcessMemory& memory = current_memory();
  // The runner's own rule for a program that has no heap.
  if (ProcessMemory::keeps_heaps && memory.heap.end == memory.heap.start) flags |= MAP_NORESERVE;
  const bool fixed = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0;
  const bool shared = (flags & MAP_SHARED) != 0;
  if (file != nullptr && shared && (protection & PROT_WRITE) != 0 && !fixed) {
    if (const auto joined = join_shared_file(*file, offset, size, protection))
      return static_cast<int64_t>(*joined);
  }
  const bool contested = fixed && is_contested(run_of(address, size));
  // A file with a stamp is open for writing nowhere, so it cannot change before ProcessMemory::stop_using.
  const bool lazy = file != nullptr && volume().stamp(file->inode);
  if (lazy) start_paging();
  if (!contested && !lazy) return map_uncontested(address, size, protection, flags, file, offset);

  ProcessMemory::Sources source;
  if (file != nullptr) source.push_back({{}, file->inode, offset});
  const uint32_t kind = vm::kMapped | (protection & vm::kAnyAccess) | (file != nullptr ? kFromFile : 0) |
                        (shared ? kShared : 0);
  if (shared) flags = (flags & ~MAP_TYPE) | MAP_SHARED;  // MAP_SHARED_VALIDATE is only for files.
  const int64_t start = (contested ? map_contested : map_unfilled)(address, size, kind, flags);
  if (start < 0 || file == nullptr) return start;
  const PageRun run = source.front().pages = run_of(start, size);
  memory.add(std::move(source));
  try {
    if (shared) add_shared_file(*file, start, size, offset, protection);
  } catch (const std::bad_alloc&) {
    sys_munmap(start, size);
    throw;
  }
  if (!lazy) {
    memory.bring_in(start, size, PROT_READ);
    memory.forget(run);
  }
  return start;
}

}  // namespace keel::kernel
