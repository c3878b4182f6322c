// setsockopt and getsockopt. An option is obeyed, or is harmless, or is refused and named on the console: a
// program may rely on whatever has been accepted, as OpenSSL does on kernel TLS.
#include <linux/tcp.h>

#include "kernel/calls.h"
#include "kernel/sockets/socket.h"
#include "tcp/connection.h"

namespace keel::kernel {
namespace {

enum class Use : uint8_t {
  obeyed,    // By socket.cc, or by network/link.cc.
  harmless,  // It only tunes, so it is remembered and does nothing. Many programs would not outlive a
             // refusal.
  off_only,  // Any value but its first is refused.
};

struct Option {
  int level;
  int name;
  const char* text;
  Use use;
  int first = 0;  // Its value on a new socket.
};

constexpr int kBuffer = 256 * KiB;
constexpr int kDefaultMss = 536;
constexpr int kLoopbackMss = 65'483;

#define OPTION(level, name, ...) \
  Option { level, name, #name, __VA_ARGS__ }
using enum Use;
constexpr std::array kOptions{
    OPTION(SOL_SOCKET, SO_KEEPALIVE, obeyed),
    OPTION(SOL_SOCKET, SO_LINGER, obeyed),
    OPTION(SOL_SOCKET, SO_OOBINLINE, obeyed),
    OPTION(SOL_SOCKET, SO_RCVTIMEO, obeyed),
    OPTION(SOL_SOCKET, SO_SNDTIMEO, obeyed),
    OPTION(IPPROTO_IPV6, IPV6_V6ONLY, obeyed),
    OPTION(IPPROTO_TCP, TCP_KEEPCNT, obeyed, tcp::KeepAlive{}.tries),
    OPTION(IPPROTO_TCP, TCP_KEEPIDLE, obeyed, tcp::KeepAlive{}.idle / 1s),
    OPTION(IPPROTO_TCP, TCP_KEEPINTVL, obeyed, tcp::KeepAlive{}.interval / 1s),
    OPTION(IPPROTO_TCP, TCP_NODELAY, obeyed),
    OPTION(IPPROTO_TCP, TCP_USER_TIMEOUT, obeyed),

    OPTION(SOL_SOCKET, SO_BROADCAST, harmless),
    OPTION(SOL_SOCKET, SO_BSDCOMPAT, harmless),
    OPTION(SOL_SOCKET, SO_BUSY_POLL, harmless),
    OPTION(SOL_SOCKET, SO_DEBUG, harmless),
    OPTION(SOL_SOCKET, SO_DONTROUTE, harmless),
    OPTION(SOL_SOCKET, SO_INCOMING_CPU, harmless),
    OPTION(SOL_SOCKET, SO_MARK, harmless),
    OPTION(SOL_SOCKET, SO_MAX_PACING_RATE, harmless, -1),
    OPTION(SOL_SOCKET, SO_NO_CHECK, harmless),
    OPTION(SOL_SOCKET, SO_PRIORITY, harmless),
    OPTION(SOL_SOCKET, SO_RCVBUF, harmless, kBuffer),
    OPTION(SOL_SOCKET, SO_RCVBUFFORCE, harmless),
    OPTION(SOL_SOCKET, SO_REUSEADDR, harmless),
    OPTION(SOL_SOCKET, SO_REUSEPORT, harmless),  // A second bind is what is refused.
    OPTION(SOL_SOCKET, SO_SNDBUF, harmless, kBuffer),
    OPTION(SOL_SOCKET, SO_SNDBUFFORCE, harmless),
    OPTION(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, harmless),
    OPTION(IPPROTO_IP, IP_FREEBIND, harmless),  // Likewise, a bind to another address.
    OPTION(IPPROTO_IP, IP_MTU_DISCOVER, harmless, IP_PMTUDISC_WANT),
    OPTION(IPPROTO_IP, IP_MULTICAST_ALL, harmless, 1),
    OPTION(IPPROTO_IP, IP_MULTICAST_IF, harmless),
    OPTION(IPPROTO_IP, IP_MULTICAST_LOOP, harmless, 1),
    OPTION(IPPROTO_IP, IP_MULTICAST_TTL, harmless, 1),
    OPTION(IPPROTO_IP, IP_RECVERR, harmless),  // glibc's resolver needs it, and reads no such error.
    OPTION(IPPROTO_IP, IP_TOS, harmless),
    OPTION(IPPROTO_IP, IP_TTL, harmless, 64),
    OPTION(IPPROTO_IPV6, IPV6_DONTFRAG, harmless),
    OPTION(IPPROTO_IPV6, IPV6_FREEBIND, harmless),
    OPTION(IPPROTO_IPV6, IPV6_MTU_DISCOVER, harmless, IPV6_PMTUDISC_WANT),
    OPTION(IPPROTO_IPV6, IPV6_MULTICAST_ALL, harmless, 1),
    OPTION(IPPROTO_IPV6, IPV6_MULTICAST_HOPS, harmless, 1),
    OPTION(IPPROTO_IPV6, IPV6_MULTICAST_IF, harmless),
    OPTION(IPPROTO_IPV6, IPV6_MULTICAST_LOOP, harmless, 1),
    OPTION(IPPROTO_IPV6, IPV6_RECVERR, harmless),
    OPTION(IPPROTO_IPV6, IPV6_TCLASS, harmless),
    OPTION(IPPROTO_IPV6, IPV6_UNICAST_HOPS, harmless, 64),
    OPTION(IPPROTO_TCP, TCP_CONGESTION, harmless),
    OPTION(IPPROTO_TCP, TCP_CORK, harmless),
    OPTION(IPPROTO_TCP, TCP_DEFER_ACCEPT, harmless),
    OPTION(IPPROTO_TCP, TCP_FASTOPEN, harmless),
    OPTION(IPPROTO_TCP, TCP_FASTOPEN_CONNECT, harmless),
    OPTION(IPPROTO_TCP, TCP_LINGER2, harmless, 60),
    OPTION(IPPROTO_TCP, TCP_MAXSEG, harmless),
    OPTION(IPPROTO_TCP, TCP_NOTSENT_LOWAT, harmless),
    OPTION(IPPROTO_TCP, TCP_QUICKACK, harmless, 1),
    OPTION(IPPROTO_TCP, TCP_SYNCNT, harmless, 6),
    OPTION(IPPROTO_TCP, TCP_THIN_DUPACK, harmless),
    OPTION(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, harmless),
    OPTION(IPPROTO_TCP, TCP_WINDOW_CLAMP, harmless),

    OPTION(SOL_SOCKET, SO_PASSCRED, off_only),
    OPTION(SOL_SOCKET, SO_PEEK_OFF, off_only, -1),
    OPTION(SOL_SOCKET, SO_RCVLOWAT, off_only, 1),
    OPTION(SOL_SOCKET, SO_SNDLOWAT, off_only, 1),
    OPTION(SOL_SOCKET, SO_TIMESTAMP, off_only),
    OPTION(SOL_SOCKET, SO_TIMESTAMPING, off_only),
    OPTION(SOL_SOCKET, SO_TIMESTAMPNS, off_only),
    OPTION(SOL_SOCKET, SO_ZEROCOPY, off_only),
    OPTION(IPPROTO_IP, IP_MINTTL, off_only),
    OPTION(IPPROTO_IP, IP_OPTIONS, off_only),
    OPTION(IPPROTO_IP, IP_PKTINFO, off_only),
    OPTION(IPPROTO_IP, IP_TRANSPARENT, off_only),
    OPTION(IPPROTO_IPV6, IPV6_RECVPKTINFO, off_only),
    OPTION(IPPROTO_TCP, TCP_INQ, off_only),
    OPTION(IPPROTO_TCP, TCP_ULP, off_only),
};
#undef OPTION

const Option* find_option(int level, int name) {
  const auto* found = std::ranges::find_if(
      kOptions, [&](const Option& each) { return each.level == level && each.name == name; });
  return found == kOptions.end() ? nullptr : found;
}

int64_t refuse_option(int level, int name) {
  const Option* known = find_option(level, name);
  return refuse(
      "the socket option " + (known != nullptr ? std::string(known->text)
                                               : std::to_string(name) + " of level " + std::to_string(level)),
      ENOPROTOOPT);
}

bool is_tcp(const Socket& socket) { return protocol_of(socket) == IPPROTO_TCP; }

// Linux's numbers, which its header for programs lacks.
uint8_t state_of(const Socket& socket, const std::optional<tcp::Status>& status) {
  enum : uint8_t {
    kEstablished = 1,
    kSynSent,
    kFinWait1 = 4,
    kFinWait2,
    kClose = 7,
    kCloseWait,
    kLastAck,
    kListen,
    kClosing
  };
  if (socket.listening()) return kListen;
  if (!socket.connected()) return kClose;
  const tcp::State state = status ? status->state : tcp::State::established;
  if (state == tcp::State::last_ack) return kLastAck;
  if (state == tcp::State::closing) return kClosing;
  if (socket.finished() || state == tcp::State::closed || state == tcp::State::time_wait) return kClose;
  if (state == tcp::State::syn_sent || state == tcp::State::syn_received) return kSynSent;
  if (state == tcp::State::close_wait || socket.has_got_end()) return kCloseWait;
  if (state == tcp::State::fin_wait_1) return kFinWait1;
  return socket.has_sent_end() ? kFinWait2 : kEstablished;
}

int mss_of(const Socket& socket, const std::optional<tcp::Status>& status) {
  if (status) return status->mss > 0 ? static_cast<int>(status->mss) : kDefaultMss;
  return socket.connected() ? kLoopbackMss : kDefaultMss;
}

// It ends where that of Linux 2.6 did, so that a program can tell that the later counters are missing.
std::string info_of(const Socket& socket) {
  const std::optional<tcp::Status> status = socket.outside_status();
  const tcp::Status known = status.value_or(tcp::Status{});
  const uint32_t mss = mss_of(socket, status);
  const tcp_info info{.tcpi_state = state_of(socket, status),
                      .tcpi_snd_mss = mss,
                      .tcpi_rcv_mss = mss,
                      .tcpi_unacked = static_cast<uint32_t>((known.unacknowledged + mss - 1) / mss),
                      .tcpi_rtt = static_cast<uint32_t>(known.round_trip / 1us),
                      .tcpi_snd_cwnd = static_cast<uint32_t>(status ? known.congestion_window / mss : 10),
                      .tcpi_advmss = mss};
  return bytes_of(info).substr(0, offsetof(tcp_info, tcpi_pacing_rate));
}

// Those that are no plain number, or that only the socket's state gives.
std::optional<std::string> special_value(Socket& socket, int level, int name) {
  if (level == IPPROTO_IP && name == IP_OPTIONS) return "";
  // clang-format off
  switch (level == IPPROTO_TCP ? name : 0) {
    case TCP_INFO: return info_of(socket);
    case TCP_MAXSEG: return bytes_of(mss_of(socket, socket.outside_status()));
    case TCP_CONGESTION: return std::string("reno").append(12, '\0');
    case TCP_ULP: return "";
    default: break;
  }
  switch (level == SOL_SOCKET ? name : 0) {
    case SO_ERROR: return bytes_of(socket.take_error());
    case SO_TYPE: return bytes_of(int{socket.carries_messages() ? SOCK_DGRAM : SOCK_STREAM});
    case SO_DOMAIN: return bytes_of(socket.local.family);
    case SO_PROTOCOL: return bytes_of(protocol_of(socket));
    case SO_ACCEPTCONN: return bytes_of(socket.listening() ? 1 : 0);
    case SO_SNDTIMEO: case SO_RCVTIMEO: return bytes_of(timeval{});
    case SO_LINGER: return bytes_of(linger{});
    case SO_PEERCRED: return bytes_of(socket.peers_maker);
    default: return std::nullopt;
  }
  // clang-format on
}

size_t least_size(const Option& option) {
  if (option.level == IPPROTO_IP || (option.level == IPPROTO_TCP && option.name == TCP_CONGESTION)) return 0;
  if (option.level != SOL_SOCKET)
    return option.name == TCP_ULP && option.level == IPPROTO_TCP ? 0 : sizeof(int);
  if (option.name == SO_LINGER) return sizeof(linger);
  return option.name == SO_RCVTIMEO || option.name == SO_SNDTIMEO ? sizeof(timeval) : sizeof(int);
}

int64_t sys_setsockopt(int descriptor, int level, int name, uint64_t address, socklen_t size) {
  auto& socket = file_at<Socket>(descriptor, ENOTSOCK);
  const Option* option = find_option(level, name);
  if (option == nullptr) return refuse_option(level, name);
  if (size < least_size(*option) || size > kPageSize) return -EINVAL;
  std::string value(readable(address, size));
  if (value.size() < sizeof(int)) value.resize(sizeof(int));                         // IP's may be one byte.
  if (level == SOL_SOCKET && name == SO_RCVLOWAT && value == bytes_of(0)) return 0;  // Linux takes it for 1.
  if (option->use == off_only) return value == bytes_of(option->first) ? 0 : refuse_option(level, name);
  socket.options[{level, name}] = std::move(value);
  if (option->use == obeyed) socket.note_new_option();
  return 0;
}

int64_t sys_getsockopt(int descriptor, int level, int name, uint64_t out, User<socklen_t> size) {
  auto& socket = file_at<Socket>(descriptor, ENOTSOCK);
  if (level == IPPROTO_TCP && !is_tcp(socket)) return -EOPNOTSUPP;
  const auto set = socket.options.find({level, name});
  std::optional<std::string> value =
      set != socket.options.end() ? set->second : special_value(socket, level, name);
  if (const Option* option = find_option(level, name); !value && option != nullptr)
    value = bytes_of(option->first);
  if (!value) return refuse_option(level, name);
  const size_t count = std::min<size_t>(value->size(), size.read());
  value->copy(writable(out, count).data(), count);
  size.write(count);
  return 0;
}

const Calls kCalls{
    {SYS_setsockopt, handler<sys_setsockopt>},
    {SYS_getsockopt, handler<sys_getsockopt>},
};

}  // namespace
}  // namespace keel::kernel
