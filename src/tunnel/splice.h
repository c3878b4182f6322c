// Joins a local socket to a connection of a TCP stack. Each side gets bytes only as fast as it takes them,
// and each direction ends by itself.
#pragma once

#include "net/socket.h"
#include "net/timer.h"
#include "tcp/connection.h"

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
  ~Splice();  // Resets both sides, unless `work` has said that it is over.

  void join(tcp::Connection& connection);
  // Moves what it can, and says whether there may be more to come.
  bool work();

 private:
  enum class Flow : uint8_t { open, ended, broken };

  bool take(std::string_view bytes) override;
  void changed() override { stir(); }
  // Those that are still on their way to the local peer when the connection has failed.
  struct LastBytes {
    explicit LastBytes(const Executor& executor) : timer(executor) {}

    size_t left = 0;
    Time moved_at;
    Timer timer;
  };

  void stir();
  Flow read_local();
  bool outlast_failure();
  Flow write_local();

  const std::unique_ptr<Socket> socket_;
  Buffers& buffers_;
  const std::function<void(Splice&)> stir_;
  tcp::Connection* connection_ = nullptr;
  Flow from_local_ = Flow::open;
  Flow to_local_ = Flow::open;
  std::string unsent_;     // Read from the socket, when the stack had less room than it said.
  std::string unwritten_;  // For the socket, from `written_` on. The window bounds it.
  size_t written_ = 0;
  bool awaits_readable_ = false;
  bool awaits_writable_ = false;
  bool is_stirred_ = false;
  std::optional<LastBytes> last_bytes_;
};

}  // namespace keel::tunnel
