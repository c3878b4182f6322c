#include "gateway/client_authority.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "client/sha256.h"
#include "net/openssl.h"

namespace keel::gateway {
namespace {

constexpr size_t kMostRemembered = 4096;

using Certificate = Owned<X509, X509_free>;

void free_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

// Empty if any of them is damaged.
std::vector<Certificate> read_pem(std::string_view pem) {
  ERR_clear_error();
  const Bio in(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::vector<Certificate> all;
  while (X509* next = PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr)) all.emplace_back(next);
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) all.clear();
  ERR_clear_error();
  return all;
}

time_t first_expiry(const STACK_OF(X509) * chain) {
  time_t first = std::numeric_limits<time_t>::max();
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    tm end{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &end);
    first = std::min(first, timegm(&end));
  }
  return first;
}

std::string text_of(const X509_NAME* name) {
  return written_by([name](BIO* to) { return X509_NAME_print_ex(to, name, 0, XN_FLAG_RFC2253) >= 0; });
}

// Some authorities give all their certificates one subject, or none, and name the holder in an extension.
std::string holder_of(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::string holder = text_of(X509_get_issuer_name(certificate)) + '\n' + text_of(subject) + '\n';
  const int other_names = X509_get_ext_by_NID(certificate, NID_subject_alt_name, -1);
  if (other_names >= 0 && X509_NAME_get_index_by_NID(subject, NID_commonName, -1) < 0) {
    const ASN1_OCTET_STRING* names = X509_EXTENSION_get_data(X509_get_ext(certificate, other_names));
    holder.append(reinterpret_cast<const char*>(ASN1_STRING_get0_data(names)), ASN1_STRING_length(names));
  }
  return holder;
}

}  // namespace

Result<std::string> certificates_in(std::string_view pem) {
  std::string text;
  for (const Certificate& each : read_pem(pem))
    text += written_by([&](BIO* to) { return PEM_write_bio_X509(to, each.get()); });
  if (text.empty()) return fail(Errc::invalid, "the clients' authorities must be certificates in PEM");
  return text;
}

ClientAuthority::ClientAuthority(std::string_view pem) : store_(X509_STORE_new(), X509_STORE_free) {
  for (const Certificate& each : read_pem(pem)) X509_STORE_add_cert(store_.get(), each.get());
  // An operator may trust an intermediate authority without its root.
  X509_STORE_set_flags(store_.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_set_purpose(store_.get(), X509_PURPOSE_SSL_CLIENT);
}

Result<ClientCertificate> ClientAuthority::check(const std::vector<std::string>& chain, time_t now) {
  if (chain.empty()) return fail(Errc::forbidden, "this hostname needs a client's certificate");
  if (const auto known = verified_.find(chain[0]); known != verified_.end() && now < known->second.good_until)
    return known->second;
  return verify(chain, now).map([&](const ClientCertificate& certificate) {
    if (verified_.size() >= kMostRemembered) verified_.clear();
    return verified_[chain[0]] = certificate;
  });
}

Result<ClientCertificate> ClientAuthority::verify(const std::vector<std::string>& chain, time_t now) const {
  const Owned<STACK_OF(X509), free_chain> shown(sk_X509_new_null());
  for (const std::string& der : chain) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(der.data());
    X509* certificate = d2i_X509(nullptr, &bytes, static_cast<long>(der.size()));
    if (certificate == nullptr)
      return fail(Errc::forbidden, "a certificate is malformed: {}", openssl_error());
    sk_X509_push(shown.get(), certificate);
  }
  X509* own = sk_X509_value(shown.get(), 0);
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), store_.get(), own, shown.get());
  X509_STORE_CTX_set_time(check.get(), 0, now);
  if (X509_verify_cert(check.get()) != 1) {
    ERR_clear_error();
    return fail(Errc::forbidden, "the client's certificate is refused: {}",
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  return ClientCertificate{text_of(X509_get_subject_name(own)), sha256(chain[0]), holder_of(own),
                           first_expiry(X509_STORE_CTX_get0_chain(check.get()))};
}

}  // namespace keel::gateway
