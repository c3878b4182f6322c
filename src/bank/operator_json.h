// The bodies of keel-bank's operator requests, in the manner of outlet/bank_json.h.
#pragma once

#include "bank/client.h"
#include "outlet/bank_json.h"

namespace keel::bank {

inline constexpr double kMaxStallSeconds = 86'400;

int64_t read_time(const Object& in, const char* field);
Object write_entry(const AuditEntry& entry);
Object write_page(const AuditPage& page);
AuditPage read_page(const Object& in);
Object write_behaviour(const Behaviour& behaviour);
Behaviour read_behaviour(const Object& in);
Object write_stall(Duration length);
Duration read_stall(const Object& in);

}  // namespace keel::bank
