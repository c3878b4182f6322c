#include "host/signed_beat.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "protocol/wire/wire_schema.h"

namespace keel::host {
namespace {

constexpr size_t kSignatureBytes = SHA256_DIGEST_LENGTH;

std::string hmac(std::string_view key, std::string_view text) {
  std::string digest(kSignatureBytes, '\0');
  KEEL_ASSERT(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                   reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                   reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace

std::string beat_key(std::string_view secret, const HostId& receiver) { return hmac(secret, receiver.value); }

std::string sign_beat(const HostId& from, const Beat& beat, std::string_view key) {
  const std::string text = from.value + '\0' + protobuf::encode(beat);
  return text + hmac(key, text);
}

HostId sender_of(std::string_view datagram) { return {std::string(datagram.substr(0, datagram.find('\0')))}; }

std::optional<Beat> verify_beat(std::string_view datagram, std::string_view key) {
  if (datagram.size() < kSignatureBytes || key.empty()) return std::nullopt;
  const std::string_view text = datagram.substr(0, datagram.size() - kSignatureBytes);
  if (CRYPTO_memcmp(hmac(key, text).data(), &datagram[text.size()], kSignatureBytes) != 0)
    return std::nullopt;
  const auto beat = protobuf::decode<Beat>(Bytes(std::string(text.substr(text.find('\0') + 1))));
  return beat ? std::optional(*beat) : std::nullopt;
}

}  // namespace keel::host
