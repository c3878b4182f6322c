// Deleting a VM. Unless the request accepts the loss, only its holder may, once no output is pending.
#pragma once

#include "host/api/exchange.h"
#include "host/services.h"

namespace keel::host {

// `change` gives the deleted goal, unless the record fails one of the request's conditions.
void delete_vm(const Services& services, const Exchange& exchange,
               const std::function<Result<Goal>(const VmRecord&)>& change);

}  // namespace keel::host
