#include "tcp/buffer.h"

#include <bit>
#include <utility>

#include "base/result.h"

namespace keel::tcp {

bool Buffer::add_chunk(size_t wanted) {
  // Powers of two let the allocator hand out the very chunk that was last freed, whose page is dirty already.
  const size_t capacity =
      std::clamp(std::bit_ceil(std::max(wanted + sizeof(Chunk), size_)), kSmallestChunk, kLargestChunk);
  void* memory = nullptr;
  try {
    memory = commons_.settings.memory->allocate(capacity, alignof(Chunk));
  } catch (const std::bad_alloc&) {
    return false;
  }
  auto* chunk = new (memory) Chunk{.capacity = static_cast<uint32_t>(capacity)};
  (last_ == nullptr ? first_ : last_->next) = chunk;
  last_ = chunk;
  footprint_ += capacity;
  commons_.totals.buffered += capacity;
  return true;
}

size_t Buffer::append(std::string_view bytes) {
  size_t taken = 0;
  while (taken < bytes.size()) {
    if ((last_ == nullptr || last_->room() == 0) && !add_chunk(bytes.size() - taken)) break;
    const size_t count = bytes.copy(last_->bytes() + last_->end, last_->room(), taken);
    last_->end += count;
    size_ += count;
    taken += count;
  }
  return taken;
}

void Buffer::splice(Buffer& tail) {
  if (tail.first_ == nullptr) return;
  (last_ == nullptr ? first_ : last_->next) = std::exchange(tail.first_, nullptr);
  last_ = std::exchange(tail.last_, nullptr);
  size_ += std::exchange(tail.size_, 0);
  footprint_ += std::exchange(tail.footprint_, 0);
  tail.cursor_ = nullptr;
}

void Buffer::drop(size_t count) {
  KEEL_ASSERT(count <= size_);
  size_ -= count;
  if (count >= cursor_offset_) cursor_ = nullptr;
  cursor_offset_ -= std::min(count, cursor_offset_);
  while (first_ != nullptr && count >= first_->view().size()) {
    Chunk* spent = std::exchange(first_, first_->next);
    count -= spent->view().size();
    footprint_ -= spent->capacity;
    commons_.totals.buffered -= spent->capacity;
    commons_.settings.memory->deallocate(spent, spent->capacity, alignof(Chunk));
  }
  if (first_ == nullptr) {
    last_ = nullptr;
  } else {
    first_->begin += count;
  }
}

std::string_view Buffer::front() const { return first_ == nullptr ? std::string_view() : first_->view(); }

size_t Buffer::gather(size_t offset, size_t count, Pieces& out) const {
  KEEL_ASSERT(offset + count <= size_);
  if (count == 0) return 0;
  if (cursor_ == nullptr || offset < cursor_offset_) {
    cursor_ = first_;
    cursor_offset_ = 0;
  }
  for (; offset - cursor_offset_ >= cursor_->view().size(); cursor_ = cursor_->next)
    cursor_offset_ += cursor_->view().size();
  size_t gathered = 0;
  size_t skipped = offset - cursor_offset_;
  for (Chunk* chunk = cursor_; gathered < count && out.size() < out.capacity(); chunk = chunk->next) {
    out.push_back(chunk->view().substr(std::exchange(skipped, 0), count - gathered));
    gathered += out.back().size();
  }
  return gathered;
}

}  // namespace keel::tcp
