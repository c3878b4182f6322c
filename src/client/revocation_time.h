#pragma once

#include "base/time.h"

namespace keel {

// A host takes requests for only this long after it asked for the cluster's revocations and was answered. So
// once `keel cert revoke` has waited as long, a host that is cut off from the store and from
// all other hosts serves no revoked certificate.
inline constexpr Duration kRevocationsTrusted = 3s;

}  // namespace keel
