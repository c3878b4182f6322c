// Memory for tests: one that can go back to a snapshot, as a guest's does, and one that runs out.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <memory>
#include <memory_resource>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"

namespace keel::tcp {

// A heap that keeps its own state among its bytes. Like malloc, it gives out the block that was freed last.
class Image : public std::pmr::memory_resource {
 public:
  static constexpr size_t kPage = 4 * KiB;

  explicit Image(size_t size)
      : size_(size), bytes_(static_cast<char*>(std::aligned_alloc(kPage, size)), std::free) {
    new (bytes_.get()) Header;
  }

  std::string_view bytes() const { return {bytes_.get(), header().used}; }
  void restore(std::string_view snapshot) { snapshot.copy(bytes_.get(), snapshot.size()); }

 private:
  static constexpr size_t kGrain = 16;
  static constexpr size_t kSmall = 1024;

  struct Header {
    size_t used = kPage;
    std::array<void*, kSmall / kGrain + 64> freed{};
  };

  Header& header() const { return *reinterpret_cast<Header*>(bytes_.get()); }
  static size_t rounded(size_t size) {
    return size <= kSmall ? (size / kGrain + (size % kGrain != 0)) * kGrain : std::bit_ceil(size);
  }
  void*& freed(size_t size) const {
    return header().freed.at(size <= kSmall ? size / kGrain : kSmall / kGrain + std::bit_width(size));
  }

  void* do_allocate(size_t size, size_t) override {
    size = rounded(size);
    if (void*& first = freed(size)) return std::exchange(first, *static_cast<void**>(first));
    KEEL_ASSERT(header().used + size <= size_);
    return std::memset(bytes_.get() + std::exchange(header().used, header().used + size), 0, size);
  }
  void do_deallocate(void* block, size_t size, size_t) override {
    *static_cast<void**>(block) = std::exchange(freed(rounded(size)), block);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  size_t size_;
  std::unique_ptr<char, decltype(&std::free)> bytes_;
};

class ScarceMemory : public std::pmr::memory_resource {
 public:
  explicit ScarceMemory(memory_resource* source = std::pmr::new_delete_resource()) : source_(source) {}

  std::function<bool()> refuses = [] { return false; };
  size_t in_use = 0;

 private:
  void* do_allocate(size_t size, size_t alignment) override {
    if (refuses()) throw std::bad_alloc();
    in_use += size;
    return source_->allocate(size, alignment);
  }
  void do_deallocate(void* block, size_t size, size_t alignment) override {
    in_use -= size;
    source_->deallocate(block, size, alignment);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  memory_resource* source_;
};

}  // namespace keel::tcp
