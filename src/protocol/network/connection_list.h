// A VM's TCP connections, as its primary shows them to an operator.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/network/ipv4.h"

namespace keel::network {

// One stays on the list for up to four minutes after its end, while the guest has it in TIME-WAIT.
struct ListedConnection {
  Ipv4 peer = 0;
  uint16_t peer_port = 0;
  uint16_t port = 0;  // The guest's.
  bool dialled = false;
  std::string name;             // By which it was dialled.
  std::string tunnel;           // The holder of the one by which it goes.
  std::optional<Duration> age;  // Nothing if it is older than this primary.
  // Bytes that the guest has sent. Nothing until this primary has heard both ends.
  std::optional<uint32_t> unacknowledged;
};

using ConnectionList = std::vector<ListedConnection>;

}  // namespace keel::network
