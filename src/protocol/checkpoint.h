#pragma once

#include "base/changes.h"
#include "base/hash.h"
#include "base/ids.h"

namespace keel {

// One atomic record of everything that a VM did since the one before. Cheap to copy.
struct Checkpoint {
  Position position;
  Bytes guest;    // Changes to memory (CPU state included) and disk.
  Bytes devices;  // Changes to the state image.
  uint64_t checksum = 0;

  static Checkpoint seal(Position position, Bytes guest, Bytes devices) {
    Checkpoint checkpoint{position, std::move(guest), std::move(devices)};
    checkpoint.checksum = checkpoint.compute_checksum();
    return checkpoint;
  }

  size_t size() const { return guest.size() + devices.size(); }

  uint64_t compute_checksum() const {
    return hash64(guest.view(), hash64(devices.view(), position.generation.value << 40 ^ position.number));
  }

  bool intact(const ImageSizes& sizes) const {
    return checksum == compute_checksum() && valid_changes(guest.view(), sizes, Author::daemon) &&
           valid_changes(devices.view(), sizes, Author::daemon);
  }
};

}  // namespace keel
