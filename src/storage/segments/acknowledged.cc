#include "storage/segments/acknowledged.h"

#include "storage/format.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

// The size of the echoes is stored like a mark, with their checksum for its salt.
constexpr size_t kEchoesAt = 3 * kMarkSize;

std::string_view part_of(std::string_view bytes, size_t at, size_t size) {
  return bytes.substr(std::min(at, bytes.size()), size);
}

}  // namespace

std::string encode_acknowledged(const Mark& mark, uint64_t salt) {
  const std::string next = encode_mark(mark.next, salt);
  if (kEchoesAt + mark.echoes.size() > kBlockSize) return next + next;
  return next + next + encode_mark(mark.echoes.size(), hash64(mark.echoes, salt)) + mark.echoes;
}

Mark decode_acknowledged(std::string_view bytes, uint64_t salt) {
  const auto mark = [&](size_t index) { return part_of(bytes, index * kMarkSize, kMarkSize); };
  uint64_t size = 0;
  mark(2).copy(reinterpret_cast<char*>(&size), sizeof size);
  const std::string_view echoes = part_of(bytes, kEchoesAt, size);
  return {std::max(decode_mark(mark(0), salt), decode_mark(mark(1), salt)),
          std::string(decode_mark(mark(2), hash64(echoes, salt)) == size ? echoes : "")};
}

void Acknowledged::add(const FrameHead& head, std::string echo, bool has_twin) {
  const std::lock_guard lock(mutex_);
  if (!has_twin) unproven_.insert(head.sequence);
  echoes_.erase(echoes_.begin(), echoes_.lower_bound(head.acknowledged));
  echoes_[head.sequence] = std::move(echo);
  while (echoes_.contains(next_)) ++next_;
}

Result<uint64_t> Acknowledged::prove() {
  const std::lock_guard writing(writing_);
  std::unique_lock lock(mutex_);
  if (proven_ == next_) return proven_;
  Mark mark{next_};
  for (const auto& [sequence, own] : echoes_) {
    if (sequence < next_) mark.echoes += own;
  }
  const bool must_sync = !unproven_.empty() && *unproven_.begin() < next_;
  lock.unlock();
  std::string block = encode_acknowledged(mark, salt_);
  block.resize(kBlockSize);  // The zeros cover older echoes, which may name a key that is gone.
  // No bytes of a single frame tell damage from a tear. Only a mark that was written after it, and kept,
  // does.
  const auto write_durably = [&] { return file_.write_durably(0, block); };
  KEEL_TRY(must_sync ? pool_.attempt(kBlockSize, write_durably) : file_.write(0, block));
  lock.lock();
  unproven_.erase(unproven_.begin(), unproven_.lower_bound(mark.next));
  return proven_ = mark.next;
}

}  // namespace keel::storage::segments
