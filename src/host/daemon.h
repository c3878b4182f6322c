// keeld: the protocol's Node and the controller, wired to the real disk, network, lease store and guests.
//
// Threads: the core (the caller's) runs the Node, and never waits for a disk; "api" speaks HTTP and TLS to
// clients; "worker", "roots" and "files" are described in services.h. The store, the network and the logs
// have their own.
#pragma once

#include "config/host_config.h"

namespace keel::host {

// Runs until SIGTERM or SIGINT, and then until its VMs are handed over and open requests answered. If its
// disk fails, it starts anew within the process, and without its store it waits (lives.h).
Result<> run_daemon(const HostConfig& config, const Tls& tls);

}  // namespace keel::host
