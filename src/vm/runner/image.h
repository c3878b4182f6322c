// Reads one of the local replica's images. A page that cannot be read, or that fails its sum, ends the
// runner before the guest can see it. Safe on any thread.
#pragma once

#include <span>

#include "vm/layout.h"

namespace keel::vm {

class Image {
 public:
  static constexpr uint32_t kMaxRead = 16;  // Pages.

  Image(const char* name, int pages_fd, int sums_fd) : name_(name), pages_fd_(pages_fd), sums_fd_(sums_fd) {}

  // Fills `out`, and returns a bit for each page that is not all zeros.
  uint32_t read(PageRun run, char* out) const;
  // The same, but it may leave `out` alone when it returns 0.
  uint32_t read_sparse(PageRun run, char* out) const;

 private:
  using Sums = std::array<uint64_t, kMaxRead>;

  Sums read_sums(PageRun run) const;
  uint32_t read_pages(PageRun run, const Sums& sums, char* out) const;
  void read_file(int fd, uint64_t offset, std::span<char> out) const;

  const char* name_;
  int pages_fd_;
  int sums_fd_;
};

}  // namespace keel::vm
