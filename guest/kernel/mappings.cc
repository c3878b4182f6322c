// Mappings of files. The runner has the page table, and serves anonymous memory itself.
#include "kernel/mappings.h"

#include "kernel/calls.h"

namespace keel::kernel {
namespace {

// In a VM with no file system, no descriptor can be mapped.
int64_t sys_mmap(uint64_t address, size_t size, int protection, int flags, int descriptor, uint64_t offset) {
  if (offset % kPageSize != 0) return -EINVAL;
  if ((flags & MAP_ANONYMOUS) != 0) return forward(SYS_mmap, address, size, protection, flags);
  return file_at(descriptor).can_read() ? -ENODEV : -EACCES;
}

const Calls kCalls{{SYS_mmap, handler<sys_mmap>}};

}  // namespace

int64_t map_blank(uint64_t address, size_t size, int flags) {
  return forward(SYS_mmap, address, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS);
}

int64_t fill_copy(uint64_t start, size_t size, int protection, File& file, uint64_t offset) {
  const auto give_up = [&](int64_t error) {
    forward(SYS_munmap, start, size);
    return error;
  };
  // A mapping ends with the whole of its last page.
  const size_t bytes = vm::address_of(vm::pages_for(size));
  for (std::span<char> rest = writable(start, bytes); !rest.empty();) {
    const int64_t count = file.read_at(rest, offset + bytes - rest.size());
    if (count == 0) break;
    if (count < 0) return give_up(count);
    rest = rest.subspan(count);
  }
  // Either of these may need one region more than the page table has.
  if (forward(SYS_mprotect, start, size, protection & vm::kAnyAccess) < 0) return give_up(-ENOMEM);
  call_runner(vm::KernelCall::note_file_pages, start, size);
  vm::Region region;
  call_runner(vm::KernelCall::region_at, vm::page_of(start), &region);
  return (region.kind & vm::kFromFile) != 0 ? static_cast<int64_t>(start) : give_up(-ENOMEM);
}

}  // namespace keel::kernel
