// Passing a request on to the host that can serve it. All of these start on the core thread.
#pragma once

#include "host/api/deadline.h"
#include "host/api/exchange.h"
#include "host/services.h"

namespace keel::host {

// On a create: see protocol/records/names.h. Only this and kRolloutHeader are forwarded with a request.
inline constexpr const char* kDeleteMarkHeader = "keel-delete-mark";

// A request that has lain unread for this long may have been repeated at another host meanwhile.
inline constexpr Duration kStall = 1s;
// For each handler of a change, as it starts. A host that wakes may not yet have heard that the caller left.
Result<> may_begin(const Exchange& exchange);
// From any thread. Runs `work` once the caller is known to be there, if it may begin.
void begin_on_core(const Services& services, const Exchange& exchange, std::function<void()> work);

// Answers the exchange with what `host` answers. A request is passed on once at most. The call ends early if
// that host falls silent, or if the caller of a change leaves.
void forward(const Services& services, const Exchange& exchange, const HostId& host, Duration timeout = 10s);

bool is_forwarded(const HttpRequest& request);
inline bool is_forwarded(const Exchange& exchange) { return is_forwarded(exchange.request()); }

// Runs `serve` if this host holds the VM in the path, and otherwise forwards the request to the one that
// does. It follows the VM through moves and failovers, so the request must be safe to repeat, and `serve`
// must use only the exchange that it is given. `work` is how long the holder may take, beyond a commit.
using Serve = std::function<void(const Exchange&)>;
void on_holder(const Services& services, const Exchange& exchange, Serve serve, Duration work = {});
// The record of a VM that has not been deleted, if the lease store answers promptly.
void read_record(const Services& services, const std::string& vm, Callback<VmRecord> done);
// The same, or else the newest that this host knows, which may be that of an earlier VM of the name.
void find_record(const Services& services, const std::string& vm, Callback<VmRecord> done);

// For a call to the Node on a VM's holder, which never answers if the host loses the VM meanwhile.
template <class T>
Callback<T> while_holding(const Services& services, Callback<T> done, Duration work = {}) {
  const Error late{Errc::unknown, "the VM did not commit it in time"};
  return with_deadline(services.core, 8s + work, late, std::move(done));
}

}  // namespace keel::host
