#pragma once

#include <cstdint>

#include "base/time.h"

namespace keel {

// What the kernel knows of a connection's sending side.
struct TcpHealth {
  uint64_t acknowledged = 0;  // Bytes.
  bool pending = false;       // Some are unsent or unacknowledged.
  // The peer's kernel has stopped answering. A frozen or slow process never causes this. TCP would try again
  // only after as long again as it has already waited, so a new connection will be quicker.
  bool silent = false;
};

TcpHealth tcp_health(int descriptor);

// The time since data last came, whether or not the process was running.
Duration since_last_arrival(int descriptor);

// The kernel ends an idle connection whose peer has vanished: within about a minute, or within kCloseWatch.
enum class Watch : uint8_t { loosely, closely };
inline constexpr Duration kCloseWatch = 3s;

void watch_peer(int descriptor, Watch watch);

// After an orderly close, even by a process's death, the kernel would go on sending a request until a dead
// link returns.
void reset_at_close(int descriptor, bool reset);

// The kernel drops the connection once the peer has taken nothing for so long, even if the process is frozen.
void limit_stall(int descriptor, Duration longest);

// Left alone, the kernel lets tens of megabytes queue for a receiver that is slower than its sender, and
// nothing can overtake them. This holds the window to what the round trip needs. The kernel widens it
// again, so repeat it while bulk data flows.
void narrow_receive_window(int descriptor);

}  // namespace keel
