// The files that the program has read or looked for. Those are what its successor would go by, so a write to
// one keeps books, where a write to any other is only a log (unbooked.h).
//
// It is a Bloom filter, which needs no memory later. A false match can only keep an outcome owed.
#pragma once

#include <algorithm>
#include <bitset>

#include "base/hash.h"
#include "files/volume.h"

namespace keel::kernel {

class Sought {
 public:
  void add(const auto& file) {
    for (const size_t bit : bits_of(file)) bits_.set(bit);
  }

  bool has(const auto& file) const {
    return std::ranges::all_of(bits_of(file), [this](size_t bit) { return bits_.test(bit); });
  }

 private:
  static constexpr size_t kBits = size_t{1} << 16;

  static std::array<size_t, 3> bits_of(files::Inode inode, std::string_view name = "") {
    const uint64_t hash = hash64(name, inode);
    return {hash % kBits, hash / kBits % kBits, hash / kBits / kBits % kBits};
  }
  static std::array<size_t, 3> bits_of(const files::Place& place) {
    return bits_of(place.folder, place.name);
  }

  std::bitset<kBits> bits_;
};

inline constinit Sought sought;

// Python also writes its compiled code under a longer name at first.
inline bool is_compiled_code(const files::Place& place) {
  return place.name.find(".pyc") != std::string::npos;
}

}  // namespace keel::kernel
