// These are not inline, since moving a Message takes the compiler a fifth of its time for a typical file.
#include "protocol/context.h"

namespace keel {

void Context::send(const HostId& to, Message message) const { ports.network.send(to, std::move(message)); }

void Context::announce(const network::Announcement& announcement) const {
  for (const HostId& host : ports.network.hosts()) send(host, announcement);
}

}  // namespace keel
