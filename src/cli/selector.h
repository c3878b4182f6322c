// Selectors, applied to the cluster's list of VMs.
#pragma once

#include "client/client.h"
#include "config/selector.h"

namespace keel::cli {

// Keeps those of a listing's `vms` that match. Labels are in the lease store, so it must have answered.
Result<Json> filter(const Selector& selector, Json listing);
// The listing of `GET /v1/vms`, with only the VMs that match.
Result<Json> select_vms(ApiClient& api, const std::string& selector, bool brief = true);
// Such as "app=teller,tier=gold".
std::string labels_text(const Json& labels);

}  // namespace keel::cli
