// Whether many changes would fit together, before any is made. No I/O.
#pragma once

#include "control/fleet.h"

namespace keel {

struct WantedRoom {
  struct NewVms {
    uint64_t count = 0;
    ImageSizes sizes;
    std::string prefer_site;
  };

  std::map<std::string, ImageSizes> grown;  // By VM. A size that it has already, or a smaller one, stays.
  std::vector<NewVms> created;
};

// It places them as the controller would, and promises nothing. A host that is away counts as one that will
// return, so Errc::busy says that waiting would not help.
Result<> check_room(Fleet fleet, const WantedRoom& wanted);

}  // namespace keel
