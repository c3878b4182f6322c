// Tells a retry from another request with the same key, without keeping either.
#pragma once

#include "protocol/ports/call_outlet.h"

namespace keel {

// What is compared beside `digest_of`. That of a call made by a host of 0.5.0 is empty.
struct CallPrint {
  static constexpr int kLeftOutBits = 22;

  uint32_t target = 0;  // With the method. Always odd. A table keeps `origin` in its place, if there is one.
  uint32_t all_fields = 0;       // The sum of those that counted under the outlet's terms of the time,
  uint32_t left_out = 0;         // and kLeftOutBits of the sum of those that the terms named.
  std::vector<uint64_t> fields;  // Each of both kinds, unless the key has moved to a table.
  uint32_t origin =
      0;  // The `origin_of` the request that redirects have led here. Always even, and 0 for none.
  uint64_t follow_up = 0;  // If it was redirected itself, the digest of the request that would follow.
};

// It leaves out the fields that a library sets anew for each try. Prints of 0.7.0 and before also left out
// cookies that only looked like a balancer's, some of which are logins. A mark says that this one does not,
// but a host of those releases would take each retry of a marked call for another request.
CallPrint print_of(const CallRequest& request, const CallTerms& terms, bool is_marked = true);

inline uint32_t origin_of(uint64_t digest) { return static_cast<uint32_t>(digest) & ~1U; }

// How the request differs from the first one with its key, such as "another body". Empty for a retry.
// The terms may have changed since the first.
std::string difference(const CallPrint& first, bool has_same_digest, const CallRequest& request,
                       const CallTerms& terms);

// Whether a retry surely speaks for the first one's account. A service that has a set of keys for each
// account would take any other for a new payment.
bool has_same_account(const CallPrint& first, const CallRequest& retry, CallTerms terms);
// Whether it is equal even in the headers that the outlet lets vary.
bool has_same_credentials(const CallPrint& first, const CallRequest& retry, CallTerms terms);
// Whether a retry has other values than `stored` in the outlet's `renewed_headers`.
bool renews(const CallRequest& stored, const CallRequest& retry, const CallTerms& terms);
// Whether a 401 can be about credentials that the request itself carries. This goes by the headers' names, so
// it may decide only when to say that an outcome is unknown.
bool has_own_credentials(const CallRequest& request, const CallTerms& terms);

}  // namespace keel
