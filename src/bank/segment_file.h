#pragma once

#include <future>

#include "bank/log_reader.h"
#include "os/descriptor.h"

namespace keel::bank {

// An open file or directory. Failures throw std::system_error.
class File {
 public:
  File(const std::filesystem::path& path, int flags);

  void write(std::string_view bytes, uint64_t offset) const;
  void sync() const;
  void check_still_there() const;  // Its path leads to it.
  bool try_lock() const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
};

// The segment that a log is being written to. The next one is filled with zeros in the background, so that
// a sync writes only data and never waits for the file system's journal. Failures throw std::system_error.
class SegmentFile {
 public:
  SegmentFile(LogFiles files, uint64_t index);

  // Durably, in this segment or the next.
  void write(std::string_view frame, uint64_t offset);

 private:
  void prepare_next();

  LogFiles files_;
  uint64_t index_;
  File file_;
  std::future<File> next_;
};

}  // namespace keel::bank
