// Scenarios in which memory that was used one way must be of use again, in a VM of 32 MiB.
#include <keel/guest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <thread>

#include "native_processes.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kMiB = 1 << 20;
constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

std::span<char> map(size_t size, int flags, void* address = nullptr) {
  void* start = mmap(address, size, kReadWrite, kZeros | flags, -1, 0);
  if (start != MAP_FAILED) return {static_cast<char*>(start), size};
  std::perror("mmap");
  _exit(1);
}

std::span<char> reserve(size_t size) { return map(size, MAP_NORESERVE); }

char mark_of(size_t at, int round) { return static_cast<char>(1 + (at / kPage + round) % 251); }

void stamp(std::span<char> area, int round) {
  for (size_t at = 0; at < area.size(); at += kPage) area[at] = area[at + kPage - 1] = mark_of(at, round);
}

bool has_stamp(std::span<const char> area, int round) {
  for (size_t at = 0; at < area.size(); at += kPage) {
    if (area[at] != mark_of(at, round) || area[at + kPage - 1] != mark_of(at, round)) return false;
  }
  return true;
}

// The parent writes, or the child does, or the child writes what the parent has never touched.
void after_snapshot(uint64_t way) {
  const std::span<char> table = reserve(9 * kMiB);
  const std::span<char> untouched = reserve(9 * kMiB);
  stamp(table, 0);
  for (int round = 0; round < 2; ++round) {
    const Gate gate;
    const pid_t child = start_child([&] {
      gate.pass();
      SHOW(has_stamp(table, way == 0 ? round : 0));
      if (way != 0) stamp(way == 1 ? table : untouched, 7);
    });
    if (way == 0) stamp(table, round + 1);
    gate.open();
    SHOW(status_of(child));
    rest();
    const std::span<char> cache = reserve(11 * kMiB);
    stamp(cache, 3);
    munmap(cache.data(), cache.size());
  }
  SHOW(has_stamp(table, way == 0 ? 2 : 0));
  SHOW(std::ranges::count(untouched, 0) == std::ssize(untouched));
}

void freed_in_pieces(uint64_t) {
  const std::span<char> heap = reserve(20 * kMiB);
  stamp(heap, 0);
  // These must keep their bytes among pages that go, although the second cannot be read.
  const std::array kept{heap.subspan(5 * kPage, kPage), heap.subspan(kMiB, kPage)};
  for (const std::span<char> page : kept) stamp(page, 1);
  mprotect(kept[1].data(), kPage, PROT_NONE);
  for (const size_t first : {0, 1}) {
    for (size_t at = first * kPage; at < heap.size(); at += 2 * kPage) {
      if (&heap[at] != kept[0].data() && &heap[at] != kept[1].data())
        madvise(&heap[at], kPage, MADV_DONTNEED);
    }
  }
  rest();
  stamp(reserve(20 * kMiB), 2);
  mprotect(kept[1].data(), kPage, PROT_READ);
  for (const std::span<char> page : kept) SHOW(has_stamp(page, 1));
}

// A child that has the same pages must keep its bytes.
void freed_lazily(uint64_t forks) {
  const std::span<char> heap = reserve(16 * kMiB);
  stamp(heap, 0);
  if (forks != 0) {
    show_end_of("child", [&] { SHOW(madvise(heap.data(), heap.size(), MADV_FREE)); });
    SHOW(has_stamp(heap, 0));
  }
  SHOW(madvise(heap.data(), heap.size(), MADV_FREE));
  stamp(reserve(16 * kMiB), 1);
}

// The reservation's memory lies just below the first block.
void block_after_block(uint64_t) {
  const std::span<char> first = map(12 * kMiB, 0);
  const std::span<char> small = reserve(kMiB);
  stamp(small, 0);
  mprotect(small.data(), 3 * kPage, PROT_NONE);
  std::thread([&] { stamp(first, 1); }).join();
  munmap(first.data(), first.size());
  const size_t offered = in_vm ? keel_memory_free() : 18 * kMiB;
  SHOW(offered >= 18 * kMiB);
  const std::span<char> second = map(offered, 0);
  SHOW(std::ranges::count(second, 0) == std::ssize(second));
  stamp(second, 2);
  rest();
  SHOW(can_read(small.data()));
  mprotect(small.data(), small.size(), PROT_READ);
  SHOW(has_stamp(small, 0) && has_stamp(second, 2));
}

// As exec maps a program that is linked at a fixed address. The heap's last pages had the lowest memory.
void fixed_after_peak(uint64_t) {
  const std::span<char> heap = reserve(16 * kMiB);
  stamp(heap, 0);
  const std::span<char> kept = heap.last(2 * kMiB);
  stamp(kept, 1);
  munmap(heap.data(), heap.size() - kept.size());
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::span<char> program = map(8 * kMiB, MAP_FIXED, reinterpret_cast<void*>(10 * kMiB));
  SHOW(std::ranges::count(program, 0) == std::ssize(program));
  stamp(program, 2);
  rest();
  SHOW(has_stamp(kept, 1) && has_stamp(program, 2));
}

// The guest's kernel lies just below 4 TiB.
void vast_unmapping(uint64_t forks) {
  const auto unmap = [] {
    SHOW(munmap(nullptr, SIZE_MAX));
    SHOW(munmap(nullptr, size_t{1} << 47));
    constexpr size_t kGiB = size_t{1} << 30;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    SHOW(munmap(reinterpret_cast<void*>((4096 - 128) * kGiB), 256 * kGiB));
  };
  std::thread(unmap).join();
  if (forks == 0) return;
  show_end_of("child", [&] {
    unmap();
    show_end_of("its child", [] {});
  });
}

const Scenarios kScenarios{{"after-snapshot", after_snapshot},     {"freed-in-pieces", freed_in_pieces},
                           {"freed-lazily", freed_lazily},         {"block-after-block", block_after_block},
                           {"fixed-after-peak", fixed_after_peak}, {"vast-unmapping", vast_unmapping}};

}  // namespace
