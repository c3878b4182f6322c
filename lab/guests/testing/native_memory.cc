// Scenarios about mappings and their protections.
#include <alloca.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <vector>

#include "native.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kMiB = 1 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr char kReturn = '\xc3';

const std::array<char, 2 * kPage> kConstant{kReturn};
std::array<char, 2 * kPage> variable{kReturn};

char* map(size_t size, int protection = kReadWrite, int flags = 0, char* address = nullptr) {
  const int type = (flags & MAP_SHARED) != 0 ? 0 : MAP_PRIVATE;
  return static_cast<char*>(mmap(address, size, protection, type | MAP_ANONYMOUS | flags, -1, 0));
}

void write_to(const char* address) { *const_cast<volatile char*>(address) = 1; }
void read_from(const char* address) { std::printf("%d\n", *const_cast<volatile char*>(address)); }
void jump_to(const char* address) { reinterpret_cast<void (*)()>(const_cast<char*>(address))(); }

char* changed_to(int protection, int flags = 0) {
  char* page = map(3 * kPage, kReadWrite, flags) + kPage;
  *page = kReturn;
  mprotect(page, kPage, protection);
  return page;
}

// Some kind of page. Where it can, it starts with an instruction that returns.
const char* page_of_kind(uint64_t kind, char* stack) {
  char* page = nullptr;
  switch (kind) {
    // clang-format off
    case 0: return kConstant.data();
    case 1: return variable.data();
    case 2: return &(*stack = kReturn);
    case 3: return &(*static_cast<char*>(std::malloc(1)) = kReturn);
    case 4: return map(kPage, PROT_NONE);
    case 5: return map(kPage, PROT_READ);
    case 6: return changed_to(PROT_NONE);
    case 7: return changed_to(PROT_READ);
    case 8: return changed_to(PROT_READ | PROT_EXEC);
    case 9: return changed_to(kReadWrite | PROT_EXEC, MAP_NORESERVE);
    case 10: return changed_to(PROT_READ, MAP_STACK);
    // clang-format on
    case 11:
      munmap(page = changed_to(kReadWrite), kPage);
      return page;
    case 12:
      mremap((page = changed_to(kReadWrite)) - kPage, 3 * kPage, kPage, 0);
      return page;
    default:
      write_to(page = static_cast<char*>(sbrk(3 * kPage)) + 2 * kPage);
      sbrk(-3 * static_cast<intptr_t>(kPage));
      return page;
  }
}

// The digits of `number` are the kind of page, what to do with it, and whether to move first.
void touch(uint64_t number) {
  char stack = 0;
  std::puts("starting");  // Printing allocates, which must not come later.
  const char* page = page_of_kind(number / 100, &stack);
  if (number % 10 != 0) rest();
  std::array{read_from, write_to, jump_to}.at(number / 10 % 10)(page);
}

[[gnu::noinline]] void large_frame(uint64_t size) {
  void* heap = std::calloc(1, kMiB);
  asm volatile("" : : "r"(heap));
  write_to(static_cast<char*>(alloca(size)));
}

// The largest block that can be had, to within a page.
size_t largest_block() {
  size_t size = 0;
  for (size_t step = 1UL << 32; step >= kPage; step /= 2) {
    if (munmap(map(size + step), size + step) == 0) size += step;
  }
  return size;
}

// Only for a VM, as Linux has no such limit. Prints how much memory is lost.
template <class Allocate, class Free>
void free_in_two_passes(uint64_t count, Allocate allocate, Free free) {
  std::vector<char*> blocks(count);
  std::puts("starting");
  const size_t before = largest_block();
  for (int round = 0; round < 2; ++round) {
    for (char*& block : blocks) write_to(block = allocate());
    for (size_t i = 0; i < count; i += 2) free(blocks[i]);
    rest();
    for (size_t i = 1; i < count; i += 2) {
      if (*blocks[i] != 1) std::abort();
      free(blocks[i]);
    }
  }
  std::printf("lost %zu MiB\n", (before - largest_block()) / kMiB);
}

void malloc_blocks(uint64_t count) {
  free_in_two_passes(
      count, [] { return static_cast<char*>(std::malloc(140 << 10)); }, std::free);
}

template <int Flags>
void map_pages(uint64_t count) {
  free_in_two_passes(
      count, [] { return map(kPage, kReadWrite, Flags); }, [](char* page) { munmap(page, kPage); });
}

void reserve(uint64_t touched_mib) {
  constexpr size_t kSize = 40'000 * kMiB;
  char* start = map(kSize, PROT_NONE);
  for (size_t i = 0; i < touched_mib; ++i) {
    char* piece = start + i * 100 * kMiB;
    mprotect(piece, kMiB, kReadWrite);
    std::memset(piece, static_cast<int>(i + 1), kMiB);
  }
  rest();
  for (size_t i = 0; i < touched_mib; ++i) read_from(start + i * 100 * kMiB + i * 12'345 % kMiB);
}

void remap(uint64_t flags) {
  char* block = map(100 * kPage, kReadWrite, static_cast<int>(flags));
  for (size_t i = 0; i < 100; i += 3) block[i * kPage] = static_cast<char>(i + 1);
  mprotect(block + 99 * kPage, kPage, PROT_NONE);
  std::printf("%d\n", error_of(mremap(block, 99 * kPage, 200 * kPage, 0)));
  std::printf("%d\n", error_of(mremap(block, 100 * kPage, 200 * kPage, MREMAP_MAYMOVE)));
  mprotect(block, 99 * kPage, PROT_READ);
  char* moved = static_cast<char*>(mremap(block, 99 * kPage, 2000 * kPage, MREMAP_MAYMOVE));
  rest();
  std::printf("%d\n", error_of(mprotect(block, kPage, PROT_READ)));
  munmap(moved + 1000 * kPage, 1000 * kPage);
  std::printf("%d\n", mremap(moved, 1000 * kPage, 1500 * kPage, 0) == moved);
  for (const size_t page : {0, 1, 96, 99, 1499}) read_from(moved + page * kPage);
  write_to(moved);
}

void bad_arguments(uint64_t) {
  char* page = map(2 * kPage);
  char* shared = map(kPage, kReadWrite, MAP_SHARED);
  munmap(page + kPage, kPage);
  for (const int error :
       {error_of(map(0)), error_of(map(-kPage)), error_of(map(kPage, kReadWrite, MAP_FIXED, page + 1)),
        error_of(map(kPage, kReadWrite, MAP_FIXED_NOREPLACE, page)),
        error_of(mmap(nullptr, kPage, kReadWrite, MAP_ANONYMOUS, -1, 0)), error_of(munmap(page + 1, 1)),
        error_of(munmap(page, 0)), error_of(munmap(page + kPage, kPage)), error_of(mprotect(page + 1, 1, 0)),
        error_of(mprotect(page, 1, 0x40)), error_of(mprotect(page, 2 * kPage, kReadWrite)),
        error_of(madvise(page, 1, 77)), error_of(madvise(page, 2 * kPage, MADV_WILLNEED)),
        error_of(madvise(page, 1, MADV_REMOVE)), error_of(msync(page, 2 * kPage, MS_SYNC)),
        error_of(mremap(page + kPage, kPage, 1, 0)), error_of(mremap(page, kPage, 0, 0))}) {
    std::printf("%d ", error);
  }
  std::printf("%d\n", map(kPage, kReadWrite, 0, page + kPage) == page + kPage);
  write_to(shared);
  for (const int advice : {MADV_DONTNEED, MADV_REMOVE}) {
    madvise(shared, kPage, advice);
    read_from(shared);
  }
  const char* constant = kConstant.data() - reinterpret_cast<uintptr_t>(kConstant.data()) % kPage;
  madvise(const_cast<char*>(constant), kPage, MADV_DONTNEED);
  read_from(kConstant.data());
}

// Odd seeds work on a reservation.
void random_calls(uint64_t seed) {
  constexpr size_t kPages = 3000;
  constexpr std::array kProtections{PROT_NONE, PROT_READ, kReadWrite, kReadWrite, kReadWrite | PROT_EXEC};
  std::mt19937_64 random(seed);
  std::puts("starting");
  char* arena = map(kPages * kPage, seed % 2 == 0 ? kReadWrite : PROT_NONE);
  uint64_t sum = 0;
  for (int step = 1; step <= 3000; ++step) {
    const size_t size = (1 + random() % (random() % 8 == 0 ? 1000 : 40)) * kPage;
    char* start = arena + random() % (kPages - size / kPage) * kPage;
    char* other = arena + random() % kPages * kPage;
    const int protection = kProtections.at(random() % kProtections.size());
    const bool whole_pages = random() % 2 == 0;
    sum *= 31;
    switch (random() % 8) {
      // clang-format off
      case 0: case 1: sum += error_of(map(size, protection, MAP_FIXED, start)); break;
      case 2: sum += error_of(munmap(start, size)); break;
      case 3: sum += error_of(mprotect(start, size, protection)); break;
      case 4: sum += error_of(madvise(start, size, MADV_DONTNEED)); break;
      // clang-format on
      case 5:
        if (can_read(other))
          sum += error_of(mremap(other, kPage, size, MREMAP_MAYMOVE | MREMAP_FIXED, start));
        break;
      default:
        for (char* page = start; page < start + size; page += kPage) {
          if (can_write(page)) std::memset(page, step, whole_pages ? kPage : 4);
        }
    }
    if (step % 300 != 0) continue;
    rest();
    for (char* page = arena; page < arena + kPages * kPage; page += kPage) {
      sum = sum * 31 + (can_read(page) ? std::hash<std::string_view>()({page, kPage}) : 1);
    }
    std::printf("%lx\n", sum);
  }
}

const Scenarios kScenarios{{"touch", touch},
                           {"large-frame", large_frame},
                           {"malloc-blocks", malloc_blocks},
                           {"map-pages", map_pages<0>},
                           {"reserve-pages", map_pages<MAP_NORESERVE>},
                           {"reserve", reserve},
                           {"remap", remap},
                           {"bad-arguments", bad_arguments},
                           {"random-calls", random_calls}};

}  // namespace
