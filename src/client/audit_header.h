#pragma once

namespace keel {

// An operator's request to a guest that has this header is written in the audit trail. `keel vm send` gives
// it.
inline constexpr const char* kAuditHeader = "keel-audit";

}  // namespace keel
