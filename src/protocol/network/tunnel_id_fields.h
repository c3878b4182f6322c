// Both messages and a VM's journal name tunnels.
#pragma once

#include "base/protobuf.h"
#include "protocol/network/messages.h"

namespace keel {

KEEL_FIELDS(network::TunnelId, (1, session), (2, holder));

}  // namespace keel
