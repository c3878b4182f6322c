// Ownership and errors for OpenSSL's C interface.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace keel {

template <auto Free>
struct FreeWith {
  void operator()(auto* object) const { Free(object); }
};

template <class T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<Free>>;

// Empties this thread's error queue, and describes its first entry, which is the root cause.
inline std::string openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "the connection was closed";
}

}  // namespace keel
