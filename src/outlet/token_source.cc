#include "outlet/token_source.h"

#include "outlet/oauth_text.h"

namespace keel {
namespace {

constexpr Duration kFirstPatience = 2s;
constexpr Duration kLongestMargin = 30s;
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;

}  // namespace

TokenSource::TokenSource(const Executor& executor, const HttpsService& service, std::string source)
    : executor_(executor),
      request_(service.token_request),
      server_(service.token_server->config.authority),
      pool_(executor, service.token_server, std::move(source)),
      next_request_(executor) {}

// Many calls may be refused with one token, and the later of them must not drop its successor.
void TokenSource::replace(const AccessToken& refused, Callback<AccessToken> done) {
  if (token_ && token_->text == refused.text) was_refused_ = true;
  await({std::move(done), true});
}

void TokenSource::take_token_of(const TokenSource& earlier) {
  token_ = earlier.token_;
  was_refused_ = earlier.was_refused_;
}

void TokenSource::await(Waiter waiter) {
  const Time now = steady_now();
  const bool has_one = token_ && now < token_->expires && !was_refused_;
  if ((!has_one || now >= token_->renew_at) && requests_out_ == 0 && now >= failure_ends_)
    fetch(kFirstPatience);
  !has_one&& requests_out_ > 0 ? waiting_.push_back(std::move(waiter)) : answer(waiter, now);
}

void TokenSource::answer(const Waiter& waiter, Time now) const {
  const bool will_do = token_ && now < token_->expires && !(was_refused_ && waiter.needs_new);
  will_do ? waiter.done(*token_) : waiter.done(tl::unexpected(failure_));
}

// One request that hangs must not hold up all the calls, so others join it, and the first token counts.
void TokenSource::fetch(Duration patience) {
  ++requests_out_;
  next_request_.after(patience, [this, patience] { fetch(2 * patience); });
  const auto taken =
      life_.guard([this, asked_at = steady_now()](const Attempt& attempt) { take(attempt, asked_at); });
  pool_.send(request_, Permit::always(), [executor = executor_, taken](Attempt attempt) {
    run_soon(executor, std::bind_front(taken, std::move(attempt)));
  });
}

void TokenSource::take(const Attempt& attempt, Time asked_at) {
  next_request_.cancel();
  const Time now = steady_now();
  const Result<AccessToken> token =
      read_grant(attempt).and_then([&](const Grant& grant) -> Result<AccessToken> {
        if (!grant.lifetime) return AccessToken{grant.token};
        const Time expires = asked_at + *grant.lifetime - std::min(*grant.lifetime / 10, kLongestMargin);
        if (now >= expires) return fail(Errc::unavailable, "its token may have expired before it came");
        return AccessToken{grant.token, asked_at + *grant.lifetime / 2, expires};
      });
  // A slow server may have refused this one only because it is still working on another.
  if (--requests_out_ > 0 && !token) return;
  requests_out_ = 0;
  life_.renew();
  if (token) {
    token_ = *token;
    was_refused_ = false;
  } else {
    failure_ = {token.error().code, fmt::format("{} gave no token: {}", server_, token.error().message)};
    if (attempt.delivery != Delivery::unsent)
      failure_ends_ = now + std::clamp(attempt.retry_after, kShortestPause, kLongestPause);
  }
  for (const Waiter& waiter : std::exchange(waiting_, {})) answer(waiter, now);
}

}  // namespace keel
