// Scenarios about sockets.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <future>
#include <random>
#include <string>

#include "native.h"

namespace {

template <class Address>
sockaddr* generic(Address& address) {
  return reinterpret_cast<sockaddr*>(&address);
}

int events_of(int socket, int timeout = 0) {
  pollfd entry{socket, POLLIN | POLLRDHUP, 0};
  poll(&entry, 1, timeout);
  return entry.revents;
}

// Linux delivers over TCP a moment later, so each step waits for what the last one sent.
void conversation(int client, int server) {
  std::array<char, 16> bytes{};
  SHOW(recv(server, bytes.data(), 5, MSG_DONTWAIT));
  const timeval soon{0, 10'000};
  SHOW(setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &soon, sizeof soon));
  SHOW(read(client, bytes.data(), 1));
  SHOW(send(client, "hello", 5, 0));
  rest();
  SHOW(recv(server, bytes.data(), 2, MSG_PEEK));
  SHOW(read(server, bytes.data(), bytes.size()));
  std::puts(bytes.data());

  std::string large(5'000'000, 'x');
  for (size_t i = 0; i < large.size(); i += 1000) large[i] = static_cast<char>(i / 1000);
  std::string received(large.size(), '\0');
  auto reader = std::async([&] { return recv(server, received.data(), received.size(), MSG_WAITALL); });
  SHOW(write(client, large.data(), large.size()));
  SHOW(reader.get());
  SHOW(received == large);

  SHOW(shutdown(client, SHUT_WR));
  SHOW(events_of(server, -1));
  SHOW(read(server, bytes.data(), 1));
  SHOW(send(client, "x", 1, MSG_NOSIGNAL));
  SHOW(write(server, "unread", 6));
  SHOW(events_of(client, -1));
  close(client);
  for (pollfd failed{server, 0, 0}; (failed.revents & POLLERR) == 0;) poll(&failed, 1, -1);
  SHOW(send(server, "x", 1, MSG_NOSIGNAL) < 0);
}

void tcp(uint64_t) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  SHOW(accept(listener, nullptr, nullptr));
  SHOW(bind(listener, generic(address), size));
  SHOW(getsockname(listener, generic(address), &size));
  SHOW(bind(socket(AF_INET, SOCK_STREAM, 0), generic(address), size));
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), generic(address), size));
  SHOW(listen(listener, 5));
  SHOW(accept(listener, nullptr, nullptr));
  SHOW(getpeername(client, generic(address), &size));
  SHOW(read(client, &size, 1));
  SHOW(connect(client, generic(address), size));
  SHOW(connect(client, generic(address), size));
  rest();
  SHOW(events_of(listener, -1));
  sockaddr_in peer{};
  const int server = accept(listener, generic(peer), &size);
  SHOW(getsockname(client, generic(address), &size));
  SHOW(peer.sin_port == address.sin_port && peer.sin_addr.s_addr == htonl(INADDR_LOOPBACK));
  conversation(client, server);

  const int eager = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  getsockname(listener, generic(address), &size);
  SHOW(connect(eager, generic(address), size));
  pollfd entry{eager, POLLOUT, 0};
  SHOW(poll(&entry, 1, -1) * entry.revents);
  SHOW(connect(eager, generic(address), size));
  SHOW(connect(eager, generic(address), size));
}

void pair(uint64_t) {
  std::array<int, 2> ends{};
  SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  conversation(ends[0], ends[1]);
}

void udp(uint64_t) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  sockaddr_in from{};
  socklen_t size = sizeof address;
  std::array<char, 8> bytes{};
  const int server = socket(AF_INET, SOCK_DGRAM, 0);
  const int client = socket(AF_INET, SOCK_DGRAM, IPPROTO_UDP);
  SHOW(bind(server, generic(address), size) + getsockname(server, generic(address), &size));
  SHOW(listen(server, 1));
  SHOW(write(client, "x", 1));
  SHOW(sendto(client, std::string(65508, 'x').data(), 65508, 0, generic(address), size));
  SHOW(sendto(client, "too long to fit", 15, 0, generic(address), size));
  SHOW(connect(client, generic(address), size) + write(client, "", 0));
  rest();
  SHOW(recvfrom(server, bytes.data(), 7, MSG_TRUNC, generic(from), &size));
  std::puts(bytes.data());
  SHOW(read(server, bytes.data(), 7));
  SHOW(sendto(server, "back", 4, 0, generic(from), size));
  SHOW(read(client, bytes.data(), 7));
  close(server);
  SHOW(write(client, "lost", 4));
  SHOW(events_of(client, -1));
  SHOW(read(client, bytes.data(), 7));
}

// In a VM with a root.
void socket_files(uint64_t) {
  const std::string path = "/tmp/keel-socket-" + std::to_string(std::random_device()());
  sockaddr_un address{AF_UNIX, {}};
  path.copy(address.sun_path, path.size());
  const auto join = [&](int type) {
    return connect(socket(AF_UNIX, type, 0), generic(address), sizeof address);
  };
  const auto take = [&](int socket) { return bind(socket, generic(address), sizeof address); };
  SHOW(join(SOCK_STREAM));
  const int first = socket(AF_UNIX, SOCK_STREAM, 0);
  const int second = socket(AF_UNIX, SOCK_DGRAM, 0);
  SHOW(take(first) + listen(first, 5) + chmod(path.c_str(), 0660));
  struct stat status {};
  SHOW(stat(path.c_str(), &status) + status.st_mode);
  SHOW(error_of(std::fopen(path.c_str(), "r") == nullptr ? -1 : 0));
  SHOW(join(SOCK_STREAM));
  SHOW(join(SOCK_DGRAM));
  SHOW(take(second));
  SHOW(unlink(path.c_str()) + take(second));
  rest();
  SHOW(join(SOCK_DGRAM));
  close(second);
  SHOW(join(SOCK_DGRAM));
  SHOW(unlink(path.c_str()));
}

// AF_UNIX delivers at once, so Linux's results do not depend on timing. No buffer gets full.
void random_sockets(uint64_t seed) {
  std::mt19937_64 random(seed);
  for (int round = 0; round < 60; ++round) {
    const bool stream = random() % 2 == 0;
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, (stream ? SOCK_STREAM : SOCK_DGRAM) | SOCK_NONBLOCK, 0, ends.data());
    for (int step = 0; step < 30; ++step) {
      int& end = ends.at(random() % 2);
      std::string bytes(1 + random() % 40, static_cast<char>('a' + step % 26));
      const size_t split = random() % bytes.size();
      std::array<iovec, 2> parts{{{bytes.data(), split}, {&bytes[split], bytes.size() - split}}};
      msghdr message{nullptr, 0, parts.data(), parts.size(), nullptr, 0, 0};
      int count = 0;
      // clang-format off
      switch (random() % 9) {
        case 0: SHOW(send(end, bytes.data(), bytes.size(), MSG_NOSIGNAL)); break;
        case 1: SHOW(sendmsg(end, &message, MSG_NOSIGNAL)); break;
        case 2: SHOW(read(end, bytes.data(), bytes.size())); break;
        case 3: SHOW(readv(end, parts.data(), parts.size())); break;
        case 4: SHOW(recvmsg(end, &message, 0)), SHOW(message.msg_flags); break;
        case 5: SHOW(recv(end, bytes.data(), bytes.size(), MSG_PEEK)); break;
        case 6: SHOW(ioctl(end, FIONREAD, &count) + count); break;
        case 7: SHOW(events_of(end)); break;
        default:
          if (stream && random() % 3 == 0) SHOW(shutdown(end, static_cast<int>(random() % 3)));
          if (stream && random() % 6 == 0) close(std::exchange(end, -1));
      }
      // clang-format on
      std::puts(bytes.c_str());
    }
    for (const int end : ends) close(end);
    if (round % 20 == 0) rest();
  }
}

volatile sig_atomic_t broken_pipes = 0;

void set_option(int socket, int level, int name) {
  const int on = 1;
  setsockopt(socket, level, name, &on, sizeof on);
}

int take_error(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) < 0 ? -1 : error;
}

// A client, a listener and the socket that it accepts, any of which may be shut or closed at any point. Linux
// delivers on the loopback address before a call returns, provided that nothing waits for an acknowledgement.
class RandomConnection {
 public:
  RandomConnection(std::mt19937_64& random, int family) : random_(random), family_(family) {
    static const std::string kName = "keel-" + std::to_string(std::random_device()());
    sockaddr_in inet{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    sockaddr_un local{AF_UNIX, {}};
    kName.copy(&local.sun_path[1], kName.size());
    sockaddr* address = family == AF_INET ? generic(inet) : generic(local);
    socklen_t size = family == AF_INET ? sizeof inet : sizeof local;
    SHOW(bind(listener_, address, size) + getsockname(listener_, address, &size));
    if (one_in(20)) step(ends_[0]);  // Before there is a connection.
    if (!one_in(20)) SHOW(listen(listener_, 1));
    for (int tries = one_in(4) ? 3 : 1; tries > 0; --tries) SHOW(connect(ends_[0].socket, address, size));
    watch(ends_[0]);
  }
  RandomConnection(const RandomConnection&) = delete;
  RandomConnection& operator=(const RandomConnection&) = delete;

  ~RandomConnection() {
    for (End& end : ends_) {
      abort(end);  // This leaves no port waiting.
      close(end.epoll);
    }
    close(listener_);
  }

  void step() {
    const size_t side = random_() % 2;
    std::printf("%s %s: ", family_ == AF_INET ? "TCP" : "Unix", side == 0 ? "client" : "server");
    side == 1 && !accepted_ ? step_listener() : step(ends_.at(side));
    for (End& end : ends_) show_events(end);
  }

 private:
  struct End {
    int socket = -1;
    int epoll = epoll_create1(0);
    uint32_t events = 0;
  };
  static constexpr uint32_t kEvents = POLLIN | POLLOUT | POLLRDHUP;

  bool one_in(uint64_t count) { return random_() % count == 0; }

  static void watch(const End& end) {
    set_option(end.socket, IPPROTO_TCP, TCP_NODELAY);
    epoll_event event{kEvents | EPOLLET, {}};
    epoll_ctl(end.epoll, EPOLL_CTL_ADD, end.socket, &event);
  }

  static void abort(End& end) {
    const linger at_once{1, 0};
    setsockopt(end.socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    close(std::exchange(end.socket, -1));
  }

  // An edge-triggered epoll may report more often than Linux's, but must report each event that is new.
  static void show_events(End& end) {
    if (end.socket < 0) return;
    set_option(end.socket, IPPROTO_TCP, TCP_QUICKACK);
    pollfd entry{end.socket, kEvents, 0};
    poll(&entry, 1, 0);
    epoll_event edge{};
    epoll_wait(end.epoll, &edge, 1, 0);
    const uint32_t events = entry.revents;
    std::printf("  events %x, missed %x\n", events,
                events & ~std::exchange(end.events, events) & ~edge.events);
  }

  void step_listener() {
    if (one_in(12)) return SHOW(shutdown(listener_, static_cast<int>(random_() % 3)));
    if (one_in(12)) return SHOW(close(std::exchange(listener_, -1)));
    ends_[1].socket = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK);
    SHOW(error_of(ends_[1].socket));
    accepted_ = true;
    watch(ends_[1]);
  }

  void step(End& end) {
    const int socket = end.socket;
    std::string bytes(std::array<size_t, 5>{0, 1, 7, 20, 5000}.at(random_() % 5), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    const size_t split = std::min(bytes.size(), std::array<size_t, 3>{0, 1, 7}.at(random_() % 3));
    std::array<iovec, 2> parts{{{bytes.data(), split}, {&bytes[split], bytes.size() - split}}};
    msghdr message{nullptr, 0, parts.data(), parts.size(), nullptr, 0, 0};
    sockaddr_storage peer{};
    socklen_t size = sizeof peer;
    int count = 0;
    std::printf("with %zu bytes, ", bytes.size());
    // clang-format off
    switch (random_() % 16) {
      case 0: SHOW(write(socket, bytes.data(), bytes.size())); break;
      case 1: SHOW(writev(socket, parts.data(), parts.size())); break;
      case 2: SHOW(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL)); break;
      case 3: SHOW(sendmsg(socket, &message, 0)); break;
      case 4: SHOW(read(socket, bytes.data(), bytes.size())); break;
      case 5: SHOW(readv(socket, parts.data(), parts.size())); break;
      case 6: SHOW(recv(socket, bytes.data(), bytes.size(), 0)); break;
      case 7: SHOW(recvmsg(socket, &message, MSG_PEEK)); break;
      case 8: SHOW(recvmsg(socket, &message, MSG_WAITALL)); break;
      case 9: SHOW(ioctl(socket, FIONREAD, &count) + count); break;
      case 10: SHOW(take_error(socket)); break;
      case 11: SHOW(getpeername(socket, generic(peer), &size)); break;
      case 12: case 13: count = static_cast<int>(random_() % 3), SHOW(count), SHOW(shutdown(socket, count)); break;
      case 14: SHOW(close(std::exchange(end.socket, -1))); break;
      default: one_in(2) ? (std::puts("abort"), abort(end)) : SHOW(write(socket, "", 0));
    }
    // clang-format on
    std::printf("  bytes %zx, signals %d\n", std::hash<std::string>()(bytes), broken_pipes);
    broken_pipes = 0;
  }

  std::mt19937_64& random_;
  int family_;
  int listener_ = socket(family_, SOCK_STREAM | SOCK_NONBLOCK, 0);
  std::array<End, 2> ends_{{{socket(family_, SOCK_STREAM | SOCK_NONBLOCK, 0)}}};
  bool accepted_ = false;
};

void random_connections(uint64_t seed) {
  std::signal(SIGPIPE, [](int) { broken_pipes = broken_pipes + 1; });
  std::mt19937_64 random(seed);
  for (int round = 0; round < 150; ++round) {
    RandomConnection connection(random, round % 3 == 0 ? AF_UNIX : AF_INET);
    for (int step = 0; step < 20; ++step) connection.step();
    if (round % 50 == 0) rest();
  }
}

// One thread is both the server and its clients.
void event_loop(uint64_t) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  SHOW(bind(listener, generic(address), size) + getsockname(listener, generic(address), &size));
  SHOW(listen(listener, 1));
  constexpr int kClients = 4;
  for (int client = 0; client < kClients; ++client)
    SHOW(connect(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), generic(address), size));
  for (int client = 0; client < kClients; ++client) SHOW(accept(listener, nullptr, nullptr) > 0);

  std::array<int, 2> ends{};
  SHOW(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()));
  std::string bytes(1 << 20, 'x');
  while (write(ends[0], bytes.data(), bytes.size()) > 0) continue;
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLOUT, {}};
  SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event) + epoll_wait(epoll, &event, 1, 0));
  while (read(ends[1], bytes.data(), bytes.size()) > 0) continue;
  SHOW(epoll_wait(epoll, &event, 1, 0));
}

// Gives the client's end and the server's.
std::array<int, 2> connected_pair() {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  SHOW(bind(listener, generic(address), size) + getsockname(listener, generic(address), &size));
  SHOW(listen(listener, 1) + connect(client, generic(address), size));
  return {client, accept(listener, nullptr, nullptr)};
}

int state_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info.tcpi_state : -1;
}

void options(uint64_t) {
  // As AMQP clients do, it reads each and sets it again.
  const int fresh = socket(AF_INET, SOCK_STREAM, 0);
  for (const int name : {TCP_CORK, TCP_DEFER_ACCEPT, TCP_MAXSEG, TCP_NODELAY, TCP_QUICKACK, TCP_USER_TIMEOUT,
                         TCP_WINDOW_CLAMP}) {
    int value = -1;
    socklen_t size = sizeof value;
    SHOW(getsockopt(fresh, IPPROTO_TCP, name, &value, &size));
    SHOW(value);
    SHOW(setsockopt(fresh, IPPROTO_TCP, name, &value, size));
  }
  std::array<char, 40> bytes{};
  socklen_t size = bytes.size();
  SHOW(getsockopt(fresh, IPPROTO_IP, IP_OPTIONS, bytes.data(), &size) + size);  // sshd wants none.
  SHOW(state_of(fresh));

  const auto [client, server] = connected_pair();
  SHOW(state_of(client));
  SHOW(write(client, "pay 1", 5));
  auto reader =
      std::async([&bytes, from = server] { return recv(from, bytes.data(), 7, MSG_PEEK | MSG_WAITALL); });
  rest();
  SHOW(write(client, "00", 2));
  SHOW(reader.get());
  SHOW(shutdown(client, SHUT_WR));
  SHOW(recv(server, bytes.data(), bytes.size(), MSG_PEEK | MSG_WAITALL));
  SHOW(state_of(server));
}

// Only for a VM.
void lacking_options(uint64_t) {
  const int client = connected_pair()[0];
  const int seven = 7;
  int value = 0;
  socklen_t size = sizeof value;
  SHOW(setsockopt(client, IPPROTO_TCP, TCP_ULP, "tls", sizeof "tls"));
  SHOW(setsockopt(client, SOL_TLS, 1, &seven, sizeof seven));
  SHOW(setsockopt(client, SOL_SOCKET, SO_RCVLOWAT, &seven, sizeof seven));
  SHOW(getsockopt(client, SOL_SOCKET, SO_COOKIE, &value, &size));
  SHOW(send(socket(AF_INET, SOCK_DGRAM, 0), "pay 1", 5, MSG_MORE));
}

// Only for a VM.
void outside(uint64_t) {
  sockaddr_in address{AF_INET, htons(443), {inet_addr("192.0.2.1")}, {}};
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), generic(address), sizeof address));
}

const Scenarios kScenarios{{"tcp", tcp},
                           {"socket-pair", pair},
                           {"udp", udp},
                           {"event-loop", event_loop},
                           {"socket-files", socket_files},
                           {"random-sockets", random_sockets},
                           {"random-connections", random_connections},
                           {"options", options},
                           {"lacking-options", lacking_options},
                           {"outside", outside}};

}  // namespace
