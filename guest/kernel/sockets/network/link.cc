#include "kernel/sockets/network/link.h"

#include <netinet/tcp.h>

#include "base/result.h"
#include "kernel/waiting.h"
#include "protocol/network/guest_notes.h"

namespace keel::kernel {
namespace {

using network::guest_notes::is_operator;

constexpr size_t kSocketTakes = 256 * KiB;  // At least.

int number_in(const Socket& socket, int level, int name, int otherwise) {
  const auto option = socket.options.find({level, name});
  int number = 0;
  if (option != socket.options.end()) option->second.copy(reinterpret_cast<char*>(&number), sizeof number);
  return number == 0 ? otherwise : number;
}

// Linux refuses values beyond these bounds.
tcp::Options options_of(const Socket& socket) {
  tcp::Options options{.no_delay = number_in(socket, IPPROTO_TCP, TCP_NODELAY, 0) != 0,
                       .urgent_inline = number_in(socket, SOL_SOCKET, SO_OOBINLINE, 0) != 0};
  if (const int timeout = number_in(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0); timeout > 0)
    options.user_timeout = timeout * 1ms;
  if (number_in(socket, SOL_SOCKET, SO_KEEPALIVE, 0) == 0) return options;
  tcp::KeepAlive& keep_alive = options.keep_alive.emplace();
  for (const auto& [name, time] :
       {std::pair{TCP_KEEPIDLE, &keep_alive.idle}, {TCP_KEEPINTVL, &keep_alive.interval}})
    *time = 1s * std::clamp(number_in(socket, IPPROTO_TCP, name, static_cast<int>(*time / 1s)), 1, 32'767);
  keep_alive.tries = std::clamp(number_in(socket, IPPROTO_TCP, TCP_KEEPCNT, keep_alive.tries), 1, 127);
  return options;
}

}  // namespace

int errno_of(tcp::Failure failure) {
  switch (failure) {
    // clang-format off
    case tcp::Failure::refused: return ECONNREFUSED;
    case tcp::Failure::unreachable: return EHOSTUNREACH;
    case tcp::Failure::reset: return ECONNRESET;
    case tcp::Failure::timed_out: return ETIMEDOUT;
    case tcp::Failure::aborted: case tcp::Failure::went_back: return ECONNABORTED;
    case tcp::Failure::ends_in_use: return EADDRNOTAVAIL;
    case tcp::Failure::no_room: return ENOBUFS;
      // clang-format on
  }
  return EIO;
}

// It does not block, so it passes any backlog.
Link::End::End(Link* link) : Socket(AF_INET, O_NONBLOCK), link_(link) { server = this; }

void Link::End::join(Socket& other) {
  Socket::join(other);
  link_->programs_end_ = other.weak_from_this();
}

Link::Link(tcp::Endpoint remote, std::function<void(Link&)> on_stir) : on_stir_(std::move(on_stir)) {
  end_.local = address_of(remote);
  // Whenever this end goes before the program's, the program sees a reset, and never a clean end.
  const linger abortive{.l_onoff = 1, .l_linger = 0};
  end_.options[{SOL_SOCKET, SO_LINGER}].assign(reinterpret_cast<const char*>(&abortive), sizeof abortive);
  watch_.on_change = [this](uint32_t) { on_stir_(*this); };
  end_.changed.add(watch_);
}

// The kernel's own listeners, such as the outlet, are for the program alone.
std::optional<Address> Link::address_to_reach(const tcp::Ends& ends) {
  const auto is_served = [](const Address& address) {
    const Socket* listener = End(nullptr).find(address);
    return listener != nullptr && listener->listening() && listener->on_connection == nullptr;
  };
  if (is_operator(ends.remote.address) && is_served(loopback(ends.local.port)))
    return loopback(ends.local.port);
  return is_served(address_of(ends.local)) ? std::optional(address_of(ends.local)) : std::nullopt;
}

const Socket* Link::listener_for(const tcp::Ends& ends) {
  const std::optional<Address> address = address_to_reach(ends);
  return address ? End(nullptr).find(*address) : nullptr;
}

bool Link::queue_at_listener(tcp::Connection& connection) {
  connection_ = &connection;
  ends_ = connection.status().ends;
  if (is_operator(ends_.remote.address)) end_.local.host = INADDR_LOOPBACK;
  const std::optional<Address> listener = address_to_reach(ends_);
  if (!listener || end_.connect(*listener) != 0) return false;
  connection.set_options(options_of(*programs_end_.lock()));  // Bytes may come with the handshake's end.
  return true;
}

void Link::join(Socket& socket, tcp::Connection& connection) {
  connection_ = &connection;
  const int family = socket.local.family;
  ends_ = connection.status().ends;
  socket.local = address_of(ends_.local);
  socket.local.family = family;
  socket.awaits_handshake = true;
  writer_waits_ = true;
  end_.join(socket);
}

bool Link::has_room() {
  const bool has =
      connection_->failure() || (connection_->opened() && connection_->room() > 0 && !lacks_memory_);
  writer_waits_ |= !has;
  return has;
}

bool Link::has_passed_on_all() {
  closer_waits_ = !connection_->failure() && !(end_.peer_has_finished() && connection_->all_acknowledged());
  return !closer_waits_;
}

int64_t Link::take_written(std::string_view bytes) {
  if (const auto failure = connection_->failure()) return -errno_of(*failure);
  const size_t count = connection_->write(bytes);
  on_stir_(*this);
  if (count == 0) {
    lacks_memory_ = writer_waits_ = true;
    return -EAGAIN;
  }
  if (on_write) on_write();
  return static_cast<int64_t>(count);
}

bool Link::take(std::string_view bytes) {
  if (!can_pass_on()) return false;  // `work` will tell the connection, which then resets the peer.
  if (waiting_.empty() && in_socket_ + bytes.size() <= kSocketTakes) {
    const int64_t count = end_.write(bytes);
    KEEL_ASSERT(count == std::ssize(bytes));
    in_socket_ += bytes.size();
  } else {
    waiting_.push(bytes);
  }
  return true;
}

void Link::note_read(size_t count) {
  in_socket_ -= count;
  connection_->note_read(count);
  if (in_socket_ == 0 && !waiting_.empty()) {
    in_socket_ = waiting_.size();
    // The charge owns nothing. It only makes the socket give the large buffer back.
    end_.send_whole(std::exchange(waiting_, {}), std::shared_ptr<void>(std::shared_ptr<void>(), this));
  }
  on_stir_(*this);
}

// For a program that leaves some bytes in its socket while it waits for more.
void Link::pass_on_waiting() {
  if (waiting_.empty() || in_socket_ >= Socket::kSurelyHolds || !can_pass_on()) return;
  const std::string_view some = waiting_.view().substr(0, kSocketTakes - Socket::kSurelyHolds);
  const int64_t count = end_.write(some);
  KEEL_ASSERT(count == std::ssize(some));
  in_socket_ += some.size();
  waiting_.drop(some.size());
  if (waiting_.empty()) waiting_.shrink();
}

// False if the program is done with the connection.
bool Link::follow_program() {
  const bool has_reset = end_.take_error() != 0;
  if (has_reset || end_.peer_closed()) {
    if (end_.has_got_end() && connection_->can_write()) connection_->shut_down();  // That came first.
    has_reset ? connection_->abort() : connection_->close();
    return false;
  }
  if (end_.peer_has_finished() && connection_->can_write()) connection_->shut_down();
  if (std::exchange(has_new_options_, false)) connection_->set_options(options_of(*programs_end_.lock()));
  return true;
}

void Link::pass_on_failure() {
  if (std::exchange(has_passed_failure_, true)) return;
  const tcp::Failure failure = *connection_->failure();
  const SocketPointer socket = programs_end_.lock();
  failure == tcp::Failure::reset ? socket->receive_reset() : socket->fail_connect(errno_of(failure));
}

bool Link::work(Time now) {
  if (lacks_memory_ && !tries_again_at_) tries_again_at_ = now + Duration(Timer::kRetryAfter);
  if (tries_again_at_ && now >= *tries_again_at_) {
    lacks_memory_ = false;
    tries_again_at_.reset();
  }
  pass_on_waiting();
  if (!follow_program()) return false;
  if (connection_->opened()) programs_end_.lock()->awaits_handshake = false;
  if (writer_waits_ && has_room()) {
    writer_waits_ = false;
    end_.wake_writer();
  }
  if (closer_waits_ && has_passed_on_all()) end_.wake_writer();
  // Every byte that was acknowledged reaches the program before any end does.
  if (!waiting_.empty()) return true;
  if (connection_->peer_finished() && !std::exchange(has_passed_end_, true)) end_.shutdown(SHUT_WR);
  if (!connection_->failure()) return true;
  pass_on_failure();
  if (in_socket_ > 0) return true;  // It stays to learn whether the program reads them.
  connection_->abort();
  return false;
}

bool Link::drain() {
  is_draining_ = true;
  const bool is_sound = connection_->opened() && !connection_->failure();
  // As at a close. A FIN would tell the peer that its bytes were read.
  const SocketPointer socket = programs_end_.lock();
  const bool resets = unread() > 0 || (socket && socket->aborts_at_close());
  if (is_sound && !resets && connection_->can_write()) connection_->shut_down();
  if (is_sound && !connection_->all_acknowledged()) return true;
  is_sound && !resets ? connection_->close() : connection_->abort();
  return false;
}

}  // namespace keel::kernel
