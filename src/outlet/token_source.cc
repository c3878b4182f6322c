#include "outlet/token_source.h"

#include "outlet/oauth_text.h"

namespace keel {
namespace {

constexpr Duration kLongestMargin = 30s;
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr size_t kTokensHidden = 8;

}  // namespace

TokenSource::TokenSource(const Executor& executor, const HttpsService& service, std::string source)
    : executor_(executor),
      request_(service.token_request),
      server_(service.token_server->config.authority),
      pool_(executor, service.token_server, std::move(source)) {}

void TokenSource::get(Callback<AccessToken> done) {
  const Time now = steady_now();
  if (token_ && now >= token_->expires) token_.reset();
  if ((!token_ || now >= token_->renew_at) && !is_fetching_ && now >= failure_ends_) fetch();
  if (token_) return done(*token_);
  is_fetching_ ? waiting_.push_back(std::move(done)) : done(tl::unexpected(failure_));
}

// Many calls may be refused with one token, and the later of them must not drop its successor.
void TokenSource::drop(const AccessToken& refused) {
  if (token_ && token_->text == refused.text) token_.reset();
}

void TokenSource::fetch() {
  is_fetching_ = true;
  const auto taken =
      life_.guard([this, asked_at = steady_now()](const Attempt& attempt) { take(attempt, asked_at); });
  pool_.send(request_, Permit::always(), [executor = executor_, taken](Attempt attempt) {
    run_soon(executor, std::bind_front(taken, std::move(attempt)));
  });
}

void TokenSource::take(const Attempt& attempt, Time asked_at) {
  is_fetching_ = false;
  const Time now = steady_now();
  const Result<AccessToken> token =
      read_grant(attempt).and_then([&](const Grant& grant) -> Result<AccessToken> {
        if (!grant.lifetime) return AccessToken{grant.token};
        const Time expires = asked_at + *grant.lifetime - std::min(*grant.lifetime / 10, kLongestMargin);
        if (now >= expires) return fail(Errc::unavailable, "its token may have expired before it came");
        return AccessToken{grant.token, asked_at + *grant.lifetime / 2, expires};
      });
  if (token) {
    token_ = *token;
    if (latest_.size() == kTokensHidden) latest_.erase(latest_.begin());
    latest_.push_back(token->text);
  } else {
    failure_ = {token.error().code, fmt::format("{} gave no token: {}", server_, token.error().message)};
    if (attempt.delivery != Delivery::unsent)
      failure_ends_ = now + std::clamp(attempt.retry_after, kShortestPause, kLongestPause);
  }
  for (const Callback<AccessToken>& done : std::exchange(waiting_, {}))
    token ? done(token) : done(tl::unexpected(failure_));
}

}  // namespace keel
