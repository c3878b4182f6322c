// Makes images durable in the background, spread out so that commits hardly notice.
#pragma once

#include "storage/disk.h"
#include "storage/images.h"

namespace keel::storage {

// For the core thread.
class Flusher {
 public:
  // The share of a flush that should be done by now. The further it is behind, the faster it goes.
  using Due = std::function<double()>;

  // For a flush that someone waits for.
  static double hurry() { return 1; }

  explicit Flusher(Disk& disk) : disk_(disk) {}

  // `done` runs when the images' files, and all that was written to them before this call, are durable.
  // While it is not behind, it takes about `spread`.
  void flush(std::vector<std::shared_ptr<Images>> images, Duration spread, Due due,
             std::function<void()> done);

  uint64_t pages_written() const { return pages_written_; }

 private:
  struct Job;
  void step(const std::shared_ptr<Job>& job);

  Disk& disk_;
  uint64_t pages_written_ = 0;
};

// The same, all at once and on this thread.
Result<> flush_now(Images& images);

}  // namespace keel::storage
