#include "tunnel/reset_screen.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <utility>

#include "base/result.h"
#include "net/tcp_health.h"

namespace keel::tunnel {
namespace {

uint32_t dropped_by(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  KEEL_ASSERT(::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, counts.data(), &size) == 0);
  return counts[SK_MEMINFO_DROPS];
}

// A TCP socket's filter sees each segment from its TCP header on, and answers with the bytes to keep.
bool drop_bare_resets(int socket) {
  std::array<sock_filter, 5> steps{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tcphdr, th_flags)),
                                    BPF_STMT(BPF_ALU | BPF_AND | BPF_K, TH_RST | TH_ACK),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, TH_RST, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
  const sock_fprog program{.len = steps.size(), .filter = steps.data()};
  return ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

}  // namespace

ResetScreen::ResetScreen(int socket)
    : socket_(socket), dropped_before_(dropped_by(socket)), is_up_(drop_bare_resets(socket)) {}

bool ResetScreen::may_have_caught() const { return dropped_by(socket_) != dropped_before_; }

void ResetScreen::lower() {
  if (!std::exchange(is_up_, false)) return;
  const int unused = 0;
  ::setsockopt(socket_, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
  if (may_have_caught()) watch_peer(socket_, Watch::loosely);
}

}  // namespace keel::tunnel
