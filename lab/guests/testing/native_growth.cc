// Scenarios for memory that grows towards a VM's limits. They are only for a VM, and print what is wrong.
#include <fcntl.h>
#include <keel/guest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <span>
#include <thread>
#include <vector>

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

// The first reservation lies just below the kernel's addresses, and the thread is what loads the kernel.
void grown_before_kernel(uint64_t) {
  char* table = static_cast<char*>(mremap(map(kMiB, MAP_NORESERVE), kMiB, 4 * kMiB, MREMAP_MAYMOVE));
  filled(table, 4 * kMiB);
  std::thread([] {}).join();
  check(table, 4 * kMiB);
}

void grown_table(uint64_t mib) {
  const size_t size = mib * kMiB;
  map(kMiB, MAP_NORESERVE);  // It is in the way.
  char* table = filled(map(size, MAP_NORESERVE), size);
  void* grown = mremap(table, size, size + kMiB, MREMAP_MAYMOVE);
  show("error", error_of(grown));
  check(grown == MAP_FAILED ? table : static_cast<char*>(grown), size);
}

// Both processes read the table, themselves and through the kernel.
void read_after_fork(uint64_t mib) {
  const size_t size = mib * kMiB;
  const char* table = filled(map(size), size);
  const auto read_all = [&] {
    check(table, size);
    if (write(open("/dev/null", O_WRONLY), table, size) < 0) std::perror("write");
  };
  const pid_t child = start_child(read_all);
  read_all();
  if (status_of(child) != 0) std::puts("the child has failed");
}

// The parent takes every page, and the child then every other one: more runs than the page table holds.
void scattered_after_fork(uint64_t mib) {
  const size_t size = mib * kMiB;
  char* table = map(size);
  const auto rewrite = [&](size_t step, char from, char to) {
    for (size_t at = 0; at < size; at += step) {
      if (std::exchange(table[at], to) != from) std::puts("a byte is wrong");
    }
  };
  rewrite(4096, 0, 'a');
  const Gate parent_wrote;
  const Gate child_wrote;
  const pid_t child = start_child([&] {
    parent_wrote.pass();
    rewrite(8192, 'a', 'c');
    child_wrote.open();
    parent_wrote.pass();
    rewrite(kMiB, 'c', 'e');
  });
  rewrite(4096, 'a', 'b');
  parent_wrote.open();
  child_wrote.pass();
  rewrite(kMiB + 4096, 'b', 'd');
  parent_wrote.open();
  if (status_of(child) != 0) std::puts("the child has failed");
}

enum class Change : uint8_t { discard, replace, unmap, protect };

// The parent changes every other page of more than the page table has regions, in the way that `way` numbers.
// Each process must still have its own bytes. Only a call that leaves many mappings may be refused.
void combed_after_fork(uint64_t way) {
  constexpr size_t kPage = 4096;
  const auto change = static_cast<Change>(way % 4);
  const size_t pages = way < 4 ? 11'000 : 30'000;
  const auto is_marked = [](size_t page) { return page % 256 < 2; };  // The others take no memory.
  const auto mark = [&](size_t page) { return is_marked(page) ? 'b' : 0; };
  char* table = map(pages * kPage, MAP_NORESERVE);
  for (size_t page = 0; page < pages; ++page) {
    if (is_marked(page)) table[page * kPage] = 'b';
  }
  const Gate changed;
  const Gate read;
  const pid_t child = start_child([&] {
    changed.pass();
    for (size_t page = 0; page < pages; ++page) {
      if (is_marked(page) && table[page * kPage] != 'b') std::puts("the child has lost a byte");
    }
    read.open();
    changed.pass();
  });
  size_t done = 0;
  for (; done < pages; done += 2) {
    char* at = table + done * kPage;
    const int error = change == Change::discard ? error_of(madvise(at, kPage, MADV_DONTNEED))
                      : change == Change::unmap ? error_of(munmap(at, kPage))
                      : change == Change::protect
                          ? error_of(mprotect(at, kPage, PROT_READ))
                          : error_of(mmap(at, kPage, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    if (error == 0) continue;
    std::puts(error == ENOMEM ? "refused" : "failed");
    break;
  }
  const auto check_own = [&] {
    for (size_t page = 0; page < pages; ++page) {
      const bool is_gone = page % 2 == 0 && page < done && change != Change::protect;
      if (!is_marked(page) || (is_gone && change == Change::unmap)) continue;
      if (table[page * kPage] != (is_gone ? 0 : mark(page))) std::puts("a byte is wrong");
    }
  };
  changed.open();
  read.pass();
  check_own();
  changed.open();
  if (status_of(child) != 0) std::puts("the child has failed");
  check_own();
}

// Two processes take turns at changing short runs of one table at random, until it has many regions. Each
// keeps a note of what its own pages should show.
void shredded_after_fork(uint64_t seed) {
  constexpr size_t kPage = 4096;
  constexpr size_t kPages = 4500;
  struct Page {
    char byte = 'b';
    int access = PROT_READ | PROT_WRITE;  // -1 while it is unmapped.
  };
  std::vector<Page> notes(kPages);
  char* table = map(kPages * kPage);
  for (size_t page = 0; page < kPages; ++page) table[page * kPage] = 'b';
  const auto change_some = [&](std::mt19937& random) {
    const size_t count = 1 + random() % 3;
    const size_t first = random() % (kPages - count);
    const std::span run = std::span(notes).subspan(first, count);
    const bool is_whole = std::ranges::none_of(run, [](const Page& page) { return page.access < 0; });
    const int access = std::array{PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE}[random() % 3];
    char* at = table + first * kPage;
    const size_t kind = random() % 6;
    if (kind == 0 && munmap(at, count * kPage) == 0) std::ranges::fill(run, Page{0, -1});
    if (kind == 1 && mmap(at, count * kPage, access, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == at)
      std::ranges::fill(run, Page{0, access});
    if (kind == 2 && is_whole && mprotect(at, count * kPage, access) == 0)
      std::ranges::for_each(run, [access](Page& page) { page.access = access; });
    if (kind == 3 && is_whole && madvise(at, count * kPage, MADV_DONTNEED) == 0)
      std::ranges::for_each(run, [](Page& page) { page.byte = 0; });
    if (kind >= 4 && run[0].access > 0 && *at != run[0].byte) std::puts("a byte is wrong");
    if (kind >= 4 && run[0].access > PROT_READ) *at = run[0].byte = static_cast<char>(random());
  };
  const auto check_all = [&] {
    for (size_t page = 0; page < kPages; ++page) {
      if (notes[page].access == PROT_NONE && mprotect(table + page * kPage, kPage, PROT_READ) != 0) continue;
      if (notes[page].access >= 0 && table[page * kPage] != notes[page].byte) std::puts("a byte is wrong");
    }
  };
  const auto take_turns = [&](uint64_t own_seed, const Gate& own, const Gate& others) {
    std::mt19937 random(own_seed);
    for (int turn = 0; turn < 8; ++turn) {
      own.pass();
      for (int step = 0; step < 1000; ++step) change_some(random);
      others.open();
    }
  };
  const Gate parents_turn;
  const Gate childs_turn;
  const pid_t child = start_child([&] {
    take_turns(2 * seed, childs_turn, parents_turn);
    check_all();
  });
  parents_turn.open();
  take_turns(2 * seed + 1, parents_turn, childs_turn);
  if (status_of(child) != 0) std::puts("the child has failed");
  check_all();
}

const Scenarios kScenarios{
    {"shredded-after-fork", shredded_after_fork},

    {"combed-after-fork", combed_after_fork},     {"refused-heap", refused_heap},
    {"grown-before-kernel", grown_before_kernel}, {"grown-table", grown_table},
    {"read-after-fork", read_after_fork},         {"scattered-after-fork", scattered_after_fork}};

}  // namespace
