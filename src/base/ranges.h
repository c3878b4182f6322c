// The payload of a patch of the kind `ranges`.
#pragma once

#include <bit>
#include <cstring>

#include "base/changes.h"

namespace keel {

struct RangeHeader {
  uint16_t offset;
  uint16_t size;
};

// Calls `use(offset, bytes)` for each range; false if one is cut short or leaves the page.
template <class Use>
bool for_each_range(std::string_view payload, Use use) {
  while (payload.size() >= sizeof(RangeHeader)) {
    RangeHeader range{};
    std::memcpy(&range, payload.data(), sizeof range);
    payload.remove_prefix(sizeof range);
    if (range.size > payload.size() || size_t{range.offset} + range.size > kPageSize) return false;
    use(range.offset, payload.substr(0, range.size));
    payload.remove_prefix(range.size);
  }
  return payload.empty();
}

inline char* write_range(char* out, const char* content, size_t offset, size_t size) {
  const RangeHeader header{static_cast<uint16_t>(offset), static_cast<uint16_t>(size)};
  std::memcpy(out, &header, sizeof header);
  std::memcpy(out + sizeof header, content + offset, size);
  return out + sizeof header + size;
}

// The bytes that ranges have set in a page, each at its own place. To add more costs one copy of them, and no
// room.
class PartialPage {
 public:
  PartialPage() {}  // NOLINT(modernize-use-equals-default): that would first fill `content_` with zeros.

  void add(std::string_view ranges) {
    uint64_t fresh = 0;
    for_each_range(ranges, [&](size_t offset, std::string_view bytes) {
      if (bytes.empty()) return;
      std::memcpy(content_.data() + offset, bytes.data(), bytes.size());
      fresh |= mark(offset, offset + bytes.size() - 1);
    });
    if (fresh != 0) measure();
  }

  // Begins to fetch what `add` will touch.
  void expect(std::string_view ranges) const {
    __builtin_prefetch(&size_);
    for_each_range(ranges, [this](size_t offset, std::string_view) {
      __builtin_prefetch(marks_.data() + offset / kBits);
      __builtin_prefetch(content_.data() + offset);
    });
  }

  void clear() {
    marks_ = {};
    size_ = 0;
  }

  // Of a payload with the same effect, in which no two ranges overlap or touch.
  size_t size() const { return size_; }

  template <class Text>
  void append_to(Text& ranges) const {
    ranges.resize(ranges.size() + size_);
    char* out = ranges.data() + ranges.size() - size_;
    for (size_t first = next(0, 0); first < kPageSize;) {
      const size_t end = next(first, kAll);
      out = write_range(out, content_.data(), first, end - first);
      first = next(end, 0);
    }
  }

 private:
  static constexpr size_t kBits = 64;
  static constexpr uint64_t kAll = UINT64_MAX;

  // Not 0 if any of them had no mark yet.
  uint64_t mark(size_t first, size_t last) {
    uint64_t fresh = 0;
    uint64_t bits = kAll << first % kBits;
    for (size_t word = first / kBits; word <= last / kBits; ++word, bits = kAll) {
      if (word == last / kBits) bits &= kAll >> (kBits - 1 - last % kBits);
      fresh |= bits & ~marks_[word];
      marks_[word] |= bits;
    }
    return fresh;
  }

  void measure() {
    size_ = 0;
    uint64_t before = 0;
    for (const uint64_t word : marks_) {
      const uint64_t starts = word & ~(word << 1 | before >> (kBits - 1));
      size_ += std::popcount(word) + std::popcount(starts) * sizeof(RangeHeader);
      before = word;
    }
  }

  // The first byte from `from` on whose mark is not like those of `skipped`, or else the page's end.
  size_t next(size_t from, uint64_t skipped) const {
    uint64_t bits = kAll << from % kBits;
    for (size_t word = from / kBits; word < marks_.size(); ++word, bits = kAll) {
      bits &= marks_[word] ^ skipped;
      if (bits != 0) return word * kBits + std::countr_zero(bits);
    }
    return kPageSize;
  }

  size_t size_ = 0;
  std::array<uint64_t, kPageSize / kBits> marks_{};  // A bit for each byte that is set.
  std::array<char, kPageSize> content_;
};

}  // namespace keel
