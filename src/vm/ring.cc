#include "vm/ring.h"

#include <algorithm>
#include <cstring>

namespace keel::vm {
namespace {

struct FrameHeader {
  FrameKind kind;
  uint32_t size;
};

constexpr size_t kHeader = sizeof(FrameHeader);

// Frames start at multiples of the header's size, so a header never straddles the end.
size_t frame_size(size_t body) { return kHeader + (body + kHeader - 1) / kHeader * kHeader; }

}  // namespace

size_t RingWriter::free() const {
  const uint64_t used = written_ - shared_.read;
  return used > bytes_.size() ? 0 : (bytes_.size() - used) / kHeader * kHeader;
}

std::span<char> RingWriter::room(size_t least) {
  const size_t needed = frame_size(least);
  if (const size_t to_end = bytes_.size() - offset(); needed > to_end) {
    if (free() < to_end) return {};
    commit(FrameKind::skip, to_end - kHeader);
  }
  const size_t size = std::min(free(), bytes_.size() - offset());
  if (size < needed) return {};
  return bytes_.subspan(offset() + kHeader, size - kHeader);
}

void RingWriter::commit(FrameKind kind, size_t size) {
  const FrameHeader header{kind, static_cast<uint32_t>(size)};
  std::memcpy(&bytes_[offset()], &header, kHeader);
  written_ += frame_size(size);
  shared_.written = written_;
}

void RingWriter::rewind() {
  if (offset() >= kRewindAt && free() == bytes_.size()) {
    commit(FrameKind::skip, bytes_.size() - offset() - kHeader);
  }
}

std::optional<Frame> RingReader::peek() {
  // A skip ends at the ring's end, so an honest writer has at most one before a real frame.
  for (int skips = 0; !broken_; ++skips) {
    const uint64_t available = shared_.written - read_;
    if (available == 0) break;
    const size_t offset = read_ % bytes_.size();
    FrameHeader header{};
    std::memcpy(&header, &bytes_[offset], kHeader);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler may not read the header again.
    peeked_ = frame_size(header.size);
    broken_ = available > bytes_.size() || peeked_ > std::min(available, bytes_.size() - offset) || skips > 1;
    if (broken_) break;
    if (header.kind != FrameKind::skip)
      return Frame{header.kind, {bytes_.data() + offset + kHeader, header.size}};
    pop();
  }
  return std::nullopt;
}

void RingReader::pop() {
  read_ += peeked_;
  shared_.read = read_;
}

}  // namespace keel::vm
