// The two ends of a new TCP connection. Each gives sockets with no Nagle delay, closed on exec.
#pragma once

#include "net/address.h"
#include "net/socket.h"

namespace keel {

// One connection being made. It has no deadline of its own: destroy it to give up, which `done` may do.
class Dial {
 public:
  // `source` is the host part of the local address, or empty. `done` never runs inside this call.
  static std::unique_ptr<Dial> start(const Executor& executor, const Address& to, const std::string& source,
                                     Callback<std::unique_ptr<Socket>> done,
                                     std::function<bool()> may_open = {});
  virtual ~Dial() = default;

  // The address that it connected to has not served, so later dials try the name's others first.
  virtual void demote() const = 0;
};

// The same for a connection that is open. False unless `to` is a name.
bool demote_peer(const Address& to, const Socket& socket);

bool stays_at_its_source(const Socket& socket);  // Both ends have one IP address.
std::string peer_ip(const Socket& socket);

class Listener {
 public:
  // Resolves the address on the calling thread.
  static Result<std::unique_ptr<Listener>> start(const Executor& executor, const Address& address,
                                                 std::function<void(std::unique_ptr<Socket>)> accepted);
  virtual ~Listener() = default;

  virtual Address address() const = 0;
};

}  // namespace keel
