#pragma once

#include "control/control.h"
#include "control/fleet_reader.h"
#include "control/placer.h"

namespace keel {

// The controller's placement of new VMs. All go through it, so none is given room that another has, and it
// answers from the controller's last view of the fleet and what it has promised since. No I/O.
class PlacementDesk {
 public:
  // Starts from a new view. The result counts the room that is promised, and lasts until the next.
  Placer& refresh(FleetView fleet, Time now);
  // Whether a view has these very hosts, and has given those that just started time to come up.
  bool up_to_date(const std::vector<Entry>& host_entries, Time now) const;
  // Only after a refresh.
  Result<Placement> place(const PlacementRequest& request, Time now);

 private:
  struct Promise {
    Layout layout;
    Revision revision = 0;  // Of the name's record in the view at the time. Any other ends the promise.
    Time made;
  };

  Revision revision_of(const std::string& name) const;

  FleetView fleet_;
  std::optional<Placer> placer_;
  std::map<std::string, Promise> promises_;
  std::map<std::string, Revision> host_revisions_;  // By key.
  Time refreshed_;
  Time hosts_changed_;
};

}  // namespace keel
