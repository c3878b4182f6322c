// Which members a takeover must hear from. At most one of a VM's disks is emptied, old or a clone, but any
// host that has restarted could be that one.
#pragma once

#include <functional>

#include "protocol/records/record.h"

namespace keel {

enum class Standing : uint8_t {
  absent,
  gone,  // Its host has lost the replica, or was declared lost. So this is the one, and the others are sound.
  suspect,  // It may have forgotten what it acknowledged.
  trusted,
};

using Standings = std::function<Standing(const Member&)>;

// Whether those that are not absent include a sound holder of every commit. Such members also include one
// without whose grant no earlier holder has a lease.
bool is_quorum(const std::vector<Member>& members, const Standings& standing);

// The absent ones, if the others are a majority and yet no quorum.
std::vector<HostId> awaited_members(const std::vector<Member>& members, const Standings& standing);

bool same_replicas(const std::vector<Member>& some, const std::vector<Member>& others);  // Whoever is out.

}  // namespace keel
