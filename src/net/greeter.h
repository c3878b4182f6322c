#pragma once

#include <array>
#include <map>

#include "net/tls_dial.h"
#include "protocol/wire/version.h"
#include "protocol/wire/wire.h"

namespace keel {

// A connection carries one lane, one way. Its maker begins with this, whose layout never changes.
struct Hello {
  std::array<char, 4> magic{'k', 'e', 'e', 'l'};
  Version newest = own_versions().newest;
  uint32_t lane = 0;
  Version oldest = own_versions().oldest;
};

// Makes and accepts peer connections, and checks who is at the other end.
class Greeter {
 public:
  using Greeted = std::function<void(const HostId& from, Lane lane, std::unique_ptr<TlsStream> stream)>;

  Greeter(Executor executor, Tls tls, Greeted greeted);

  Result<Address> listen(const Address& address);  // Once, before any `connect`.
  // The Hello is written but not flushed, so the peer ignores a stream that is never used.
  std::unique_ptr<TlsDial> connect(const HostId& host, const Address& address, Lane lane,
                                   Callback<std::unique_ptr<TlsStream>> done);

 private:
  struct Visitor {
    Visitor(const Executor& executor, std::unique_ptr<TlsStream> accepted)
        : stream(std::move(accepted)), deadline(executor) {}

    std::unique_ptr<TlsStream> stream;
    Timer deadline;
    Hello hello;
    size_t filled = 0;
  };

  void admit(std::unique_ptr<Socket> socket);
  void read_hello(uint64_t id);
  void turn_away(uint64_t id, const std::string& reason);

  const Executor executor_;
  const Tls tls_;
  const Greeted greeted_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Visitor> visitors_;
  uint64_t last_id_ = 0;
  Time complained_at_ = kLongAgo;
};

}  // namespace keel
