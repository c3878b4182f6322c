// Group commit. One frame is written and synced at a time, and takes every record that waited meanwhile,
// so a frame on the disk proves that all before it were durable.
#pragma once

#include <deque>
#include <mutex>

#include "storage/catalog.h"
#include "storage/disk.h"
#include "storage/options.h"

namespace keel::storage {

// Written once, with zeros if there is time, and then reused, so that a commit changes none of the file
// system's metadata.
struct Segment {
  uint64_t number = 0;
  uint64_t size = 0;
  std::shared_ptr<File> file;
};

// The log as recovery leaves it.
struct OpenLog {
  uint64_t salt = 0;
  LogPoint end;
  std::deque<Segment> live;  // From the snapshot's to the one that holds `end`.
  std::deque<Segment> spare;
  std::shared_ptr<File> mark;
};

// For the core thread.
class LogWriter {
 public:
  // Records enter `catalog` once they are durable. `on_frame` runs after each frame.
  LogWriter(Disk& disk, Catalog& catalog, const LogSizes& sizes, OpenLog log, std::function<void()> on_frame);

  // Records become durable, and their callbacks run, in the order given.
  void add(Record record, Store::Done done);
  // A snapshot at `point` is durable, so the segments before it can be reused.
  void release_before(const LogPoint& point);

  uint64_t salt() const { return salt_; }
  const LogPoint& end() const { return end_; }  // Always matches the catalog.
  size_t live_segments() const { return live_.size(); }
  size_t most_segments() const { return sizes_.log / sizes_.segment; }
  uint64_t frames_written() const { return frames_written_; }
  uint64_t bytes_written() const { return bytes_written_; }

 private:
  struct Frame {
    std::vector<Record> records;  // None if there was nothing to write, or no segment to write it in.
    Segment segment;
    LogPoint end;
    size_t size = 0;
  };

  void schedule();
  void written(Frame frame);
  void grow();
  void add_spare(Segment segment);

  // On the log's worker.
  std::vector<Record> take_records();
  Result<Frame> write_frame();
  Result<> store(std::span<const std::string_view> frame);

  Disk& disk_;
  Catalog& catalog_;
  const LogSizes sizes_;
  const uint64_t salt_;
  const std::function<void()> on_frame_;

  // The core's.
  std::deque<Store::Done> callbacks_;
  std::deque<Segment> live_;
  LogPoint end_;
  size_t segments_ = 0;
  uint64_t highest_segment_ = 0;
  bool growing_ = false;
  size_t usual_frame_size_ = 0;
  uint64_t frames_written_ = 0;
  uint64_t bytes_written_ = 0;

  // Shared, so that the worker starts on the next frame without waiting for the core.
  std::mutex mutex_;
  std::deque<Record> waiting_;  // Bounded by the protocol's windows.
  std::deque<Segment> spare_;
  bool scheduled_ = false;  // A task that has not yet looked at `waiting_` is queued.

  // The worker's.
  Segment current_;
  LogPoint next_;
  std::shared_ptr<File> mark_;
  bool broken_ = false;
};

}  // namespace keel::storage
