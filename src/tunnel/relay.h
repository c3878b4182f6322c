// The far end of a tunnel: it joins local sockets to a guest, with no privilege. It is the guest's real peer,
// with a TCP of its own, so its connections outlive every host. They do not outlive the relay.
#pragma once

#include "tunnel/client.h"

namespace keel::tunnel {

// Local clients reach a port of the guest.
struct Forward {
  Address listen;  // Port 0 takes a free one.
  uint16_t port = 0;
};

// The guest reaches a local server.
struct Reverse {
  network::Target target;  // As in the VM's rule.
  Address dial;
};

// Destroying it resets every local socket that is still open.
class Relay {
 public:
  struct Options {
    Client::Options tunnel;
    std::vector<Forward> forwards;
    std::vector<Reverse> reverses;
    // None of these may destroy the relay. The first runs once, with the address of each forward.
    std::function<void(const std::vector<Address>& listening)> on_ready;
    std::function<void(const std::string& line)>
        on_notice;                             // For people: a host is lost, or a dial has failed.
    std::function<void(const Error&)> on_end;  // It has reset all that was open.
  };

  // It listens only once a host has let it in. No callback runs inside this call.
  static Result<std::unique_ptr<Relay>> start(const Executor& executor, Options options);
  virtual ~Relay() = default;

  // Resets every connection at both ends, so that the guest does not wait for a peer that has gone. `done`
  // runs once the guest's resets have had a moment to leave, and may destroy the relay.
  virtual void stop(std::function<void()> done) = 0;
};

}  // namespace keel::tunnel
