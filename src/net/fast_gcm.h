#pragma once

#include <openssl/types.h>

namespace keel {

// An OpenSSL library context with all the usual algorithms. Under kPreferFastGcm its AES-128-GCM is that of
// Intel's IPsec library, which is the same cipher at several times the speed of OpenSSL 3.0's. That one
// serves TLS 1.3 alone, and refuses the calls that earlier versions make.
OSSL_LIB_CTX* fast_gcm_library();

inline constexpr const char* kPreferFastGcm = "?provider=keel";

}  // namespace keel
