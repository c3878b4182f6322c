#include "backup/keys.h"

#include <sodium.h>

#include <optional>

namespace keel::backup {
namespace {

constexpr std::string_view kPublicPrefix = "keel-backup-public-";
constexpr std::string_view kSecretPrefix = "keel-backup-secret-";
constexpr size_t kWrappedSize = crypto_box_SEALBYTES + sizeof(KeyBytes);
constexpr size_t kNonceSize = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t kTagSize = crypto_aead_xchacha20poly1305_ietf_ABYTES;
static_assert(VmKey::kRoomBefore == kWrappedSize + kNonceSize && VmKey::kRoomAfter == kTagSize);

void start_sodium() {
  static const int started = sodium_init();
  KEEL_ASSERT(started >= 0);
}

unsigned char* raw(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string checksum(const KeyBytes& key) {
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), key.data(), key.size());
  return fmt::format("{:02x}", fmt::join(hash.begin(), hash.begin() + 4, ""));
}

std::string write_key(std::string_view prefix, const KeyBytes& key) {
  return fmt::format("{}{:02x}-{}", prefix, fmt::join(key, ""), checksum(key));
}

std::optional<KeyBytes> read_key(std::string_view prefix, std::string_view text) {
  if (!text.starts_with(prefix)) return std::nullopt;
  KeyBytes key{};
  const std::string_view hex = text.substr(prefix.size(), 2 * key.size());
  sodium_hex2bin(key.data(), key.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr);
  return write_key(prefix, key) == text ? std::optional(key) : std::nullopt;
}

}  // namespace

Result<PublicKey> PublicKey::parse(std::string_view text) {
  if (text.starts_with(kSecretPrefix))
    return fail(Errc::invalid, "is the secret half of a key, which no host should have");
  const std::optional<KeyBytes> bytes = read_key(kPublicPrefix, text);
  if (!bytes) return fail(Errc::invalid, "is not a public key as `keel backup keygen` prints it");
  PublicKey key;
  key.bytes_ = *bytes;
  // A few points are no key, and nothing can be wrapped to them.
  start_sodium();
  KeyBytes shared{};
  if (crypto_scalarmult(shared.data(), KeyBytes{1}.data(), bytes->data()) != 0)
    return fail(Errc::invalid, "is not a usable key");
  return key;
}

std::string PublicKey::text() const { return write_key(kPublicPrefix, bytes_); }

std::string PublicKey::id() const { return checksum(bytes_); }

SecretKey SecretKey::generate() {
  start_sodium();
  SecretKey key;
  KeyBytes other_half{};
  crypto_box_keypair(other_half.data(), key.bytes_.data());
  return key;
}

Result<SecretKey> SecretKey::parse(std::string_view text) {
  if (text.starts_with(kPublicPrefix))
    return fail(Errc::invalid, "has the public half of a key, which can read nothing");
  const std::optional<KeyBytes> bytes = read_key(kSecretPrefix, text);
  if (!bytes) return fail(Errc::invalid, "is not a key as `keel backup keygen` writes it");
  start_sodium();
  SecretKey key;
  key.bytes_ = *bytes;
  return key;
}

std::string SecretKey::text() const { return write_key(kSecretPrefix, bytes_); }

PublicKey SecretKey::public_key() const {
  PublicKey key;
  crypto_scalarmult_base(key.bytes_.data(), bytes_.data());
  return key;
}

Result<std::string> SecretKey::decrypt(std::string_view sealed, std::string_view context) const {
  if (sealed.size() < kWrappedSize + kNonceSize + kTagSize) return fail(Errc::corrupt, "it is cut short");
  KeyBytes key{};
  if (crypto_box_seal_open(key.data(), raw(sealed), kWrappedSize, public_key().bytes_.data(),
                           bytes_.data()) != 0)
    return fail(Errc::corrupt, "its key cannot be unwrapped");
  const std::string_view cipher = sealed.substr(kWrappedSize + kNonceSize);
  std::string plain(cipher.size() - kTagSize, '\0');
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(raw(plain), nullptr, nullptr, raw(cipher), cipher.size(),
                                                 raw(context), context.size(), raw(sealed) + kWrappedSize,
                                                 key.data()) != 0)
    return fail(Errc::corrupt, "it fails its authentication");
  return plain;
}

VmKey::VmKey(const PublicKey& wrap_to) : wrapped_(kWrappedSize, '\0') {
  start_sodium();
  crypto_aead_xchacha20poly1305_ietf_keygen(bytes_.data());
  KEEL_ASSERT(crypto_box_seal(raw(wrapped_), bytes_.data(), bytes_.size(), wrap_to.bytes_.data()) == 0);
}

void VmKey::encrypt(std::span<char> bytes, std::string_view context) const {
  auto* const nonce = reinterpret_cast<unsigned char*>(std::ranges::copy(wrapped_, bytes.data()).out);
  unsigned char* const text = nonce + kNonceSize;
  randombytes_buf(nonce, kNonceSize);
  crypto_aead_xchacha20poly1305_ietf_encrypt(text, nullptr, text, bytes.size() - kRoomBefore - kRoomAfter,
                                             raw(context), context.size(), nullptr, nonce, bytes_.data());
}

}  // namespace keel::backup
