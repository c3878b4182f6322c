// A queue of bytes that never moves them, since each page that changes is shipped with the next checkpoint.
// Its chunks grow with it, so that a short message takes a few cache lines and a stream few allocations.
#pragma once

#include "tcp/commons.h"

namespace keel::tcp {

class Buffer {
 public:
  static constexpr size_t kSmallestChunk = 256;
  static constexpr size_t kLargestChunk = 64 * KiB;

  // It counts its chunks in the totals, but whether the budget allows more is the caller's question.
  explicit Buffer(Commons& commons) : commons_(commons) {}
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { drop(size_); }

  size_t size() const { return size_; }
  size_t footprint() const { return footprint_; }

  size_t append(std::string_view bytes);  // It takes fewer than all only when memory runs out.
  void splice(Buffer& tail);
  void drop(size_t count);

  std::string_view front() const;  // The first chunk's bytes.
  // Adds those bytes to `out`, and says how many fitted. After appends alone, a whole packet's always do.
  size_t gather(size_t offset, size_t count, Pieces& out) const;

 private:
  struct Chunk {
    Chunk* next = nullptr;
    uint32_t capacity = 0;
    uint16_t begin = 0;
    uint16_t end = 0;

    char* bytes() { return reinterpret_cast<char*>(this + 1); }
    size_t room() const { return capacity - sizeof(Chunk) - end; }
    std::string_view view() { return {bytes() + begin, bytes() + end}; }
  };

  bool add_chunk(size_t wanted);

  Commons& commons_;
  Chunk* first_ = nullptr;
  Chunk* last_ = nullptr;
  size_t size_ = 0;
  size_t footprint_ = 0;
  // Where the latest `gather` began, since the next is nearly always just after it.
  mutable Chunk* cursor_ = nullptr;
  mutable size_t cursor_offset_ = 0;
};

}  // namespace keel::tcp
