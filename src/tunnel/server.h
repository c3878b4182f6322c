// The hosts' end of tunnels. It lives on the edge's loop.
#pragma once

#include <map>

#include "net/tls_stream.h"
#include "protocol/network/edge.h"

namespace keel::tunnel {

// Destroying it closes every tunnel, and their commands go to other hosts.
class Server {
 public:
  static constexpr size_t kMostTunnels = 1024;
  // Packets for a command that reads too slowly are dropped beyond these, and the guest sends them again.
  static constexpr size_t kMostBacklog = 16 * MiB;
  static constexpr size_t kMostBacklogInAll = 256 * MiB;

  Server(Executor executor, network::Edge& edge);
  ~Server();

  // Takes over the connection of a request for a tunnel, which has been read and not answered. Its socket is
  // detached. `holder` is that of its certificate: the edge decides what that may do.
  void take(std::unique_ptr<TlsStream> stream, VmId vm, std::string holder);

  size_t size() const { return ends_.size(); }

 private:
  class End;

  const Executor executor_;
  network::Edge& edge_;
  std::map<const End*, std::unique_ptr<End>> ends_;
};

}  // namespace keel::tunnel
