// The routes of docs/guide/http-api.md, in groups. Handlers start on the core thread.
#pragma once

#include "host/api/router.h"
#include "host/services.h"

namespace keel::host {

using Handler = void(const Services&, const Exchange&);

// Runs `handler` on the core thread.
std::function<void(const Exchange&)> on_core(const Services& services, Handler* handler);
// Runs it on the host that the path names, passing the request on if that is another.
std::function<void(const Exchange&)> on_named_host(const Services& services, Handler* handler);

void add_inbox_routes(Router& router, const Services& services);
void add_program_routes(Router& router, const Services& services);
void add_restart_routes(Router& router, const Services& services);
void add_swap_routes(Router& router, const Services& services);
void add_call_routes(Router& router, const Services& services);
// Refuses the changes of a `keel apply` from which another command has taken over.
void fence_rollouts(Router& router, const Services& services);
void add_rollout_routes(Router& router, const Services& services);
void add_console_routes(Router& router, const Services& services);
void add_file_routes(Router& router, const Services& services);
void add_key_routes(Router& router, const Services& services);
void add_room_routes(Router& router, const Services& services);
void add_size_routes(Router& router, const Services& services);
void add_trace_routes(Router& router, const Services& services);
void add_vm_routes(Router& router, const Services& services);
void add_network_routes(Router& router, const Services& services);
void add_import_routes(Router& router, const Services& services);
void add_backup_routes(Router& router, const Services& services);
void add_recovery_routes(Router& router, const Services& services);
void add_cluster_routes(Router& router, const Services& services);
void add_replica_routes(Router& router, const Services& services);
void add_monitoring_routes(Router& router, const Services& services);
void add_page_routes(Router& router, const Services& services);

// Whether it is a request for an inbox, which any thread may handle.
bool is_for_a_guest(const HttpRequest& request);

inline void add_routes(Router& router, const Services& services) {
  fence_rollouts(router, services);
  add_inbox_routes(router, services);  // First, since routes are tried in order.
  add_program_routes(router, services);
  add_restart_routes(router, services);
  add_swap_routes(router, services);
  add_call_routes(router, services);
  add_rollout_routes(router, services);
  add_console_routes(router, services);
  add_file_routes(router, services);
  add_key_routes(router, services);
  add_room_routes(router, services);
  add_size_routes(router, services);
  add_trace_routes(router, services);
  add_vm_routes(router, services);
  add_network_routes(router, services);
  add_import_routes(router, services);
  add_backup_routes(router, services);
  add_recovery_routes(router, services);
  add_cluster_routes(router, services);
  add_replica_routes(router, services);
  add_monitoring_routes(router, services);
  add_page_routes(router, services);
}

}  // namespace keel::host
