// A request's idempotency key, and what a repeat of it must have the same.
#pragma once

#include "gateway/messages.h"

namespace keel::gateway {

// Only its VM can show that no request with its key has run.
Ran earlier_tries_of(const HttpRequest& request);

// Nothing if the request has no Idempotency-Key, or only reads.
Result<std::optional<Idempotency>> idempotency_of(const HttpRequest& request, const Exposure& exposure,
                                                  const std::optional<ClientCertificate>& certificate);

bool is_safe_to_repeat(const HttpRequest& request);  // It only reads, or has a key.

}  // namespace keel::gateway
