#pragma once

#include <cstdint>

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

}  // namespace keel
