#include "net/identity.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "net/certificate_sharing.h"
#include "net/openssl.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames{"host", "operator", "client", "bank", "etcd", "viewer"};

std::string_view text_of(const ASN1_STRING* string) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(string)),
          static_cast<size_t>(ASN1_STRING_length(string))};
}

// Empty unless the subject has this field exactly once.
std::string_view subject_field(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field, index) >= 0) return {};
  return text_of(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
}

std::vector<std::string> uris_of(const X509* certificate, std::string_view prefix) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> values;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
    if (name->type != GEN_URI) continue;
    const std::string_view uri = text_of(name->d.uniformResourceIdentifier);
    if (uri.starts_with(prefix)) values.emplace_back(uri.substr(prefix.size()));
  }
  return values;
}

// A certificate that does not say is older than those that do, so every revocation of its holder covers it.
int64_t issue_time(const X509* certificate) {
  int64_t time = 0;
  for (const std::string& text : uris_of(certificate, kIssuedUriPrefix))
    std::from_chars(text.data(), text.data() + text.size(), time);
  return time;
}

std::string serial_of(const X509* certificate) {
  return fmt::format("{:02X}",
                     fmt::join(std::as_bytes(std::span(text_of(X509_get0_serialNumber(certificate)))), ""));
}

}  // namespace

std::string_view to_string(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> parse_role(std::string_view text) {
  const auto* found = std::ranges::find(kRoleNames, text);
  if (found == kRoleNames.end()) {
    return fail(Errc::invalid, "{:?} is not a role: choose from {}", text, fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(found - kRoleNames.begin());
}

bool Identity::may_reach(std::string_view vm) const {
  if (role != Role::client) return role == Role::host || role == Role::operator_;
  return std::ranges::any_of(vms, [&](const std::string& mine) { return mine == vm || mine == kEveryVm; });
}

std::string Identity::holder() const { return fmt::format("{}:{}", to_string(role), name); }

Result<Identity> parse_holder(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || !limits::valid_name(text.substr(colon + 1))) {
    return fail(Errc::invalid, "name a certificate's holder by its role and name, such as client:branch-7");
  }
  return parse_role(text.substr(0, colon)).map([&](Role role) {
    return Identity{std::string(text.substr(colon + 1)), role};
  });
}

Result<Identity> read_identity(const X509* certificate) {
  if (!certificate) return fail(Errc::forbidden, "there is no certificate");
  const Owned<const X509, note_certificate_read> reading(certificate);
  const std::string_view name = subject_field(certificate, NID_commonName);
  if (!limits::valid_name(name)) {
    return fail(Errc::forbidden, "the certificate's name (CN) must be {}", limits::kNameRule);
  }
  const auto role = parse_role(subject_field(certificate, NID_organizationalUnitName));
  if (!role) return fail(Errc::forbidden, "in the certificate's OU, {}", role.error().message);
  return Identity{std::string(name), *role, uris_of(certificate, kVmUriPrefix), serial_of(certificate),
                  issue_time(certificate)};
}

}  // namespace keel
