#include "protocol/wire/credential_names.h"

#include <algorithm>
#include <set>

namespace keel::credential_names {
namespace {

using Words = std::initializer_list<std::string_view>;

bool has_any(const std::string& name, Words wanted) {
  const std::string words = '-' + name + '-';
  return std::ranges::any_of(wanted,
                             [&](std::string_view word) { return words.find(word) != std::string::npos; });
}

bool starts_with_any(const std::string& name, Words starts) {
  return std::ranges::any_of(starts, [&](std::string_view start) { return name.starts_with(start); });
}

bool names_caller(const std::string& header) {
  return has_any(header,
                 {"key-", "-user", "account", "tenant", "merchant", "customer", "consumer", "-org-", "organi",
                  "client-id-", "clientid-", "-app-id-", "application-id-", "email", "-client-cert", "-dn-"});
}

bool may_change_between_tries(const std::string& header) {
  return has_any(header, {"idempoten", "signature", "-sign-", "-hmac-", "nonce", "-time", "-date-",
                          "-request-id-", "trace", "correlation", "retry", "attempt", "-user-agent-", "csrf",
                          "xsrf", "captcha", "-sec-", "-ssl-session-", "-tls-session-"});
}

}  // namespace

std::string plain(std::string header) {
  for (char& c : header) c = c == '_' ? '-' : c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return header;
}

bool is_proof(const std::string& header) {
  return is_secret(header) ||
         has_any(header, {"auth", "cookie", "token", "secret", "password", "credential", "-jwt-", "session"});
}

bool is_credential(const std::string& header) {
  return (is_proof(header) || names_caller(header)) && !may_change_between_tries(header);
}

bool is_secret(const std::string& header) {
  return header == "authorization" || has_any(header, {"api-key-", "apikey-", "subscription-key-"});
}

bool is_set_by_proxy(const std::string& header) {
  return has_any(header,
                 {"assertion", "proxy", "forwarded", "gateway", "internal", "oidc", "-auth-request-"});
}

// Whole names are listed wherever they can be, since the same products name users in cookies such as
// AWSELBAuthSessionCookie.
bool is_surely_a_balancers(const std::string& cookie) {
  static const std::set<std::string_view> kNames{"awsalb",
                                                 "awsalbcors",
                                                 "awsalbtg",
                                                 "awsalbtgcors",
                                                 "awselb",
                                                 "awselbcors",
                                                 "gclb",
                                                 "gcilb",
                                                 "arraffinity",
                                                 "arraffinitysamesite",
                                                 "applicationgatewayaffinity",
                                                 "applicationgatewayaffinitycors",
                                                 "aslbsa",
                                                 "aslbsacors",
                                                 "__cflb",
                                                 "__cf_bm",
                                                 "_cfuvid",
                                                 "serverid",
                                                 "ingresscookie"};
  return kNames.contains(cookie) || starts_with_any(cookie, {"awsalbapp-", "bigipserver"});
}

bool seems_a_balancers(const std::string& cookie) {
  return cookie.find("auth") == std::string::npos &&
         starts_with_any(
             cookie, {"awsalb", "awselb", "gclb", "gcilb", "arraffinity", "applicationgatewayaffinity",
                      "bigipserver", "__cf", "_cfuvid", "serverid", "ingresscookie", "incap_ses", "nsc_"});
}

}  // namespace keel::credential_names
