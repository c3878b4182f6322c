#pragma once

#include "sim/world/host.h"
#include "storage/segments/layout.h"

namespace keel::sim {

// Overwrites three bytes at this address of the host's store.
inline void rot_at(Host& host, uint64_t address) {
  using namespace storage;
  const segments::DataLayout layout = segments::read_root(*host.disk.files).value().value().layout();
  const auto [file, offset] = layout.place_of(address);
  KEEL_ASSERT(
      host.disk.files->open(segments::kDataNames[file], Access::write).value()->write_durably(offset, "rot"));
}

// Flips bits until a page of the VM's memory fails its sum, and reports that as the scrub would.
inline void rot_a_page(Host& host, VmId vm) {
  while (read_image(host.store(), vm, Space::memory, [](uint32_t, std::string_view) {}))
    host.disk.files->rot(storage::segments::kDataName);
  host.node().replica_damaged(vm, "rot");
}

}  // namespace keel::sim
