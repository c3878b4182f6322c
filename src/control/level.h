// The cluster's level: the version whose formats every host can read. It is kept in the seal.
#pragma once

#include "protocol/ports/lease_store.h"
#include "protocol/wire/version.h"

namespace keel {

// Raises it to the version of the newest host, and gives that. Errc::conflict if another host, unless it was
// declared lost, is older. It is safe to repeat, and to interrupt.
void raise_level(LeaseStore& store, const Callback<Version>& done);

}  // namespace keel
