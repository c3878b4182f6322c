// How keeld divides its limit on open files, so that no kind of use can starve another.
#pragma once

#include <algorithm>

#include "net/descriptors.h"
#include "net/http_server.h"

namespace keel::host {

inline constexpr uint64_t kDescriptorsPerReplica = 8;  // Its key, and its runners' links while they start.

// The rest of the limit is left for other hosts, the lease store and the outlet.
struct DescriptorShares {
  uint64_t clients = 0;
  uint64_t replicas = 0;
  uint64_t gateway = 0;
};

inline DescriptorShares descriptor_shares() {
  const uint64_t eighth = descriptor_limit() / 8;
  return {.clients = std::min(2 * eighth, HttpServerOptions{}.max_connections),
          .replicas = 3 * eighth / kDescriptorsPerReplica,
          .gateway = std::min(eighth, HttpServerOptions{}.max_connections)};
}

}  // namespace keel::host
