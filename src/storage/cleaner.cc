#include "storage/cleaner.h"

#include "storage/snapshot_files.h"

namespace keel::storage {
namespace {

// A long log lets many writes to a page share one write-back, and a short one is quick to recover.
constexpr double kCleanLogAt = 0.375;
constexpr double kCleanBulkAt = 0.125;
// Most bursts are over by then. They have the disk to themselves, and one round takes in all their pages.
constexpr Duration kBurst = 1500ms;
constexpr double kCleanBulkNowAt = 0.5;
// A flush must get from its start to its end before the log has filled to this share.
constexpr double kFlushDueBy = 0.85;
constexpr double kLatestStart = 0.5;  // One that starts with a fuller log is late already.
// The next burst should find the bulk files free again.
constexpr Duration kFlushAfterBurst = 8s;

}  // namespace

// Of the segments other than the one being written.
double Cleaner::log_share() const {
  const size_t filled = std::max<size_t>(parts_.log.live_segments(), 1) - 1;
  return static_cast<double>(filled) / static_cast<double>(parts_.log.most_segments() - 1);
}

double Cleaner::bulk_share() const {
  return static_cast<double>(parts_.bulk.live_bytes()) / static_cast<double>(sizes_.bulk);
}

bool Cleaner::anything_to_free() const { return log_share() > 0 || bulk_share() > 0; }

void Cleaner::log_grew() {
  if (age_ == Age::new_log) {
    age_ = Age::ageing;
    // A slow log is cleaned by age: from a third to two thirds of the time, which leaves a third for the
    // flush. The salt keeps hosts that start together from staying in step.
    const Duration third = dirty_for_ / 3;
    after_unless_round(third + Duration(parts_.log.salt() % third.count()), [this] { age_ = Age::old; });
  }
  if (cleaning_) return;
  if (log_share() >= kCleanLogAt || bulk_share() >= kCleanBulkNowAt ||
      (age_ == Age::old && anything_to_free())) {
    start_round();
  } else if (bulk_share() >= kCleanBulkAt && !std::exchange(awaiting_burst_end_, true)) {
    after_unless_round(kBurst, [this] { start_round(); });
  }
}

void Cleaner::after_unless_round(Duration delay, std::function<void()> then) {
  parts_.disk.after(delay, [this, serial = serial_, then = std::move(then)] {
    if (serial == serial_) then();
  });
}

void Cleaner::disk_is_full() {
  parts_.bulk.erase_spares();
  if (anything_to_free()) start_round();
}

Flusher::Due Cleaner::flush_schedule() const {
  return [this, log_start = std::min(log_share(), kLatestStart),
          bulk_start = std::min(bulk_share(), kLatestStart)] {
    if (parts_.disk.full()) return Flusher::hurry();
    return std::max((log_share() - log_start) / (kFlushDueBy - log_start),
                    (bulk_share() - bulk_start) / (kFlushDueBy - bulk_start));
  };
}

void Cleaner::start_round() {
  if (std::exchange(cleaning_, true)) return;
  age_ = Age::new_log;
  awaiting_burst_end_ = false;
  const auto snapshot = std::make_shared<const Snapshot>(
      parts_.catalog.snapshot(++serial_, parts_.log.salt(), parts_.log.end()));
  const auto finish = [this, snapshot, release = parts_.bulk.prepare_release(*snapshot)] {
    cleaning_ = false;
    parts_.log.release_before(snapshot->point);
    parts_.bulk.release(release);
    log_grew();
  };
  const auto write = [this, snapshot] { return write_snapshot(parts_.disk.files(), *snapshot); };
  parts_.flusher.flush(parts_.images(), bulk_share() >= kCleanBulkAt ? kFlushAfterBurst : dirty_for_ / 3,
                       flush_schedule(),
                       [this, write, finish] { parts_.disk.run(Crew::background, write, finish); });
}

}  // namespace keel::storage
