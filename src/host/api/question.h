// Questions about a VM's files. The guest may have written anything on its disk, so only a kernel in a
// sandbox reads it, as of one committed checkpoint.
#pragma once

#include "files/parcel.h"
#include "host/api/exchange.h"
#include "host/api/root_program.h"
#include "host/services.h"

namespace keel::host {

// The first question to a disk of an earlier Keel's reads all its root.
inline constexpr Duration kQuestionPatience = 120s;

// These are for the core thread of the VM's holder.
Result<> check_has_root(const Services& services, VmId vm);
RootHistory root_history(const Services& services, VmId vm);
// `done` gets the kernel's replies. `about` must last as long as the exchange.
void ask_about_files(const Services& services, const Exchange& exchange, const VmRecord& record,
                     files::Ask ask, Bytes about, size_t most_bytes, Callback<std::vector<Bytes>> done);

}  // namespace keel::host
