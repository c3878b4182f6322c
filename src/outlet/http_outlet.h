// The outlet to a service that speaks docs/guide/bank-protocol.md.
#pragma once

#include <memory>

#include "net/address.h"
#include "net/executor.h"
#include "net/tls.h"
#include "protocol/ports/outlet.h"

namespace keel {

// `source` is the host part of the local address to connect from, or empty for any. No callback runs after
// the outlet is destroyed.
std::unique_ptr<Outlet> make_http_outlet(const Executor& executor, const Tls& tls, const Address& bank,
                                         const std::string& source = {});

}  // namespace keel
