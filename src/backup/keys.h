// The keys of backups. Hosts have only the public half of the operator's key, so they can write objects and
// cannot read them. All of it is libsodium's.
#pragma once

#include <array>
#include <span>

#include "base/result.h"

namespace keel::backup {

using KeyBytes = std::array<unsigned char, 32>;

class PublicKey {
 public:
  static Result<PublicKey> parse(std::string_view text);
  std::string text() const;  // It ends with `id`, so that a mistyped key is refused.
  std::string id() const;    // Eight hexadecimal digits.

 private:
  friend class SecretKey;
  friend class VmKey;
  KeyBytes bytes_{};
};

class SecretKey {
 public:
  static SecretKey generate();
  static Result<SecretKey> parse(std::string_view text);
  std::string text() const;
  PublicKey public_key() const;

  // Undoes VmKey::encrypt. Errc::corrupt unless both `sealed` and `context` are as they were.
  Result<std::string> decrypt(std::string_view sealed, std::string_view context) const;

 private:
  KeyBytes bytes_{};
};

// A random key for one VM's objects. It is kept nowhere but in those, wrapped to the operator's key.
class VmKey {
 public:
  explicit VmKey(const PublicKey& wrap_to);

  // In place: `bytes` has the plaintext, with this much room before and after it. It then has the wrapped
  // key, a random nonce, the ciphertext and its tag. `context` is authenticated, and not included.
  static constexpr size_t kRoomBefore = 104;
  static constexpr size_t kRoomAfter = 16;
  void encrypt(std::span<char> bytes, std::string_view context) const;

 private:
  KeyBytes bytes_{};
  std::string wrapped_;
};

}  // namespace keel::backup
