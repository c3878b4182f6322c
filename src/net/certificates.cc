#include "net/certificates.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "net/openssl.h"
#include "os/descriptor.h"
#include "protocol/limits.h"

namespace keel {
namespace {

using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

// Hosts' clocks differ, and a certificate must work as soon as it is made.
constexpr std::chrono::seconds kBackdating = std::chrono::hours(24);

struct Signer {
  Certificate certificate;
  Key key;
};

Bio reader_of(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Result<Signer> parse(const Credentials& pem) {
  Signer signer{Certificate(PEM_read_bio_X509(reader_of(pem.certificate).get(), nullptr, nullptr, nullptr)),
                Key(PEM_read_bio_PrivateKey(reader_of(pem.key).get(), nullptr, nullptr, nullptr))};
  if (!signer.certificate || !signer.key ||
      !X509_check_private_key(signer.certificate.get(), signer.key.get())) {
    return fail(Errc::invalid, "not a PEM certificate with its key: {}", openssl_error());
  }
  return signer;
}

bool add_field(X509_NAME* subject, int field, std::string_view value) {
  return X509_NAME_add_entry_by_NID(subject, field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0);
}

// With no `issuer`, the certificate signs itself.
Result<Credentials> make(const std::string& name, std::string_view unit, const Extensions& extensions,
                         std::chrono::days validity, const Signer* issuer) {
  if (!limits::valid_name(name)) return fail(Errc::invalid, "{:?} must be {}", name, limits::kNameRule);
  const Key key(EVP_EC_gen("P-256"));
  const Certificate made(X509_new());
  const Owned<BIGNUM, BN_free> serial(BN_new());
  X509* signer = issuer ? issuer->certificate.get() : made.get();
  bool ok = key && X509_set_version(made.get(), X509_VERSION_3) && X509_set_pubkey(made.get(), key.get()) &&
            BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
            BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(made.get())) &&
            X509_gmtime_adj(X509_getm_notBefore(made.get()), -kBackdating.count()) &&
            X509_gmtime_adj(X509_getm_notAfter(made.get()), std::chrono::seconds(validity).count()) &&
            add_field(X509_get_subject_name(made.get()), NID_organizationalUnitName, unit) &&
            add_field(X509_get_subject_name(made.get()), NID_commonName, name) &&
            X509_set_issuer_name(made.get(), X509_get_subject_name(signer));
  // It would stop working with its authority anyway, and its own date would mislead whoever reads it.
  if (ok && ASN1_TIME_compare(X509_get0_notAfter(signer), X509_get0_notAfter(made.get())) < 0)
    ok = X509_set1_notAfter(made.get(), X509_get0_notAfter(signer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer, made.get(), nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    ok = ok && extension && X509_add_ext(made.get(), extension.get(), -1);
  }
  if (!ok || !X509_sign(made.get(), issuer ? issuer->key.get() : key.get(), EVP_sha256())) {
    return fail(Errc::invalid, "cannot make a certificate for {}: {}", name, openssl_error());
  }
  return Credentials{written_by([&](BIO* out) { return PEM_write_bio_X509(out, made.get()); }),
                     written_by([&](BIO* out) {
                       return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
                     })};
}

// Each part is checked, so that none can smuggle a further name into OpenSSL's comma-separated list.
Result<std::string> alternative_names(const Identity& identity, const std::vector<std::string>& addresses) {
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  std::vector<std::string> names{fmt::format("URI:{}{}", kIssuedUriPrefix, now.count())};
  for (const std::string& address : addresses) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip(a2i_IPADDRESS(address.c_str()));
    const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == ':'; };
    if (address.empty() || !std::ranges::all_of(address, plain) ||
        (!ip && (address.find(':') != std::string::npos || strcasestr(address.c_str(), ".keel.invalid")))) {
      return fail(Errc::invalid, "{:?} is neither an IP address nor a host name", address);
    }
    names.push_back((ip ? "IP:" : "DNS:") + address);
  }
  for (const std::string& vm : identity.vms) {
    if (vm != kEveryVm && !limits::valid_name(vm)) {
      return fail(Errc::invalid, "{:?} must be {}", vm, limits::kNameRule);
    }
    names.push_back(fmt::format("URI:{}{}", kVmUriPrefix, vm));
  }
  if (identity.role == Role::host || identity.role == Role::etcd ||
      (identity.role == Role::operator_ && identity.name == kFirstOperator)) {
    names.push_back(fmt::format("DNS:{}", kEtcdUserName));
  }
  if (identity.role == Role::etcd) names.push_back(fmt::format("DNS:{}", kEtcdPeerName));
  return fmt::format("{}", fmt::join(names, ","));
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const std::ifstream file(path);
  if (!file) return fail(Errc::io, "cannot read {}: {}", path.string(), std::strerror(errno));
  return (std::ostringstream() << file.rdbuf()).str();
}

Result<> replace_file(const std::filesystem::path& path, const std::string& text, mode_t mode) {
  std::string temporary = path.string() + ".XXXXXX";
  const std::filesystem::path folder = std::filesystem::absolute(path).parent_path();
  const Descriptor file(::mkostemp(temporary.data(), O_CLOEXEC));
  const bool ok = file && ::write(*file, text.data(), text.size()) == std::ssize(text) &&
                  ::fchmod(*file, mode) == 0 && ::fsync(*file) == 0 &&
                  ::rename(temporary.c_str(), path.c_str()) == 0 && sync_path(folder);
  if (ok) return {};
  const int error = errno;
  if (file) ::unlink(temporary.c_str());
  return fail(Errc::io, "cannot write {}: {}", path.string(), std::strerror(error));
}

}  // namespace

Result<Credentials> Credentials::load(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file) {
  auto certificate = read_file(certificate_file);
  if (!certificate) return pass_on(certificate);
  return read_file(key_file).map([&](const std::string& key) { return Credentials{*certificate, key}; });
}

Result<> Credentials::save(const std::filesystem::path& certificate_file,
                           const std::filesystem::path& key_file) const {
  return replace_file(key_file, key, 0600).and_then([&] {
    return replace_file(certificate_file, certificate, 0644);
  });
}

Result<Identity> read_identity(const std::filesystem::path& certificate_file) {
  return read_file(certificate_file).and_then([&](const std::string& pem) -> Result<Identity> {
    const Certificate certificate(PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr));
    if (certificate) return read_identity(certificate.get());
    return fail(Errc::invalid, "{} is not a PEM certificate: {}", certificate_file.string(), openssl_error());
  });
}

Result<std::vector<std::string>> read_fingerprints(const std::filesystem::path& file) {
  return read_file(file).and_then([&](const std::string& pem) -> Result<std::vector<std::string>> {
    std::vector<std::string> all;
    const Bio reader = reader_of(pem);
    while (const Certificate next{PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr)}) {
      std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
      KEEL_ASSERT(X509_digest(next.get(), EVP_sha256(), digest.data(), nullptr) == 1);
      all.push_back(fmt::format("{:02x}", fmt::join(digest, "")));
    }
    const std::string why = openssl_error();  // The end of the file leaves one too.
    if (all.empty()) return fail(Errc::invalid, "{} has no PEM certificate: {}", file.string(), why);
    return all;
  });
}

Result<Credentials> make_authority(const std::string& name, std::chrono::days validity) {
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign,cRLSign"},
                              {NID_subject_key_identifier, "hash"}};
  return make(name, "authority", extensions, validity, nullptr);
}

Result<Credentials> issue_certificate(const Credentials& authority, const Identity& identity,
                                      const std::vector<std::string>& addresses, std::chrono::days validity) {
  const auto issuer = parse(authority);
  if (!issuer) return pass_on(issuer);
  if (X509_cmp_current_time(X509_get0_notAfter(issuer->certificate.get())) < 0)
    return fail(Errc::invalid, "the authority has expired: replace it, as the runbook says");
  const auto names = alternative_names(identity, addresses);
  if (!names) return pass_on(names);
  const bool serves =
      identity.role != Role::client && identity.role != Role::operator_ && identity.role != Role::viewer;
  // The key identifiers tell apart two authorities of one name, as in a rotation.
  const Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                              {NID_key_usage, "critical,digitalSignature"},
                              {NID_ext_key_usage, serves ? "serverAuth,clientAuth" : "clientAuth"},
                              {NID_subject_key_identifier, "hash"},
                              {NID_authority_key_identifier, "keyid:always"},
                              {NID_subject_alt_name, *names}};
  return make(identity.name, to_string(identity.role), extensions, validity, &*issuer);
}

}  // namespace keel
