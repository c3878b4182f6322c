#include "net/fast_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <optional>
#include <random>

#include "net/openssl.h"

namespace keel {
namespace {

using Text = std::vector<uint8_t>;
constexpr int kTag = 16;

// One direction of a connection, which it drives as TLS 1.3 does.
class Records {
 public:
  Records(OSSL_LIB_CTX* library, const Text& key, bool encrypts)
      : cipher_(EVP_CIPHER_fetch(library, "AES-128-GCM", kPreferFastGcm)), encrypts_(encrypts ? 1 : 0) {
    EXPECT_TRUE(EVP_CipherInit_ex(context(), cipher_.get(), nullptr, key.data(), nullptr, encrypts_));
  }

  EVP_CIPHER_CTX* context() const { return context_.get(); }
  std::string provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }

  // A sealed text ends in its tag.
  std::optional<Text> pass(const uint8_t* nonce, const Text& header, Text text) const {
    if (encrypts_ != 0) text.resize(text.size() + kTag);
    const int size = static_cast<int>(text.size()) - kTag;
    int written = 0;
    const bool passed =
        EVP_CipherInit_ex(context(), nullptr, nullptr, nullptr, nonce, encrypts_) > 0 &&
        (encrypts_ != 0 || EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_SET_TAG, kTag, &text[size]) > 0) &&
        EVP_CipherUpdate(context(), nullptr, &written, header.data(), static_cast<int>(header.size())) > 0 &&
        EVP_CipherUpdate(context(), text.data(), &written, text.data(), size) > 0 && written == size &&
        EVP_CipherFinal_ex(context(), &text[size], &written) > 0 &&
        (encrypts_ == 0 || EVP_CIPHER_CTX_ctrl(context(), EVP_CTRL_AEAD_GET_TAG, kTag, &text[size]) > 0);
    ERR_clear_error();
    if (encrypts_ == 0) text.resize(size);
    return passed ? std::optional(text) : std::nullopt;
  }

 private:
  Owned<EVP_CIPHER, EVP_CIPHER_free> cipher_;
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  int encrypts_;
};

class FastGcm : public testing::Test {
 protected:
  Text draw(size_t size) {
    Text text(size);
    for (uint8_t& byte : text) byte = random();
    return text;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc*): the same texts in each run.
  const Text key = draw(16);
  const Text header = draw(5);
  const Records sealer{fast_gcm_library(), key, true};
  const Records opener{fast_gcm_library(), key, false};
};

TEST_F(FastGcm, AgreesWithOpenSslsOwnAtEverySize) {
  const Records usual(nullptr, key, true);
  ASSERT_EQ(sealer.provider(), "keel");
  ASSERT_EQ(usual.provider(), "default");
  for (size_t size = 0; size <= SSL3_RT_MAX_PLAIN_LENGTH + 256; size += size < 2100 ? 1 : 97) {
    const Text nonce = draw(12);
    const Text plain = draw(size);
    const std::optional<Text> sealed = usual.pass(nonce.data(), header, plain);
    ASSERT_EQ(sealer.pass(nonce.data(), header, plain), sealed) << size;
    ASSERT_EQ(opener.pass(nonce.data(), header, sealed.value_or(Text(kTag))), plain) << size;
  }
}

TEST_F(FastGcm, RefusesAnyChangedBit) {
  Text nonce = draw(12);
  Text head = header;
  Text sealed = sealer.pass(nonce.data(), head, draw(100)).value_or(Text(kTag));
  for (Text* part : {&nonce, &head, &sealed}) {
    for (size_t bit = 0; bit < 8 * part->size(); ++bit) {
      (*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(opener.pass(nonce.data(), head, sealed));
      (*part)[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(opener.pass(nonce.data(), head, sealed));
}

TEST_F(FastGcm, NeedsANewNonceForEachMessageAndAWholeTag) {
  EXPECT_FALSE(sealer.pass(nullptr, header, draw(10)));
  EXPECT_TRUE(sealer.pass(draw(12).data(), header, draw(10)));
  EXPECT_FALSE(sealer.pass(nullptr, header, draw(10)));
  EXPECT_LE(EVP_CIPHER_CTX_ctrl(opener.context(), EVP_CTRL_AEAD_SET_TAG, 8, draw(8).data()), 0);
}

TEST_F(FastGcm, RefusesTheRecordsOfTls12) {
  Text head = draw(EVP_AEAD_TLS1_AAD_LEN);
  EXPECT_LE(EVP_CIPHER_CTX_ctrl(sealer.context(), EVP_CTRL_AEAD_TLS1_AAD, EVP_AEAD_TLS1_AAD_LEN, head.data()),
            0);
}

}  // namespace
}  // namespace keel
