// The client port of an etcd member. etcd itself can refuse only serial numbers, and only at a handshake, or
// else every certificate of a name. So it listens on a private socket, and this relays to it the connections
// whose certificates are not revoked.
#pragma once

#include <sys/types.h>

#include "net/address.h"
#include "net/tls.h"

namespace keel::host {

struct GateOptions {
  Address listen;
  std::filesystem::path etcd_socket;
  pid_t etcd = 0;
  std::filesystem::path state_dir;
};

// Returns when etcd has ended.
Result<> run_etcd_gate(const GateOptions& options, const Tls& tls);

}  // namespace keel::host
