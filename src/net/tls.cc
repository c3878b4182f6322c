#include "net/tls.h"

#include <openssl/ssl.h>

#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <optional>

#include "net/fast_gcm.h"
#include "net/openssl.h"

namespace keel {
namespace {

constexpr size_t kHandshakeThreads = 3;
constexpr long kResumableSessions = 1024;  // Each can hold a certificate of a few KiB.

using Context = std::shared_ptr<SSL_CTX>;

struct Loaded {
  Context context;
  Expiry expiry;
};

Result<Expiry> check_signed(SSL_CTX* context, const TlsFiles& files) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain);
  if (X509_verify_cert(check.get()) == 1) return first_to_expire(X509_STORE_CTX_get0_chain(check.get()));
  ERR_clear_error();
  return fail(Errc::invalid, "{} is not valid under {}: {}", files.certificate.string(), files.ca.string(),
              X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

// The service checks the certificate itself, against an authority that may be unknown here.
Expiry expiry_alone(SSL_CTX* context) {
  STACK_OF(X509)* chain = sk_X509_new_null();
  sk_X509_push(chain, SSL_CTX_get0_certificate(context));
  Expiry expiry = first_to_expire(chain);
  sk_X509_free(chain);
  return expiry;
}

// A stream that has been marked by `allow_http2` takes it from anyone. Any other is a relay for gRPC, whose
// clients offer nothing else. Clients of HTTP/1.1 need no answer.
int agree_to_http2(SSL* session, const unsigned char** chosen, unsigned char* size,
                   const unsigned char* offered, unsigned offered_size, void*) {
  constexpr std::string_view kHttp2 = "\2h2";
  std::string_view rest(reinterpret_cast<const char*>(offered), offered_size);
  if (SSL_get_app_data(session) == nullptr && rest != kHttp2) return SSL_TLSEXT_ERR_NOACK;
  // OpenSSL has checked the lengths.
  while (!rest.empty() && !rest.starts_with(kHttp2)) rest.remove_prefix(1 + static_cast<uint8_t>(rest[0]));
  if (rest.empty()) return SSL_TLSEXT_ERR_NOACK;
  *chosen = reinterpret_cast<const unsigned char*>(rest.data()) + 1;
  *size = 2;
  return SSL_TLSEXT_ERR_OK;
}

// To parse these takes 35 ms and 1 MiB, and a host may have hundreds of outlets. So all share one reading,
// for as long as the file is unchanged.
int trust_system(SSL_CTX* context) {
  static std::mutex mutex;
  static Owned<X509_STORE, X509_STORE_free> store;
  static std::filesystem::file_time_type written_at;
  const std::lock_guard lock(mutex);
  const char* named = secure_getenv(X509_get_default_cert_file_env());
  std::error_code missing;
  const auto now =
      std::filesystem::last_write_time(named != nullptr ? named : X509_get_default_cert_file(), missing);
  if (std::exchange(written_at, now) != now || missing || !store) {
    store.reset(X509_STORE_new());
    if (X509_STORE_set_default_paths(store.get()) != 1) store.reset();
  }
  if (store) SSL_CTX_set1_cert_store(context, store.get());
  return store ? 1 : 0;
}

Result<Loaded> load_context(const TlsFiles& files, bool for_outside) {
  // Others may need TLS 1.2.
  Context owner(for_outside ? SSL_CTX_new(TLS_method())
                            : SSL_CTX_new_ex(fast_gcm_library(), kPreferFastGcm, TLS_method()),
                SSL_CTX_free);
  SSL_CTX* context = owner.get();
  const auto unusable = [](std::string_view what, const std::filesystem::path& file) {
    return fail(Errc::invalid, "cannot use {} as the {}: {}", file.string(), what, openssl_error());
  };
  // A key with a passphrase is an error, not a prompt.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  const bool trusts_system = for_outside && files.ca.empty();
  const bool is_anonymous = for_outside && files.certificate.empty();
  if (!(trusts_system ? trust_system(context) : SSL_CTX_load_verify_file(context, files.ca.c_str())))
    return unusable("authority", files.ca);
  if (!is_anonymous && !SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str())) {
    return unusable("certificate", files.certificate);
  }
  if (!is_anonymous && (!SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) ||
                        !SSL_CTX_check_private_key(context))) {
    return unusable("certificate's key", files.key);
  }
  const Result<Expiry> expiry = is_anonymous  ? Expiry{}
                                : for_outside ? expiry_alone(context)
                                              : check_signed(context, files);
  if (!expiry) return pass_on(expiry);

  // A service's authority is often an intermediate one, and its root need not be trusted with it.
  if (for_outside) X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // With the library's own choice of curve, a handshake took three times as long.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
  // Idle connections hold no buffers, and the authority that the peer already has is not sent to it.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  // A ticket only names a session that the server keeps. If it held the session, OpenSSL would parse the
  // client's certificate to read each ticket and again to write the next, which triples the server's work.
  SSL_CTX_set_session_cache_mode(context, for_outside ? SSL_SESS_CACHE_OFF : SSL_SESS_CACHE_SERVER);
  if (!for_outside) SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_sess_set_cache_size(context, kResumableSessions);
  SSL_CTX_set_session_id_context(context, reinterpret_cast<const unsigned char*>("keel"), 4);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_alpn_select_cb(context, agree_to_http2, nullptr);
  return Loaded{owner, *expiry};
}

using AsksForCertificate = std::function<bool(std::string_view)>;

// RFC 6066, section 3: the list's length, and then the one name's type, length and text. OpenSSL checks that
// later.
std::string_view server_name_in_hello(SSL* session) {
  constexpr size_t kBeforeName = 5;
  const unsigned char* list = nullptr;
  size_t size = 0;
  if (SSL_client_hello_get0_ext(session, TLSEXT_TYPE_server_name, &list, &size) != 1 || size < kBeforeName)
    return {};
  return std::string_view(reinterpret_cast<const char*>(list), size).substr(kBeforeName);
}

// This runs before the library looks at the client's ticket.
int choose_whether_to_ask(SSL* session, int*, void* asks) {
  if ((*static_cast<AsksForCertificate*>(asks))(server_name_in_hello(session))) {
    SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
    // A resumed session is not asked, and has at most the client's certificate without the rest of its chain.
    SSL_set_options(session, SSL_OP_NO_TICKET);
    SSL_set_num_tickets(session, 0);
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

void open_to_anyone(SSL_CTX* context, AsksForCertificate& asks) {
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  // Only a request's Host says which authority counts, so the chain is judged then.
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_client_hello_cb(context, choose_whether_to_ask, &asks);
}

}  // namespace

struct Tls::State {
  TlsFiles files;
  bool for_outside = false;
  AsksForCertificate asks;  // Set only if it is for anyone.
  PeerExpiries peers;
  Revocations revocations;
  std::mutex mutex;
  Loaded loaded;
  std::optional<boost::asio::thread_pool> threads;

  Context current() {
    const std::lock_guard lock(mutex);
    return loaded.context;
  }
};

Result<Tls> Tls::load(const TlsFiles& files, bool for_outside) {
  Tls tls(std::make_shared<State>());
  tls.state_->files = files;
  tls.state_->for_outside = for_outside;
  return tls.reload().map([&] { return tls; });
}

Result<Tls> Tls::for_service(const TlsFiles& files) {
  Result<Loaded> loaded = load_context(files, true);
  if (!loaded) return pass_on(loaded);
  SSL_CTX_set_min_proto_version(loaded->context.get(), TLS1_2_VERSION);
  // Some ask for the certificate only once they have read a request. In TLS 1.2 they renegotiate, which
  // OpenSSL allows only in its secure form.
  SSL_CTX_set_post_handshake_auth(loaded->context.get(), 1);
  Tls tls(std::make_shared<State>());
  tls.state_->loaded = std::move(*loaded);
  return tls;
}

Result<> Tls::reload() const {
  Result<Loaded> loaded = load_context(state_->files, state_->for_outside);
  if (!loaded) return pass_on(loaded);
  if (state_->asks) open_to_anyone(loaded->context.get(), state_->asks);
  const std::lock_guard lock(state_->mutex);
  const auto holder_of = [](const Context& context) {
    return read_identity(SSL_CTX_get0_certificate(context.get()));
  };
  // Other hosts know a host by the name in its certificate.
  if (state_->loaded.context && !state_->for_outside) {
    const Result<Identity> before = holder_of(state_->loaded.context);
    const Result<Identity> after = holder_of(loaded->context);
    if (before && before->role == Role::host && !(after && *after == *before))
      return fail(Errc::invalid, "{} is not for the host {}", state_->files.certificate.string(),
                  before->name);
  }
  state_->loaded = std::move(*loaded);
  return {};
}

Result<Identity> Tls::identity() const {
  return read_identity(SSL_CTX_get0_certificate(state_->current().get()));
}

Expiry Tls::expiry() const {
  const std::lock_guard lock(state_->mutex);
  return state_->loaded.expiry;
}

PeerExpiries& Tls::peers() const { return state_->peers; }

Revocations& Tls::revocations() const { return state_->revocations; }

Executor Tls::handshake_threads() const {
  const std::lock_guard lock(state_->mutex);
  if (!state_->threads) state_->threads.emplace(kHandshakeThreads);
  return state_->threads->get_executor();
}

Result<Tls> Tls::for_anyone(const TlsFiles& files, std::function<bool(std::string_view)> asks) {
  Tls tls(std::make_shared<State>());
  tls.state_->files = {files.certificate, files.certificate, files.key};
  tls.state_->for_outside = true;
  tls.state_->asks = std::move(asks);
  return tls.reload().map([&] { return tls; });
}

bool Tls::is_for_anyone() const { return state_->asks != nullptr; }

Tls::Session Tls::new_session() const {
  Session session(SSL_new(state_->current().get()), [](SSL* ended) {
    SSL_set_shutdown(ended, SSL_SENT_SHUTDOWN);  // Or it could not be resumed.
    SSL_free(ended);
  });
  KEEL_ASSERT(session);
  return session;
}

}  // namespace keel
