#pragma once

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <string>

namespace keel {

// In hexadecimal.
inline std::string sha256(std::string_view bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace keel
