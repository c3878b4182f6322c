// The bodies of keel-bank's operator requests, in the manner of outlet/bank_json.h.
#pragma once

#include "bank/client.h"
#include "outlet/bank_json.h"

namespace keel::bank {

inline constexpr double kMaxStallSeconds = 86'400;

Json write_entry(const AuditEntry& entry);
Json write_page(const AuditPage& page);
AuditPage read_page(const Json& in);
Json write_behaviour(const Behaviour& behaviour);
Behaviour read_behaviour(const Json& in);
Json write_stall(Duration length);
Duration read_stall(const Json& in);

}  // namespace keel::bank
