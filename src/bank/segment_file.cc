#include "bank/segment_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace keel::bank {
namespace {

// Zeros are synced in pieces this small, so that a frame never queues behind much of them at the disk.
constexpr size_t kZeroPiece = 128 * KiB;

[[noreturn]] void throw_errno(std::string_view action, const std::filesystem::path& path) {
  const int code = errno;
  throw std::system_error(code, std::generic_category(), fmt::format("cannot {} {}", action, path.string()));
}

File open_segment(const LogFiles& files, uint64_t index) {
  const auto path = files.segment(index);
  if (!std::filesystem::exists(path)) {
    const auto draft = files.directory / "next.tmp";
    const File file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    const std::string zeros(kZeroPiece, '\0');
    for (size_t at = 0; at < files.segment_size; at += kZeroPiece) {
      file.write(std::string_view(zeros).substr(0, files.segment_size - at), at);
      file.sync();
    }
    std::filesystem::rename(draft, path);
  }
  // Also for one that was there: a killed bank may have left its name or its last frame unsynced.
  File(files.directory, O_RDONLY).sync();
  File file(path, O_WRONLY);
  file.sync();
  return file;
}

}  // namespace

File::File(const std::filesystem::path& path, int flags)
    : path_(path), descriptor_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {
  if (!descriptor_) throw_errno("open", path_);
}

void File::write(std::string_view bytes, uint64_t offset) const {
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(*descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0) throw_errno("write", path_);
    bytes.remove_prefix(written);
    offset += written;
  }
}

void File::sync() const {
  if (::fdatasync(*descriptor_) != 0) throw_errno("sync", path_);
}

// Not by stat: once a file's times have been read, its next write changes them, and the next sync writes
// them.
void File::check_still_there() const {
  const auto identify = [this](int start, const char* path) {
    struct statx found {};
    if (::statx(start, path, AT_EMPTY_PATH, STATX_INO, &found) != 0) throw_errno("find", path_);
    return std::tuple(found.stx_dev_major, found.stx_dev_minor, found.stx_ino);
  };
  if (identify(*descriptor_, "") == identify(AT_FDCWD, path_.c_str())) return;
  throw std::system_error(ESTALE, std::generic_category(), fmt::format("{} was replaced", path_.string()));
}

bool File::try_lock() const { return ::flock(*descriptor_, LOCK_EX | LOCK_NB) == 0; }

SegmentFile::SegmentFile(LogFiles files, uint64_t index)
    : files_(std::move(files)), index_(index), file_(open_segment(files_, index)) {
  prepare_next();
}

void SegmentFile::write(std::string_view frame, uint64_t offset) {
  if (offset / files_.segment_size != index_) {
    file_ = next_.get();
    ++index_;
    prepare_next();
  }
  KEEL_ASSERT(offset / files_.segment_size == index_);
  KEEL_ASSERT((offset + frame.size() - 1) / files_.segment_size == index_);
  file_.write(frame, offset % files_.segment_size);
  file_.sync();
  file_.check_still_there();  // A sync of a deleted file succeeds.
}

void SegmentFile::prepare_next() { next_ = std::async(std::launch::async, open_segment, files_, index_ + 1); }

}  // namespace keel::bank
