// Asks the external service about a copy's original. Only `read` is optional for a service: the rest is made
// of `open`.
#pragma once

#include "protocol/lineage/origin.h"

namespace keel {

// Adds what the service says to `findings`, which may be partial after an error. It fences the original's
// stream if and only if the original has ended. `sender` is a generation that is known to have opened that
// stream, and `id` is the copy's.
void inquire(Outlet& outlet, VmId id, const HeldCopy& copy, std::optional<Generation> sender,
             const std::shared_ptr<Findings>& findings, Callback<> done);

inline constexpr const char* kReplaced =
    "a copy has replaced the VM, and fenced it for good";  // A stream's trouble.

// Gives true if the service says that an inquiry has fenced this stream.
void ask_if_replaced(Outlet& outlet, const std::string& original, std::function<void(bool)> done);
// Gives true if either of the next two has marked it.
void ask_if_copied(Outlet& outlet, const std::string& original, Callback<bool> done);

// Both leave a mark at the service, where every cluster can see it, that a copy may run. `original` names
// the stream that it has there.
void mark_copied(Outlet& outlet, const std::string& original, Callback<> done);
// Gives Errc::fenced unless `copy` is the first to do so. Of two that ask at once, both may be refused.
// `own` names the copy's stream.
void mark_first_copy(Outlet& outlet, const std::string& original, VmId copy, const std::string& own,
                     Callback<> done);

}  // namespace keel
