#pragma once

#include <bit>

#include "base/bytes.h"
#include "storage/segments/vault.h"

namespace keel::storage::segments {

inline constexpr const char* kDataName = kDataNames[0];

inline constexpr uint32_t kFormatVersion = 5;
// A store has these until its cluster's level allows a newer, so that its host can go back a release.
inline constexpr uint32_t kFormatOfOneFile = 4;
inline constexpr uint32_t kFormatWithoutTwins = 3;
inline constexpr uint32_t kFormatWithoutNonces = 2;

struct Settings {
  // The unit in which space is taken and reused. A store keeps the size that it was formatted with.
  size_t segment = 4 * MiB;
  // The most payload in one write.
  size_t write = 512 * KiB;
  // The most frames in flight, and as many again for outputs. With `write`, it bounds what a commit can find
  // ahead of it.
  size_t frames = 2;
  // While frames are smaller than this on average, their segments are first filled with zeros.
  size_t small_frame = 32 * KiB;
  // The store cleans so as to stay within twice its pages, or within this if that is more.
  static constexpr size_t kDefaultLeast = 512 * MiB;
  size_t least = kDefaultLeast;
  // It never grows past this, or past the disk.
  size_t limit = SIZE_MAX;
  // A sweep starts after at most this much log, which bounds the work of a start.
  size_t replay = 512 * MiB;
  // A sweep also starts once the indexes take half this much memory, and checkpoints wait while they take
  // more.
  size_t memory = 512 * MiB;
  // The most patches that are read to make one page.
  size_t longest_chain = 16;
  std::function<Key()> new_key = random_key;

  // Random, and never 0.
  uint64_t new_nonce() const { return std::bit_cast<std::array<uint64_t, 2>>(new_key())[0] | 1; }
  uint64_t new_key_id(const Key& key, uint32_t format) const {
    return format == kFormatWithoutNonces ? checksum_of(key) : new_nonce();
  }

  // Makes a few dozen pages exercise every path, the same way for the same seed: for tests and the simulator.
  static Settings tiny(uint64_t seed);
};

}  // namespace keel::storage::segments
