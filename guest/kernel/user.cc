#include "kernel/user.h"

#include "kernel/processes.h"

namespace keel::kernel {
namespace {

char* checked(uint64_t address, size_t size, int access) {
  while (call_runner(vm::KernelCall::allows, address, size, access) == 0) {
    Memory* memory = current_process().memory.get();
    if (memory == nullptr || !memory->bring_in(address, size, access)) throw Failure{EFAULT};
  }
  return reinterpret_cast<char*>(address);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

std::string_view readable(uint64_t address, size_t size) { return {checked(address, size, PROT_READ), size}; }

std::span<char> writable(uint64_t address, size_t size) { return {checked(address, size, PROT_WRITE), size}; }

std::string_view user_string(uint64_t address, size_t limit) {
  for (size_t size = 0; size < limit;) {
    const uint64_t next = address + size;
    const std::string_view piece = readable(next, std::min(kPageSize - next % kPageSize, limit - size));
    const size_t end = piece.find('\0');
    if (end != std::string_view::npos) return {piece.data() - size, size + end};
    size += piece.size();
  }
  throw Failure{ENAMETOOLONG};
}

}  // namespace keel::kernel
