// Files on their way between a host and a guest's kernel, which has no room for a reader of tar archives. A
// piece is a run of steps in the form of base/codec.h. VMs outlive releases, so none of it may change.
#pragma once

#include "base/codec.h"
#include "protocol/program/copy_verdict.h"

namespace keel::files {

// Only for a copy into a VM, and always at the start of a piece.
struct CopyBegin {
  uint64_t attempt = 0;
  uint64_t id = 0;  // The same in each attempt.
  std::string path;
  std::string name;     // Unless it is empty, the copy goes under this name if `path` is a folder.
  uint64_t blocks = 0;  // The least that it needs.
  uint64_t inodes = 0;
};

// The first is the top of the copy. A folder comes before what is in it.
struct CopyEntry {
  std::string path;   // Below the top, with a slash before each name.
  uint32_t mode = 0;  // With the type.
  uint64_t size = 0;
  int64_t modified = 0;  // In seconds.
  std::string target;    // Of a symbolic link. For a file, an earlier path of which it is a hard link.
};

// Of the last entry, in rising order. Zeros lie between.
struct CopyData {
  uint64_t offset = 0;
  Bytes bytes;
};

struct CopyEnd {};

// Follows CopyBegin. A host of 0.5.0 sends none, and knows a repeat only by its id, which depends on the
// files' times.
struct CopyName {
  // Whether it could be a repeat of a copy whose name the disk lacks, as 0.5.0 kept none.
  enum class Past : uint8_t {
    unknown,
    none,     // Keel has drawn the name since.
    settled,  // The sender says that no such copy will be repeated, now or later.
  };

  uint64_t request = 0;
  uint64_t contents = 0;  // With the paths, but no modes or times.
  Past past = Past::unknown;
};

// For a VM in which no kernel runs. The answer is a CopyVerdict, or empty if the copy has not been made.
struct CopyQuestion {
  uint64_t id = 0;
  CopyName name;
};

using CopyStep = std::variant<CopyBegin, CopyEntry, CopyData, CopyEnd, CopyVerdict, CopyName>;

inline constexpr size_t kMostCopyData = 64 * KiB;
inline constexpr size_t kLargestPiece = kMostCopyData + 1 * KiB;

class PieceWriter {
 public:
  explicit PieceWriter(std::function<void(std::string_view)> send) : send_(std::move(send)) {}

  void add(const CopyStep& step) {
    const std::string bytes = encode(step);
    if (piece_.size() + bytes.size() > kLargestPiece) flush();
    piece_ += bytes;
  }
  void flush() {
    send_(piece_);
    piece_.clear();
  }

 private:
  std::function<void(std::string_view)> send_;
  std::string piece_;
};

inline bool is_hole(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

}  // namespace keel::files
