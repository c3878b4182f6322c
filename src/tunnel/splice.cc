#include "tunnel/splice.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace keel::tunnel {
namespace {

constexpr Duration kLookEvery = 20ms;
// A peer that reads only once it has written all would otherwise wait for ever.
constexpr Duration kPatience = 2min;

void set_linger(const Socket& socket, linger value) {
  ::setsockopt(socket.descriptor(), SOL_SOCKET, SO_LINGER, &value, sizeof value);
}

}  // namespace

void reset_when_closed(const Socket& socket) { set_linger(socket, {.l_onoff = 1, .l_linger = 0}); }

Splice::Splice(std::unique_ptr<Socket> socket, Buffers& buffers, std::function<void(Splice&)> stir)
    : socket_(std::move(socket)), buffers_(buffers), stir_(std::move(stir)) {
  reset_when_closed(*socket_);
}

Splice::~Splice() {
  if (connection_ != nullptr) connection_->abort();
}

void Splice::join(tcp::Connection& connection) {
  connection_ = &connection;
  connection.set_options({.no_delay = true});  // The local program's own TCP has gathered what it wanted to.
  stir();
}

void Splice::stir() {
  if (!std::exchange(is_stirred_, true)) stir_(*this);
}

bool Splice::take(std::string_view bytes) {
  if (unwritten_.empty()) unwritten_.swap(buffers_.spare);
  unwritten_ += bytes;
  stir();
  return true;
}

bool Splice::work() {
  is_stirred_ = false;
  if (to_local_ == Flow::open) to_local_ = write_local();
  if (to_local_ == Flow::broken) return false;
  if (connection_->failure()) return outlast_failure();
  if (from_local_ == Flow::open) from_local_ = read_local();
  if (from_local_ == Flow::broken) return false;
  if (from_local_ == Flow::open || to_local_ == Flow::open) return true;
  // Both have ended in order. The stack and the kernel each go on delivering what they have.
  std::exchange(connection_, nullptr)->close();
  set_linger(*socket_, {});
  return false;
}

// The guest counts what the tunnel has acknowledged as delivered, so that goes to the local peer's kernel
// before any reset does. If the guest had ended its side in order, as a restart does, the end is a clean one.
// Linux still resets the socket if its program has written more.
bool Splice::outlast_failure() {
  if (to_local_ == Flow::ended) {
    set_linger(*socket_, {});
    return false;
  }
  int unacknowledged = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  ::ioctl(socket_->descriptor(), SIOCOUTQ, &unacknowledged);
  ::getsockopt(socket_->descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const size_t left = unwritten_.size() - written_ + unacknowledged;
  if (left == 0 || info.tcpi_state == TCP_CLOSE) return false;

  const Time now = steady_now();
  if (!last_bytes_) last_bytes_.emplace(socket_->executor());
  if (std::exchange(last_bytes_->left, left) != left) last_bytes_->moved_at = now;
  last_bytes_->timer.after(kLookEvery, [this] { stir(); });  // An acknowledgement wakes nobody.
  return now - last_bytes_->moved_at < kPatience;
}

Splice::Flow Splice::write_local() {
  if (!unwritten_.empty() && !awaits_writable_) {
    const ssize_t count =
        ::send(socket_->descriptor(), &unwritten_[written_], unwritten_.size() - written_, MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return Flow::broken;
    if (count > 0) connection_->note_read(count);
    written_ += std::max<ssize_t>(count, 0);
    if (written_ >= unwritten_.size() - written_) unwritten_.erase(0, std::exchange(written_, 0));
    if (unwritten_.empty()) {
      if (unwritten_.capacity() > buffers_.spare.capacity()) unwritten_.swap(buffers_.spare);
      unwritten_.shrink_to_fit();
    } else {
      awaits_writable_ = true;
      socket_->when_writable([this] {
        awaits_writable_ = false;
        stir();
      });
    }
  }
  if (!unwritten_.empty() || !connection_->peer_finished()) return Flow::open;
  return ::shutdown(socket_->descriptor(), SHUT_WR) == 0 ? Flow::ended : Flow::broken;
}

// With no room it stops reading, and `changed` follows when there is some.
Splice::Flow Splice::read_local() {
  if (!unsent_.empty()) unsent_.erase(0, connection_->write(unsent_));
  const size_t room = std::min(connection_->room(), buffers_.for_reading.size());
  if (!connection_->opened() || !unsent_.empty() || room == 0 || awaits_readable_) return Flow::open;
  const ssize_t count = ::recv(socket_->descriptor(), buffers_.for_reading.data(), room, 0);
  if (count < 0 && errno != EAGAIN) return Flow::broken;
  if (count == 0) {
    connection_->shut_down();
    return Flow::ended;
  }
  const std::string_view bytes(buffers_.for_reading.data(), std::max<ssize_t>(count, 0));
  unsent_ = bytes.substr(connection_->write(bytes));
  awaits_readable_ = true;
  socket_->when_readable([this] {
    awaits_readable_ = false;
    stir();
  });
  return Flow::open;
}

}  // namespace keel::tunnel
