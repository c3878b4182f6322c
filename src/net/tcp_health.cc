#include "net/tcp_health.h"

#include <linux/tcp.h>
#include <netinet/in.h>

namespace keel {
namespace {

// Longer than the first retransmission timeout, which on a lossy link repairs an ordinary loss.
constexpr uint32_t kSilenceMs = 250;

}  // namespace

TcpHealth tcp_health(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  // A peer with a full window answers at most one probe in 500 ms, so one unanswered probe means nothing.
  const int unanswered = info.tcpi_retransmits + info.tcpi_probes - (info.tcpi_snd_wnd == 0 ? 1 : 0);
  return {.acknowledged = info.tcpi_bytes_acked,
          .pending = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          .silent = unanswered > 0 && info.tcpi_last_ack_recv >= kSilenceMs};
}

}  // namespace keel
