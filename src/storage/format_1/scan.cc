#include "storage/format_1/scan.h"

#include <algorithm>

#include "storage/format.h"
#include "storage/snapshot_files.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// Follows the frames from the snapshot's point. Each is either next in its segment or first in another.
class LogReader {
 public:
  LogReader(FileSystem& files, Scan& scan) : files_(files), scan_(scan), salt_(scan.snapshot->salt) {}

  Result<> read(Workers* workers) {
    KEEL_TRY(read_first_headers());
    if (workers) read_ahead(*workers);
    scan_.end = scan_.snapshot->point;
    if (first_headers_.contains(scan_.end.segment)) {
      const auto bytes = read_segment(scan_.end.segment);
      KEEL_TRY(bytes);
      enter(scan_.end.segment, scan_.end.offset, *bytes);
    } else {
      scan_.end = {scan_.end.sequence};
    }
    while (scan_.damage.empty()) {
      if (const auto frame = frame_at(current_, scan_.end.offset)) {
        add(*frame);
        continue;
      }
      const auto entered = enter_next_segment();
      KEEL_TRY(entered);
      if (!*entered) return judge_tail();
    }
    return {};
  }

 private:
  struct Frame {
    std::vector<Record> records;
    size_t size = 0;
  };

  Result<> read_first_headers() {
    for (const uint64_t number : scan_.numbers(kSegmentPrefix)) {
      const auto file = files_.open(segment_name(number), Access::read);
      KEEL_TRY(file);
      std::string bytes(sizeof(FrameHeader), '\0');
      KEEL_TRY((*file)->read_what_is_left(0, bytes));
      first_headers_[number] = decode_frame_header(bytes, salt_);
    }
    return {};
  }

  void read_ahead(Workers& workers) {
    std::vector<Workers::Task> tasks;
    for (const auto& [number, header] : first_headers_) {
      if (!header || header->sequence < scan_.snapshot->point.sequence) continue;
      tasks.emplace_back([this, name = segment_name(number), &bytes = read_ahead_[number]] {
        bytes = read_whole(files_, name);
      });
    }
    workers.run_now(tasks);
  }

  Result<Bytes> read_segment(uint64_t number) const {
    const auto found = read_ahead_.find(number);
    return found != read_ahead_.end() ? found->second : read_whole(files_, segment_name(number));
  }

  std::optional<Frame> frame_at(const Bytes& segment, uint64_t offset) const {
    if (offset >= segment.size()) return std::nullopt;
    const Bytes bytes = segment.slice(offset);
    const auto header = decode_frame_header(bytes.view(), salt_);
    if (!header || header->sequence != scan_.end.sequence) return std::nullopt;
    auto records = decode_frame_body(*header, bytes);
    if (!records) return std::nullopt;
    return Frame{std::move(*records), round_up_to_block(sizeof *header + header->size)};
  }

  void add(const Frame& frame) {
    for (const Record& record : frame.records) {
      if (!scan_.catalog.add(record)) {
        scan_.damage = fmt::format("frame {} of the log contradicts the ones before it", scan_.end.sequence);
        return;
      }
    }
    ++scan_.end.sequence;
    scan_.end.offset += frame.size;
  }

  void enter(uint64_t segment, uint64_t offset, const Bytes& bytes) {
    scan_.end = {scan_.end.sequence, segment, offset};
    current_ = bytes;
  }

  // Several segments may start with the wanted number, since each crash can leave a torn attempt.
  Result<bool> enter_next_segment() {
    for (const auto& [number, header] : first_headers_) {
      if (!header || header->sequence != scan_.end.sequence) continue;
      const auto bytes = read_segment(number);
      KEEL_TRY(bytes);
      if (!frame_at(*bytes, 0)) continue;
      enter(number, 0, *bytes);
      return true;
    }
    return false;
  }

  uint64_t highest_sequence(std::string_view segment) const {
    uint64_t highest = 0;
    for (size_t offset = 0; offset < segment.size(); offset += kBlockSize) {
      const auto header = decode_frame_header(segment.substr(offset), salt_);
      if (header) highest = std::max(highest, header->sequence);
    }
    return highest;
  }

  // The next frame is not there. That is a torn tail unless the mark, or any later frame, proves that it
  // was once durable.
  Result<> judge_tail() {
    uint64_t reached = highest_sequence(current_.view());
    const auto mark = read_whole(files_, kMarkName);
    if (!mark && mark.error().code != Errc::not_found) return pass_on(mark);
    if (mark) {
      reached = std::max(reached, decode_mark(mark->view(), salt_));
    }
    for (const auto& [number, header] : first_headers_) {
      if (header && header->sequence < scan_.end.sequence) continue;  // Already read, or not yet reused.
      const auto bytes = read_segment(number);
      KEEL_TRY(bytes);
      reached = std::max(reached, highest_sequence(bytes->view()));
    }
    if (reached > scan_.end.sequence) {
      scan_.damage = fmt::format("frame {} of the log is damaged or missing, and {} had been acknowledged",
                                 scan_.end.sequence, reached - 1);
    }
    return {};
  }

  FileSystem& files_;
  Scan& scan_;
  const uint64_t salt_;
  std::map<uint64_t, std::optional<FrameHeader>> first_headers_;
  std::map<uint64_t, Result<Bytes>> read_ahead_;
  Bytes current_;
};

}  // namespace

std::vector<uint64_t> Scan::numbers(std::string_view prefix) const {
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    if (const auto number = number_in(name, prefix)) numbers.push_back(*number);
  }
  return numbers;
}

bool is_format_1_file(std::string_view name) {
  return name == kMarkName || std::ranges::count(kSnapshotNames, name) > 0 ||
         number_in(name, kSegmentPrefix) || number_in(name, kBulkPrefix) || number_in(name, kImagePrefix);
}

Result<Scan> scan_directory(FileSystem& files, Workers* workers) {
  auto names = files.list();
  KEEL_TRY(names);
  auto snapshot = read_snapshot(files);
  KEEL_TRY(snapshot);
  Scan scan{std::move(*names), std::move(*snapshot)};

  if (auto catalog = scan.snapshot ? Catalog::from(*scan.snapshot) : std::nullopt) {
    scan.catalog = std::move(*catalog);
    KEEL_TRY(LogReader(files, scan).read(workers));
  } else if (scan.snapshot || !scan.numbers(kSegmentPrefix).empty() || !scan.numbers(kImagePrefix).empty()) {
    // Formatting makes no other file until the snapshot is durable, so this is no interrupted format.
    scan.damage = "both copies of the snapshot are damaged or missing";
  }
  return scan;
}

}  // namespace keel::storage
