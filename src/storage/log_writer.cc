#include "storage/log_writer.h"

#include <algorithm>

#include "storage/format.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr size_t kLargestFrame = 1 * MiB;
constexpr size_t kMostSpares = 4;

// Frames this large gain little from zeros written ahead of them, which would halve the log's speed.
constexpr size_t kLargeFrame = 64 * KiB;

Result<Segment> make_segment(FileSystem& files, uint64_t number, size_t size, bool with_zeros) {
  // In small pieces, so that no commit waits long behind one.
  static constexpr std::array<char, 128 * KiB> kZeros{};
  auto file = files.open(segment_name(number), Access::direct);
  KEEL_TRY(file);
  for (size_t offset = 0; with_zeros && offset < size; offset += kZeros.size()) {
    KEEL_TRY((*file)->write(offset, {kZeros.data(), std::min(kZeros.size(), size - offset)}));
  }
  KEEL_TRY((*file)->resize(size));
  KEEL_TRY((*file)->sync());
  KEEL_TRY(files.sync());
  return Segment{number, size, std::move(*file)};
}

}  // namespace

LogWriter::LogWriter(Disk& disk, Catalog& catalog, const LogSizes& sizes, OpenLog log,
                     std::function<void()> on_frame)
    : disk_(disk),
      catalog_(catalog),
      sizes_(sizes),
      salt_(log.salt),
      on_frame_(std::move(on_frame)),
      live_(std::move(log.live)),
      end_(log.end),
      spare_(std::move(log.spare)),
      next_(log.end),
      mark_(std::move(log.mark)) {
  if (!live_.empty()) current_ = live_.back();
  for (const auto* segments : {&live_, &spare_}) {
    segments_ += segments->size();
    for (const Segment& segment : *segments) highest_segment_ = std::max(highest_segment_, segment.number);
  }
  grow();
}

void LogWriter::add(Record record, Store::Done done) {
  callbacks_.push_back(std::move(done));
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(record));
  }
  schedule();
}

void LogWriter::schedule() {
  {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty() || std::exchange(scheduled_, true)) return;
  }
  disk_.run(
      Crew::log, [this] { return write_frame(); }, [this](Frame frame) { written(std::move(frame)); });
}

std::vector<Record> LogWriter::take_records() {
  const std::lock_guard lock(mutex_);
  scheduled_ = false;
  if (waiting_.empty() || broken_) return {};
  size_t size = frame_size_bound(waiting_.front());
  if (next_.offset + size > current_.size) {
    if (spare_.empty()) return {};
    current_ = std::move(spare_.back());
    spare_.pop_back();
    next_ = {next_.sequence, current_.number, 0};
    KEEL_ASSERT(size <= current_.size);
  }
  const size_t room = std::min(current_.size - next_.offset, kLargestFrame);
  std::vector<Record> records;
  do {
    records.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  } while (!waiting_.empty() && (size += frame_size_bound(waiting_.front())) <= room);
  return records;
}

Result<LogWriter::Frame> LogWriter::write_frame() {
  std::vector<Record> records = take_records();
  if (records.empty()) return Frame{};
  const std::string body = encode_frame_body(records);
  const std::string header = encode_frame_header(next_.sequence, body, salt_);
  const size_t size = round_up_to_block(header.size() + body.size());
  KEEL_ASSERT(next_.offset + size <= current_.size);

  if (const auto stored = store(std::array<std::string_view, 2>{header, body}); !stored) {
    // The next task may be queued already, and must not write to a disk that has failed.
    broken_ = stored.error().code != Errc::busy;
    const std::lock_guard lock(mutex_);
    waiting_.insert(waiting_.begin(), records.begin(), records.end());
    return pass_on(stored);
  }
  ++next_.sequence;
  next_.offset += size;
  return Frame{std::move(records), current_, next_, size};
}

Result<> LogWriter::store(std::span<const std::string_view> frame) {
  KEEL_TRY(current_.file->write(next_.offset, frame));
  KEEL_TRY(current_.file->sync());
  // Nothing follows the newest frame to prove that it was acknowledged, so the mark does. It goes only to
  // the page cache. On a full disk it must not be retried, as that would write the durable frame again.
  const auto marked = mark_->write(0, encode_mark(next_.sequence + 1, salt_));
  return marked || marked.error().code == Errc::busy ? Result<>{} : marked;
}

void LogWriter::written(Frame frame) {
  if (frame.records.empty()) return;
  for (const Record& record : frame.records) KEEL_ASSERT(catalog_.add(record));
  end_ = frame.end;
  ++frames_written_;
  bytes_written_ += frame.size;
  usual_frame_size_ = (7 * usual_frame_size_ + frame.size) / 8;
  if (live_.empty() || live_.back().number != frame.segment.number) {
    live_.push_back(std::move(frame.segment));
    grow();
  }
  schedule();
  for (size_t count = frame.records.size(); count > 0; --count) {
    const Store::Done done = std::move(callbacks_.front());
    callbacks_.pop_front();
    done();
  }
  on_frame_();
}

// A log that has used more segments is filling faster, so it keeps more ready.
void LogWriter::grow() {
  const size_t wanted = live_.size() + std::clamp<size_t>(live_.size() / 2, 1, kMostSpares);
  if (growing_ || segments_ >= std::min(wanted, most_segments())) return;
  growing_ = true;
  disk_.run(
      Crew::bulk,
      [this, number = ++highest_segment_, with_zeros = usual_frame_size_ < kLargeFrame] {
        return make_segment(disk_.files(), number, sizes_.segment, with_zeros);
      },
      [this](Segment segment) {
        growing_ = false;
        ++segments_;
        add_spare(std::move(segment));
        grow();
      });
}

void LogWriter::add_spare(Segment segment) {
  {
    const std::lock_guard lock(mutex_);
    spare_.push_back(std::move(segment));
  }
  schedule();
}

void LogWriter::release_before(const LogPoint& point) {
  while (point.segment != 0 && live_.front().number != point.segment) {
    Segment segment = std::move(live_.front());
    live_.pop_front();
    if (segment.size == sizes_.segment && segments_ <= most_segments()) {
      add_spare(std::move(segment));
      continue;
    }
    --segments_;  // It dates from other settings.
    segment.file.reset();
    disk_.run(
        Crew::bulk, [this, name = segment_name(segment.number)] { return disk_.files().remove(name); },
        [] {});
  }
  grow();
}

}  // namespace keel::storage
