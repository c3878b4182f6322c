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

Result<> Acknowledged::add(const FrameHead& head, std::string echo, bool has_twin) {
  const std::lock_guard lock(mutex_);
  if (!has_twin) unproven_.insert(head.sequence);
  echoes_.erase(echoes_.begin(), echoes_.lower_bound(head.acknowledged));
  echoes_[head.sequence] = std::move(echo);
  if (head.sequence > next_) return {};
  while (echoes_.contains(next_)) ++next_;
  Mark mark{next_};
  for (const auto& [sequence, own] : echoes_) {
    if (sequence < next_) mark.echoes += own;
  }
  // The zeros cover older echoes, which may name a key that is gone.
  KEEL_TRY(file_.write_whole_blocks(encode_acknowledged(mark, salt_)));
  const auto uncovered = unproven_.lower_bound(next_);
  if (uncovered == unproven_.begin()) return {};
  // No bytes of a single frame tell damage from a tear. Only a mark that was written after it, and kept,
  // does.
  KEEL_TRY(pool_.attempt(kBlockSize, [this] { return file_.sync(); }));
  unproven_.erase(unproven_.begin(), uncovered);
  return {};
}

}  // namespace keel::storage::segments
