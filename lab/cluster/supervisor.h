// Keeps a local cluster running between commands. It answers on a Unix socket in the cluster's directory,
// with one line of JSON for each request:
//
//   {"do": "status"}                     the servers, and the faults in force
//   {"do": "kill", "targets": [...]}     gives {"fault": ID}; likewise pause, partition, slow-net, slow-disk
//   {"do": "clone", "host": NAME}        gives {"fault": ID, "clone": SERVER}
//   {"do": "heal", "faults": [ID, ...]}  all of them if the list is empty
//   {"do": "resume", "targets": [...]}   likewise restart, reboot and snapshot
//   {"do": "delete-records"}
//   {"do": "down"}
#pragma once

#include <functional>

#include "client/json.h"
#include "cluster/local_cluster.h"

namespace keel::cluster {

// Starts the cluster, calls `started` with its status, and returns once it has been told to go down.
Result<> supervise(const LocalOptions& options, const std::function<void(const Json&)>& started);

// Runs `supervise` in a process of its own, and returns the status. The caller must have only one thread.
Result<Json> supervise_in_background(const LocalOptions& options);

// Errc::unavailable if no cluster is running there.
Result<Json> ask_supervisor(const std::filesystem::path& directory, const Json& request);

// Carries out any request but "down".
Result<Json> handle_request(LocalCluster& cluster, const Json& request);

}  // namespace keel::cluster
