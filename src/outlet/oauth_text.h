// The client credentials grant of RFC 6749, section 4.4: what a host asks a token server, and what it makes
// of the answer.
#pragma once

#include "config/http_outlet_config.h"

namespace keel {

// Without a secret, the certificate is the client's proof (RFC 8705, section 2).
CallRequest token_request(const OauthConfig& oauth, const std::optional<std::string>& secret);

struct Grant {
  std::string token;
  std::optional<Duration> lifetime;  // A server need not say.
};

// An error quotes none of the server's own words, since those could have a secret.
Result<Grant> read_grant(const Attempt& attempt);

}  // namespace keel
