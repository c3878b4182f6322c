#include "gateway/strictest_terms.h"

namespace keel::gateway {
namespace {

// Both are as `certificates_in` writes them.
std::string certificates_in_both(std::string_view one, std::string_view other) {
  constexpr std::string_view kEnd = "-----END CERTIFICATE-----\n";
  std::string both;
  for (size_t end = 0; (end = one.find(kEnd)) != std::string_view::npos;
       one.remove_prefix(end + kEnd.size())) {
    const std::string_view certificate = one.substr(0, end + kEnd.size());
    if (other.find(certificate) != std::string_view::npos) both += certificate;
  }
  return both;
}

}  // namespace

Result<Terms> strictest_of(const Terms& one, const Terms& other) {
  Terms both{.key_lifetime_s = std::max(one.key_lifetime_s, other.key_lifetime_s)};
  std::ranges::set_intersection(one.no_effect_statuses, other.no_effect_statuses,
                                std::inserter(both.no_effect_statuses, both.no_effect_statuses.end()));
  std::ranges::set_union(one.credential_headers, other.credential_headers,
                         std::inserter(both.credential_headers, both.credential_headers.end()));
  // `!NAME` says that a header is no credential.
  std::erase_if(both.credential_headers, [&](const std::string& name) {
    return name.starts_with('!') &&
           !(one.credential_headers.contains(name) && other.credential_headers.contains(name));
  });
  if (one.client_ca.empty() || other.client_ca.empty()) {
    both.client_ca = one.client_ca + other.client_ca;
  } else if (both.client_ca = certificates_in_both(one.client_ca, other.client_ca); both.client_ca.empty()) {
    return fail(Errc::conflict, "the two releases have no authority in common");
  }
  return change_terms({}, to_json(both));  // For its limits.
}

}  // namespace keel::gateway
