// The bytes in a pipe or a socket.
#pragma once

#include <span>
#include <string>
#include <utility>

namespace keel::kernel {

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
    if (taken_ >= size()) bytes_.erase(0, std::exchange(taken_, 0));
  }

  // Gives back the memory that it does not need. It cannot fail.
  void shrink() {
    bytes_.erase(0, std::exchange(taken_, 0));
    bytes_.shrink_to_fit();
  }

  size_t capacity() const { return bytes_.capacity(); }

  size_t pop(std::span<char> out) {
    const size_t count = view().copy(out.data(), out.size());
    drop(count);
    return count;
  }

 private:
  std::string bytes_;
  size_t taken_ = 0;
};

}  // namespace keel::kernel
