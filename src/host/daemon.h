// keeld: the protocol's Node and the controller, wired to the real disk, network, lease store and guests.
//
// Threads: the core (the caller's) runs the Node; "api" speaks HTTP and TLS to clients; "worker" does what
// would hold up commits; "events" writes the event log. The store and the peer network have their own.
#pragma once

#include "config/host_config.h"

namespace keel::host {

// Runs until SIGTERM or SIGINT, and then until its VMs are handed over and open requests answered.
Result<> run_daemon(const HostConfig& config, const Tls& tls);

}  // namespace keel::host
