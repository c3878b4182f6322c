#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <list>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "os/descriptor.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// A commit waits for the direct write that the device is busy with, so long ones go in pieces.
constexpr size_t kDirectPiece = 512 * KiB;
// More calls of `write_durably` than this take turns.
constexpr size_t kDurableWriters = 8;
// A daemon that was just killed keeps its lock until its last write returns.
constexpr Duration kLockWait = 2s;
constexpr int kWriteAndWait =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

// Buffered reads give EIO. Direct ones, and file systems with checksums of their own, may be more exact.
tl::unexpected<Error> read_error(const std::filesystem::path& path) {
  const bool bad_block = errno == EIO || errno == ENODATA || errno == EILSEQ || errno == EBADMSG;
  return os_error(bad_block ? Errc::corrupt : Errc::io, "read", path);
}

tl::unexpected<Error> write_error(std::string_view action, const std::filesystem::path& path) {
  const bool passing = errno == ENOSPC || errno == EDQUOT || errno == EMFILE || errno == ENFILE;
  return os_error(passing ? Errc::busy : Errc::io, action, path);
}

// Linux reports a failed write-back once to each open file. So threads that sync at the same time each need
// their own, or one could take the news of another's loss.
class SyncingDescriptors {
 public:
  // Opens them all at the first call, so that a later shortage of descriptors stops no write.
  template <class Use>
  Result<> with_one(int original, const std::filesystem::path& path, Use use) {
    std::unique_lock lock(mutex_);
    for (; opened_ < kDurableWriters; ++opened_) {
      const int fd = open(path_of_descriptor(original).c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC);
      if (fd < 0) return write_error("open again", path);
      idle_.emplace_back(fd);
    }
    returned_.wait(lock, [this] { return !idle_.empty(); });
    std::list<Descriptor> own;
    own.splice(own.end(), idle_, idle_.begin());
    lock.unlock();
    Result<> result = use(*own.front());
    lock.lock();
    idle_.splice(idle_.begin(), own);
    returned_.notify_one();
    return result;
  }

 private:
  std::mutex mutex_;
  std::condition_variable returned_;
  std::list<Descriptor> idle_;
  size_t opened_ = 0;
};

class PosixFile final : public File {
 public:
  PosixFile(int fd, std::filesystem::path path, bool direct)
      : fd_(fd), path_(std::move(path)), direct_(direct) {}

  Result<> read(uint64_t offset, std::span<char> out) override {
    while (!out.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pread(*fd_, out.data(), out.size(), offset));
      if (count < 0) return read_error(path_);
      if (count == 0) break;
      offset += count;
      out = out.subspan(count);
    }
    std::ranges::fill(out, 0);
    return {};
  }

  Result<> write(uint64_t offset, std::span<const std::string_view> pieces) override {
    if (direct_) return write_aligned(offset, pieces);
    for (const std::string_view piece : pieces) {
      KEEL_TRY(allocate(offset / kBlockSize, round_up_to_block(offset + piece.size()) / kBlockSize));
      KEEL_TRY(write_all(*fd_, offset, piece));
      offset += piece.size();
    }
    return {};
  }

  // O_DSYNC waits only for these bytes, where a sync would wait for those of other threads too.
  Result<> write_durably(uint64_t offset, std::string_view bytes) override {
    KEEL_TRY(allocate(offset / kBlockSize, round_up_to_block(offset + bytes.size()) / kBlockSize));
    return syncing_.with_one(*fd_, path_, [&](int fd) { return write_all(fd, offset, bytes); });
  }

  Result<> expect_durable_writes() override {
    return syncing_.with_one(*fd_, path_, [](int) { return Result<>{}; });
  }

  Result<> write_durably_during(uint64_t offset, std::string_view bytes, const Work& meanwhile) override {
    return syncing_.with_one(*fd_, path_, [&](int fd) -> Result<> {
      KEEL_TRY(write(offset, {&bytes, 1}));
      // All of the file, or the sync would still have the rest to write.
      KEEL_TRY(synced(sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE)));
      KEEL_TRY(meanwhile());
      return synced(fdatasync(fd));
    });
  }

  Result<uint64_t> size() override {
    struct stat status {};
    if (fstat(*fd_, &status) != 0) return os_error(Errc::io, "stat", path_);
    return status.st_size;
  }

  Result<> resize(uint64_t size) override {
    forget_allocated(size / kBlockSize, UINT64_MAX);
    if (TEMP_FAILURE_RETRY(ftruncate(*fd_, size)) != 0) return write_error("resize", path_);
    return {};
  }

  Result<> reserve(uint64_t offset, uint64_t size) override {
    KEEL_TRY(allocate(offset / kBlockSize, round_up_to_block(offset + size) / kBlockSize));
    return grow_to(offset + size);
  }

  Result<> discard(uint64_t offset, uint64_t size) override {
    forget_allocated(offset / kBlockSize, (offset + size) / kBlockSize);
    constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (size == 0 || TEMP_FAILURE_RETRY(fallocate(*fd_, kPunch, offset, size)) == 0) return {};
    return write_error("clear", path_);
  }

  Result<std::optional<uint64_t>> next_data(uint64_t offset) override {
    const off_t found = lseek(*fd_, static_cast<off_t>(offset), SEEK_DATA);
    if (found >= 0) return found;
    if (errno == ENXIO) return std::nullopt;
    return os_error(Errc::io, "seek in", path_);
  }

  // A file system that cannot say shares nothing.
  Ranges shared(uint64_t offset, uint64_t size) override {
    return extents(offset, size, FIEMAP_EXTENT_SHARED);
  }

  Result<> write_back(uint64_t offset, uint64_t size) override {
    return synced(sync_file_range(*fd_, static_cast<off_t>(offset), static_cast<off_t>(size), kWriteAndWait));
  }

  Result<> sync() override { return synced(fdatasync(*fd_)); }

  // The kernel drops only clean pages, so the dirty ones are written first. Those that fail are then clean
  // too.
  void drop_cache() override {
    sync_file_range(*fd_, 0, 0, kWriteAndWait);
    posix_fadvise(*fd_, 0, 0, POSIX_FADV_DONTNEED);
  }

  void prefetch(uint64_t offset, uint64_t size) override {
    posix_fadvise(*fd_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  void evict(uint64_t offset, uint64_t size) override {
    posix_fadvise(*fd_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
  }

  int descriptor() const override { return *fd_; }

 private:
  Result<> grow_to(uint64_t end) {
    const std::lock_guard lock(growing_);
    return size().and_then([&](uint64_t now) { return now < end ? resize(end) : Result<>{}; });
  }

  // Those that have all of `flags`, in order.
  Ranges extents(uint64_t offset, uint64_t size, uint32_t flags = 0) const {
    constexpr uint32_t kExtents = 64;
    alignas(fiemap) std::array<char, sizeof(fiemap) + kExtents * sizeof(fiemap_extent)> buffer{};
    fiemap& map = *reinterpret_cast<fiemap*>(buffer.data());
    Ranges ranges;
    for (const uint64_t end = offset + size; offset < end;) {
      map.fm_start = offset;
      map.fm_length = end - offset;
      map.fm_extent_count = kExtents;
      if (ioctl(*fd_, FS_IOC_FIEMAP, &map) != 0 || map.fm_mapped_extents == 0) break;
      for (const fiemap_extent& extent : std::span(&map.fm_extents[0], map.fm_mapped_extents)) {
        offset = extent.fe_logical + extent.fe_length;
        if ((extent.fe_flags & flags) == flags) ranges.emplace_back(extent.fe_logical, offset);
      }
    }
    return ranges;
  }

  // To SEEK_HOLE, a block that was allocated and never written is a hole. Not all file systems list extents.
  bool has_blocks(off_t offset, off_t size) const {
    if (lseek(*fd_, offset, SEEK_HOLE) > offset + size - off_t{kBlockSize}) return true;
    uint64_t reached = offset;
    for (const auto& [from, to] : extents(offset, size)) {
      if (from <= reached) reached = to;
    }
    return std::cmp_greater_equal(reached, offset + size);
  }

  // Left to itself, ext4 finds blocks only when it writes the pages back, and sets none aside for the tree
  // that maps them. A full disk would then fail a sync, which loses data, and not a write, which can wait.
  Result<> allocate(uint64_t first, uint64_t end) {
    const auto known = [&] {
      if (allocated_.size() < end) allocated_.resize(end);
      return std::ranges::subrange(allocated_.begin() + static_cast<ptrdiff_t>(first),
                                   allocated_.begin() + static_cast<ptrdiff_t>(end));
    };
    std::unique_lock lock(allocating_);
    if (std::ranges::all_of(known(), [](bool has) { return has; })) return {};
    lock.unlock();  // Every write takes it, and none is to wait while the file grows elsewhere.
    const auto offset = static_cast<off_t>(first * kBlockSize);
    const auto size = static_cast<off_t>((end - first) * kBlockSize);
    if (TEMP_FAILURE_RETRY(fallocate(*fd_, FALLOC_FL_KEEP_SIZE, offset, size)) != 0) {
      const auto refused = write_error("make room in", path_);
      // A full XFS refuses even blocks that the file already has.
      if (!has_blocks(offset, size)) return refused;
    }
    lock.lock();
    const auto blocks = known();
    std::fill(blocks.begin(), blocks.end(), true);
    return {};
  }

  void forget_allocated(uint64_t first, uint64_t end) {
    const std::lock_guard lock(allocating_);
    for (uint64_t block = first; block < std::min(end, allocated_.size()); ++block) allocated_[block] = false;
  }

  Result<> write_all(int fd, uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pwrite(fd, bytes.data(), bytes.size(), offset));
      if (count < 0) return write_error("write", path_);
      offset += count;
      bytes.remove_prefix(count);
    }
    return {};
  }

  Result<> write_aligned(uint64_t offset, std::span<const std::string_view> pieces) {
    thread_local const std::unique_ptr<char, decltype(&std::free)> buffer(
        static_cast<char*>(std::aligned_alloc(kBlockSize, kDirectPiece)), std::free);
    size_t filled = 0;
    for (std::string_view piece : pieces) {
      while (!piece.empty()) {
        const size_t count = piece.copy(buffer.get() + filled, kDirectPiece - filled);
        piece.remove_prefix(count);
        filled += count;
        if (filled < kDirectPiece) break;
        KEEL_TRY(write_all(*fd_, offset, {buffer.get(), filled}));
        offset += std::exchange(filled, 0);
      }
    }
    const size_t padded = round_up_to_block(filled);
    std::memset(buffer.get() + filled, 0, padded - filled);
    return write_all(*fd_, offset, {buffer.get(), padded});
  }

  Result<> synced(int status) const { return status == 0 ? Result<>{} : os_error(Errc::io, "sync", path_); }

  const Descriptor fd_;
  const std::filesystem::path path_;
  const bool direct_;
  SyncingDescriptors syncing_;
  std::mutex growing_;  // Or the shorter of two growths could end last, and cut the other off.
  std::mutex allocating_;
  std::vector<bool> allocated_;  // The blocks that this object knows the file to have.
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path path, const std::filesystem::path& through)
      : path_(std::move(path)), fd_(::open(through.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

  Result<> check_open() const {
    if (!fd_) return os_error(errno == ENOENT ? Errc::not_found : Errc::io, "open", path_);
    return {};
  }

  Result<> lock() {
    const Time deadline = std::chrono::steady_clock::now() + kLockWait;
    while (flock(*fd_, LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) return os_error(Errc::io, "lock", path_);
      if (std::chrono::steady_clock::now() > deadline) {
        return fail(Errc::conflict, "the data directory {} is in use by a running daemon", path_.native());
      }
      std::this_thread::sleep_for(10ms);
    }
    return {};
  }

  Result<std::unique_ptr<File>> open(const std::string& name, Access access) override {
    const int flags = access == Access::read ? O_RDONLY : O_RDWR | O_CREAT;
    const int direct = access == Access::direct ? O_DIRECT : 0;
    const std::filesystem::path path = path_ / name;
    const int fd = openat(*fd_, name.c_str(), flags | direct | O_NOATIME | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (fd < 0) {
      const bool absent = errno == ENOENT && access == Access::read;
      return absent ? os_error(Errc::not_found, "open", path) : write_error("open", path);
    }
    // Read-ahead would fetch other replicas' bytes, in large folios that make later writes dearer.
    if (access == Access::write) posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM);
    return std::make_unique<PosixFile>(fd, path, direct != 0);
  }

  Result<> remove(const std::string& name) override {
    if (unlinkat(*fd_, name.c_str(), 0) != 0 && errno != ENOENT) return write_error("remove", path_ / name);
    return {};
  }

  Result<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_of_descriptor(*fd_), error), end;
         !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return fail(Errc::io, "list {}: {}", path_.native(), error.message());
    std::ranges::sort(names);
    return names;
  }

  Result<> sync() override {
    if (fsync(*fd_) != 0) return os_error(Errc::io, "sync", path_);
    return {};
  }

  uint64_t free_bytes() override {
    struct statvfs status {};
    return fstatvfs(*fd_, &status) == 0 ? status.f_bavail * status.f_frsize : 0;
  }

 private:
  const std::filesystem::path path_;
  const Descriptor fd_;
};

Result<> make_directories(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0 || !path.has_relative_path()) return {};
  KEEL_TRY(make_directories(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) return write_error("make", path);
  PosixFileSystem parent(path.parent_path(), path.parent_path());
  KEEL_TRY(parent.check_open());
  return parent.sync();
}

}  // namespace

tl::unexpected<Error> os_error(Errc code, std::string_view action, const std::filesystem::path& path) {
  return fail(code, "{} {}: {}", action, path.native(), std::generic_category().message(errno));
}

std::filesystem::path path_of_descriptor(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

Result<std::shared_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& path,
                                                           const std::filesystem::path& through) {
  auto files = std::make_shared<PosixFileSystem>(path, through.empty() ? path : through);
  KEEL_TRY(files->check_open());
  KEEL_TRY(files->lock());
  return files;
}

Result<> make_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  KEEL_TRY(make_directories(std::filesystem::absolute(path, error)));
  if (!std::filesystem::is_directory(path, error)) {
    return fail(Errc::invalid, "{} is not a directory", path.native());
  }
  return {};
}

}  // namespace keel::storage
