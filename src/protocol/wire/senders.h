// The names under which Keel itself sends requests to an inbox.
#pragma once

#include <string_view>

#include "protocol/limits.h"

namespace keel::senders {

inline constexpr std::string_view kGateway = "host:";  // Begins the owner, before the host's name.
inline constexpr std::string_view kGatewayClient =
    "gateway:";  // Begins its clients' names, from the eighth level.
// Begins the owner, before the calling VM's name, and also each of its clients' names. No certificate has
// such a role, and no name that a client chooses has a colon.
inline constexpr std::string_view kVm = "vm:";

constexpr bool is_vm(std::string_view owner_or_client) {
  return owner_or_client.starts_with(kVm) && limits::valid_name(owner_or_client.substr(kVm.size()));
}

constexpr bool is_keels_client(std::string_view client) {
  return is_vm(client) ||
         (client.starts_with(kGatewayClient) && limits::valid_name(client.substr(kGatewayClient.size())));
}

constexpr bool is_keels(std::string_view owner) { return owner.starts_with(kGateway) || is_vm(owner); }

}  // namespace keel::senders
