#include "storage/cleaner.h"

#include "storage/snapshot_files.h"

namespace keel::storage {
namespace {

// A long log lets many writes to a page share one write-back, and a short one is quick to recover.
constexpr double kCleanLogAt = 0.375;
constexpr double kCleanBulkAt = 0.125;
// A round takes in all of a burst's pages if it starts after the burst.
constexpr double kCleanBulkInBurstAt = 0.5;
constexpr Duration kLookForBurstEnd = 30ms;
// Once bursts have filled this part of the bulk files, a flush goes as fast as commits allow.
constexpr uint64_t kNotableBurstPart = 16;
// A flush aims to be done when the log has grown by this share, so that it ends before the next is due.
constexpr double kGrowthInFlush = 0.25;
// Between these shares a flush stops giving way to commits, which would otherwise soon find the log full.
constexpr double kPressingFrom = 0.65;
constexpr double kFlushDueBy = 0.92;
// A stream must be written back as fast as it comes, sooner or later. Sooner leaves little for after it.
constexpr double kGrowthInStreamFlush = 0.15;
constexpr Duration kCacheSample = 250ms;
// Below this part of the kernel's limit, writing the store's own pages back would not keep it away.
constexpr uint64_t kOwnPartOfCache = 16;

double progress(double share, double from, double to) { return (share - from) / (to - from); }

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

// Of the limit on the machine's dirty pages.
double Cleaner::cache_share() {
  const Time now = parts_.disk.now();
  if (now - cache_sampled_at_ < kCacheSample) return cache_share_;
  cache_sampled_at_ = now;
  uint64_t own = 0;
  for (const auto& images : parts_.images()) {
    for (const LazyFile* file : images->files()) own += file->dirty_pages();
  }
  const DirtyCache cache = parts_.disk.files().dirty_cache();
  const double share = static_cast<double>(cache.pages) / static_cast<double>(cache.limit);
  return cache_share_ = own > cache.limit / kOwnPartOfCache ? share : 0;
}

// Too long to be a burst.
bool Cleaner::in_stream() const {
  return parts_.bulk.gauge().bytes_since_pause(parts_.disk.now()) >= sizes_.bulk / 2;
}

bool Cleaner::in_burst() const { return !in_stream() && parts_.bulk.gauge().in_burst(parts_.disk.now()); }

// Whether bursts have taken much of the bulk files.
bool Cleaner::after_burst() const {
  return parts_.bulk.gauge().burst_bytes() - freed_burst_bytes_ >= sizes_.bulk / kNotableBurstPart;
}

void Cleaner::log_grew() {
  if (age_ == Age::new_log) {
    age_ = Age::ageing;
    // A slow log is cleaned by age: from a third to two thirds of the time, which leaves a third for the
    // flush. The salt keeps hosts that start together from staying in step.
    const Duration third = dirty_for_ / 3;
    after_unless_round(third + Duration(parts_.log.salt() % third.count()), [this] { age_ = Age::old; });
  }
  if (cleaning_) return;
  if (log_share() >= kCleanLogAt || bulk_share() >= (in_burst() ? kCleanBulkInBurstAt : kCleanBulkAt) ||
      (anything_to_free() && (age_ == Age::old || cache_share() >= kPressingFrom))) {
    start_round();
  } else if (bulk_share() >= kCleanBulkAt && !std::exchange(awaiting_burst_end_, true)) {
    after_unless_round(kLookForBurstEnd, [this] {
      awaiting_burst_end_ = false;
      log_grew();
    });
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

Flusher::Schedule Cleaner::flush_schedule() {
  return [this, began = parts_.disk.now(), log_start = log_share(), bulk_start = bulk_share(),
          stream_start = bulk_share()]() mutable -> Flusher::Due {
    if (parts_.disk.full()) return Flusher::hurry();
    // A flush that is suddenly far behind takes the whole disk, so a stream counts from when it is noticed.
    if (!in_stream()) stream_start = bulk_share();
    const double required =
        std::max(progress(std::max({log_share(), bulk_share(), cache_share()}), kPressingFrom, kFlushDueBy),
                 (bulk_share() - stream_start) / kGrowthInStreamFlush);
    // A burst gets the whole disk, and the next one should find the bulk files free again.
    if (after_burst() || cache_share() >= kPressingFrom) return {in_burst() ? 0.0 : 1.0, required};
    const double by_age = to_ms(parts_.disk.now() - began) / to_ms(dirty_for_ / 3);
    const double growth = std::max(log_share() - log_start, bulk_share() - bulk_start);
    return {std::max(by_age, growth / kGrowthInFlush), required};
  };
}

void Cleaner::start_round() {
  if (std::exchange(cleaning_, true)) return;
  age_ = Age::new_log;
  awaiting_burst_end_ = false;
  const auto snapshot = std::make_shared<const Snapshot>(
      parts_.catalog.snapshot(++serial_, parts_.log.salt(), parts_.log.end()));
  const auto finish = [this, snapshot, release = parts_.bulk.prepare_release(*snapshot),
                       burst_bytes = parts_.bulk.gauge().burst_bytes()] {
    freed_burst_bytes_ = burst_bytes;
    cleaning_ = false;
    parts_.log.release_before(snapshot->point);
    parts_.bulk.release(release);
    log_grew();
  };
  const auto write = [this, snapshot] { return write_snapshot(parts_.disk.files(), *snapshot); };
  parts_.flusher.flush(parts_.images(), flush_schedule(),
                       [this, write, finish] { parts_.disk.run(Crew::background, write, finish); });
}

}  // namespace keel::storage
