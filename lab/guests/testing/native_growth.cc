// Scenarios for a heap or a mapping that grows, or cannot. They are only for a VM, and print what is wrong.
#include <keel/guest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "native_processes.h"

namespace {

constexpr size_t kMiB = 1 << 20;

char* map(size_t size, int flags = 0) {
  return static_cast<char*>(
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0));
}

char* filled(char* bytes, size_t size) { return static_cast<char*>(std::memset(bytes, 'b', size)); }

void check(const char* bytes, size_t size) {
  if (std::any_of(bytes, bytes + size, [](char byte) { return byte != 'b'; })) std::puts("bytes are lost");
}

// The child has ended by then, or else shares some of the pages that the heap is to cover.
void refused_heap(uint64_t child_lives) {
  char* childs = map(kMiB);
  const Gate over;
  const pid_t child = start_child([&] { over.pass(); });
  munmap(childs, kMiB);
  if (child_lives == 0) {
    over.open();
    status_of(child);
  }
  // Only with nothing of its own in the way does the heap get as far as the child's pages.
  const char* books = filled(map(kMiB, child_lives == 0 ? 0 : MAP_NORESERVE), kMiB);
  const size_t free_before = keel_memory_free();
  if (error_of(sbrk(100 * kMiB)) != ENOMEM) std::puts("the heap has outgrown the VM");
  if (keel_memory_free() + kMiB < free_before) std::puts("memory is lost");
  map(4 * kMiB);
  check(books, kMiB);
  if (error_of(sbrk(kMiB)) != 0) std::puts("the heap cannot grow");
}

const Scenarios kScenarios{{"refused-heap", refused_heap}};

}  // namespace
