#include "tunnel/splice.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/result.h"
#include "net/tcp_health.h"

namespace keel::tunnel {
namespace {

// An acknowledgement wakes nobody, so the socket is asked: less often, the longer that nothing has moved. A
// few bytes first wait for a reply that can carry their ACK, since a lone one costs the guest a turn.
constexpr size_t kFewBytes = 32 * KiB;
constexpr Duration kFirstLookAtFew = 5ms;
constexpr Duration kFirstLook = 500us;
constexpr Duration kLatestLook = 100ms;
// Linux's own times, so that an outage ends no idle connection unless the guest has asked for that.
constexpr tcp::KeepAlive kKeepAlive;
// About 25 s. A guest that reads only once it has written all would otherwise wait for ever.
constexpr int kWindowProbesOfWriter = 6;
// The local program's own TCP has gathered what it wanted to.
constexpr tcp::Options kOptions{.no_delay = true, .urgent_inline = true, .resets_bare = true};

void set_linger(const Socket& socket, linger value) {
  ::setsockopt(socket.descriptor(), SOL_SOCKET, SO_LINGER, &value, sizeof value);
}

bool has_closed(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  KEEL_ASSERT(::getsockopt(socket.descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0);
  return info.tcpi_state == TCP_CLOSE;
}

}  // namespace

void reset_when_closed(const Socket& socket) { set_linger(socket, {.l_onoff = 1, .l_linger = 0}); }

Splice::Splice(std::unique_ptr<Socket> socket, Buffers& buffers, std::function<void(Splice&)> stir)
    : socket_(std::move(socket)),
      buffers_(buffers),
      stir_(std::move(stir)),
      look_timer_(socket_->executor()) {
  reset_when_closed(*socket_);
  socket_->set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAlive.idle / 1s);
  socket_->set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAlive.interval / 1s);
}

Splice::~Splice() {
  if (connection_ != nullptr) connection_->abort();
}

void Splice::join(tcp::Connection& connection) {
  connection_ = &connection;
  connection.set_options(kOptions);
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
  if (connection_->is_probed() && !std::exchange(is_watched_, true))
    watch_peer(socket_->descriptor(), Watch::loosely);
  if (to_local_ == ToLocal::open) write_local();
  if (connection_->failure()) {
    // If the guest had ended its side in order, as a restart does, the end is a clean one. Linux still resets
    // the socket if its program has written more.
    confirm();
    if (to_local_ != ToLocal::open && to_local_ != ToLocal::broken && unconfirmed_ == 0)
      set_linger(*socket_, {});
    return false;
  }
  if (from_local_ == FromLocal::open) read_local();
  if (std::exchange(is_look_due_, false) || from_local_ == FromLocal::broken) confirm();
  if (from_local_ == FromLocal::broken || to_local_ == ToLocal::broken) return outlast_local_failure();
  if (unconfirmed_ > 0 || to_local_ == ToLocal::ending) look_later();
  if (from_local_ == FromLocal::open || to_local_ != ToLocal::ended) return true;
  // Both have ended in order. The stack goes on delivering what it has.
  std::exchange(connection_, nullptr)->close();
  set_linger(*socket_, {});
  return false;
}

// The socket still gives what came before its reset, and the guest may take any time to read that.
bool Splice::outlast_local_failure() {
  tcp::Options options = kOptions;
  if (connection_->status().unread > 0) options.window_probes = kWindowProbesOfWriter;
  options.resets_bare = to_local_ != ToLocal::ended && !has_peer_aborted();
  connection_->set_options(options);
  return from_local_ == FromLocal::open || !connection_->all_acknowledged();
}

// A reset that came before the socket was shut down has cut no FIN short, as at an address.
bool Splice::has_peer_aborted() const {
  return (error_ == ECONNRESET || error_ == EPIPE) && (!screen_ || screen_->is_up());
}

void Splice::write_local() {
  if (!unwritten_.empty() && !awaits_writable_) {
    const ssize_t count =
        ::send(socket_->descriptor(), &unwritten_[written_], unwritten_.size() - written_, MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) {
      if (error_ == 0) error_ = errno;
      confirm();
      to_local_ = ToLocal::broken;
      return;
    }
    if (count > 0) {
      written_ += count;
      unconfirmed_ += count;
      moved_at_ = steady_now();
      is_look_due_ |= unconfirmed_ > kFewBytes;
    }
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
  if (!unwritten_.empty() || !connection_->peer_finished()) return;
  screen_.emplace(socket_->descriptor());
  const bool is_shut = ::shutdown(socket_->descriptor(), SHUT_WR) == 0;
  if (!is_shut) confirm();
  to_local_ = is_shut ? ToLocal::ending : ToLocal::broken;
  moved_at_ = steady_now();
  is_look_due_ = true;
}

// Linux counts a FIN as one more byte, and keeps the count when the connection fails.
void Splice::confirm() {
  const size_t fin = to_local_ == ToLocal::ending ? 1 : 0;
  if (to_local_ == ToLocal::broken || unconfirmed_ + fin == 0) return;
  int queued = 0;
  KEEL_ASSERT(::ioctl(socket_->descriptor(), SIOCOUTQ, &queued) == 0);
  const size_t count = unconfirmed_ + fin - std::min<size_t>(unconfirmed_ + fin, queued);
  const size_t bytes = std::min(count, unconfirmed_);
  connection_->note_read(bytes);
  unconfirmed_ -= bytes;
  if (count > bytes) {
    connection_->note_end_read();
    screen_->lower();
    to_local_ = ToLocal::ended;
  }
  if (count > 0) moved_at_ = steady_now();
}

void Splice::look_later() {
  if (std::exchange(awaits_look_, true)) return;
  const Duration least = unconfirmed_ > kFewBytes ? kFirstLook : kFirstLookAtFew;
  look_timer_.after(std::clamp((steady_now() - moved_at_) / 4, least, kLatestLook), [this] {
    awaits_look_ = false;
    // Once the peer has ended its side, nothing else would show its reset.
    const bool is_closed = has_closed(*socket_);
    confirm();
    if (is_closed && (unconfirmed_ > 0 || to_local_ == ToLocal::ending)) to_local_ = ToLocal::broken;
    if (to_local_ == ToLocal::ending && screen_->may_have_caught()) screen_->lower();
    stir();
  });
}

// With no room it stops reading, and `changed` follows when there is some.
void Splice::read_local() {
  if (!unsent_.empty()) unsent_.erase(0, connection_->write(unsent_));
  const size_t room = std::min(connection_->room(), buffers_.for_reading.size());
  if (!connection_->opened() || !unsent_.empty() || room == 0 || awaits_readable_) return;
  const ssize_t count = ::recv(socket_->descriptor(), buffers_.for_reading.data(), room, 0);
  if (count < 0 && errno != EAGAIN && error_ == 0) error_ = errno;
  // After a send has taken the error, a broken stream reads as ended. EPIPE does follow a FIN.
  const bool has_failed = count < 0 ? errno != EAGAIN : count == 0 && error_ != 0 && error_ != EPIPE;
  is_look_due_ |= count >= 0;  // What has come may have acknowledged something.
  if (has_failed || count == 0) {
    if (!has_failed) connection_->shut_down();
    from_local_ = has_failed ? FromLocal::broken : FromLocal::ended;
    return;
  }
  const std::string_view bytes(buffers_.for_reading.data(), std::max<ssize_t>(count, 0));
  unsent_ = bytes.substr(connection_->write(bytes));
  awaits_readable_ = true;
  socket_->when_readable([this] {
    awaits_readable_ = false;
    stir();
  });
}

}  // namespace keel::tunnel
