#include "net/tcp_health.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace keel {
namespace {

// Longer than the first retransmission timeout, which on a lossy link repairs an ordinary loss.
constexpr uint32_t kSilenceMs = 250;

constexpr uint64_t kLeastWindow = 512 * 1024;
// The measured round trip includes the queue. This is slower than a receiver drains it, so the queue shrinks.
constexpr uint64_t kBytesPerMicrosecond = 250;

tcp_info info_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void watch_peer(int descriptor, Watch watch) {
  const auto set = [descriptor](int level, int name, int value) {
    ::setsockopt(descriptor, level, name, &value, sizeof value);
  };
  const bool closely = watch == Watch::closely;
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, closely ? 1 : 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, closely ? 1 : 5);
  set(IPPROTO_TCP, TCP_KEEPCNT, closely ? kCloseWatch / 1s - 1 : 9);
}

void reset_at_close(int descriptor, bool reset) {
  const linger option{.l_onoff = reset ? 1 : 0, .l_linger = 0};
  ::setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void limit_stall(int descriptor, Duration longest) {
  const auto ms = static_cast<int>(std::min<int64_t>(longest / 1ms, INT32_MAX));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
}

void narrow_receive_window(int descriptor) {
  const auto window = static_cast<int>(
      std::clamp<uint64_t>(info_of(descriptor).tcpi_rcv_rtt * kBytesPerMicrosecond, kLeastWindow, INT32_MAX));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, &window, sizeof window);
}

Duration since_last_arrival(int descriptor) { return info_of(descriptor).tcpi_last_data_recv * 1ms; }

TcpHealth tcp_health(int descriptor) {
  const tcp_info info = info_of(descriptor);
  // A peer with a full window answers at most one probe in 500 ms, so one unanswered probe means nothing.
  const int unanswered = info.tcpi_retransmits + info.tcpi_probes - (info.tcpi_snd_wnd == 0 ? 1 : 0);
  return {.acknowledged = info.tcpi_bytes_acked,
          .pending = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          .silent = unanswered > 0 && info.tcpi_last_ack_recv >= kSilenceMs};
}

}  // namespace keel
