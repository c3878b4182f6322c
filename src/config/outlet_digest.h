// Digests of outlets' settings, by which hosts are compared. Anyone who may see the status gets them, so they
// leave out credentials. They also leave out files' paths, which may rightly differ.
#pragma once

#include "config/host_config.h"
#include "protocol/ports/outlet_digests.h"

namespace keel {

uint64_t digest_of(const OutletConfig& outlet);
OutletDigest digest_of(const std::string& name, const HttpOutletConfig& outlet);
uint64_t digest_of(const VmOutletConfig& outlet);
OutletDigests outlet_digests(const HostConfig& config);

}  // namespace keel
