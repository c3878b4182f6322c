#pragma once

#include <optional>
#include <span>

#include "base/changes.h"
#include "base/hash.h"
#include "base/ids.h"

namespace keel {

// One atomic record of everything that a VM did since the one before. Cheap to copy.
struct Checkpoint {
  Position position;
  Bytes guest;    // Changes to memory (CPU state included) and disk.
  Bytes devices;  // Changes to the state image.
  // Not 0 if both are packed in `guest`, as one LZ4 block. So read them through `changes`.
  uint32_t unpacked_size = 0;
  uint64_t checksum = 0;

  static Checkpoint seal(Position position, Bytes guest, Bytes devices) {
    Checkpoint checkpoint{position, std::move(guest), std::move(devices)};
    checkpoint.checksum = checkpoint.compute_checksum();
    return checkpoint;
  }

  // The same, but packed if it is small and shrinks. Bytes that a guest copies from a request to its heap,
  // a buffer, its disk and a swap are then sent and logged once.
  static Checkpoint pack(Position position, Bytes guest, Bytes devices);

  // All of its patches, in order.
  std::array<Bytes, 2> changes() const;

  size_t size() const { return guest.size() + devices.size(); }

  uint64_t compute_checksum() const {
    const uint64_t seed = hash64(devices.view(), position.generation.value << 40 ^ position.number);
    return hash64(guest.view(), seed + unpacked_size);
  }

  bool intact(const ImageSizes& sizes) const;
  // Damage has taken its body. The position and the checksum still name it.
  bool is_hole() const { return size() == 0 && checksum != compute_checksum(); }
};

// The least sizes for which all are intact. Nothing if there are none such.
std::optional<ImageSizes> reach_of(std::span<const Checkpoint> checkpoints);
bool fits(const std::optional<ImageSizes>& reach, const ImageSizes& sizes);

}  // namespace keel
