#include "storage/sure_reads.h"

#include <atomic>

#include "storage/format.h"
#include "storage/segments/layout.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// However often reads fail at random, the chance that so many rounds mislead is below one in a million.
constexpr int kRounds = 24;
// They take about 3 s, at growing distances, so that no rhythm of the errors fits them all.
constexpr Duration kPauseStep = 10ms;
// Some disks try a bad block for many seconds by themselves.
constexpr int kLeastRounds = 3;
constexpr Duration kLongest = 10s;

// Every store has one of these, unless it has lost all that it could give up.
bool disk_reads(FileSystem& files) {
  bool failed = false;
  for (const char* name :
       {segments::kRootNames[0], segments::kRootNames[1], kSnapshotNames[0], kSnapshotNames[1]}) {
    const auto file = files.open(name, Access::read);
    if (!file && file.error().code == Errc::not_found) continue;
    if (file) (*file)->drop_cache();
    if (char first = 0; file && (*file)->read(0, {&first, 1})) return true;
    failed = true;
  }
  return !failed;
}

class SureFile final : public File {
 public:
  SureFile(std::shared_ptr<File> file, FileSystem& files) : file_(std::move(file)), files_(files) {}

  Result<> read(uint64_t offset, std::span<char> out) override {
    const auto bad = [](const Result<>& read) { return !read && read.error().code == Errc::corrupt; };
    Result<> read = file_->read(offset, out);
    if (!bad(read)) return read;
    const Time give_up_at = std::chrono::steady_clock::now() + kLongest;
    for (int round = 0; round < kRounds; ++round) {
      if (!disk_reads(files_)) return fail(Errc::io, "{}", read.error().message);
      if (round >= kLeastRounds && std::chrono::steady_clock::now() > give_up_at) break;
      if (!has_bad_block_) files_.pause(round * kPauseStep);
      if (read = file_->read(offset, out); !bad(read)) return read;
    }
    has_bad_block_ = true;
    return read;
  }

  Result<uint64_t> size() override { return file_->size(); }
  Result<std::optional<uint64_t>> next_data(uint64_t offset) override { return file_->next_data(offset); }
  void drop_cache() override { file_->drop_cache(); }
  void prefetch(uint64_t offset, uint64_t size) override { file_->prefetch(offset, size); }
  void evict(uint64_t offset, uint64_t size) override { file_->evict(offset, size); }
  int descriptor() const override { return file_->descriptor(); }

  Result<> write(uint64_t /*offset*/, std::span<const std::string_view> /*pieces*/) override {
    return refuse();
  }
  Result<> resize(uint64_t /*size*/) override { return refuse(); }
  Result<> reserve(uint64_t /*offset*/, uint64_t /*size*/) override { return refuse(); }
  Result<> discard(uint64_t /*offset*/, uint64_t /*size*/) override { return refuse(); }
  Result<> write_back(uint64_t offset, uint64_t size) override { return file_->write_back(offset, size); }
  Result<> sync() override { return file_->sync(); }

 private:
  static Result<> refuse() { return fail(Errc::io, "the file is open only for reading"); }

  const std::shared_ptr<File> file_;
  FileSystem& files_;
  std::atomic<bool> has_bad_block_ = false;  // It may have thousands, so only the first is given time.
};

class SureFileSystem final : public FileSystem {
 public:
  explicit SureFileSystem(FileSystem& files) : files_(files) {}

  Result<std::unique_ptr<File>> open(const std::string& name, Access access) override {
    auto file = files_.open(name, access);
    if (!file || access != Access::read) return file;
    return with_sure_reads(std::move(*file), files_);
  }

  Result<> remove(const std::string& name) override { return files_.remove(name); }
  Result<std::vector<std::string>> list() override { return files_.list(); }
  Result<> sync() override { return files_.sync(); }
  uint64_t free_bytes() override { return files_.free_bytes(); }
  void pause(Duration time) override { files_.pause(time); }

 private:
  FileSystem& files_;
};

}  // namespace

std::unique_ptr<File> with_sure_reads(std::shared_ptr<File> file, FileSystem& files) {
  return std::make_unique<SureFile>(std::move(file), files);
}

std::unique_ptr<FileSystem> with_sure_reads(FileSystem& files) {
  return std::make_unique<SureFileSystem>(files);
}

}  // namespace keel::storage
