// An HTTP outlet's service, with its files read: all that is added to a call on its way out, and taken from
// its response on the way back.
#pragma once

#include "config/http_outlet_config.h"
#include "net/tls.h"

namespace keel {

// It never changes, so any thread may use it.
struct HttpsService {
  // No error shows a credential.
  static Result<HttpsService> load(const HttpOutletConfig& config);

  std::string head_of(const CallRequest& request) const;
  // Makes the Location of a redirect mean to the program what it meant to the service.
  void lead_back(std::string& response, const std::string& target) const;
  void hide_credentials(std::string& response) const;  // It keeps its length.

  HttpOutletConfig config;
  Tls tls;
  std::vector<CallField> fields;
  std::vector<std::string> credentials;
  std::string outlet;  // Its name.
};

}  // namespace keel
