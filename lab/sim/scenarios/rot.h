#pragma once

#include "sim/world/host.h"
#include "storage/segments/settings.h"

namespace keel::sim {

// Flips bits until a page of the VM's memory fails its sum, and reports that as the scrub would.
inline void rot_a_page(Host& host, VmId vm) {
  while (read_image(host.store(), vm, Space::memory, [](uint32_t, std::string_view) {}))
    host.disk.files->rot(storage::segments::kDataName);
  host.node().replica_damaged(vm, "rot");
}

}  // namespace keel::sim
