// One TCP connection, as its user sees it. stack.h says how to get one.
#pragma once

#include "base/time.h"
#include "tcp/packet.h"

namespace keel::tcp {

struct Ends {
  Endpoint local;
  Endpoint remote;
  auto operator<=>(const Ends&) const = default;
};

// As in RFC 9293, 3.3.2. Listening is not a state of any connection.
enum class State : uint8_t {
  syn_sent,
  syn_received,
  established,
  fin_wait_1,
  fin_wait_2,
  close_wait,
  closing,
  last_ack,
  time_wait,
  closed,
};
std::string_view to_string(State state);

enum class Failure : uint8_t {
  refused,
  unreachable,  // By ICMP, during the handshake.
  reset,
  timed_out,
  aborted,    // At this end.
  went_back,  // The peer acknowledged bytes that were never sent, so this end has lost some of its past.
  // Only `Stack::connect` gives these.
  ends_in_use,
  no_room,
};
std::string_view to_string(Failure failure);

struct KeepAlive {
  Duration idle = 2h;
  Duration interval = 75s;
  int tries = 9;
  bool operator==(const KeepAlive&) const = default;
};

struct Options {
  bool no_delay = false;  // TCP_NODELAY: it turns Nagle's rule off.
  std::optional<KeepAlive> keep_alive;
  bool urgent_inline = false;            // SO_OOBINLINE. Otherwise an urgent byte is left out of the stream.
  std::optional<Duration> user_timeout;  // TCP_USER_TIMEOUT. It replaces the limits on tries, once open.
  // It times out when the peer has answered so many probes in a row with a shut window. They back off.
  std::optional<int> window_probes;
  // Its reset has no ACK, and so does not tell the peer that nobody waits for the end of its stream.
  bool resets_bare = false;
  bool operator==(const Options&) const = default;
};

struct Status {
  Ends ends;
  State state = State::closed;
  bool incoming = false;
  Time began;
  size_t unacknowledged = 0;  // Bytes that were written, whether or not they have been sent.
  size_t unread = 0;
  uint64_t acknowledged = 0;  // These two count all bytes so far.
  uint64_t received = 0;
  uint32_t next_sequence = 0;  // For a reset that someone else sends in this end's name.
  Duration round_trip{};
  size_t mss = 0;
  size_t congestion_window = 0;
};

// The stack calls these from within its own functions. They may use any Connection, but not the Stack.
class User {
 public:
  // The next bytes of the stream, straight from their packet. Keep them all, and call `note_read` as they are
  // used. To return false or to throw std::bad_alloc keeps none: they are dropped, and not acknowledged.
  virtual bool take(std::string_view bytes) = 0;
  // The state has changed, or written bytes were acknowledged, which may have made room. It must not throw.
  virtual void changed() = 0;

 protected:
  ~User() = default;
};

// No function here sends, calls back or throws. Packets follow at `Stack::next_packet`.
// It stays valid, even after a failure, until its user calls `close` or `abort`, or the stack is destroyed.
class Connection {
 public:
  // Copies as many of the bytes as there is room for, even during the handshake. `User::changed` follows when
  // there is more room. If it takes fewer than `room()`, the heap is full, and nothing tells when that ends.
  virtual size_t write(std::string_view bytes) = 0;
  virtual size_t room() const = 0;
  virtual bool can_write() const = 0;  // It has neither been shut down nor failed.
  // So many of the bytes given to `User::take` are used up, which opens the window.
  virtual void note_read(size_t count) = 0;
  virtual void note_end_read() = 0;  // Once `peer_finished`, with nothing unread. See Settings.
  // Ends this direction after the bytes written so far. The other goes on.
  virtual void shut_down() = 0;
  virtual void set_options(const Options& options) = 0;

  // After either of these, the user is never called again and must forget the connection.
  // Both go on delivering what was written. `close` is an abort if any byte is unread or arrives later.
  // To linger, call `shut_down`, wait for `all_acknowledged`, and then call this.
  virtual void close() = 0;
  // Takes no more, and resets the peer once that has all, or has kept its window shut for some seconds.
  virtual void abort() = 0;

  virtual State state() const = 0;
  virtual bool opened() const = 0;            // The handshake has succeeded, whatever came after.
  virtual bool peer_finished() const = 0;     // Its FIN has come, and `User::take` has had every byte.
  virtual bool all_acknowledged() const = 0;  // Every byte written, and the FIN after `shut_down`.
  virtual bool is_probed() const = 0;         // The peer has sent a keep-alive.
  virtual std::optional<Failure> failure() const = 0;
  virtual Status status() const = 0;

 protected:
  ~Connection() = default;
};

}  // namespace keel::tcp
