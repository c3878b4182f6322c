#include "kernel/services/files/shared_mappings.h"

#include <bit>
#include <list>

#include "kernel/mappings.h"
#include "kernel/process.h"

namespace keel::kernel {
namespace {

struct Mapping {
  Held inode;
  uint64_t address;
  uint64_t size;
  uint64_t offset;
  int protection;
  bool may_write;
  std::vector<uint32_t> blocks;  // While it is writable: the block of each page that the file reaches.

  bool is_writable() const { return (protection & PROT_WRITE) != 0; }
  bool meets(uint64_t start, size_t bytes) const { return address < start + bytes && start < address + size; }
};

std::list<Mapping> mappings;

uint64_t whole_pages(size_t size) { return (size + kPageSize - 1) / kPageSize * kPageSize; }

// A page that is not backed has had no store, so the file has its bytes.
bool is_backed(uint64_t address) { return call_runner(vm::KernelCall::is_backed, address) != 0; }

void check_memory_for(size_t bytes) {
  if (bytes > 0 && call_runner(vm::KernelCall::can_back, bytes) == 0) throw Failure{ENOMEM};
}

// Visits each page's part of these bytes, with how far into them it starts.
template <class Visit>
void each_page(uint64_t address, size_t size, Visit visit) {
  for (size_t done = 0, count = 0; done < size; done += count) {
    count = std::min(size - done, kPageSize - (address + done) % kPageSize);
    visit(address + done, count, done);
  }
}

// The runner's list of mirrors must stay as it is, so the next one is made beside it.
std::vector<vm::Mirror> told;
std::vector<vm::Mirror> draft;

void send_draft() {
  call_runner(vm::KernelCall::set_mirrors, draft.data(), draft.size());
  told.swap(draft);
}

bool starts_run(const Mapping& mapping, size_t page) {
  return page == 0 || mapping.blocks[page] != mapping.blocks[page - 1] + 1;
}

// After this, `tell_runner` cannot fail until a mapping is cut or gains blocks.
void make_room_for_mirrors() {
  size_t count = 0;
  for (const Mapping& mapping : mappings) {
    for (size_t i = 0; i < mapping.blocks.size(); ++i) count += starts_run(mapping, i) ? 1 : 0;
  }
  count = std::bit_ceil(count);
  draft.reserve(count);
  if (told.capacity() >= count) return;
  draft.assign(told.begin(), told.end());
  send_draft();
  draft.reserve(count);
}

void tell_runner() {
  draft.clear();
  for (const Mapping& mapping : mappings) {
    if (!mapping.is_writable()) continue;
    const uint64_t size = volume().status(mapping.inode).st_size - mapping.offset;
    for (size_t i = 0; i < mapping.blocks.size(); ++i) {
      if (starts_run(mapping, i))
        draft.push_back({vm::page_of(mapping.address + i * kPageSize), mapping.blocks[i], 0});
      draft.back().bytes += std::min<uint64_t>(size - i * kPageSize, kPageSize);
    }
  }
  std::ranges::sort(draft, {}, &vm::Mirror::page);
  send_draft();
}

// The mappings at these addresses, cut to fit.
std::vector<Mapping*> mappings_within(uint64_t address, size_t size) {
  if (address % kPageSize != 0) return {};
  const uint64_t end = address + whole_pages(size);
  std::vector<Mapping*> found;
  for (Mapping& mapping : mappings) {  // It comes to the pieces that it adds.
    for (const uint64_t cut : {address, end}) {
      const uint64_t kept = cut - mapping.address;
      if (kept == 0 || kept >= mapping.size) continue;
      Mapping& rest = mappings.emplace_back(mapping);
      rest.address += kept;
      rest.offset += kept;
      rest.size -= kept;
      mapping.size = kept;
      mapping.blocks.resize(std::min<size_t>(mapping.blocks.size(), kept / kPageSize));
      rest.blocks.erase(rest.blocks.begin(), rest.blocks.begin() + std::ssize(mapping.blocks));
    }
    if (mapping.address >= address && mapping.address < end) found.push_back(&mapping);
  }
  if (!found.empty()) make_room_for_mirrors();
  return found;
}

// Visits each mapping's part of these bytes of the file, with how far into them it starts.
template <class Visit>
void each_part(files::Inode file, uint64_t offset, uint64_t size, Visit visit) {
  for (const Mapping& mapping : mappings) {
    const uint64_t first = std::max(offset, mapping.offset);
    const uint64_t end = std::min(offset + size, mapping.offset + mapping.size);
    if (mapping.inode == file && first < end)
      visit(mapping, mapping.address + (first - mapping.offset), end - first, first - offset);
  }
}

template <class Edit>
void edit_parts(files::Inode file, uint64_t offset, uint64_t size, Edit edit) {
  each_part(file, offset, size, [&](const Mapping& mapping, uint64_t address, size_t count, size_t skipped) {
    const uint64_t page = address / kPageSize * kPageSize;
    const auto protect = [&](int as) {
      const size_t length = address + count - page;
      if (!mapping.is_writable() && forward(SYS_mprotect, page, length, as | vm::kBriefly) == -EINVAL)
        forward(SYS_mprotect, page, length, as);
    };
    protect(PROT_READ | PROT_WRITE);
    edit(writable(address, count), skipped);
    protect(mapping.protection);
  });
}

// Two copies of the same bytes would drift apart if the program could write to either.
bool would_drift(files::Inode file, uint64_t offset, uint64_t size, bool writes,
                 std::span<Mapping* const> apart) {
  bool found = false;
  each_part(file, offset, size, [&](const Mapping& other, uint64_t, size_t, size_t) {
    found = found || (std::ranges::count(apart, &other) == 0 && (writes || other.is_writable()));
  });
  return found;
}

int64_t refuse_second() {
  return refuse("two shared mappings of the same bytes, one of them writable", ENODEV);
}

// Does now what the next checkpoint would, for the pages with these bytes of the file.
void store(const Mapping& mapping, uint64_t first = 0, uint64_t end = files::kLargestFile) {
  if (!mapping.is_writable()) return;
  end = std::min<uint64_t>(
      {end, mapping.offset + mapping.size, as_word(volume().status(mapping.inode).st_size)});
  for (uint64_t at = std::max(mapping.offset, first / kPageSize * kPageSize); at < end; at += kPageSize) {
    if (!is_backed(mapping.address + (at - mapping.offset))) continue;
    files::Block stored;
    const size_t count = volume().read(mapping.inode, at, stored);
    const std::string_view bytes = readable(mapping.address + (at - mapping.offset), count);
    if (bytes != std::string_view(stored.data(), count))
      change([&] { volume().write(mapping.inode, at, bytes); });
  }
}

// Keel does not see the stores themselves, so each mapping that could have had one counts as written.
void touch(const Mapping& mapping) {
  if (mapping.is_writable()) change([&] { volume().touch(mapping.inode); });
}

void end_writing(const Mapping& mapping) {
  store(mapping);
  touch(mapping);
}

// Calls `visit` with the offsets between which the file reaches pages whose blocks are not yet known.
template <class Visit>
void with_unknown_part(const Mapping& mapping, Visit visit) {
  visit(mapping.offset + mapping.blocks.size() * kPageSize,
        std::min<uint64_t>(volume().status(mapping.inode).st_size, mapping.offset + mapping.size));
}

void find_blocks(Mapping& mapping) {
  with_unknown_part(mapping, [&](uint64_t at, uint64_t end) {
    for (; at < end; at += kPageSize) mapping.blocks.push_back(volume().block_at(mapping.inode, at));
  });
}

// For a transaction. The runner cannot allocate, so a hole under a writable mapping is filled beforehand.
void give_blocks(std::span<Mapping* const> writers) {
  for (Mapping* mapping : writers) {
    with_unknown_part(*mapping,
                      [&](uint64_t at, uint64_t end) { volume().fill_holes(mapping->inode, at, end); });
    find_blocks(*mapping);
  }
  make_room_for_mirrors();
}

void begin_writing(std::span<Mapping* const> writers) {
  for (Mapping* mapping : writers) mapping->blocks.clear();
  change([&] {
    give_blocks(writers);
    for (const Mapping* mapping : writers) volume().touch(mapping->inode);
  });
}

// Makes a call that unmaps or replaces these mappings, and changes nothing if it fails. No checkpoint may
// mirror what takes their place, so the runner forgets them first.
template <class Call>
int64_t replace(const std::vector<Mapping*>& within, Call call) {
  if (within.empty()) return call();
  for (const Mapping* mapping : within) end_writing(*mapping);
  std::list<Mapping> ended;
  for (auto next = mappings.begin(); next != mappings.end();) {
    const auto mapping = next++;
    if (std::ranges::count(within, &*mapping) > 0) ended.splice(ended.end(), mappings, mapping);
  }
  tell_runner();
  const int64_t result = call();
  if (result < 0) {
    mappings.splice(mappings.end(), ended);
    tell_runner();
  }
  return result;
}

int64_t map_private(uint64_t address, size_t size, int protection, int flags, DiskFile& file, uint64_t offset,
                    const std::vector<Mapping*>& within) {
  const uint64_t file_size = file.status().st_size;
  if ((flags & MAP_FIXED) == 0 || !is_backed(address))
    check_memory_for(std::min(size, file_size - std::min(offset, file_size)));
  const int64_t start = replace(within, [&] { return map_blank(address, size, flags); });
  return start < 0 ? start : fill_copy(start, size, protection, file, offset);
}

int64_t map_shared(uint64_t address, size_t size, int protection, int flags, DiskFile& file, uint64_t offset,
                   const std::vector<Mapping*>& within) {
  const bool writes = (protection & PROT_WRITE) != 0;
  if (would_drift(file.inode, offset, size, writes, within)) return refuse_second();
  const auto added = mappings.insert(mappings.end(),
                                     {file.inode, 0, whole_pages(size), offset, PROT_NONE, file.can_write()});
  // A call that fails should neither take a mapping away nor fill holes. Only one of the two can come last.
  const bool fixed = (flags & MAP_FIXED) != 0;
  int64_t start = -1;
  try {
    if (writes && fixed) begin_writing(std::array{&*added});
    start = map_private(address, size, protection, (flags & ~MAP_TYPE) | MAP_PRIVATE, file, offset, within);
    if (start < 0) throw Failure{static_cast<int>(-start)};
    if (writes && !fixed) begin_writing(std::array{&*added});
  } catch (...) {
    if (start >= 0) forward(SYS_munmap, start, size);
    mappings.erase(added);
    throw;
  }
  added->address = start;
  added->protection = protection;
  if (writes) tell_runner();
  return start;
}

}  // namespace

int64_t map_live(uint64_t address, size_t size, int protection, int flags, DiskFile* file, uint64_t offset) {
  const bool shared = (flags & MAP_SHARED) != 0;
  const auto within = (flags & MAP_FIXED) != 0 ? mappings_within(address, size) : std::vector<Mapping*>();
  if (file == nullptr)
    return replace(within, [&] { return forward(SYS_mmap, address, size, protection, flags); });
  return (shared ? map_shared : map_private)(address, size, protection, flags, *file, offset, within);
}

int64_t unmap_live(uint64_t address, size_t size) {
  return replace(mappings_within(address, size), [&] { return forward(SYS_munmap, address, size); });
}

int64_t protect_live(uint64_t address, size_t size, int protection) {
  const std::vector<Mapping*> within = mappings_within(address, size);
  std::vector<Mapping*> writers;
  for (Mapping* mapping : within) {
    if ((protection & PROT_WRITE) == 0) {
      end_writing(*mapping);
    } else if (!mapping->may_write) {
      return -EACCES;
    } else if (would_drift(mapping->inode, mapping->offset, mapping->size, true, std::array{mapping})) {
      return refuse_second();
    } else if (!mapping->is_writable()) {
      writers.push_back(mapping);
    }
  }
  if (!writers.empty()) begin_writing(writers);
  const int64_t result = forward(SYS_mprotect, address, size, protection);
  for (Mapping* mapping : within) {  // A call that fails may have changed some.
    vm::Region region;
    call_runner(vm::KernelCall::region_at, vm::page_of(mapping->address), &region);
    mapping->protection = static_cast<int>(region.kind & vm::kAnyAccess);
    if (!mapping->is_writable()) mapping->blocks.clear();
  }
  if (!within.empty()) tell_runner();
  return result;
}

int64_t remap_live(uint64_t address, size_t size, size_t new_size, int flags, uint64_t target) {
  if (!mappings_within(address, size).empty()) return refuse("mremap of a shared mapping of a file", ENOMEM);
  return replace((flags & MREMAP_FIXED) != 0 ? mappings_within(target, new_size) : std::vector<Mapping*>(),
                 [&] { return forward(SYS_mremap, address, size, new_size, flags, target); });
}

void add_shared_file(const DiskFile& file, uint64_t address, size_t size, uint64_t offset, int protection) {
  mappings.push_back({file.inode, address, whole_pages(size), offset, protection, false});
}

void for_each_shared_file(vm::PageRun run, const std::function<void(vm::PageRun)>& visit) {
  for (const Mapping& mapping : mappings) {
    if (const vm::PageRun part = run.within(vm::pages_of(mapping.address, mapping.size)); !part.empty())
      visit(part);
  }
}

std::optional<uint64_t> find_shared_file(files::Inode file, uint64_t offset, size_t size, int protection) {
  std::optional<uint64_t> found;
  each_part(file, offset, size, [&](const Mapping& mapping, uint64_t address, size_t count, size_t) {
    if (count == size && mapping.protection == protection) found = address;
  });
  return found;
}

bool is_mapped_at(files::Inode file, std::span<const char> memory) {
  return std::ranges::any_of(mappings, [&](const Mapping& mapping) {
    return mapping.inode == file && mapping.meets(as_word(memory.data()), memory.size());
  });
}

void touch_mapped(uint64_t address, size_t size) {
  for (const Mapping& mapping : mappings) {
    if (mapping.meets(address, size)) touch(mapping);
  }
}

void read_mapped(files::Inode file, uint64_t offset, std::span<char> bytes) {
  each_part(file, offset, bytes.size(),
            [&](const Mapping& mapping, uint64_t at, size_t count, size_t skipped) {
              if (!mapping.is_writable()) return;
              each_page(at, count, [&](uint64_t address, size_t size, size_t done) {
                if (is_backed(address))
                  std::memmove(&bytes[skipped + done], readable(address, size).data(), size);
              });
            });
}

void check_memory_for_mapped(files::Inode file, uint64_t offset, size_t size) {
  size_t untouched = 0;
  each_part(file, offset, size, [&](const Mapping&, uint64_t at, size_t count, size_t) {
    each_page(at, count,
              [&](uint64_t address, size_t, size_t) { untouched += is_backed(address) ? 0 : kPageSize; });
  });
  check_memory_for(untouched);
}

void write_mapped(files::Inode file, uint64_t offset, std::string_view bytes) {
  edit_parts(file, offset, bytes.size(), [&](std::span<char> part, size_t skipped) {
    std::memmove(part.data(), &bytes[skipped], part.size());
  });
}

void clear_mapped(files::Inode file, uint64_t first, uint64_t end) {
  const auto clear = [file](uint64_t offset, uint64_t size) {
    edit_parts(file, offset, size, [](std::span<char> part, size_t) {
      std::ranges::replace_if(
          part, [](char byte) { return byte != 0; }, 0);  // A clean page stays clean.
    });
  };
  const uint64_t whole = whole_pages(first);
  clear(first, whole - first);
  // Whole pages are mapped anew, since even to read an untouched one would take memory for it.
  each_part(file, whole, whole_pages(end) - whole,
            [&](const Mapping& mapping, uint64_t address, size_t count, size_t skipped) {
              if (forward(SYS_mmap, address, count, mapping.protection,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED) < 0)
                return clear(whole + skipped, count);
              call_runner(vm::KernelCall::note_file_pages, address, count);
            });
}

void change_file(files::Inode file, uint64_t first, uint64_t end, const std::function<void()>& steps) {
  std::vector<Mapping*> writers;
  for (Mapping& mapping : mappings) {
    if (mapping.inode == file && mapping.is_writable()) writers.push_back(&mapping);
  }
  if (writers.empty()) return change(steps);

  // A checkpoint can come while the transaction holds a copy of a block, which must not then be out of date.
  const uint64_t size = volume().status(file).st_size;
  for (const Mapping* mapping : writers) store(*mapping, std::min(first, size), end);
  const bool shortens = end == files::kLargestFile && first < size;
  const auto forget_last_blocks = [&] {
    const uint64_t offset = shortens ? first : size;
    for (Mapping* mapping : writers)
      mapping->blocks.resize(
          std::min<size_t>(mapping->blocks.size(), (offset - std::min(offset, mapping->offset)) / kPageSize));
  };
  const auto is_resized = [&] { return std::cmp_not_equal(volume().status(file).st_size, size); };
  if (shortens) {  // No checkpoint may write to the blocks that are freed.
    make_room_for_mirrors();
    forget_last_blocks();
    tell_runner();
  }
  try {
    change([&] {
      steps();
      if (is_resized()) give_blocks(writers);
    });
  } catch (...) {  // This only brings back what there was room for, so it cannot fail.
    forget_last_blocks();
    for (Mapping* mapping : writers) find_blocks(*mapping);
    if (shortens) tell_runner();
    throw;
  }
  if (is_resized()) tell_runner();
}

}  // namespace keel::kernel
