// Makes images durable in the background, in steps small enough that commits hardly notice.
#pragma once

#include "storage/disk.h"
#include "storage/images.h"

namespace keel::storage {

// For the core thread.
class Flusher {
 public:
  struct Pace {
    size_t writes;   // In each step, one after the other.
    Duration pause;  // Between steps.
  };

  static constexpr Pace kGentle{1, 1ms};
  static constexpr Pace kBrisk{4, 1ms};
  static constexpr Pace kHurried{16, 0ms};

  explicit Flusher(Disk& disk) : disk_(disk) {}

  // `done` runs when the images' files, and all that was written to them before this call, are durable.
  void flush(std::vector<std::shared_ptr<Images>> images, std::function<Pace()> pace,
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
