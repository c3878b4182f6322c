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

// OpenSSL's own SHA256() looks the algorithm up each time, which takes longer than to hash a request.
inline Sha256 sha256_bytes(std::string_view bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const Owned<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  Sha256 digest{};
  KEEL_ASSERT(EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
              EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
              EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

// In hexadecimal.
inline std::string sha256(std::string_view bytes) {
  std::string text(2 * sizeof(Sha256), '0');
  boost::algorithm::hex_lower(sha256_bytes(bytes), text.begin());
  return text;
}

}  // namespace keel
