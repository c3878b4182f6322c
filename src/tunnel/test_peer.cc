#include "tunnel/test_peer.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <atomic>
#include <cstring>

namespace keel::tunnel::test {
namespace {

sockaddr_in to_system(const Address& address) {
  return {AF_INET, htons(address.port), {htonl(network::parse_ipv4(address.host).value())}};
}

// Each word is made from its place in the stream.
void fill(std::string& bytes, uint64_t offset) {
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const uint64_t word = (offset + at) * 0x9e3779b97f4a7c15;
    std::memcpy(&bytes[at], &word, sizeof word);
  }
}

}  // namespace

bool eventually(const std::function<bool()>& holds) {
  for (const Time deadline = steady_now() + kTestPatience; steady_now() < deadline;
       std::this_thread::sleep_for(1ms)) {
    if (holds()) return true;
  }
  return false;
}

Peer::Peer(int descriptor) : socket_(descriptor) {
  KEEL_ASSERT(socket_);
  const timeval patience{.tv_sec = kTestPatience / 1s};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(*socket_, SOL_SOCKET, option, &patience, sizeof patience);
  const int on = 1;
  ::setsockopt(*socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

Peer Peer::connect(const Address& address) {
  Peer peer(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in to = to_system(address);
  // A reset may come before the call returns. Then `read` tells of it.
  if (::connect(*peer.socket_, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) peer.socket_ = {};
  return peer;
}

Peer Peer::listen(const std::string& host) {
  Peer peer(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in at = to_system({host});
  KEEL_ASSERT(::bind(*peer.socket_, reinterpret_cast<const sockaddr*>(&at), sizeof at) == 0);
  KEEL_ASSERT(::listen(*peer.socket_, SOMAXCONN) == 0);
  return peer;
}

Peer Peer::accept() const { return Peer(::accept4(*socket_, nullptr, nullptr, SOCK_CLOEXEC)); }

Address Peer::address() const {
  sockaddr_in own{};
  socklen_t size = sizeof own;
  ::getsockname(*socket_, reinterpret_cast<sockaddr*>(&own), &size);
  return {network::to_text(ntohl(own.sin_addr.s_addr)), ntohs(own.sin_port)};
}

bool Peer::write(std::string_view bytes) const {
  return ::send(*socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

size_t Peer::write_until_stuck(size_t most) const {
  const std::string zeros(64 * KiB, '\0');
  size_t taken = 0;
  for (pollfd watched{*socket_, POLLOUT}; taken<most&& ::poll(&watched, 1, 250)> 0;) {
    const ssize_t count = ::send(*socket_, zeros.data(), zeros.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    KEEL_ASSERT(count > 0);
    taken += count;
  }
  return taken;
}

size_t Peer::unacknowledged() const {
  int count = 0;
  KEEL_ASSERT(::ioctl(*socket_, TIOCOUTQ, &count) == 0);
  return count;
}

std::string Peer::read(size_t count) const {
  if (!socket_) return "<reset>";
  std::string bytes(count, '\0');
  for (size_t done = 0; done < count;) {
    const ssize_t got = ::recv(*socket_, &bytes[done], count - done, 0);
    const char* why = got == 0 ? "<end>" : errno == ECONNRESET ? "<reset>" : "<silence>";
    if (got <= 0) return bytes.substr(0, done) + why;
    done += got;
  }
  return bytes;
}

void Peer::pass_to(const Peer& other, Duration delay) const {
  std::string piece(64 * KiB, '\0');
  for (ssize_t got = 0; (got = ::recv(*socket_, piece.data(), piece.size(), 0)) > 0;) {
    std::this_thread::sleep_for(delay);
    other.write(std::string_view(piece).substr(0, got));
  }
  other.shut_down();
}

void Peer::shut_down() const { ::shutdown(*socket_, SHUT_WR); }

void Peer::reset() {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(*socket_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket_ = {};
}

Peer::Echo Peer::echo_during(const std::function<void(const std::function<void()>&)>& meanwhile) const {
  constexpr size_t kPiece = 64 * KiB;
  std::atomic<bool> stops = false;
  std::atomic<bool> has_ended = false;
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> returned = 0;
  Echo echo;
  std::thread writer([&] {
    for (std::string piece(kPiece, '\0'); !stops; written += kPiece) {
      fill(piece, written);
      if (!write(piece)) break;
    }
    shut_down();
  });
  std::thread reader([&] {
    std::string expected(kPiece, '\0');
    for (Time last = steady_now();; returned += kPiece) {
      const std::string piece = read(kPiece);
      echo.longest_stall = std::max(echo.longest_stall, steady_now() - std::exchange(last, steady_now()));
      fill(expected, returned);
      echo.is_whole = piece == "<end>";
      if (piece != expected) break;
    }
    has_ended = true;
    ::shutdown(*socket_, SHUT_RDWR);  // It frees the writer.
  });
  meanwhile([&] { eventually([&, mark = written + kPiece] { return returned > mark || has_ended; }); });
  const bool has_ended_early = has_ended;
  stops = true;
  writer.join();
  reader.join();
  echo.bytes = returned;
  echo.is_whole = echo.is_whole && !has_ended_early && returned == written;
  return echo;
}

Command::Command(Client::Options tunnel, const std::vector<uint16_t>& ports, std::vector<Reverse> reverses)
    : ports_(ports) {
  Relay::Options options{.tunnel = std::move(tunnel),
                         .reverses = std::move(reverses),
                         .on_ready = [this](const std::vector<Address>& all) { listening_ = all; },
                         .on_notice = [this](const std::string& line) { notices_.push_back(line); },
                         .on_end = [this](const Error& error) { end_ = error; }};
  for (const uint16_t port : ports) options.forwards.push_back({{"127.0.0.1"}, port});
  run_on(thread_.executor(), [&] { relay_ = Relay::start(thread_.executor(), std::move(options)).value(); });
}

Command::~Command() { thread_.stop(); }

bool Command::await_ready() {
  KEEL_ASSERT(
      eventually([this] { return run_on(thread_.executor(), [this] { return listening_ || end_; }); }));
  return listening_.has_value();
}

Error Command::await_end() {
  const auto end = [this] { return run_on(thread_.executor(), [this] { return end_; }); };
  return eventually([&] { return end().has_value(); }) ? *end() : Error{Errc::unknown, "it has not ended"};
}

Peer Command::connect(uint16_t port) {
  KEEL_ASSERT(listening_ || await_ready());
  return Peer::connect(listening_->at(std::ranges::find(ports_, port) - ports_.begin()));
}

std::vector<std::string> Command::notices() {
  return run_on(thread_.executor(), [this] { return notices_; });
}

void Command::stop() {
  run_on(thread_.executor(), [this] { relay_->stop([this] { relay_.reset(); }); });
  KEEL_ASSERT(eventually([this] { return run_on(thread_.executor(), [this] { return !relay_; }); }));
}

bool in_own_network(const std::function<void()>& function) {
  bool is_permitted = false;
  std::thread([&] {
    is_permitted = ::access("/dev/net/tun", R_OK | W_OK) == 0 && ::unshare(CLONE_NEWNET) == 0;
    if (!is_permitted) return;
    run_ip("link set lo up");
    function();
  }).join();
  return is_permitted;
}

void run_ip(const std::string& arguments) {
  KEEL_ASSERT(std::system(("PATH=$PATH:/usr/sbin ip " + arguments).c_str()) == 0);
}

void make_tun(const std::string& name, size_t mtu) {
  run_ip(fmt::format("tuntap add {} mode tun", name));
  run_ip(fmt::format("link set {} mtu {} txqueuelen 10000 up", name, mtu));
  run_ip(fmt::format("address add 10.9.0.1/32 dev {}", name));
  run_ip(fmt::format("route add 10.40.0.0/20 dev {} src 10.9.0.1", name));
}

}  // namespace keel::tunnel::test
