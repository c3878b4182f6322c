// Scenarios in which processes crowd the one page table.
#include <sys/mman.h>

#include "native_files.h"
#include "native_processes.h"

namespace {

constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

char* map(size_t size, int flags = 0) {
  return static_cast<char*>(mmap(nullptr, size, kReadWrite, kZeros | flags, -1, 0));
}

constexpr size_t kGuards = 1500;

void put_guards(char* area) {
  for (size_t i = 0; i < kGuards; ++i) mprotect(area + 2 * i * kPage, kPage, PROT_NONE);
}

// A worker maps a file in a small gap of its master's, and crowds the table. The master then forks again.
void mapped_in_gap(uint64_t) {
  const Scratch scratch;
  const int file = open("balance", O_RDWR | O_CREAT, 0600);
  write(file, "100", 3);
  char* gap = map(3 * kPage) + kPage;
  munmap(gap, kPage);
  const Gate up;
  const Gate down;
  const pid_t worker = start_child([&] {
    const auto* balance = static_cast<const char*>(mmap(gap, kPage, PROT_READ, MAP_SHARED, file, 0));
    SHOW(balance == gap);
    put_guards(map(2 * kGuards * kPage, MAP_NORESERVE));
    up.open();
    down.pass();
    std::printf("mapped = %.3s\n", balance);
  });
  up.pass();
  const Gate idle;
  const pid_t second = start_child([&] { idle.pass(); });
  SHOW(pwrite(file, "250", 3, 0));
  down.open();
  SHOW(status_of(worker));
  idle.open();
  SHOW(status_of(second));
}

// While the master runs, the worker's guard pages take no room in the table. It then adds regions in one of
// three ways until it is refused.
void regions_after_guards(uint64_t way) {
  constexpr size_t kMost = 20'000;
  char* inherited = map(2 * kGuards * kPage, MAP_NORESERVE);
  const Gate up;
  const Gate down;
  const pid_t worker = start_child([&] {
    put_guards(inherited);
    up.open();
    down.pass();
    SHOW(can_read(inherited + (2 * kGuards - 2) * kPage));
  });
  up.pass();
  char* own = map(2 * kMost * kPage, MAP_NORESERVE);
  int error = 0;
  for (size_t i = 0; i < kMost && error == 0; ++i) {
    char* page = own + (2 * i + 1) * kPage;
    error = way == 0   ? error_of(mmap(nullptr, kPage, i % 2 != 0 ? PROT_READ : PROT_NONE,
                                       kZeros | MAP_NORESERVE, -1, 0))
            : way == 1 ? error_of(mprotect(page, kPage, PROT_NONE))
                       : error_of(munmap(page, kPage));
  }
  SHOW(error == ENOMEM);
  down.open();
  SHOW(status_of(worker));
}

const Scenarios kScenarios{{"mapped-in-gap", mapped_in_gap}, {"regions-after-guards", regions_after_guards}};

}  // namespace
