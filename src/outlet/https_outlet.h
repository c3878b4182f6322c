// Makes calls to an HTTPS service, with the host's OAuth token if the outlet has one.
#pragma once

#include "net/executor.h"
#include "outlet/https_service.h"

namespace keel {

// It is used and answers on `home`, and does its work on `away`, which must have stopped before it is
// destroyed.
class HttpsOutlet final : public CallOutlet {
 public:
  HttpsOutlet(Executor home, Executor away, std::string source);
  ~HttpsOutlet() override;

  // For the calls from now on. They use none of the earlier connections, and the earlier token only if they
  // would ask for one in the same way.
  void lead_to(std::shared_ptr<const HttpsService> service) { service_ = std::move(service); }

  const CallTerms& terms() const override { return service_->config.terms; }
  void send(CallRequest request, Permit permit, std::function<void(Attempt)> done) override;
  void ping(Callback<> done) override;

 private:
  class Line;

  const Executor home_;
  const Executor away_;
  const std::string source_;
  std::shared_ptr<const HttpsService> service_;
  std::vector<std::unique_ptr<Line>> lines_;  // On `away`. All but the last only finish their calls.
  std::vector<std::string> latest_tokens_;    // Likewise. A response that a service has stored may quote any.
};

}  // namespace keel
