#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/ids.h"
#include "protocol/records/place.h"

namespace keel {

struct NodeConfig {
  HostId self;
  uint64_t copy_bytes_per_s = 400 * MiB;  // For all catch-ups from this host that no commit waits for.
  uint64_t retained_bytes = 64 * MiB;     // A replica further behind than this catches up by copy.
  uint64_t most_replicas = UINT64_MAX;    // The host takes no new replica once it has this many.
  uint64_t memory_bytes = UINT64_MAX;     // For its guests.
  std::string address;                    // Where it listens to other hosts.
  // Whether a daemon answers at another address under this host's name. It takes a second at most.
  std::function<void(const std::string& address, std::function<void(bool answers)> done)> probe;
  Place place;  // Where its store lies.
  // The host's record names another place, so this Node will never vote.
  std::function<void()> on_disowned = [] {};
  uint64_t clock = 0;  // Names its monotonic clock for as long as that runs. With 0, each life has another.
  bool checks_each_tick =
      false;  // Every primary's devices, as at a takeover. Only a simulation has the time.
};

}  // namespace keel
