// The bytes in a pipe or a socket.
#pragma once

#include <cstring>
#include <span>
#include <string>
#include <utility>

namespace keel::kernel {

// For a buffer that bytes have only passed through. A checkpoint carries what differs from the last one, so
// each stale copy of a message would go to two other hosts and three disks.
inline void wipe(std::span<char> bytes) { explicit_bzero(bytes.data(), bytes.size()); }

class ByteQueue {
 public:
  ByteQueue() = default;
  explicit ByteQueue(std::string bytes, size_t skipped = 0) : bytes_(std::move(bytes)), taken_(skipped) {}

  size_t size() const { return bytes_.size() - taken_; }
  bool empty() const { return size() == 0; }
  std::string_view view() const { return std::string_view(bytes_).substr(taken_); }

  void push(std::string_view bytes) { bytes_ += bytes; }

  void drop(size_t count) {
    taken_ += count;
    // Moving the rest costs no more than taking the first half did.
    if (taken_ >= size()) move_to_front();
  }

  // Gives back the memory that it does not need. It cannot fail.
  void shrink() {
    move_to_front();
    bytes_.shrink_to_fit();
  }

  size_t capacity() const { return bytes_.capacity(); }

  size_t pop(std::span<char> out) {
    const size_t count = view().copy(out.data(), out.size());
    drop(count);
    return count;
  }

 private:
  void move_to_front() {
    const size_t left = size();
    std::memmove(bytes_.data(), bytes_.data() + taken_, left);
    wipe({bytes_.data() + left, std::exchange(taken_, 0)});
    bytes_.resize(left);
  }

  std::string bytes_;
  size_t taken_ = 0;
};

}  // namespace keel::kernel
