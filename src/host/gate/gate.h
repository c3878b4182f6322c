// The ports of an etcd member. etcd itself can refuse only serial numbers, and only at a handshake, or
// else every certificate of a name. So it listens on private sockets, and this relays to them the connections
// whose certificates are not revoked. Its own calls come through here too (calls.h).
#pragma once

#include <sys/types.h>

#include <vector>

#include "net/address.h"
#include "net/tls.h"

namespace keel::host {

struct GateOptions {
  Address listen;
  std::filesystem::path etcd_socket;
  std::vector<Address> peer_listen;  // For the other members. That port serves etcd's whole API as well.
  std::filesystem::path peer_socket;
  std::filesystem::path members;  // Their peer addresses. Empty under a `run` script of 0.4.0.
  bool etcd_has_no_key = false;
  pid_t etcd = 0;
  std::filesystem::path state_dir;
};

// Returns when etcd has ended.
Result<> run_etcd_gate(const GateOptions& options, const Tls& tls);

}  // namespace keel::host
