// Scenarios for a VM with a root. Each works in a new folder under /tmp, and removes it.
#include "native_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <random>
#include <set>
#include <thread>

namespace {

void random_files(uint64_t seed) {
  const Scratch scratch;
  RandomCalls calls(seed);
  for (int round = 1; round <= 1000; ++round) {
    calls.on_paths();
    calls.on_files();
    calls.on_files();
    if (round % 200 == 0) rest();
  }
}

void folders(uint64_t) {
  const Scratch scratch;
  std::filesystem::create_directories("many/inner");
  for (int i = 0; i < 700; ++i)
    close(creat(("many/" + std::string(i % 200, 'x') + std::to_string(i)).c_str(), 0600));
  DIR* folder = opendir("many");
  int removed = 0;
  while (const dirent* entry = readdir(folder))
    removed += unlinkat(dirfd(folder), entry->d_name, 0) == 0 ? 1 : 0;
  SHOW(removed);
  SHOW(mkdir(std::string(256, 'n').c_str(), 0700));
  SHOW(symlink(std::string(200, 't').c_str(), "long"));
  SHOW(digest(std::filesystem::read_symlink("long").native()));
  const std::array<timespec, 2> times{{{-5, 7}, {5'000'000'000, 999'999'999}}};
  struct stat status {};
  SHOW(utimensat(AT_FDCWD, "many", times.data(), 0) + stat("many", &status));
  std::printf("%ld %ld %ld\n", status.st_atime, status.st_mtime, status.st_mtim.tv_nsec);
  SHOW(chdir("many/inner"));
  SHOW(rename("../../many", "../../moved"));
  rest();
  std::puts(scratch.here().c_str());
  SHOW(rmdir("../inner"));
  SHOW(creat("new", 0600));
  std::array<char, 100> path{};
  SHOW(error_of(getcwd(path.data(), path.size()) == nullptr ? -1 : 0));

  const int first = openat(dirfd(folder), "lock", O_CREAT | O_RDWR, 0600);
  SHOW(flock(first, LOCK_EX));
  std::thread waiter([&] { SHOW(flock(openat(dirfd(folder), "lock", O_RDONLY), LOCK_SH)); });
  usleep(20'000);
  std::puts("letting go");
  close(first);
  waiter.join();
}

void mapped_files(uint64_t) {
  const Scratch scratch;
  const int file = open("file", O_CREAT | O_RDWR, 0600);
  const auto map = [](int descriptor, int protection, int flags) {
    return static_cast<char*>(mmap(nullptr, 3 * kPage, protection, flags, descriptor, 0));
  };
  const auto show_file = [&] {
    std::string bytes(4 * kPage, '\0');
    bytes.resize(pread(file, bytes.data(), bytes.size(), 0));
    SHOW(digest(bytes));
  };
  SHOW(posix_fallocate(file, 0, 3 * kPage));
  const int reader = open("file", O_RDONLY);
  SHOW(error_of(map(reader, PROT_WRITE, MAP_SHARED)));
  char* seen = map(reader, PROT_READ, MAP_SHARED);
  SHOW(mprotect(seen, kPage, PROT_WRITE));
  SHOW(pwrite(file, "written", 7, kPage - 3));
  std::puts(seen + kPage - 3);
  SHOW(munmap(seen, 3 * kPage));

  char* own = map(file, PROT_READ | PROT_WRITE, MAP_PRIVATE);
  own[0] = 'p';
  char* shared = map(file, PROT_READ | PROT_WRITE, MAP_SHARED);
  std::memset(shared + 100, 's', 3 * kPage - 100);
  rest();
  show_file();
  SHOW(pwrite(file, "w", 1, 200));
  SHOW(munmap(shared + kPage, kPage));
  SHOW(msync(shared, kPage, MS_SYNC));
  shared[2 * kPage + 1] = 'e';
  SHOW(ftruncate(file, 2 * kPage + 10) + ftruncate(file, 3 * kPage));
  SHOW(mprotect(shared + 2 * kPage, kPage, PROT_READ));
  SHOW(unlink("file"));
  shared[1] = shared[200];
  show_file();
  SHOW(munmap(shared, 3 * kPage));
  show_file();
}

// Stores through a mapping, among calls that change the same file, and never syncs.
void random_mappings(uint64_t seed) {
  constexpr size_t kMapped = 300 * kPage;
  std::mt19937_64 random(seed);
  const std::string path = "/tmp/mapped" + std::to_string(getpid());  // 1 in a VM.
  const int file = open(path.c_str(), O_CREAT | O_TRUNC | O_RDWR, 0600);
  const int other = creat((path + "other").c_str(), 0600);  // It takes the blocks that the first gives up.
  const auto map = [&](void* at, size_t offset) {
    return static_cast<char*>(mmap(at, kMapped - offset, PROT_READ | PROT_WRITE,
                                   MAP_SHARED | (at != nullptr ? MAP_FIXED : 0), file,
                                   static_cast<off_t>(offset)));
  };
  char* const bytes = map(nullptr, 0);
  for (int step = 1; step <= 400; ++step) {
    const auto size = static_cast<size_t>(lseek(file, 0, SEEK_END));
    const size_t at = random() % kMapped;
    const size_t page = at / kPage * kPage;
    const std::string text(std::min(1 + random() % 20'000, kMapped - at), static_cast<char>(step));
    // clang-format off
    switch (random() % 12) {
      case 0: ftruncate(file, static_cast<off_t>(at)); break;
      case 1: pwrite(file, text.data(), text.size(), static_cast<off_t>(at)); break;
      case 2: posix_fallocate(file, static_cast<off_t>(at), std::ssize(text)); break;
      case 3: write(other, text.data(), text.size()); break;
      case 4: map(bytes + page, page); break;
      case 5: mprotect(bytes + page, kPage, PROT_READ), mprotect(bytes, kMapped, PROT_READ | PROT_WRITE); break;
      default: if (size > 0) text.copy(bytes + at % size, size - at % size);
    }
    // clang-format on
    if (step % 20 != 0) continue;
    std::printf("file %ld\n", digest({bytes, static_cast<size_t>(lseek(file, 0, SEEK_END))}));
    rest();
  }
  unlink(path.c_str());
  unlink((path + "other").c_str());
}

// Linux gives each of these calls whole, except to a pipe.
void long_transfers(uint64_t) {
  const Scratch scratch;
  std::string bytes(3'000'000, '\0');
  SHOW(getrandom(bytes.data(), bytes.size(), 0));
  SHOW(bytes.find(std::string(16, '\0')) == std::string::npos);
  const int from = open("from", O_CREAT | O_RDWR, 0600);
  const int to = open("to", O_CREAT | O_RDWR, 0600);
  SHOW(pwrite(from, bytes.data(), bytes.size(), 0));
  SHOW(sendfile(to, from, nullptr, 2 * bytes.size()));
  std::array<int, 2> ends{};
  off_t offset = 0;
  SHOW(pipe(ends.data()) + sendfile(ends[1], to, &offset, bytes.size()));
  SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  std::string received(bytes.size(), '\0');
  std::thread reader([&] { recv(ends[0], received.data(), received.size(), MSG_WAITALL); });
  offset = 0;
  SHOW(sendfile(ends[1], to, &offset, bytes.size()));
  close(ends[1]);
  reader.join();
  SHOW(received == bytes);
}

void links_to_devices(uint64_t) {
  const Scratch scratch;
  SHOW(symlink("/dev/null", "quiet") + symlink("quiet", "chain") + symlink("/proc/self/fd/1", "loud"));
  SHOW(symlink("../../../../../../../../../../../../dev/null", "relative"));
  for (const char* path : {"quiet", "chain", "relative"}) {
    struct stat status {};
    SHOW(write(open(path, O_WRONLY | O_CREAT | O_APPEND, 0600), "x", 1));
    SHOW(stat(path, &status) == 0 && S_ISCHR(status.st_mode));
    SHOW(lstat(path, &status) == 0 && S_ISLNK(status.st_mode));
  }
  dprintf(open("loud", O_WRONLY | O_CREAT | O_APPEND, 0600), "logged\n");
}

// The last two are only for a VM. This one prints nothing unless it finds something wrong.
void full_disk(uint64_t seed) {
  const auto expect = [](bool holds, const char* what) {
    if (!holds) std::puts(what);
  };
  std::mt19937_64 random(seed);
  struct statfs before {};
  statfs("/", &before);
  std::array<std::string, 2> written;  // Two files that grow by turns have many extents.
  const std::array files{open("/one", O_CREAT | O_RDWR, 0600), open("/two", O_CREAT | O_RDWR, 0600)};
  for (size_t turn = 0;; turn = 1 - turn) {
    const std::string bytes(1 + random() % 20'000, static_cast<char>(random()));
    const ssize_t count = write(files.at(turn), bytes.data(), bytes.size());
    if (count < 0) break;
    written.at(turn).append(bytes, 0, count);
  }
  expect(errno == ENOSPC, "another error");
  rest();
  int folders = 0;
  const auto folder = [&] { return "/" + std::to_string(folders); };
  while (mkdir(folder().c_str(), 0700) == 0) ++folders;
  expect(errno == ENOSPC && access(folder().c_str(), F_OK) != 0, "half a folder");
  while (--folders >= 0) rmdir(folder().c_str());
  for (size_t i = 0; i < files.size(); ++i) {
    std::string bytes(written.at(i).size() + 1, '\0');
    bytes.resize(pread(files.at(i), bytes.data(), bytes.size(), 0));
    expect(bytes == written.at(i) && bytes.size() > 1'000'000, "wrong contents");
    close(files.at(i));
  }
  struct statfs after {};
  if (unlink("/one") != 0 || unlink("/two") != 0 || statfs("/", &after) != 0) std::perror("removing");
  if (after.f_bfree != before.f_bfree) std::printf("%ld blocks lost\n", before.f_bfree - after.f_bfree);
}

void left_open(uint64_t crashes) {
  const int file = open("/mapped", O_CREAT | O_RDWR, 0600);
  ftruncate(file, 4);
  std::memcpy(mmap(nullptr, 4, PROT_WRITE, MAP_SHARED, file, 0), "kept", sizeof "kept");
  posix_fallocate(creat("/removed", 0600), 0, 100 * kPage);
  unlink("/removed");
  if (crashes != 0) std::abort();
}

const Scenarios kScenarios{{"random-files", random_files},     {"folders", folders},
                           {"long-transfers", long_transfers}, {"links-to-devices", links_to_devices},
                           {"mapped-files", mapped_files},     {"random-mappings", random_mappings},
                           {"full-disk", full_disk},           {"left-open", left_open}};

}  // namespace
