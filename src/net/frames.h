// Messages on a peer connection. Each is cut into frames, and frames of different flows interleave, so that
// a small message overtakes a large one.
#pragma once

#include <array>
#include <deque>
#include <span>
#include <unordered_map>

#include "protocol/wire/wire.h"

namespace keel {

// On the wire as it is in memory, followed by `size` bytes.
struct FrameHeader {
  uint64_t flow = 0;
  uint32_t left = 0;  // Of the message, counting this frame. A flow's first frame thus gives its size.
  uint32_t size = 0;
};

struct Frame {
  FrameHeader header;
  Bytes payload;
};

// The most that one connection may have queued, or partly received.
struct QueueLimits {
  size_t bytes = 0;
  size_t messages = 0;
  size_t flow_bytes = SIZE_MAX;  // A flow that has this much queued gets no more.
};

constexpr QueueLimits queue_limits(Lane lane) {
  // TCP sends a dropped packet again, so a VM that floods need not take the others' room.
  if (lane == Lane::packets) return {256 * MiB, 1 << 20, 8 * MiB};
  return {lane == Lane::data ? 3 * GiB : 64 * MiB, 65536};
}

// Flows take turns. One that is hurried or has just become active goes first, and background ones last, but
// each of those three classes gets about an eighth or more of the bytes.
class FrameQueue {
 public:
  explicit FrameQueue(QueueLimits limits) : limits_(limits) {}

  bool push(const Flow& flow, std::vector<Bytes> message);  // False if it does not fit.
  std::vector<Frame> take(size_t budget);                   // Frames with up to this much payload.

  size_t bytes() const { return bytes_; }
  size_t messages() const { return messages_; }

 private:
  struct Piece {
    Bytes bytes;
    size_t after = 0;  // Bytes of the same message that follow it.
  };
  struct Line {
    std::deque<Piece> pieces;
    size_t hurried = 0;  // So many of them, from the front.
    size_t bytes = 0;
  };
  struct Class {
    std::deque<uint64_t> flows;
    size_t passed_over = 0;  // Bytes that the others have sent while it waited.
  };
  enum : size_t { kFresh, kSteady, kBackground };

  size_t next_class() const;
  size_t take_turn(size_t from, size_t budget, std::vector<Frame>& out);

  QueueLimits limits_;
  std::unordered_map<uint64_t, Line> flows_;
  std::array<Class, 3> classes_;
  size_t bytes_ = 0;
  size_t messages_ = 0;
};

// Puts messages together again. Safe on any input. The caller reads straight into `space`.
class FrameReader {
 public:
  explicit FrameReader(QueueLimits limits) : limits_(limits) {}

  std::span<char> space();  // Never empty.
  // `count` bytes were put there. Gives the message that they complete, if any. An error is final.
  Result<std::optional<Bytes>> filled(size_t count);

  size_t awaited() const { return awaited_; }  // What is missing from the messages that have begun.

 private:
  struct Partial {
    std::shared_ptr<char[]> buffer;
    size_t size = 0;
    size_t filled = 0;
  };

  Result<> begin_frame();

  QueueLimits limits_;
  FrameHeader header_;
  size_t header_filled_ = 0;
  Partial* current_ = nullptr;  // While a payload is being read.
  std::unordered_map<uint64_t, Partial> partials_;
  size_t reserved_ = 0;
  size_t awaited_ = 0;
};

}  // namespace keel
