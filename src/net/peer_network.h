// The protocol's Network, over mutual TLS between hosts. A peer's id is the name in its certificate.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "net/address.h"
#include "net/executor.h"
#include "net/tls.h"
#include "protocol/ports/ports.h"

namespace keel {

// Where guests' packets go that are leaving the cluster. They never pass this host's core.
struct PacketExit {
  Executor executor;
  std::function<void(network::Outbound)> take;
};

struct PeerOptions {
  Address listen;  // Connections also leave from this address. Port 0 takes a free one.
  std::map<HostId, Address> peers;
  std::function<void(const HostId& from, Message)> on_message;  // Runs on the core executor.
  std::optional<PacketExit> exit;
};

// Totals since the start, but for `connections` and `queued_bytes`.
struct PeerCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t dropped_messages = 0;
  uint64_t connections = 0;
  uint64_t queued_bytes = 0;
};

// It is used on `core`, and does its work on `wire`. Start it on `wire`, and destroy it when neither runs.
// That closes every connection, and no callback follows. `send` is for any thread.
class PeerNetwork : public Network {
 public:
  static Result<std::unique_ptr<PeerNetwork>> start(const Executor& core, const Executor& wire,
                                                    const Tls& tls, PeerOptions options);

  virtual Address address() const = 0;
  virtual void set_peer(const HostId& host, const Address& address) = 0;
  virtual void remove_peer(const HostId& host) = 0;
  // The peers that it has tried to connect to since then: a first connection, or one that was lost.
  virtual std::set<HostId> dialled_since(Time since) const = 0;
  virtual PeerCounters counters() const = 0;  // From any thread.
};

}  // namespace keel
