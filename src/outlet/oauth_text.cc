#include "outlet/oauth_text.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>

#include "client/json.h"
#include "outlet/bank_json.h"

namespace keel {
namespace {

constexpr size_t kLongestToken = 16 * KiB;
constexpr std::chrono::duration<double> kLongestLifetime = 24h * 365;

// RFC 6749, section 5.2.
constexpr auto kErrors =
    std::to_array<std::string_view>({"invalid_request", "invalid_client", "invalid_grant",
                                     "unauthorized_client", "unsupported_grant_type", "invalid_scope"});

std::string in_form(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string text_in(const Json& body, const char* name) {
  const auto found = body.find(name);
  return found != body.end() && found->is_string() ? found->get<std::string>() : "";
}

// Some servers give the number as a string.
Result<std::optional<Duration>> lifetime_in(const Json& body) {
  const auto found = body.find("expires_in");
  if (found == body.end() || found->is_null()) return std::nullopt;
  const std::string text = text_in(body, "expires_in");
  double seconds = -1;
  if (found->is_number()) {
    seconds = found->get<double>();
  } else if (std::from_chars(text.data(), text.data() + text.size(), seconds).ptr !=
             text.data() + text.size()) {
    seconds = -1;
  }
  if (seconds >= 0)
    return std::chrono::round<Duration>(std::min(std::chrono::duration<double>(seconds), kLongestLifetime));
  return fail(Errc::invalid, "its expires_in is not a number of seconds");
}

}  // namespace

CallRequest token_request(const OauthConfig& oauth, const std::optional<std::string>& secret) {
  CallRequest request{.method = "POST",
                      .target = oauth.target,
                      .fields = {{"Content-Type", "application/x-www-form-urlencoded"},
                                 {"Accept", "application/json"},
                                 {"Accept-Encoding", "identity"}},
                      .body = "grant_type=client_credentials"};
  if (!oauth.scope.empty()) request.body += "&scope=" + in_form(oauth.scope);
  if (secret) {
    // Every server must take this way (RFC 6749, section 2.3.1), which escapes both parts first.
    request.fields.push_back(
        {"Authorization", "Basic " + bank::to_base64(in_form(oauth.client_id) + ':' + in_form(*secret))});
  } else {
    request.body += "&client_id=" + in_form(oauth.client_id);
  }
  return request;
}

Result<Grant> read_grant(const Attempt& attempt) {
  if (attempt.delivery != Delivery::answered) return fail(Errc::unavailable, "{}", attempt.why);
  const std::string_view response = attempt.response.view();
  const Json body =
      parse_json(response.substr(std::min(response.find("\r\n\r\n"), response.size()))).value_or(Json());
  if (attempt.status / 100 != 2) {
    const auto* error = std::ranges::find(kErrors, text_in(body, "error"));
    return fail(Errc::forbidden, "it answered with the status {}{}", attempt.status,
                error == kErrors.end() ? "" : fmt::format(" and the error {}", *error));
  }
  std::string token = text_in(body, "access_token");
  if (token.empty()) return fail(Errc::invalid, "its answer is not JSON with an access_token");
  if (token.size() > kLongestToken || std::ranges::any_of(token, [](char c) { return c < ' ' || c > '~'; }))
    return fail(Errc::invalid, "its access_token does not fit into a header");
  const std::string type = text_in(body, "token_type");  // The second spelling is Apigee's.
  if (body.contains("token_type") && !boost::iequals(type, "Bearer") && !boost::iequals(type, "BearerToken"))
    return fail(Errc::invalid, "its token_type is not Bearer");
  return lifetime_in(body).map([&](std::optional<Duration> lifetime) { return Grant{token, lifetime}; });
}

}  // namespace keel
