#include "storage/watched_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <system_error>

#include "base/hash.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// One sample in so many stays until the store itself overwrites it. A busy store would otherwise soon have
// only samples from after its file was cut short, and have made the file as long as before.
constexpr size_t kLastingEvery = 3;
constexpr size_t kMostFresh = 32;

class WatchedFile final : public File {
 public:
  WatchedFile(std::shared_ptr<File> file, std::shared_ptr<Watch> watch)
      : file_(std::move(file)), watch_(std::move(watch)) {}

  Result<> read(uint64_t offset, std::span<char> out) override { return file_->read(offset, out); }

  Result<> write(uint64_t offset, std::span<const std::string_view> pieces) override {
    uint64_t end = offset;
    for (const std::string_view piece : pieces) end += piece.size();
    if (end == offset) return {};
    watch_->before_write(offset, padded_ ? round_up_to_block(end) : end);
    KEEL_TRY(noting_failure(file_->write(offset, pieces)));
    watch_->after_write(offset, pieces.front(), end);
    return {};
  }

  Result<> write_durably(uint64_t offset, std::string_view bytes) override {
    watch_->before_write(offset, offset + bytes.size());
    return noting_failure(file_->write_durably(offset, bytes)).map([&] {
      watch_->after_write(offset, bytes, offset + bytes.size());
    });
  }

  Result<> expect_durable_writes() override { return file_->expect_durable_writes(); }

  Result<> write_durably_during(uint64_t offset, std::string_view bytes, const Work& meanwhile) override {
    watch_->before_write(offset, offset + bytes.size());
    return noting_failure(file_->write_durably_during(offset, bytes, meanwhile)).map([&] {
      watch_->after_write(offset, bytes, offset + bytes.size());
    });
  }

  Result<uint64_t> size() override { return file_->size(); }

  Result<> resize(uint64_t size) override {
    watch_->before_resize(size);
    return noting_failure(file_->resize(size)).map([&] { watch_->after_resize(size); });
  }

  Result<> reserve(uint64_t offset, uint64_t size) override {
    return noting_failure(file_->reserve(offset, size));
  }

  Result<> discard(uint64_t offset, uint64_t size) override {
    watch_->before_write(offset, offset + size);
    return noting_failure(file_->discard(offset, size));
  }

  Result<std::optional<uint64_t>> next_data(uint64_t offset) override { return file_->next_data(offset); }
  Ranges shared(uint64_t offset, uint64_t size) override { return file_->shared(offset, size); }
  Result<> write_back(uint64_t offset, uint64_t size) override {
    return noting_failure(file_->write_back(offset, size));
  }
  Result<> sync() override { return noting_failure(file_->sync()); }
  void drop_cache() override { file_->drop_cache(); }
  void prefetch(uint64_t offset, uint64_t size) override { file_->prefetch(offset, size); }
  void evict(uint64_t offset, uint64_t size) override { file_->evict(offset, size); }
  int descriptor() const override { return file_->descriptor(); }

 private:
  Result<> noting_failure(Result<> result) {
    if (!result && result.error().code == Errc::io) watch_->forget();
    return result;
  }

  const std::shared_ptr<File> file_;
  const std::shared_ptr<Watch> watch_;
  const bool padded_ = (fcntl(file_->descriptor(), F_GETFL) & O_DIRECT) != 0;
};

}  // namespace

void Watch::before_write(uint64_t offset, uint64_t end) {
  const std::lock_guard lock(mutex_);
  const auto overlaps = [&](const Sample& sample) {
    return sample.offset < end && offset < sample.offset + sample.size;
  };
  std::ranges::replace_if(kept_, overlaps, Sample{});
  std::erase_if(fresh_, overlaps);
}

void Watch::after_write(uint64_t offset, std::string_view first_bytes, uint64_t end) {
  const std::lock_guard lock(mutex_);
  least_size_ = std::max(least_size_, end);
  Sample& kept = kept_[offset / kBlockSize % kept_.size()];
  if (++writes_ % sample_every_ != 0 && kept.serial != 0) return;
  const std::string_view bytes = first_bytes.substr(0, kBlockSize - offset % kBlockSize);
  (kept.serial == 0 ? kept : fresh_.emplace_back()) = {writes_, offset, bytes.size(), hash64(bytes)};
  if (fresh_.size() < kMostFresh) return;
  for (size_t index = 0; index < kMostFresh / 2; ++index) fresh_[index] = fresh_[2 * index + 1];
  fresh_.resize(kMostFresh / 2);
  sample_every_ *= 2;
}

void Watch::keep(const Sample& sample) {
  const size_t index = sample.offset / kBlockSize % kept_.size();
  if (kept_[index].serial == 0 || index % kLastingEvery != 0) kept_[index] = sample;
}

void Watch::before_resize(uint64_t size) {
  before_write(size, UINT64_MAX);
  const std::lock_guard lock(mutex_);
  least_size_ = std::min(least_size_, size);
  ++shrinks_;
}

void Watch::after_resize(uint64_t size) {
  const std::lock_guard lock(mutex_);
  least_size_ = size;
}

void Watch::forget() { before_resize(0); }

// Writes go on meanwhile, so a difference counts only if the store has not touched that place since.
Result<Watch::Findings> Watch::compare(File& file) {
  std::unique_lock lock(mutex_);
  std::vector<Sample> samples(kept_.begin(), kept_.end());
  samples.insert(samples.end(), fresh_.begin(), fresh_.end());
  const auto [least_size, shrinks] = std::tuple(least_size_, shrinks_);
  sample_every_ = 1;
  lock.unlock();

  struct stat status {};
  if (fstat(file.descriptor(), &status) != 0)
    return fail(Errc::io, "stat: {}", std::generic_category().message(errno));
  const std::pair<int64_t, int64_t> changed_at(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  if (std::cmp_less(status.st_size, least_size)) {
    lock.lock();
    return Findings{.cut_short = shrinks == shrinks_};
  }
  if (changed_at == right_at_) return Findings{};

  Findings findings;
  alignas(kBlockSize) std::array<char, kBlockSize> block;  // The file may be open for direct access.
  for (const Sample& sample : samples) {
    if (sample.serial == 0) continue;
    const size_t within = sample.offset % kBlockSize;
    const auto readable = file.read_what_is_left(sample.offset - within, block);
    KEEL_TRY(readable);
    if (!*readable) continue;  // That is no other writer's doing, and the store repairs it.
    const bool right = hash64({block.data() + within, sample.size}) == sample.sum;
    const std::lock_guard held(mutex_);
    const auto is_it = [&](const Sample& other) { return other.serial == sample.serial; };
    if (right) {
      // It must not take the place of evidence.
      if (std::erase_if(fresh_, is_it) > 0 && findings.changed_samples == 0) keep(sample);
    } else if (std::ranges::any_of(fresh_, is_it) || std::ranges::any_of(kept_, is_it)) {
      ++findings.changed_samples;
    }
  }
  if (findings.changed_samples == 0) right_at_ = changed_at;
  return findings;
}

std::unique_ptr<File> watched(std::shared_ptr<File> file, std::shared_ptr<Watch> watch) {
  return std::make_unique<WatchedFile>(std::move(file), std::move(watch));
}

}  // namespace keel::storage
