// An HTTP outlet's service, with its files read: all that is added to a call on its way out, and taken from
// its response on the way back.
#pragma once

#include "config/http_outlet_config.h"
#include "net/socket.h"
#include "net/tls.h"

namespace keel {

// It never changes, so any thread may use it.
struct HttpsService {
  // No error shows a credential.
  static Result<HttpsService> load(const HttpOutletConfig& config);

  std::string path_of(const CallRequest& request) const;
  std::vector<CallField> fields_of(const CallRequest& request) const;  // All but Host.
  std::string head_of(const CallRequest& request) const;               // In HTTP/1.1.
  static Attempt cut_off(uint32_t status);   // One that has met its Permit::cut_off.
  void prepare(const Socket& socket) const;  // Of a new connection.
  // Whether a new connection may find an address of the service that works better.
  bool should_leave(const Socket& socket, uint32_t status) const;
  std::string why_overdue(uint32_t status) const;  // Which is 0 if none has come.
  void fit_for_program(Attempt& attempt, const std::string& target) const;
  // Makes the Location of a response mean to the program what it meant to the service.
  void lead_back(std::string& response, const std::string& target) const;
  bool has_credentials() const { return !credentials.empty() || config.oauth; }
  void bar(const OauthConfig& oauth);  // No program may get a token from that server through this outlet.
  bool asks_for_token(const CallRequest& request) const;
  // For two that have `oauth`: whether they ask the same server for the same, with the same proof.
  bool gets_tokens_as(const HttpsService& other) const;

  HttpOutletConfig config;
  Tls tls;
  std::vector<CallField> fields;
  std::vector<std::string> credentials;
  std::string outlet;                                // Its name.
  std::shared_ptr<const HttpsService> token_server;  // This and the next two are for `oauth`.
  CallRequest token_request;
  std::string shown_certificate;  // A server may bind its tokens to it.
  std::vector<std::string> barred_paths;
};

void hide_credentials(std::string& response,
                      const std::vector<std::string>& credentials);  // It keeps its length.

}  // namespace keel
