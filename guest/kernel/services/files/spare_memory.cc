#include "kernel/services/files/spare_memory.h"

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap sets the
// names.
extern "C" {
void* __real_malloc(size_t size);
void __real_free(void* memory);

// Only a test's program writes these: after so many allocations, the heap refuses so many.
struct {
  uint64_t granted;
  uint64_t refused;
} volatile keel_heap_faults;
}

namespace keel::kernel {
namespace {

// The library keeps no buffer from one call to the next, so a stack will do.
struct alignas(std::max_align_t) Header {
  Header* below;
  bool freed;
};
// The most at once is for a write that splits each level of a tree of extents, and is under 48 KiB.
using Spare = std::array<Header, 65536 / sizeof(Header)>;

Spare* spare = nullptr;
Header* top = nullptr;
Header* unused = nullptr;

void* from_heap(size_t size) {
  auto& faults = keel_heap_faults;
  if (faults.refused == 0) return __real_malloc(size);
  volatile uint64_t& left = faults.granted > 0 ? faults.granted : faults.refused;
  left = left - 1;
  return &left == &faults.granted ? __real_malloc(size) : nullptr;
}

// Large buffers, such as pipes', must not take the last of the heap: the next request needs some.
void* leaving_room(size_t size) {
  constexpr size_t kLarge = 16384;
  constexpr size_t kRoom = 49152;
  if (size < kLarge) return from_heap(size);
  void* const memory = size > SIZE_MAX - kRoom ? nullptr : from_heap(size + kRoom);
  return memory != nullptr ? std::realloc(memory, size) : nullptr;  // To shrink cannot fail.
}

void* from_spare(size_t size) {
  const size_t count = 2 + size / sizeof(Header);
  if (spare == nullptr || count > static_cast<size_t>(spare->end() - unused)) return nullptr;
  *unused = {top, false};
  top = unused;
  unused += count;
  return top + 1;
}

void release(void* memory) {
  auto* const after = static_cast<Header*>(memory);
  if (spare == nullptr || after < spare->begin() || after >= spare->end()) return __real_free(memory);
  after[-1].freed = true;
  for (; top != nullptr && top->freed; top = top->below) unused = top;
}

}  // namespace

void set_memory_aside() {
  spare = new Spare;
  explicit_bzero(spare, sizeof(Spare));  // A page takes the VM's memory only once it is touched.
  unused = spare->data();
}

}  // namespace keel::kernel

extern "C" {
void* __wrap_malloc(size_t size) {
  void* const memory = keel::kernel::from_heap(size);
  return memory != nullptr ? memory : keel::kernel::from_spare(size);
}

void* __wrap_calloc(size_t count, size_t size) {
  void* const memory = __builtin_mul_overflow(count, size, &size) ? nullptr : __wrap_malloc(size);
  return memory != nullptr ? std::memset(memory, 0, size) : nullptr;
}

void __wrap_free(void* memory) { keel::kernel::release(memory); }
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

void* operator new(size_t size) {  // NOLINT(misc-new-delete-overloads,cert-dcl54-cpp): `delete` calls free.
  void* const memory = keel::kernel::leaving_room(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
