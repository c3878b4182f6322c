// A queue of frames in memory shared by one writing and one reading process. Each end keeps its own
// position privately and checks the other's, so neither can be led outside the ring.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/bytes.h"

namespace keel::vm {

enum class FrameKind : uint32_t {
  skip,
  input,
  changes,
  swap,
  reply,
  console,
  cut,
  up,
  root_laid,
  passed,
  abandoned,
  switching,
  owed,
  unlisted,
  call,
  packet
};

struct Frame {
  FrameKind kind;
  std::string_view body;  // Still in shared memory: copy before checking.
};

struct RingPositions {
  alignas(64) std::atomic<uint64_t> written;
  alignas(64) std::atomic<uint64_t> read;
};

class RingWriter {
 public:
  RingWriter(RingPositions& shared, std::span<char> bytes) : shared_(shared), bytes_(bytes) {}

  // Space for the next frame's body, of `least` bytes or more; empty until the reader has made room.
  std::span<char> room(size_t least);
  // Publishes the first `size` bytes of that space.
  void commit(FrameKind kind, size_t size);
  // Goes back to the start if the ring is empty, so that light traffic touches only its first pages.
  void rewind();

  static constexpr size_t kRewindAt = 96 * KiB;

 private:
  size_t offset() const { return written_ % bytes_.size(); }
  size_t free() const;

  RingPositions& shared_;
  std::span<char> bytes_;
  uint64_t written_ = 0;
};

class RingReader {
 public:
  RingReader(RingPositions& shared, std::span<const char> bytes) : shared_(shared), bytes_(bytes) {}

  // The next frame, if there is one. It stays valid until `pop`.
  std::optional<Frame> peek();
  void pop();
  // The writer broke the format; there will be no more frames.
  bool broken() const { return broken_; }

 private:
  RingPositions& shared_;
  std::span<const char> bytes_;
  uint64_t read_ = 0;
  size_t peeked_ = 0;
  bool broken_ = false;
};

}  // namespace keel::vm
