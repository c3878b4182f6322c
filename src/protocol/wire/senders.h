// The names under which Keel itself sends requests to an inbox.
#pragma once

#include <string_view>

namespace keel::senders {

inline constexpr std::string_view kGateway = "host:";  // Begins the owner, before the host's name.

constexpr bool is_keels(std::string_view owner) { return owner.starts_with(kGateway); }

}  // namespace keel::senders
