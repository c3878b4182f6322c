#include "kernel/services/http/hang_up.h"

#include <list>

#include "kernel/clocks.h"
#include "kernel/services/http/connection.h"

namespace keel::kernel {
namespace {

// A program may say that it will close, and then poll for its client to do so.
constexpr int64_t kEndDataAfter = 2 * kSecond;
// A response may be endless, and nobody gets it any more.
constexpr int64_t kCloseAfter = 30 * kSecond;

struct Closing {
  SocketPointer socket;
  std::optional<Reaction> reaction;
  std::optional<Timer> end_data;
  std::optional<Timer> close;
};

std::list<Closing> closings;

// Reads and drops all that has come. True once no more can.
bool discard_input(Socket& socket) {
  std::array<char, 4 * KiB> bytes;
  int64_t count = 1;
  while (count > 0) count = socket.read(bytes);
  return count != -EAGAIN;
}

}  // namespace

void hang_up(SocketPointer socket, bool will_close) {
  if (discard_input(*socket)) return;
  const auto closing = closings.emplace(closings.end());
  closing->socket = std::move(socket);
  closing->end_data.emplace([closing] { closing->socket->shutdown(SHUT_WR); });
  closing->end_data->set(will_close ? now() + kEndDataAfter : 0);
  closing->close.emplace([closing] { closings.erase(closing); });
  closing->close->set(now() + kCloseAfter);
  closing->reaction.emplace(closing->socket->changed, [closing] {
    if (discard_input(*closing->socket)) {
      closings.erase(closing);
    } else if (closing->socket->peer_waits() && closing->end_data->deadline() != kNever) {
      closing->end_data->set(0);
    }
  });
  closing->reaction->soon();
}

}  // namespace keel::kernel
