// Carries one connection between a party that has shown its certificate and etcd's private socket.
#pragma once

#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "net/tls_stream.h"

namespace keel::host {

class GateRelay {
 public:
  struct Hooks {
    // Asked before each piece that goes to etcd. False holds it until `release`, and an error ends the relay.
    std::function<Result<bool>()> may_pass;
    // If set, it sees the party's first bytes. An answer goes back in etcd's place, and ends the relay.
    std::function<std::optional<std::string>(std::string_view)> intercept;
    std::function<void()> ended;  // Destroys the relay.
  };

  GateRelay(std::unique_ptr<TlsStream> party, std::unique_ptr<Socket> etcd, Hooks hooks);

  // Asks `may_pass` again if it holds anything. It does not end the relay inside this call.
  void release();

 private:
  void end();
  void soon(void (GateRelay::*step)());
  Result<size_t> read_piece();
  bool read_all();
  void answer(std::string_view text);
  void inward();
  void hold();
  void resume();
  void outward();

  const std::unique_ptr<TlsStream> party_;
  const std::unique_ptr<Socket> etcd_;
  Hooks hooks_;
  std::string unsent_;            // To etcd.
  std::optional<Lifetime> held_;  // While `may_pass` says no.
  Lifetime life_;
};

}  // namespace keel::host
