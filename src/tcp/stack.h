// TCP over IPv4, as a state machine with no clock and no I/O. docs/internals/tcp.md has its rules.
//
//   for (each packet that has come) stack.receive(packet, now);
//   ...let the users read and write, so that their replies can carry the ACKs...
//   while (auto packet = stack.next_packet(now)) send(*packet);
//   ...sleep until a packet comes, a user acts, or stack.deadline()...
//
// A stack has no address of its own. It takes every packet that it is given as meant for it, so it can stand
// for any number of addresses. It is for one thread, and `now` must never go back.
#pragma once

#include <tl/expected.hpp>
#include <vector>

#include "tcp/connection.h"
#include "tcp/settings.h"

namespace keel::tcp {

// The stack calls these from within its own functions. They may use any Connection, but not the Stack.
class Listener {
 public:
  enum class Answer : uint8_t {
    admit,
    refuse,  // With a reset.
    ignore,  // The peer will ask again.
  };

  // A SYN has come. It must not throw.
  virtual Answer consider(const Ends& ends) = 0;
  // How many handshakes may be under way beside this one, if that is more than the settings say.
  virtual size_t room_for_handshakes(const Ends&) noexcept { return 0; }
  // The peer has completed a handshake. Return the connection's user, or else null, after which the stack
  // asks again at the peer's next segment. std::bad_alloc counts as null. To refuse it after all, abort it
  // and return null.
  virtual User* accept(Connection& connection) = 0;
  // A connection, in either direction, has sent its last packet, and its ends are free. It must not throw.
  virtual void gone(const Ends&) {}
  // Just before that, if written bytes went with it. With 0, only the FIN after them did, and the peer may
  // still wait for that. It must not throw.
  virtual void lost(const Ends&, size_t /*unacknowledged*/) {}

 protected:
  ~Listener() = default;
};

struct Totals {
  size_t connections = 0;
  // Both are zero once everything written has arrived, which is what draining waits for.
  size_t unacknowledged = 0;
  size_t unacknowledged_fins = 0;
  size_t fins_after_bytes = 0;  // Among those.
  size_t unread = 0;
  size_t buffered = 0;  // What counts against the budget.

  // These only grow.
  uint64_t abandoned_bytes = 0;  // They were still unacknowledged when their connection failed.
  uint64_t repeated_segments = 0;
  uint64_t timeouts = 0;
  uint64_t unusable_packets = 0;
  uint64_t dropped_for_memory = 0;
  uint64_t evicted_handshakes = 0;
};

class Stack {
 public:
  // With no listener it refuses every incoming connection.
  explicit Stack(const Settings& settings, Listener* listener = nullptr);
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;
  ~Stack();  // It sends nothing, and calls nobody.

  // A local port of 0 lets the stack choose. `User::changed` tells how the handshake ends.
  tl::expected<Connection*, Failure> connect(Ends ends, User& user, Time now);

  // Takes any bytes, and does not keep the view.
  void receive(std::string_view packet, Time now);
  // Runs the timers that are due, and gives the next packet, from each connection in turn. Its payload is
  // valid until the next call on the stack. A caller whose link is full can stop asking, and nothing is lost.
  std::optional<Packet> next_packet(Time now);
  // When to call `next_packet`: kLongAgo if at once, and Time::max() if never. Any other call may change it.
  Time deadline() const;

  const Totals& totals() const;

  // Only these five take time in proportion to the number of connections.
  // Packets may have been lost wholesale, as at a failover: sends all that is unacknowledged, with no
  // back-off.
  void resume(Time now);
  // This end's packets have been held up, so the silence so far is no fault of the peers'.
  void excuse_silence(Time now);
  // Fails every connection as `aborted`, and resets its peer.
  void abort_all();
  void abort_unacknowledged();  // The same for those that wait for an acknowledgement.
  // Every connection that is not closed, with or without a user.
  std::vector<Status> table() const;

 private:
  class Engine;
  Engine* engine_;
};

}  // namespace keel::tcp
