// Scenarios in which a file's mapping meets its locks, its reads and writes, and its times.
#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "native_files.h"
#include "native_processes.h"

namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr size_t kSize = 4 * kPage;

int open_book(int flags = O_RDWR) { return open("book", flags); }

void make_book() {
  const int file = open("book", O_CREAT | O_RDWR, 0600);
  ftruncate(file, kSize);
  close(file);
}

char* map(int file, int protection, int flags) {
  return static_cast<char*>(mmap(nullptr, kSize, protection, flags, file, 0));
}

bool is_locked() {
  const int file = open_book(O_RDONLY);
  const bool locked = flock(file, LOCK_EX | LOCK_NB) != 0;
  close(file);
  return locked;
}

char* lock_map_and_close(int access, int protection, int flags) {
  const int file = open_book(access);
  flock(file, LOCK_EX);
  char* mapped = map(file, protection, flags);
  close(file);
  return mapped;
}

void mapped_locks(uint64_t) {
  const Scratch scratch;
  make_book();
  for (const auto [access, protection, flags] : {std::array{O_RDONLY, PROT_READ, MAP_PRIVATE},
                                                 {O_RDONLY, PROT_READ, MAP_SHARED},
                                                 {O_RDWR, kReadWrite, MAP_PRIVATE},
                                                 {O_RDWR, kReadWrite, MAP_SHARED}}) {
    char* mapped = lock_map_and_close(access, protection, flags);
    for (const size_t page : {1, 0, 3, 2}) {
      SHOW(is_locked());
      munmap(mapped + page * kPage, kPage);
    }
    SHOW(is_locked());

    mapped = lock_map_and_close(access, protection, flags);
    const Gate gate;
    const pid_t child = start_child([&] { gate.pass(); });
    munmap(mapped, kSize);
    rest();
    SHOW(is_locked());
    gate.open();
    SHOW(status_of(child));
    SHOW(is_locked());

    mapped = lock_map_and_close(access, protection, flags);
    SHOW(mmap(mapped, kSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == mapped);
    SHOW(is_locked());
  }

  char* shrunk = lock_map_and_close(O_RDWR, kReadWrite, MAP_PRIVATE);
  SHOW(mremap(shrunk, kSize, kPage, 0) == shrunk);
  SHOW(is_locked());
  munmap(shrunk, kPage);
  SHOW(is_locked());

  // A process that maps what another has mapped holds its own open file.
  const Gate mapped;
  const pid_t child = start_child([&] {
    mapped.pass();
    char* own = lock_map_and_close(O_RDWR, kReadWrite, MAP_SHARED);
    SHOW(is_locked());
    munmap(own, kSize);
    SHOW(is_locked());
  });
  map(open_book(), kReadWrite, MAP_SHARED);
  mapped.open();
  SHOW(status_of(child));

  // A process's own locks end at its close, whatever it has mapped.
  const int file = open_book();
  struct flock whole {
    F_WRLCK, SEEK_SET
  };
  SHOW(fcntl(file, F_SETLK, &whole));
  close(file);
  show_end_of("taker", [&] { SHOW(fcntl(open_book(), F_SETLK, &whole)); });
}

// Records move down by more than a page, so that Linux's copy of each page has no overlap.
void own_mapping(uint64_t) {
  const Scratch scratch;
  make_book();
  const int file = open_book();
  char* mapped = map(file, kReadWrite, MAP_SHARED);
  for (const size_t page : {3, 1}) {  // It is now in pieces, which were not made in order.
    mprotect(mapped + page * kPage, kPage, PROT_READ);
    mprotect(mapped + page * kPage, kPage, kReadWrite);
  }
  std::mt19937_64 random(1);
  constexpr size_t kShift = kPage + 100;
  for (const bool reads : {true, false}) {
    std::generate_n(mapped, kSize, [&] { return static_cast<char>(random()); });
    const std::string wanted(mapped + kShift, kSize - kShift);
    SHOW(reads ? pread(file, mapped, kSize, kShift) : pwrite(file, mapped + kShift, wanted.size(), 0));
    SHOW(std::string_view(mapped, wanted.size()) == wanted);
    rest();
    std::string stored(wanted.size(), '\0');
    SHOW(pread(file, stored.data(), stored.size(), 0));
    SHOW(stored == wanted);
  }
}

void mapped_times(uint64_t) {
  const Scratch scratch;
  make_book();
  const int file = open_book();
  const auto is_seen = [&](auto publish) {
    char* mapped = map(file, kReadWrite, MAP_SHARED);
    const std::array<timespec, 2> long_ago{{{1000, 0}, {1000, 0}}};
    futimens(file, long_ago.data());
    ++*mapped;
    publish(mapped);
    struct stat status {};
    fstat(file, &status);
    munmap(mapped, kSize);
    return status.st_mtime > long_ago[1].tv_sec;
  };
  SHOW(is_seen([](char* mapped) { msync(mapped, kPage, MS_SYNC); }));
  SHOW(is_seen([](char* mapped) { mprotect(mapped, kSize, PROT_READ); }));
  SHOW(is_seen([](char* mapped) { munmap(mapped, kSize); }));
}

void lock_of_closed(uint64_t) {
  const Scratch scratch;
  make_book();
  const struct flock whole {
    F_WRLCK, SEEK_SET
  };
  const int holder = open_book();
  fcntl(holder, F_OFD_SETLK, &whole);
  const int file = open_book();
  const Gate waiting;
  std::thread waiter([&] {
    waiting.open();
    show("waiter", fcntl(file, F_SETLKW, &whole));
  });
  waiting.pass();
  usleep(100'000);
  close(file);
  const struct flock none {
    F_UNLCK, SEEK_SET
  };
  fcntl(holder, F_OFD_SETLK, &none);
  waiter.join();
  show("next", fcntl(holder, F_OFD_SETLK, &whole));
}

const Scenarios kScenarios{{"mapped-locks", mapped_locks},
                           {"own-mapping", own_mapping},
                           {"mapped-times", mapped_times},
                           {"lock-of-closed", lock_of_closed}};

}  // namespace
