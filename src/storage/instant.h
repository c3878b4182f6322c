// Reads a replica's images as they were at one instant, a window at a time, while patches go on. A page
// that is about to change before its turn is read early.
#pragma once

#include <unordered_set>

#include "storage/disk_store.h"
#include "storage/image.h"

namespace keel::storage {

// Scans take this many pages at a time, so that a checkpoint never waits long to be applied.
inline constexpr uint32_t kWindowPages = 256;

// Runs in its replica's turn on a worker. An error ends the reading and harms nothing else.
class Instant {
 public:
  Instant(std::array<const Image*, kSpaces.size()> images, PageSink sink, bool check_sums)
      : images_(images), sink_(std::move(sink)), check_sums_(check_sums) {}

  void step();
  void before_patch(Space space, uint32_t page);
  void before_clear(Space space);
  void abandon(Error error);

  bool finished() const { return !result_ || space_ == kSpaces.size(); }
  const Result<>& result() const { return result_; }

 private:
  bool awaits(Space space, uint32_t page) const;
  Result<> read(Space space, uint32_t first, uint32_t count);
  Result<> read_window();

  const std::array<const Image*, kSpaces.size()> images_;
  const PageSink sink_;
  const bool check_sums_;
  size_t space_ = 0;  // With `page_`, how far it has got.
  uint32_t page_ = 0;
  std::array<std::unordered_set<uint32_t>, kSpaces.size()> read_early_;
  Result<> result_;
};

}  // namespace keel::storage
