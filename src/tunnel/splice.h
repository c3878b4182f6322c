// Joins a local socket to a connection of a TCP stack. Each side gets bytes only as fast as it takes them,
// and each direction ends by itself.
//
// The guest's bytes, and their end, are acknowledged only once the local peer has acknowledged them. So the
// guest's kernel knows what is lost, as it would with no tunnel. Linux acknowledges the local peer's bytes by
// itself, so all of those go to the guest before any reset does.
//
// A reset with an ACK tells the guest that its peer has aborted, and so waits for no end of the stream. Any
// other failure of the socket, and the relay's own end, is passed on as a bare reset.
#pragma once

#include "net/socket.h"
#include "net/timer.h"
#include "tcp/connection.h"
#include "tunnel/reset_screen.h"

namespace keel::tunnel {

// From now on, closing the socket resets its peer. That holds even if this process is killed, so a stream
// that was cut short never looks whole.
void reset_when_closed(const Socket& socket);

class Splice final : public tcp::User {
 public:
  // What all splices of a thread share, so that an idle one holds no buffer.
  struct Buffers {
    std::string for_reading = std::string(256 * 1024, '\0');
    std::string spare;
  };

  // `stir` asks for a call of `work` soon, and is not called again before that.
  Splice(std::unique_ptr<Socket> socket, Buffers& buffers, std::function<void(Splice&)> stir);
  Splice(const Splice&) = delete;
  ~Splice();  // Resets both sides, unless they have ended in order.

  void join(tcp::Connection& connection);  // Its stack must have `acknowledges_when_read`.
  // Moves what it can, and says whether there may be more to come.
  bool work();

 private:
  enum class FromLocal : uint8_t { open, ended, broken };
  enum class ToLocal : uint8_t {
    open,
    ending,  // The socket has been shut down.
    ended,   // Its peer has acknowledged that.
    broken,
  };

  bool take(std::string_view bytes) override;
  void changed() override { stir(); }

  void stir();
  void read_local();
  void write_local();
  void confirm();
  void look_later();
  bool outlast_local_failure();
  bool has_peer_aborted() const;

  const std::unique_ptr<Socket> socket_;
  Buffers& buffers_;
  const std::function<void(Splice&)> stir_;
  tcp::Connection* connection_ = nullptr;
  FromLocal from_local_ = FromLocal::open;
  ToLocal to_local_ = ToLocal::open;
  std::string unsent_;     // Read from the socket, when the stack had less room than it said.
  std::string unwritten_;  // For the socket, from `written_` on. The window bounds it.
  size_t written_ = 0;
  size_t unconfirmed_ = 0;  // In the socket, and not known to be acknowledged.
  Time moved_at_;           // When that last changed.
  bool awaits_readable_ = false;
  bool awaits_writable_ = false;
  bool awaits_look_ = false;
  bool is_look_due_ = false;
  bool is_stirred_ = false;
  bool is_watched_ = false;
  int error_ = 0;                      // The socket's, which it gives to only one call.
  std::optional<ResetScreen> screen_;  // From when the socket is shut down.
  Timer look_timer_;
};

}  // namespace keel::tunnel
