// Makes and accepts peer connections. A handshake takes a millisecond of CPU and hundreds may come at once,
// so they run away from the core thread: on one thread, or on a few in a rush.
#pragma once

#include <deque>

#include "net/greeter_thread.h"

namespace keel {

// For the core thread, where its callbacks run.
class Greeter {
 public:
  Greeter(Executor core, Tls tls, GreeterThread::Greeted greeted)
      : core_(std::move(core)), tls_(std::move(tls)), greeted_(std::move(greeted)) {}

  Result<Address> listen(const Address& address);  // Once, before any `connect`.
  void connect(const HostId& host, const Address& address, Lane lane,
               Callback<std::unique_ptr<TlsStream>> done);

 private:
  GreeterThread& next_thread();

  const Executor core_;
  const Tls tls_;
  const GreeterThread::Greeted greeted_;
  std::deque<GreeterThread> threads_;
  std::unique_ptr<Listener> listener_;
  Time rush_began_ = kLongAgo;
  size_t rush_ = 0;
};

}  // namespace keel
