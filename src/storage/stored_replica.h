// Turns the Store's calls for one VM into records and work on its images.
#pragma once

#include "storage/bulk_writer.h"
#include "storage/flusher.h"
#include "storage/log_writer.h"
#include "storage/sequencer.h"

namespace keel::storage {

// For the core thread. The methods are those of Store. It outlasts a `remove` until its work is done,
// and may take a `save` meanwhile. Once it is `gone`, a callback may destroy it.
class StoredReplica {
 public:
  using Done = Store::Done;

  struct Parts {
    Disk& disk;
    Catalog& catalog;
    LogWriter& log;
    BulkWriter& bulk;
    Flusher& flusher;
    Eraser& eraser;
    size_t bulk_from = 0;
    uint64_t highest_images = 0;
  };

  // `images` is null for a replica that has yet to be saved.
  StoredReplica(Parts& parts, VmId vm, std::shared_ptr<Images> images);

  bool exists() const { return number_ != 0; }  // As of the latest call.
  bool gone() const { return !exists() && order_.idle(); }
  const std::shared_ptr<Images>& images() const { return images_; }

  void save(const ReplicaMeta& meta, const Done& done);
  void append(const Checkpoint& checkpoint, Done done);
  void cut(CheckpointNumber last_kept, Done done);
  void remove(Done done);
  void apply(const Checkpoint& checkpoint, Done done);

  void read_state(Callback<Bytes> done);
  void read_pages(Space space, std::vector<uint32_t> pages, Callback<Bytes> done);
  void read_sums(PageRange range, std::function<void(std::vector<uint64_t>)> done);

  void begin_copy(Done done);
  void write_pages(Bytes changes, Done done);
  void end_copy(Position applied, Done done);

  void read_instant(PageSink sink, bool check_sums, Callback<Position> done);
  // As Images::scrub. Images that are between two checkpoints count as having no pages.
  void scrub(Space space, uint32_t page, Callback<std::optional<uint32_t>> done);

 private:
  using Kind = Sequencer::Kind;

  struct Applying {
    std::vector<Checkpoint> checkpoints;
    std::vector<Done> callbacks;
    size_t bytes = 0;
  };
  struct Reading;

  CatalogReplica& durable() const { return parts_.catalog.replicas.at(vm_); }
  Unsettled unsettled() const;
  void add(Kind kind, Sequencer::Start start);
  void log(Kind kind, Record record, Done done);
  template <class MakeTask, class Then>
  void on_images(MakeTask make_task, Then then);
  void start_applying(const std::shared_ptr<Applying>& batch);
  void read_window(const std::shared_ptr<Reading>& reading);

  Parts& parts_;
  const VmId vm_;
  Sequencer order_;
  std::shared_ptr<Images> images_;  // As of the step under way.

  // As of the latest call.
  uint64_t number_ = 0;                  // Of the image files.
  std::shared_ptr<Applying> gathering_;  // The last step on the images, if it has not started.
  bool copying_ = false;
  bool same_catch_up_ = false;  // `copying_over` has stayed set since the last `begin_copy`.
};

}  // namespace keel::storage
