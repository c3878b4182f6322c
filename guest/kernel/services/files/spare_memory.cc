#include "kernel/services/files/spare_memory.h"

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>

#include "kernel/services/files/slabs.h"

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

bool is_refused() {
  auto& faults = keel_heap_faults;
  if (faults.refused == 0) return false;
  volatile uint64_t& left = faults.granted > 0 ? faults.granted : faults.refused;
  left = left - 1;
  return &left == &faults.refused;
}

// Slabs and large buffers, such as pipes', must not take the last of the heap: the next request needs some.
void* leaving_room(size_t size) {
  constexpr size_t kRoom = 49152;
  void* const memory = size > SIZE_MAX - kRoom ? nullptr : __real_malloc(size + kRoom);
  return memory != nullptr ? std::realloc(memory, size) : nullptr;  // To shrink cannot fail.
}

void* from_heap(size_t size) {
  constexpr size_t kLarge = 16384;
  return size < kLarge ? __real_malloc(size) : leaving_room(size);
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
  void* const memory = keel::kernel::is_refused() ? nullptr : __real_malloc(size);
  return memory != nullptr ? memory : keel::kernel::from_spare(size);
}

void* __wrap_calloc(size_t count, size_t size) {
  void* const memory = __builtin_mul_overflow(count, size, &size) ? nullptr : __wrap_malloc(size);
  return memory != nullptr ? std::memset(memory, 0, size) : nullptr;
}

void __wrap_free(void* memory) { keel::kernel::release(memory); }
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

void* operator new(size_t size) {
  using namespace keel::kernel;
  void* const object = is_refused() ? nullptr : slabs::take(size, leaving_room, from_heap);
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

void operator delete(void* object) noexcept {
  if (object != nullptr) keel::kernel::slabs::give_back(object);
}

void operator delete(void* object, size_t) noexcept { operator delete(object); }
