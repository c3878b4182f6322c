#include "outlet/https_outlet.h"

#include <algorithm>

#include "outlet/token_marks.h"
#include "outlet/token_source.h"
#include "protocol/calls/call_text.h"

namespace keel {
namespace {

constexpr size_t kTokensHidden = 8;

using Done = std::function<void(Attempt)>;

Attempt refusal_of_a_token_request() {
  constexpr uint32_t kBadRequest = 400;
  return {Delivery::answered, "", kBadRequest,
          error_response(CallError::invalid, "only the host may ask for this outlet's tokens")};
}

}  // namespace

// The way to the service under one reading of its configuration.
class HttpsOutlet::Line {
 public:
  Line(const Executor& executor, const std::shared_ptr<const HttpsService>& service,
       const std::string& source, std::vector<std::string>& latest_tokens)
      : executor_(executor),
        service_(service),
        pool_(executor, service, source),
        latest_tokens_(latest_tokens) {
    if (service->token_server) tokens_.emplace(executor, *service, source);
  }

  const HttpsService* service() const { return service_.get(); }
  bool is_unused() const { return attempts_ == 0; }

  // The token server may be down, and then a token that is dropped cannot be replaced.
  void follow(const Line& earlier) {
    if (tokens_ && earlier.tokens_ && service_->gets_tokens_as(*earlier.service_))
      tokens_->take_token_of(*earlier.tokens_);
  }

  // `done` only posts.
  void send(CallRequest request, Permit permit, Done done) {
    if (service_->asks_for_token(request)) return done(refusal_of_a_token_request());
    ++attempts_;
    Done counted = [this, done = std::move(done)](Attempt attempt) {
      --attempts_;
      done(std::move(attempt));
    };
    const bool is_ping = request.method.empty();
    if (!tokens_ || is_ping) return pool_.send(std::move(request), std::move(permit), std::move(counted));
    const bool was_refused = request.token_use && request.token_use->was_refused;
    tokens_->get(sender_of(std::make_shared<Errand>(
        Errand{std::move(request), std::move(permit), std::move(counted), was_refused})));
  }

 private:
  struct Errand {
    CallRequest request;
    Permit permit;
    Done done;
    bool was_refused = false;
  };

  Callback<AccessToken> sender_of(const std::shared_ptr<Errand>& errand) {
    return [this, errand](const Result<AccessToken>& token) {
      token ? send_with(*token, errand) : end_without_token(errand->done, token.error().message);
    };
  }

  // The pool asks the permit last of all, so no wait for a token can outlast a lease or a key.
  void send_with(const AccessToken& token, const std::shared_ptr<Errand>& errand) {
    if (TokenUse* use = errand->request.token_use.get(); use != nullptr && use->committed != token.mark) {
      use->wanted = token.mark;
      use->was_refused = errand->was_refused;
      return errand->done({.delivery = Delivery::unsent});
    }
    note_use(token);
    CallRequest request = errand->request;
    set_field(request, "Authorization", "Bearer " + token.text);
    Permit permit = errand->permit;
    permit.expires = std::min(permit.expires, token.expires);
    pool_.send(std::move(request), std::move(permit), [this, token, errand](Attempt attempt) {
      run_soon(executor_,
               [this, token, errand, attempt = std::move(attempt)] { take(attempt, token, errand); });
    });
  }

  void take(Attempt attempt, const AccessToken& token, const std::shared_ptr<Errand>& errand) {
    if (attempt.status == kUnauthorized && attempt.delivery == Delivery::answered) {
      if (!std::exchange(errand->was_refused, true)) return tokens_->replace(token, sender_of(errand));
      return errand->done(
          {.delivery = Delivery::unsent,
           .why = "the service answered with the status 401 to the host's token, and to a new one",
           .retry_after = attempt.retry_after,
           .lacks_token = true});
    }
    std::string response(attempt.response.view());
    note_use(token);  // It may have made way since.
    hide_credentials(response, latest_tokens_);
    if (errand->request.token_use) hide_marked(response, errand->request.token_use->to_hide);
    attempt.response = Bytes(std::move(response));
    errand->done(std::move(attempt));
  }

  void note_use(const AccessToken& token) {
    if (std::ranges::count(latest_tokens_, token.text) > 0) return;
    if (latest_tokens_.size() == kTokensHidden) latest_tokens_.erase(latest_tokens_.begin());
    latest_tokens_.push_back(token.text);
  }

  // A call waits while this host cannot reach the service at all, and its VM may then move to one that can.
  void end_without_token(const Done& done, const std::string& why) {
    pool_.send({}, Permit::never(), [done, why](Attempt dialed) {
      done(dialed.why.empty() ? Attempt{.delivery = Delivery::unsent, .why = why, .lacks_token = true}
                              : std::move(dialed));
    });
  }

  const Executor executor_;
  const std::shared_ptr<const HttpsService> service_;
  HttpsPool pool_;
  std::optional<TokenSource> tokens_;
  std::vector<std::string>& latest_tokens_;
  size_t attempts_ = 0;  // That have not ended.
};

HttpsOutlet::HttpsOutlet(Executor home, Executor away, std::string source)
    : home_(std::move(home)), away_(std::move(away)), source_(std::move(source)) {}

HttpsOutlet::~HttpsOutlet() = default;

void HttpsOutlet::send(CallRequest request, Permit permit, std::function<void(Attempt)> done) {
  auto at_home = [this, done = std::move(done)](Attempt attempt) mutable {
    run_soon(home_,
             [done = std::move(done), attempt = std::move(attempt)]() mutable { done(std::move(attempt)); });
  };
  run_soon(away_, [this, service = service_, request = std::move(request), permit = std::move(permit),
                   at_home = std::move(at_home)]() mutable {
    if (lines_.empty() || lines_.back()->service() != service.get()) {
      auto line = std::make_unique<Line>(away_, service, source_, latest_tokens_);
      if (!lines_.empty()) line->follow(*lines_.back());
      lines_.push_back(std::move(line));
    }
    std::erase_if(lines_,
                  [&](const auto& line) { return line->service() != service.get() && line->is_unused(); });
    lines_.back()->send(std::move(request), std::move(permit), std::move(at_home));
  });
}

// An attempt whose permit has run out gets as far as a connection.
void HttpsOutlet::ping(Callback<> done) {
  send({}, Permit::never(), [done = std::move(done)](const Attempt& attempt) {
    done(attempt.why.empty() ? Result<>() : fail(Errc::unavailable, "{}", attempt.why));
  });
}

}  // namespace keel
