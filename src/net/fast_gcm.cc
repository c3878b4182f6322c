// An OpenSSL provider, as in provider-cipher(7), that passes each call on to the IPsec library.
#include "net/fast_gcm.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <utility>

#include "os/ciphers.h"

namespace keel {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

IMB_MGR* manager() {
  static IMB_MGR* const only = new_cipher_manager().release();  // Other threads may outlast `main`.
  return only;
}

struct Gcm {
  // A message needs a nonce of its own, so only `begin` leaves `ended`.
  enum class Stage : uint8_t { no_nonce, has_nonce, begun, ended };

  alignas(64) gcm_key_data key;
  gcm_context_data message;
  std::array<uint8_t, kNonceBytes> nonce;
  std::array<uint8_t, kTagBytes> tag;
  Stage stage;
  bool encrypts;
  bool has_key;
  bool has_tag;  // To check, or to give.
};

Gcm& gcm_of(void* context) { return *static_cast<Gcm*>(context); }

void* create(void* /*provider*/) { return new Gcm{}; }

void destroy(void* context) {
  OPENSSL_cleanse(context, sizeof(Gcm));
  delete &gcm_of(context);
}

// OpenSSL's own look-up by name costs as much as a short record's cipher.
template <class Parameter, class Use>
int each_parameter(Parameter* list, const Use& use) {
  for (; list != nullptr && list->key != nullptr; ++list) {
    if (!use(std::string_view(list->key), list)) return 0;
  }
  return 1;
}

bool give_size(std::string_view name, OSSL_PARAM* out) {
  if (name == OSSL_CIPHER_PARAM_IVLEN) return OSSL_PARAM_set_size_t(out, kNonceBytes) != 0;
  if (name == OSSL_CIPHER_PARAM_KEYLEN) return OSSL_PARAM_set_size_t(out, kKeyBytes) != 0;
  if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN) return OSSL_PARAM_set_size_t(out, kTagBytes) != 0;
  return true;
}

int describe(OSSL_PARAM* list) {
  return each_parameter(list, [](std::string_view name, OSSL_PARAM* out) {
    if (name == OSSL_CIPHER_PARAM_MODE) return OSSL_PARAM_set_uint(out, EVP_CIPH_GCM_MODE) != 0;
    if (name == OSSL_CIPHER_PARAM_BLOCK_SIZE) return OSSL_PARAM_set_size_t(out, 1) != 0;
    if (name == OSSL_CIPHER_PARAM_AEAD || name == OSSL_CIPHER_PARAM_CUSTOM_IV)
      return OSSL_PARAM_set_int(out, 1) != 0;
    return give_size(name, out);
  });
}

int get_parameters(void* context, OSSL_PARAM* list) {
  return each_parameter(list, [&gcm = gcm_of(context)](std::string_view name, OSSL_PARAM* out) {
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG) return give_size(name, out);
    return gcm.encrypts && gcm.has_tag && OSSL_PARAM_set_octet_string(out, gcm.tag.data(), kTagBytes) != 0;
  });
}

int set_parameters(void* context, const OSSL_PARAM* list) {
  return each_parameter(list, [&gcm = gcm_of(context)](std::string_view name, const OSSL_PARAM* in) {
    size_t size = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN)
      return OSSL_PARAM_get_size_t(in, &size) != 0 && size == kNonceBytes;
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG || gcm.encrypts) return false;
    void* tag = gcm.tag.data();
    gcm.has_tag = OSSL_PARAM_get_octet_string(in, &tag, kTagBytes, &size) != 0 && size == kTagBytes;
    return gcm.has_tag;
  });
}

template <bool kEncrypts>
int begin(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
          const OSSL_PARAM* list) {
  Gcm& gcm = gcm_of(context);
  if ((key != nullptr && key_size != kKeyBytes) || (nonce != nullptr && nonce_size != kNonceBytes)) return 0;
  if (key != nullptr) IMB_AES128_GCM_PRE(manager(), key, &gcm.key);
  if (nonce != nullptr) std::memcpy(gcm.nonce.data(), nonce, kNonceBytes);
  gcm.stage = nonce != nullptr ? Gcm::Stage::has_nonce : Gcm::Stage::no_nonce;
  gcm.encrypts = kEncrypts;
  gcm.has_key |= key != nullptr;
  gcm.has_tag = false;
  return set_parameters(context, list);
}

bool begin_message(Gcm& gcm, const uint8_t* header, size_t size) {
  if (!gcm.has_key || gcm.stage != Gcm::Stage::has_nonce) return false;
  IMB_AES128_GCM_INIT(manager(), &gcm.key, &gcm.message, gcm.nonce.data(), header, size);
  gcm.stage = Gcm::Stage::begun;
  return true;
}

// Without `out`, the bytes are the header that is only authenticated. It comes first, and in one piece.
int update(void* context, uint8_t* out, size_t* written, size_t room, const uint8_t* in, size_t size) {
  Gcm& gcm = gcm_of(context);
  *written = size;
  if (out == nullptr) return begin_message(gcm, in, size) ? 1 : 0;
  if (gcm.stage != Gcm::Stage::begun || room < size) return 0;
  gcm.encrypts ? IMB_AES128_GCM_ENC_UPDATE(manager(), &gcm.key, &gcm.message, out, in, size)
               : IMB_AES128_GCM_DEC_UPDATE(manager(), &gcm.key, &gcm.message, out, in, size);
  return 1;
}

int finish(void* context, uint8_t* /*out*/, size_t* written, size_t /*room*/) {
  Gcm& gcm = gcm_of(context);
  *written = 0;
  if (std::exchange(gcm.stage, Gcm::Stage::ended) != Gcm::Stage::begun) return 0;
  if (gcm.encrypts) {
    IMB_AES128_GCM_ENC_FINALIZE(manager(), &gcm.key, &gcm.message, gcm.tag.data(), kTagBytes);
    gcm.has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> right{};
  IMB_AES128_GCM_DEC_FINALIZE(manager(), &gcm.key, &gcm.message, right.data(), kTagBytes);
  return gcm.has_tag && CRYPTO_memcmp(right.data(), gcm.tag.data(), kTagBytes) == 0 ? 1 : 0;
}

template <class Declared>
OSSL_DISPATCH entry(int id, Declared* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* algorithms(void* /*provider*/, int operation, int* no_cache) {
  static const std::array functions{
      entry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create),
      entry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy),
      entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
      entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
      entry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update),
      entry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish),
      entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, describe),
      entry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
      entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
      OSSL_DISPATCH{}};
  static const std::array ciphers{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=keel", functions.data()}, OSSL_ALGORITHM{}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered,
                   void** provider) {
  static const std::array functions{
      entry<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms),
      OSSL_DISPATCH{}};
  *offered = functions.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

OSSL_LIB_CTX* fast_gcm_library() {
  static OSSL_LIB_CTX* const only = [] {
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
    KEEL_ASSERT(library && OSSL_PROVIDER_add_builtin(library, "keel", start_provider) &&
                OSSL_PROVIDER_load(library, "default") && OSSL_PROVIDER_load(library, "keel"));
    return library;
  }();
  return only;
}

}  // namespace keel
