// What lies outside the VM: its `Network`, joined to the runner's packets and to the kernel's timers.
#pragma once

#include "kernel/sockets/socket.h"

namespace keel::kernel::outside {

bool is_reachable();               // The VM has rules. Its holder judges each connection by them.
bool has(const Address& address);  // It is an IPv4 address, and none of the VM's own.

// These need `is_reachable`.
uint32_t own_address();
int64_t connect(Socket& socket, const Address& remote);  // As Network::connect.
void ask_for_name(uint16_t port, std::string_view query);

}  // namespace keel::kernel::outside
