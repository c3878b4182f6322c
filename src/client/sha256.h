#pragma once

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <string>

#include "base/result.h"
#include "net/openssl.h"

namespace keel {

using Sha256 = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

// Of the parts, one after another. OpenSSL 3 would have these calls go through EVP, which allocates a context
// each time and so takes longer than to hash a request's short texts.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
inline Sha256 sha256_bytes(std::initializer_list<std::string_view> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const std::string_view part : parts) SHA256_Update(&context, part.data(), part.size());
  Sha256 digest{};
  SHA256_Final(digest.data(), &context);
  return digest;
}
#pragma GCC diagnostic pop

// In hexadecimal.
inline std::string sha256(std::string_view bytes) {
  std::string text(2 * sizeof(Sha256), '0');
  boost::algorithm::hex_lower(sha256_bytes({bytes}), text.begin());
  return text;
}

}  // namespace keel
