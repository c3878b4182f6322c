// The data files, as a row of segments that are taken, written once from start to end, and freed whole.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "storage/disk.h"
#include "storage/segments/settings.h"
#include "storage/segments/write_size.h"

namespace keel::storage::segments {

struct Segment {
  uint64_t live = UINT64_MAX;  // The bytes in use when a sweep last counted them.
  bool written = false;
  // Witnesses of its first write and its last.
  uint64_t first_sum = 0;
  uint64_t last_address = 0;
  uint64_t last_sum = 0;
  uint64_t age = 1;  // In sweeps, since it was written or the store was opened.

  void note_write(uint64_t address, uint64_t sum) {
    if (!std::exchange(written, true)) first_sum = sum;
    last_address = address;
    last_sum = sum;
  }
};

struct OpenPool {
  std::shared_ptr<DataFiles> data;
  uint64_t segment_size = 0;
  uint32_t format = kFormatWithoutNonces;
  bool purged = false;  // As the root says.
  std::shared_ptr<Nonces> nonces;
  std::map<uint64_t, Segment> used;
  std::set<uint64_t> free;  // The disk has set their blocks aside. Any other segment is a hole.
};

// For the core thread.
class Pool {
 public:
  // `on_room` runs when there may be more room.
  Pool(Disk& disk, OpenPool open, const Settings& settings, std::function<void()> on_room)
      : disk_(disk),
        open_(std::move(open)),
        settings_(settings),
        limit_(settings.limit / open_.segment_size),
        on_room_(std::move(on_room)) {
    if (format() != kFormatWithoutNonces && !open_.purged) taint_all();
  }

  std::shared_ptr<const Vault> vault(const Key& key) const {
    return std::make_shared<Vault>(open_.data, open_.nonces, key);
  }
  DataFiles& data() const { return *open_.data; }
  uint64_t segment_size() const { return open_.segment_size; }
  std::map<uint64_t, Segment>& used() { return open_.used; }

  uint32_t format() const { return open_.format; }
  void raise_format(uint32_t to);
  // Goes over to several data files, and so to format 5. `save_root` must make both roots say where the
  // spread begins. The store does not grow meanwhile, or an older root would miss the new segments.
  using SaveRoot = std::function<void(uint64_t spread, std::function<void()> done)>;
  void spread(SaveRoot save_root);
  const Nonces& nonces() const { return *open_.nonces; }
  // Must come before a process's first write to a segment that it has taken, or goes on in. Returns the
  // nonce.
  uint64_t begin_stretch(uint64_t address);

  // The frames of format 2 hold the checksums of keys. So every segment of that time is tainted until it has
  // been free and filled with zeros. Only the end of this purge is recorded, and a start begins it again.
  const std::set<uint64_t>& tainted() const { return tainted_; }
  void taint(uint64_t number) { tainted_.insert(number); }
  bool purged() const { return format() != kFormatWithoutNonces && tainted_.empty(); }
  std::optional<uint64_t> tainted_and_free() const;

  // A copy of the file has its blocks too, and the disk has too little room for both. It is not worth
  // cleaning, and once free it becomes a hole, which frees nothing.
  bool is_shared(uint64_t number) const { return shared_.contains(number); }

  // Each counts segments.
  uint64_t free() const { return open_.free.size(); }
  uint64_t held() const { return open_.used.size() + retired_ + free() + (filling_ ? 1 : 0); }
  uint64_t room() const;                     // Free, or still to be had from the disk.
  uint64_t taken() const { return taken_; }  // Since the start.
  // If so, `on_room` is sure to be called.
  bool is_growing() const { return growing_ > 0; }

  // One must be free. The first sync of a block also has to write the file's metadata, and takes half as long
  // again. So the log should have a segment that has been written before, and a sweep one that has not.
  uint64_t next(bool written) const;
  void take(uint64_t number);
  // Says whether to fill new segments with zeros, so that some that have been written are always free.
  void keep_written(bool wanted);
  // Grows until this many are free, or the disk or the limit refuses.
  void keep_free(uint64_t count);
  // A sweep cannot go on without a segment, and only its end frees any. So it may have what is left to
  // others.
  void borrow();
  // Something waits for room, which others may free on the disk at any time.
  void look_again_soon();
  // Gives free segments back to the disk, down to `count` held in all.
  void shrink_to(uint64_t count);
  // Frees them once `era`, and each one given before it, has ended.
  void retire(const std::vector<uint64_t>& numbers, std::weak_ptr<const void> era);

  // The most to write at once, since a commit may find it ahead.
  size_t write_size() const { return write_size_.get(); }
  bool is_slow() const { return write_size_.is_slow(); }
  bool is_quick() const { return write_size_.is_quick(); }

  struct Written {
    uint64_t address = 0;
    uint64_t sum = 0;
    bool was_shared = false;  // Known only of a segment's first write.
  };
  struct Twin {
    File* file = nullptr;
    uint64_t offset = 0;
  };
  // For any worker. Writes whole blocks durably, beside any other writes.
  Result<Written> write(uint64_t address, std::string_view bytes, std::optional<Twin> twin = {});
  // For any worker. Every durable write of the log and of sweeps goes through this, to be timed, and so that
  // none follows one that has failed.
  Result<> attempt(size_t bytes, const std::function<Result<>()>& write);
  // The owner of a segment tells of each write, in the order of their addresses.
  void note(Written written);

  uint64_t zeros_written() const { return zeros_written_; }

 private:
  struct Retired {
    std::weak_ptr<const void> era;
    std::vector<uint64_t> numbers;
  };

  uint64_t to_be_had() const;
  void taint_all();
  void adjust();
  void begin_spread(const SaveRoot& save_root);
  std::vector<uint64_t> holes(uint64_t count) const;
  void grow(uint64_t count);
  Result<bool> reserve(uint64_t number);
  void begin_filling(uint64_t number);
  void fill_with_zeros(uint64_t done);
  Result<> health();
  void give_back(std::set<uint64_t> numbers);
  void find_shared();
  void add_free(uint64_t number);
  void free_retired();

  Disk& disk_;
  OpenPool open_;
  const Settings& settings_;
  const uint64_t limit_;
  const std::function<void()> on_room_;
  std::set<uint64_t> unwritten_;     // Those of the free segments that are new to the file.
  std::optional<uint64_t> filling_;  // Being filled with zeros, and free again after that.
  std::set<uint64_t> tainted_;
  std::set<uint64_t> shared_;
  std::set<uint64_t> shared_and_free_;  // About to become holes.
  SaveRoot spread_due_;                 // The other files have been made.
  bool finding_shared_ = false;
  bool keeping_written_ = false;
  std::deque<Retired> retiring_;
  uint64_t retired_ = 0;
  uint64_t wanted_free_ = 0;
  uint64_t most_held_ = UINT64_MAX;
  uint64_t disk_free_ = disk_.files().free_bytes();
  uint64_t taken_ = 0;
  uint64_t growing_ = 0;  // By so many segments.
  bool adjusting_ = false;
  bool refused_ = false;
  bool looking_ = false;
  bool borrowing_ = false;
  uint64_t zeros_written_ = 0;
  WriteSize write_size_{settings_.write};
  std::atomic<size_t> under_way_ = 0;  // The bytes that workers are writing.
  std::mutex mutex_;
  Result<> health_;  // For the workers, under `mutex_`: a write already queued must not follow a failed one.
};

}  // namespace keel::storage::segments
