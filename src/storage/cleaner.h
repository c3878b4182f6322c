// Keeps the log short. A round copies the catalog, flushes the images, writes the copy as the snapshot,
// and frees what came before it. Checkpoints that are not yet applied go into the snapshot, so no VM can
// hold the log.
#pragma once

#include "storage/bulk_writer.h"
#include "storage/flusher.h"
#include "storage/log_writer.h"

namespace keel::storage {

// For the core thread.
class Cleaner {
 public:
  struct Parts {
    Disk& disk;
    const Catalog& catalog;
    LogWriter& log;
    BulkWriter& bulk;
    Flusher& flusher;
    std::function<std::vector<std::shared_ptr<Images>>()> images;  // Of every replica.
  };

  Cleaner(Parts parts, const Options& options, uint64_t serial)
      : parts_(std::move(parts)), sizes_(options.sizes), dirty_for_(options.dirty_for), serial_(serial) {}

  // Call it whenever the log has grown. Nothing else starts a round, so an idle host writes nothing.
  void log_grew();
  void disk_is_full();

 private:
  double log_share() const;
  double bulk_share() const;
  bool anything_to_free() const;
  double cache_share();
  bool in_stream() const;
  bool in_burst() const;
  bool after_burst() const;
  Flusher::Schedule flush_schedule();
  void after_unless_round(Duration delay, std::function<void()> then);
  void start_round();

  const Parts parts_;
  const LogSizes sizes_;
  const Duration dirty_for_;
  uint64_t serial_;
  uint64_t freed_burst_bytes_ = 0;
  Time cache_sampled_at_ = kLongAgo;
  double cache_share_ = 0;
  bool cleaning_ = false;
  bool awaiting_burst_end_ = false;
  enum class Age : uint8_t { new_log, ageing, old } age_ = Age::new_log;
};

}  // namespace keel::storage
