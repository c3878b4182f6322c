// Preloaded into a local cluster's servers to imitate a slow disk. Every write to a file joins one queue,
// which drains at the disk's rate. A sync or a direct write waits for all that is ahead of it; a buffered
// write waits only while the queue is long, as it would for the kernel's writeback. While the disk is
// healthy a call costs one more load from memory. It can also imitate one unreadable block.
#undef _FORTIFY_SOURCE

#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <numeric>
#include <thread>

#include "base/time.h"
#include "cluster/disk_queue.h"

namespace keel::cluster {
namespace {

constexpr Duration kWritebackAllowance = 2s;
constexpr Duration kRateCheck = 2ms;

DiskQueue* queue = nullptr;

[[gnu::constructor]] void map_queue() {
  if (const char* path = std::getenv(kDiskQueueVariable)) queue = DiskQueue::map(path);
}

int64_t now_ns() { return Time::clock::now().time_since_epoch().count(); }

// A server's log is not on the imitated disk, and a memfd is on none.
bool on_disk(int fd) {
  struct stat file {};
  struct stat log {};
  if (fstat(fd, &file) != 0 || fstat(STDERR_FILENO, &log) != 0) return false;
  if (file.st_dev == log.st_dev && file.st_ino == log.st_ino) return false;
  return file.st_nlink > 0 && (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode));
}

int64_t enqueue(size_t bytes, int64_t bytes_per_s) {
  auto cost = static_cast<int64_t>(1e9 * static_cast<double>(bytes) / static_cast<double>(bytes_per_s));
  int64_t busy_until = queue->busy_until_ns;
  int64_t done = 0;
  do {
    done = std::max(busy_until, now_ns()) + cost;
  } while (!queue->busy_until_ns.compare_exchange_weak(busy_until, done));
  return done;
}

void take_turn(int fd, size_t bytes, bool durable) {
  if (queue == nullptr || !queue->slow.load(std::memory_order_relaxed) || !on_disk(fd)) return;
  durable = durable || (fcntl(fd, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0;
  while (queue->slow) {
    int64_t rate = queue->bytes_per_s;
    if (rate == 0 && !durable) return;
    int64_t until =
        rate == 0 ? INT64_MAX : enqueue(bytes, rate) - (durable ? 0 : kWritebackAllowance.count());
    while (queue->slow && queue->bytes_per_s == rate) {
      Duration left(until - now_ns());
      if (left <= 0s) return;
      std::this_thread::sleep_for(std::min(left, kRateCheck));
    }
  }
}

// As in Linux, a write to a part of the bad block fails too, and one to all of it mends it.
bool meets_bad_block(int fd, off_t at, size_t size, bool writing) {
  constexpr off_t kBlock = 4096;
  if (queue == nullptr || queue->bad_inode.load(std::memory_order_relaxed) == 0) return false;
  const off_t bad = queue->bad_offset;
  const off_t end = at + static_cast<off_t>(size);
  struct stat file {};
  if (end <= bad || at >= bad + kBlock || fstat(fd, &file) != 0 || file.st_ino != queue->bad_inode)
    return false;
  if (writing && at <= bad && end >= bad + kBlock) {
    queue->bad_inode = 0;
    return false;
  }
  errno = EIO;
  return true;
}

size_t total(const iovec* parts, int count) {
  return std::transform_reduce(parts, parts + std::max(count, 0), size_t{0}, std::plus(),
                               [](const iovec& part) { return part.iov_len; });
}

}  // namespace
}  // namespace keel::cluster

using keel::cluster::meets_bad_block;
using keel::cluster::take_turn;
using keel::cluster::total;

// NOLINTBEGIN(bugprone-macro-parentheses): `parameters` and `arguments` bring their own.
#define KEEL_WRAP(type, name, parameters, arguments, bytes, durable)                \
  extern "C" type name parameters {                                                 \
    static auto* next = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    take_turn(fd, bytes, durable);                                                  \
    return next arguments;                                                          \
  }
#define KEEL_WRAP_AT(name, Data, writing)                                           \
  extern "C" ssize_t name(int fd, Data data, size_t size, off_t at) {               \
    static auto* next = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    if (writing) take_turn(fd, size, false);                                        \
    return meets_bad_block(fd, at, size, writing) ? -1 : next(fd, data, size, at);  \
  }
// NOLINTEND(bugprone-macro-parentheses)

KEEL_WRAP(ssize_t, write, (int fd, const void* data, size_t size), (fd, data, size), size, false)
KEEL_WRAP_AT(pwrite, const void*, true)
KEEL_WRAP_AT(pwrite64, const void*, true)
KEEL_WRAP_AT(pread, void*, false)
KEEL_WRAP_AT(pread64, void*, false)
KEEL_WRAP(ssize_t, writev, (int fd, const iovec* parts, int count), (fd, parts, count), total(parts, count),
          false)
KEEL_WRAP(ssize_t, pwritev, (int fd, const iovec* parts, int count, off_t at), (fd, parts, count, at),
          total(parts, count), false)
KEEL_WRAP(ssize_t, pwritev2, (int fd, const iovec* parts, int count, off_t at, int flags),
          (fd, parts, count, at, flags), total(parts, count), (flags & (RWF_DSYNC | RWF_SYNC)) != 0)
KEEL_WRAP(int, fsync, (int fd), (fd), 0, true)
KEEL_WRAP(int, fdatasync, (int fd), (fd), 0, true)
