// The device state of a VM that is imported from another's export. The copy starts out held (origin.h).
#pragma once

#include "protocol/lineage/origin.h"
#include "protocol/state/journal.h"

namespace keel {

inline constexpr const char* kImportUnfinished = "its import is not finished";  // A VM's reason.

struct ImportEnd {
  uint64_t parts = 0;       // How many came before.
  Bytes state;              // The export's state image.
  device::Origin original;  // Its name, id and generation, if the importer gives them.
  GivenDecisions decisions;
  bool drill = false;  // See lineage::is_drill.
};

// The export's inbox, console and swaps, as the copy has them.
Result<DeviceState> imported_state(const ImportEnd& end);
// The events that give the empty journal of a VM of these sizes that state.
Result<std::vector<DeviceEvent>> imported_events(const ImportEnd& end, ImageSizes sizes);
// Exports may go to a cluster of any release, so they still say what an older one must refuse to import.
// A holder of 0.4.0 would ignore this state, and so could run a job or a request again, or a held program.
bool needs_seventh_level(const DeviceState& state);
// Before each checkpoint. It marks a state that a host of 0.5.0 would misread.
void note_eighth_level(Journal& journal);
// A host of 0.6.0 would misread these, or has no place for them.
bool needs_ninth_level(const DeviceEvent& event);
bool needs_ninth_level(const DeviceState& state);
bool has_pages_of_ninth_level(std::string_view changes);

// Changes that make the state image of a VM that awaits its first part.
Bytes awaiting_import();

}  // namespace keel
