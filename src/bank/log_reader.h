#pragma once

#include <filesystem>

#include "bank/log_format.h"

namespace keel::bank {

// Where a log's files are.
struct LogFiles {
  std::filesystem::path directory;
  size_t segment_size = 16 * MiB;

  std::filesystem::path segment(uint64_t index) const;
};

// Reads a log, even while a bank writes it. For one thread.
class LogReader {
 public:
  explicit LogReader(LogFiles files) : files_(std::move(files)) {}

  // Entries whose durable time is on record, which is all but those of the last frame.
  Result<AuditPage> page(uint64_t offset);
  // The entries at the `next` of an empty page, with no durable time. Only a killed bank leaves any for long.
  Result<std::vector<AuditEntry>> last_entries(uint64_t offset);
  // Visits every entry, and gives the last frame, if any. A torn last frame is ignored, but damage before
  // it is Errc::corrupt. Not while a bank writes the log.
  Result<std::optional<Frame>> recover(const std::function<Result<>(const AuditEntry&)>& visit);

 private:
  // These throw std::system_error if a file cannot be read.
  Bytes segment(uint64_t index);
  std::optional<Frame> frame_at(uint64_t offset);
  std::optional<Frame> frame_after(const Frame& frame);
  bool any_frame_from(uint64_t offset);

  LogFiles files_;
  uint64_t mapped_index_ = 0;
  Bytes mapped_;
};

}  // namespace keel::bank
