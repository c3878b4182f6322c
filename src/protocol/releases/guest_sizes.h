// A guest's memory is laid out for the size that it was loaded with. A VM can grow meanwhile, so the state
// image says which sizes its guest has, and they change in the same checkpoint as its program.
#pragma once

#include "protocol/state/state.h"

namespace keel {

device::Extension pin(ImageSizes sizes);
// Nothing if an older release loaded the guest, and the VM has never grown.
std::optional<ImageSizes> pinned_sizes(const DeviceState& state);

}  // namespace keel
