#pragma once

#include <map>

#include "base/lifetime.h"
#include "net/io_thread.h"
#include "net/tls_dial.h"
#include "protocol/wire.h"

namespace keel {

// A connection carries one lane, one way. Its maker begins with this.
struct Hello {
  std::array<char, 4> magic{'k', 'e', 'e', 'l'};
  uint32_t version = kWireVersion;
  uint32_t lane = 0;
};

// A thread for handshakes. Its calls are for the core thread, where its callbacks run. The streams that it
// gives are attached to no executor.
class GreeterThread {
 public:
  using Greeted = std::function<void(const HostId& from, Lane lane, std::unique_ptr<TlsStream> stream)>;

  GreeterThread(Executor core, Tls tls, Greeted greeted);
  ~GreeterThread();

  void accept(std::unique_ptr<Socket> socket);
  // The Hello is written but not flushed, so the peer ignores a stream that is never used.
  void connect(const HostId& host, const Address& address, const std::string& source, Lane lane,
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
  void hand_over(Result<std::unique_ptr<TlsStream>> stream, Callback<std::unique_ptr<TlsStream>> take);

  const Executor core_;
  const Tls tls_;
  const Greeted greeted_;
  Lifetime lifetime_;
  IoThread thread_{"keel-net-greet"};
  // The rest belongs to that thread.
  std::map<uint64_t, TlsDial> dials_;
  std::map<uint64_t, Visitor> visitors_;
  uint64_t last_id_ = 0;
  Time complained_at_ = kLongAgo;
};

}  // namespace keel
