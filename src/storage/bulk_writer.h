// Keeps large checkpoints out of the way of small commits. A body is written and synced here first, by
// another worker, and then the log takes a short record that says where it is.
#pragma once

#include <deque>
#include <map>

#include "storage/burst_gauge.h"
#include "storage/eraser.h"
#include "storage/options.h"
#include "storage/records.h"

namespace keel::storage {

// For the core thread.
class BulkWriter {
 public:
  // What a snapshot will free once it is durable.
  struct Release {
    std::vector<uint64_t> files;
    uint64_t bytes = 0;
  };

  // `files` may all be in use, and the log since the snapshot names `live_bytes` in them.
  BulkWriter(Disk& disk, Eraser& eraser, const LogSizes& sizes, const std::vector<uint64_t>& files,
             uint64_t live_bytes);

  // `done` runs when the body is durable, in no set order. Call `logged` when its record is too.
  void write(const Checkpoint& checkpoint, std::function<void(BulkPlace)> done);
  void logged(const BulkPlace& place) { --used_.at(place.file).unlogged; }

  // Call it at the instant that `snapshot` is taken.
  Release prepare_release(const Snapshot& snapshot);
  void release(const Release& release);
  void erase_spares();

  const BurstGauge& gauge() const { return gauge_; }
  uint64_t live_bytes() const { return live_bytes_; }  // Written since the snapshot was taken.
  uint64_t bytes_written() const { return bytes_written_; }

 private:
  struct UsedFile {
    size_t unlogged = 0;
    bool listed = true;  // Its directory entry is durable.
    uint64_t end = 0;
  };
  struct Body {
    Checkpoint checkpoint;
    std::function<void(BulkPlace)> done;
    BulkPlace place;
  };

  void start_waiting();
  std::vector<Body> take_group();
  void choose_file();
  BulkPlace allocate(const Checkpoint& checkpoint);
  static Result<> write_group(FileSystem& files, const std::vector<Body>& group, bool listed);

  Disk& disk_;
  Eraser& eraser_;
  const LogSizes sizes_;
  std::map<uint64_t, UsedFile> used_;
  std::vector<uint64_t> spares_;
  std::deque<Body> waiting_;  // For the worker; or for a snapshot, while the files are at their limit.
  BurstGauge gauge_;
  uint64_t current_ = 0;  // 0 for none.
  uint64_t highest_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t bytes_written_ = 0;
};

// Gives an entry from the disk its body back. Errc::corrupt or Errc::not_found if that is damaged or gone.
Result<> load_body(FileSystem& files, LogEntry& entry, const ImageSizes& sizes);

}  // namespace keel::storage
