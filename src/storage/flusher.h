// Makes images durable in the background, with the time that commits leave the disk.
#pragma once

#include "storage/disk.h"
#include "storage/images.h"

namespace keel::storage {

// For the core thread.
class Flusher {
 public:
  // Shares of a flush.
  struct Due {
    double wanted = 0;    // It works towards this, but gives way to commits.
    double required = 0;  // The further it is behind this, the more of the disk it takes.
  };
  using Schedule = std::function<Due()>;

  // For a flush that someone waits for.
  static Due hurry() { return {1, 1}; }

  explicit Flusher(Disk& disk) : disk_(disk) {}

  // `done` runs when the images' files, and all that was written to them before this call, are durable.
  void flush(std::vector<std::shared_ptr<Images>> images, Schedule schedule, std::function<void()> done);

  uint64_t pages_written() const { return pages_written_; }

 private:
  struct Job;
  void step(const std::shared_ptr<Job>& job);
  Duration rest_after(Duration took);

  Disk& disk_;
  Duration usual_step_{};
  uint64_t pages_written_ = 0;
};

// The same, all at once and on this thread.
Result<> flush_now(Images& images);

}  // namespace keel::storage
