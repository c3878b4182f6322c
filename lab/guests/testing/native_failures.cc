// File calls that fail, and must then have changed nothing. These scenarios are only for a VM.
#include <fcntl.h>
#include <keel/guest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <future>
#include <set>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "native.h"

namespace {

constexpr off_t kPage = 4096;
constexpr off_t kSize = 10 * kPage + 100;
constexpr size_t kMapped = 16 * kPage;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

std::string read_all(int file) {
  std::string bytes(lseek(file, 0, SEEK_END), '\0');
  pread(file, bytes.data(), bytes.size(), 0);
  return bytes;
}

char* map(void* at, size_t size, int protection, int flags, int file) {
  return static_cast<char*>(mmap(at, size, protection, flags, file, 0));
}

// One that has a connection to give, whose other end is open too.
int make_listener() {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr address{};
  socklen_t size = sizeof address;
  listen(listener, 1);
  getsockname(listener, &address, &size);
  if (connect(socket(AF_INET, SOCK_STREAM, 0), &address, size) != 0) std::abort();
  return listener;
}

// Files with many extents, one of which is mapped and locked.
struct Site {
  Site() {
    const std::string page(kPage, 'p');
    for (off_t at = 0; at < kSize; at += kPage) {
      for (const int each : {file, other, removed}) write(each, page.data(), std::min(kPage, kSize - at));
    }
    unlink("/site/removed");
    ftruncate(sparse, 6 * kPage);
    flock(file, LOCK_EX);
    bytes = map(nullptr, kMapped, kReadWrite, MAP_SHARED, file);
    bytes[1] = bytes[kSize - 1] = 'm';
  }
  Site(const Site&) = delete;
  ~Site() {
    munmap(bytes, kMapped);
    if (extra != nullptr) munmap(extra, kMapped);
    close_range(file, UINT32_MAX, 0);
    std::filesystem::remove_all("/site");
  }

  std::string state() const {
    chmod("/site", 0700);  // Any change frees what had to wait for memory.
    struct statfs room {};
    statfs("/", &room);
    std::ostringstream text;
    text << room.f_bfree << ' ' << room.f_ffree;
    for (const auto& path :
         std::set<std::filesystem::path>(std::filesystem::directory_iterator("/site"), {})) {
      struct stat status {};
      lstat(path.c_str(), &status);
      text << path << status.st_mode << ' ' << status.st_nlink << ' ' << status.st_blocks;
      if (!S_ISREG(status.st_mode)) continue;
      const int opened = open(path.c_str(), O_RDONLY);
      text << ' ' << flock(opened, LOCK_SH | LOCK_NB) << ' ' << std::hash<std::string>()(read_all(opened));
      close(opened);
    }
    return text.str();
  }

  // The test looks for the same bytes on the disk.
  void store_and_show() const {
    static char mark = 0;
    const off_t size = lseek(file, 0, SEEK_END);
    if (size > 0) bytes[0] = bytes[size - 1] = ++mark;
    std::string seen(size, '\0');
    seen.replace(0, size, bytes, size);
    if (seen != read_all(file)) std::puts("the mapping is not the file");
    std::printf("file %zu\n", std::hash<std::string>()(seen));
    ask_for_move();
    keel_reply(0, "", 0);  // It ends the epoch at once.
    wait_for_move();
  }

  const int made = mkdir("/site", 0700);
  const int file = open("/site/file", O_CREAT | O_RDWR, 0600);
  const int other = open("/site/other", O_CREAT | O_RDWR, 0600);
  const int removed = open("/site/removed", O_CREAT | O_RDWR, 0600);
  const int sparse = open("/site/sparse", O_CREAT | O_RDWR, 0600);
  const int unbound = socket(AF_UNIX, SOCK_STREAM, 0);
  const int listener = make_listener();
  char* bytes = nullptr;
  char* extra = nullptr;
};

int64_t result_of(const char* address) { return address == MAP_FAILED ? -1 : 0; }

std::array<char, 2 * kPage> text{'t'};

using Call = int64_t (*)(Site&);

// clang-format off
const std::vector<Call> kCalls{
    [](Site& s) -> int64_t { return write(s.other, text.data(), 10); },
    [](Site& s) -> int64_t { return pwrite(s.file, text.data(), 10, 13 * kPage); },
    [](Site& s) -> int64_t { return ftruncate(s.file, 5000); },
    [](Site& s) -> int64_t { return ftruncate(s.file, 13 * kPage); },
    [](Site& s) -> int64_t { return ftruncate(s.other, 5000); },
    [](Site& s) -> int64_t { return fallocate(s.sparse, 0, kPage, 7 * kPage); },
    [](Site&) -> int64_t { return open("/site/new", O_CREAT | O_WRONLY, 0600); },
    [](Site&) -> int64_t { return open("/site/other", O_TRUNC | O_WRONLY); },
    [](Site&) -> int64_t { return mkdir("/site/folder", 0700); },
    [](Site&) -> int64_t { return symlink(std::string(100, 'l').c_str(), "/site/link"); },
    [](Site&) -> int64_t { return link("/site/other", "/site/same"); },
    [](Site&) -> int64_t { return rename("/site/sparse", "/site/other"); },
    [](Site& s) -> int64_t { return close(s.other), unlink("/site/other"); },
    [](Site& s) -> int64_t { return close(s.removed); },
    [](Site& s) -> int64_t { return close(s.listener); },
    [](Site& s) -> int64_t { return fchmod(s.other, 0400); },
    [](Site& s) -> int64_t { return flock(s.other, LOCK_EX); },
    [](Site& s) -> int64_t { return munmap(s.bytes + 14 * kPage, kPage); },
    [](Site& s) -> int64_t { return mprotect(s.bytes + kPage, kPage, PROT_READ); },
    [](Site& s) { return result_of(s.extra = map(nullptr, kMapped, kReadWrite, MAP_SHARED, s.sparse)); },
    [](Site& s) { return result_of(map(s.bytes, kMapped, kReadWrite, MAP_SHARED | MAP_FIXED, s.file)); },
    [](Site& s) -> int64_t {
      const sockaddr_un address{AF_UNIX, "/site/socket"};
      return bind(s.unbound, reinterpret_cast<const sockaddr*>(&address), sizeof address);
    },
    [](Site& s) -> int64_t {
      const std::array<iovec, 2> parts{{{text.data(), 18}, {text.data(), text.size()}}};
      return writev(s.other, parts.data(), parts.size());
    }};
// clang-format on

// Each allocation of each call is refused in turn: that one alone, and then with all that follow it.
void short_of_memory(uint64_t address_of_faults) {
  auto* const faults =
      reinterpret_cast<volatile uint64_t*>(address_of_faults);  // NOLINT(performance-no-int-to-ptr)
  for (size_t number = 0; number < kCalls.size(); ++number) {
    int64_t whole = 0;
    std::string after;
    {
      Site site;
      whole = kCalls[number](site);
      after = site.state();
    }
    for (const uint64_t refused : {1UL, UINT64_MAX}) {
      for (uint64_t granted = 0, left = 0; left != refused; ++granted) {
        Site site;
        const std::string before = site.state();
        faults[0] = granted;
        faults[1] = refused;
        const int64_t result = kCalls[number](site);
        const int error = errno;
        left = faults[1];
        faults[1] = 0;
        const bool right = result < 0       ? error == ENOMEM && left != refused && site.state() == before
                           : result < whole ? lseek(site.other, 0, SEEK_END) == kSize + result
                                            : site.state() == after;
        if (!right) std::printf("call %zu gave %ld after %lu allocations\n", number, result, granted);
        if (result < 0) site.store_and_show();
      }
    }
  }
}

// The VM has 32 MiB, and its disk 12.
void too_large(uint64_t) {
  constexpr size_t kHuge = size_t{1} << 30;
  Site site;
  const auto expect_refusal = [&](int error, const std::function<int64_t()>& call) {
    const std::string before = site.state();
    if (error_of(call()) != error || site.state() != before) std::puts("a call half happened");
    site.store_and_show();
  };
  expect_refusal(ENOMEM, [&] {
    return result_of(map(site.bytes, kHuge, kReadWrite, MAP_SHARED | MAP_FIXED, site.file));
  });
  struct statfs room {};
  statfs("/", &room);
  const auto too_much = static_cast<off_t>(room.f_bfree * kPage);  // The extents need a block too.
  expect_refusal(ENOSPC, [&] { return fallocate(site.other, 0, kSize + kPage, too_much); });
  ftruncate(site.sparse, too_much + kPage);
  expect_refusal(
      ENOSPC, [&] { return result_of(map(nullptr, too_much + kPage, kReadWrite, MAP_SHARED, site.sparse)); });
  while (write(site.removed, text.data(), text.size()) > 0) continue;
  expect_refusal(ENOSPC, [&] { return pwrite(site.file, text.data(), 1, 13 * kPage); });
  close(site.removed);

  // Zeros must not pass for the rest of the file.
  char* const copy = map(nullptr, kPage, PROT_READ, MAP_PRIVATE, site.other);
  expect_refusal(ENOMEM,
                 [&] { return result_of(static_cast<char*>(mremap(copy, kPage, kSize, MREMAP_MAYMOVE))); });

  // Pages that nobody touches take no memory.
  const char* const ahead = map(nullptr, kHuge, PROT_READ, MAP_SHARED | MAP_NORESERVE, site.other);
  if (ftruncate(site.other, kHuge) != 0 || ahead[0] != 'p' || ahead[kHuge - 1] != 0) std::puts("not grown");
}

// The ledger's mapping is the last for which the page table has room.
void last_mapping(uint64_t) {
  const int file = open("/ledger", O_CREAT | O_RDWR, 0600);
  write(file, "balance", 7);
  munmap(map(nullptr, kPage, kReadWrite, MAP_SHARED, file), kPage);
  static std::array<char*, 70'000> others;
  size_t count = 0;
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  others.fill(nullptr);
  while ((others.at(count) = map(nullptr, kPage, count % 2 == 0 ? PROT_READ : 0, kFlags, -1)) != MAP_FAILED)
    ++count;
  char* ledger = nullptr;
  while ((ledger = map(nullptr, kPage, kReadWrite, MAP_SHARED, file)) == MAP_FAILED)
    munmap(others.at(--count), kPage);
  while (count > 0) munmap(others.at(--count), kPage);
  madvise(ledger, kPage, MADV_DONTNEED);
}

// The VM has 32 MiB, and the file 256.
void larger_than_memory(uint64_t) {
  constexpr off_t kHuge = off_t{1} << 28;
  const int file = open("/huge", O_CREAT | O_RDWR, 0600);
  ftruncate(file, kHuge);
  if (error_of(result_of(map(nullptr, kHuge, PROT_READ, MAP_PRIVATE | MAP_NORESERVE, file))) != ENOMEM)
    std::puts("mapped");

  ftruncate(file, 0);
  char* const ahead = map(nullptr, kHuge, kReadWrite, MAP_SHARED | MAP_NORESERVE, file);
  if (ftruncate(file, 48 << 20) != 0) std::puts("not grown");
  ahead[kPage] = 'm';
  int marks = 0;
  while (read(file, text.data(), kPage) > 0) marks += text[0] == 'm' ? 1 : 0;
  off_t written = 2 * kPage;
  text[0] = 'w';
  while (pwrite(file, text.data(), 1, written) == 1) written += kPage;
  if (errno != ENOMEM || ahead[written - kPage] != 'w') std::puts("a write was not refused for memory");
  if (marks != 1 || munmap(ahead, kHuge) != 0 || pread(file, text.data(), 1, kPage) != 1 || text[0] != 'm')
    std::puts("the store is lost");
}

void full_table(uint64_t) {
  const int file = open("/ledger", O_CREAT | O_RDWR, 0600);
  ftruncate(file, 3 * kPage);
  const char* const ledger = map(nullptr, 3 * kPage, PROT_READ, MAP_SHARED, file);
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  constexpr size_t kFresh = 4 << 20;
  char* const fresh = map(nullptr, kFresh, kReadWrite, kFlags, -1);
  for (int count = 0; map(nullptr, kPage, count % 2 == 0 ? PROT_READ : 0, kFlags, -1) != MAP_FAILED;) ++count;
  if (pwrite(file, "w", 1, kPage) != 1 || ledger[kPage] != 'w') std::puts("not written");
  std::fill_n(fresh, kFresh, 'f');
}

// The heap refuses everything while a timer fires and an epoll's file is closed.
void nothing_between_calls(uint64_t address_of_faults) {
  auto* const faults =
      reinterpret_cast<volatile uint64_t*>(address_of_faults);  // NOLINT(performance-no-int-to-ptr)
  static volatile sig_atomic_t rang = 0;
  signal(SIGALRM, [](int) { rang = 1; });
  const int watched = eventfd(0, 0);
  epoll_event event{EPOLLIN, {}};
  epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, watched, &event);
  ualarm(20'000, 0);
  faults[1] = UINT64_MAX;
  close(watched);
  for (const int64_t end = keel_now() + 50'000'000; keel_now() < end;) continue;
  faults[1] = 0;
  while (rang == 0) usleep(1000);
}

// The second file takes some of the first one's blocks before they are made zeros.
void deleted_file(uint64_t) {
  const auto fill = [](const char* path, char byte, size_t size) {
    const int file = creat(path, 0600);
    write(file, std::string(size, byte).data(), size);
    close(file);
  };
  fill("/spool", 's', 4 << 20);
  unlink("/spool");
  fill("/kept", 'k', 1 << 20);
  for (;; usleep(50'000)) keel_reply(0, "", 0);  // It ends the epoch.
}

// A second thread holds a robust mutex in a file as the program exits or crashes.
void left_locked(uint64_t crashes) {
  const int file = open("/lock", O_CREAT | O_RDWR, 0600);
  ftruncate(file, sizeof(pthread_mutex_t));
  auto* const mutex = reinterpret_cast<pthread_mutex_t*>(map(nullptr, kPage, kReadWrite, MAP_SHARED, file));
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(mutex, &robust);
  std::promise<void> locked;
  std::thread([&] {
    pthread_mutex_lock(mutex);
    locked.set_value();
    pause();
  }).detach();
  locked.get_future().wait();
  crashes != 0 ? std::abort() : _exit(0);
}

const Scenarios kScenarios{{"left-locked", left_locked},
                           {"deleted-file", deleted_file},
                           {"larger-than-memory", larger_than_memory},
                           {"full-table", full_table},
                           {"nothing-between-calls", nothing_between_calls},
                           {"short-of-memory", short_of_memory},
                           {"too-large", too_large},
                           {"last-mapping", last_mapping}};

}  // namespace
