#include "protocol/calls/call_kind.h"

#include <algorithm>
#include <array>

#include "protocol/calls/call_text.h"

namespace keel {
namespace {

constexpr std::string_view kClientCredentials = "client_credentials";

// From RFCs 6749, 7522, 7523, 8628 and 8693.
constexpr auto kGrants = std::to_array<std::string_view>(
    {kClientCredentials, "authorization_code", "password", "refresh_token",
     "urn:ietf:params:oauth:grant-type:saml2-bearer", "urn:ietf:params:oauth:grant-type:jwt-bearer",
     "urn:ietf:params:oauth:grant-type:device_code", "urn:ietf:params:oauth:grant-type:token-exchange"});

// From those, and RFCs 7521, 7636, 8707 and 9396.
constexpr auto kFields = std::to_array<std::string_view>(
    {"actor_token",      "actor_token_type",      "assertion",  "audience",      "authorization_details",
     "client_assertion", "client_assertion_type", "client_id",  "client_secret", "code",
     "code_verifier",    "device_code",           "grant_type", "password",      "redirect_uri",
     "refresh_token",    "requested_token_type",  "resource",   "scope",         "state",
     "subject_token",    "subject_token_type",    "username"});

}  // namespace

std::string_view grant_in(const CallRequest& request) {
  if (request.method != "POST") return {};
  // A body that was read from a file has its last line's end.
  std::string_view rest = request.body;
  rest = rest.substr(0, rest.find_last_not_of("\r\n") + 1);
  std::string_view grant;
  while (!rest.empty()) {
    std::string_view value = take_until(rest, '&');
    if (value.empty()) continue;
    const std::string_view name = take_until(value, '=');
    if (std::ranges::count(kFields, name) == 0 || !is_field_value(value)) return {};
    if (name != "grant_type") continue;
    const auto* known = std::ranges::find(kGrants, percent_decoded(value));
    if (known == kGrants.end() || !grant.empty()) return {};
    grant = *known;
  }
  return grant;
}

CallKind kind_of(const CallRequest& request, bool has_key, const std::vector<std::string>& declared) {
  if (request.only_reads()) return CallKind::repeatable;
  if (!declared.empty() &&
      std::ranges::count(declared,
                         request.method + ' ' + request.target.substr(0, request.target.find('?'))) > 0)
    return CallKind::repeatable;
  const std::string_view grant = has_key ? "" : grant_in(request);
  if (grant.empty()) return CallKind::payment;
  return grant == kClientCredentials ? CallKind::repeatable : CallKind::single_use;
}

}  // namespace keel
