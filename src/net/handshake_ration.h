// In HTTP/1.1 each request that waits takes a connection. So a longer wait brings more handshakes, whose work
// makes the wait longer still. This breaks that circle: an address that already has many connections gets
// further ones only at a steady pace. Others, and clients of HTTP/2, never meet it.
#pragma once

#include <deque>
#include <map>

#include "net/socket.h"
#include "net/timer.h"

namespace keel {

// For the listener's thread.
class HandshakeRation {
 public:
  static constexpr size_t kFreeConnections = 256;
  static constexpr Duration kBetween = 2ms;  // A fraction of a processor.
  // Beyond this, the oldest of the longest line is closed. It has waited as long as clients usually do.
  static constexpr size_t kMostWaiting = 512;

  // The connection counts for its address while `share` exists, which any thread may drop.
  using Admit = std::function<void(std::unique_ptr<Socket>, std::shared_ptr<void> share)>;

  HandshakeRation(const Executor& executor, Admit admit) : admit_(std::move(admit)), timer_(executor) {}

  void take(std::unique_ptr<Socket> socket);

 private:
  struct Caller {
    std::unique_ptr<Socket> socket;
    std::shared_ptr<void> share;
  };
  struct Line {
    std::deque<Caller> waiting;  // Never empty.
    uint64_t turns = 0;
  };
  using Lines = std::map<std::string, Line>;  // By address.

  Caller leave(Lines::iterator line, bool oldest);
  void admit_next();

  const Admit admit_;
  std::map<std::string, std::weak_ptr<void>> shares_;  // By address.
  size_t tidy_at_ = 0;
  Lines lines_;
  size_t waiting_ = 0;
  std::string last_address_;
  Time next_turn_ = kLongAgo;
  Timer timer_;
};

}  // namespace keel
