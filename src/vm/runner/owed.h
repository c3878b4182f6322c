// Reports what a service is owed, from the table that its kernel keeps, and hands that kernel what earlier
// programs were owed.
#pragma once

#include "vm/runner/guest.h"

namespace keel::vm {

// These two may be called at any of the guest's instructions.
OwingFrame read_owing(Guest& guest);
void send_owed_list(Guest& guest);

// KernelCall::next_inherited, but for the copy to the guest.
int64_t next_inherited(uint64_t after, OwedRecord& out);

}  // namespace keel::vm
