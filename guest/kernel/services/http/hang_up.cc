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

struct Ending {
  SocketPointer socket;
  std::optional<Reaction> reaction;
  std::optional<Timer> end_data;
  std::optional<Timer> close;
};

std::list<Ending> endings;

}  // namespace

bool discard_input(Socket& socket) {
  std::array<char, 4 * KiB> bytes;
  int64_t count = 1;
  while (count > 0) count = socket.read(bytes);
  return count != -EAGAIN;
}

void hang_up(SocketPointer socket, bool will_close) {
  if (discard_input(*socket)) return;
  const auto ending = endings.emplace(endings.end());
  ending->socket = std::move(socket);
  ending->end_data.emplace([ending] { ending->socket->shutdown(SHUT_WR); });
  ending->end_data->set(will_close ? now() + kEndDataAfter : 0);
  ending->close.emplace([ending] { endings.erase(ending); });
  ending->close->set(now() + kCloseAfter);
  ending->reaction.emplace(ending->socket->changed, [ending] {
    if (discard_input(*ending->socket)) {
      endings.erase(ending);
    } else if (ending->socket->peer_waits() && ending->end_data->deadline() != kNever) {
      ending->end_data->set(0);
    }
  });
  ending->reaction->soon();
}

}  // namespace keel::kernel
