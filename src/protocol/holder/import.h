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
// A holder of 0.4.0 would ignore it, and so could run a job or a request again, or a held program.
bool needs_seventh_level(const DeviceEvent& event);
bool needs_seventh_level(const DeviceState& state);
// A host of 0.5.0 would misread it, or has no place for some of its pages.
bool needs_eighth_level(const DeviceEvent& event);
bool needs_eighth_level(const DeviceState& state);
// A host of 0.6.0, likewise.
bool needs_ninth_level(const DeviceEvent& event);
bool needs_ninth_level(const DeviceState& state);
// The level from which every replica has a place for these pages. 0 if that is so at any.
uint32_t level_for_pages(std::string_view changes);
// Before each checkpoint at the eighth level.
void note_eighth_level(Journal& journal);

// Changes that make the state image of a VM that awaits its first part.
Bytes awaiting_import();

}  // namespace keel
