// Keeps an outlet's encoding, TLS and system calls off the core thread.
#pragma once

#include <memory>

#include "net/executor.h"
#include "protocol/ports/outlet.h"

namespace keel {

// `make` runs on `away`, which must be running, and so does what it makes. Calls and callbacks are on `home`.
// Stop both before destroying the result.
std::unique_ptr<Outlet> make_threaded_outlet(const Executor& home, const Executor& away,
                                             const std::function<std::unique_ptr<Outlet>()>& make);

}  // namespace keel
