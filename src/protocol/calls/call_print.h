// Tells a retry from another request with the same key, without keeping either.
#pragma once

#include "protocol/ports/call_outlet.h"

namespace keel {

// What is compared beside `digest_of`. That of a call made by a host of 0.5.0 is empty.
struct CallPrint {
  uint32_t target = 0;  // With the method. Never 0.
  uint32_t all_fields = 0;
  std::vector<uint32_t> fields;  // Each of those, unless the key has moved to a table.
};

// It leaves out the fields that a library sets anew for each try, and those that the outlet names.
CallPrint print_of(const CallRequest& request, const CallTerms& terms);

// How the request differs from the first one with its key, such as "another body". Empty for a retry.
std::string difference(const CallPrint& first, bool has_same_digest, const CallRequest& request,
                       const CallTerms& terms);

}  // namespace keel
