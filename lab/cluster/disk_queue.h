// One imitated disk, shared through a mapped file between a local cluster, which sets its rate, and the
// library that the cluster preloads into a server, which makes the server's writes wait.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

namespace keel::cluster {

inline constexpr char kSlowDiskLibrary[] = "libkeel-slow-disk.so";
inline constexpr char kSlowDiskFolder[] = "../lib/keel";         // From the programs.
inline constexpr char kDiskQueueVariable[] = "KEEL_DISK_QUEUE";  // Names the file.

struct DiskQueue {
  std::atomic<bool> slow;
  std::atomic<int64_t> bytes_per_s;
  std::atomic<int64_t> busy_until_ns;  // When the writes so far will be done, on the monotonic clock.
  // Tests set these, to make one 4 KiB block unreadable until all of it is written. An inode of 0 is for
  // none.
  std::atomic<uint64_t> bad_inode;
  std::atomic<int64_t> bad_offset;

  // Creates the file if it is missing. Null on failure.
  static DiskQueue* map(const char* path) {
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (file < 0) return nullptr;
    void* mapped = ftruncate(file, sizeof(DiskQueue)) != 0
                       ? MAP_FAILED
                       : mmap(nullptr, sizeof(DiskQueue), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return mapped == MAP_FAILED ? nullptr : static_cast<DiskQueue*>(mapped);
  }

  struct Unmap {
    void operator()(DiskQueue* queue) const { munmap(queue, sizeof(DiskQueue)); }
  };
};

}  // namespace keel::cluster
