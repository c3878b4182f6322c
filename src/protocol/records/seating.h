// What a replica keeps about changes of its VM's members. The lease store may be put back to before a change,
// and the old members must then not take over from logs that the new ones have passed.
#pragma once

#include <vector>

#include "base/ids.h"

namespace keel {

struct Seat {
  HostId host;
  ReplicaId
      replica;  // None if the host is to leave. Releases before 0.4.0 store that, and take it for absent.

  auto operator<=>(const Seat&) const = default;
};

// A holder's word. A greater one replaces a lesser.
struct Seating {
  uint64_t roster = 0;  // The record has had this VmRecord::roster.
  Generation generation;
  uint64_t edition = 0;
  std::vector<Seat> newcomers;  // A swap that makes these changes may land.
  bool mark_is_void = false;    // The member that the record has out may be counted in commits.

  auto operator<=>(const Seating&) const = default;
};

}  // namespace keel
