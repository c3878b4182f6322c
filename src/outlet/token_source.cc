#include "outlet/token_source.h"

#include "outlet/oauth_text.h"
#include "outlet/token_marks.h"

namespace keel {
namespace {

constexpr Duration kFirstPatience = 2s;
constexpr Duration kLongestMargin = 30s;
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;
constexpr int kMostStaleTokens = 3;

}  // namespace

TokenSource::TokenSource(const Executor& executor, const HttpsService& service, std::string source)
    : executor_(executor),
      request_(service.token_request),
      server_(service.token_server->config.authority),
      timeout_(service.token_server->config.timeout),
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
  if ((!has_one || now >= token_->renew_at) && !round_ && now >= failure_ends_) {
    round_ = {now + timeout_, kFirstPatience};
    fetch();
  }
  !has_one&& round_ ? waiting_.push_back(std::move(waiter)) : answer(waiter, now);
}

void TokenSource::answer(const Waiter& waiter, Time now) const {
  const bool will_do = token_ && now < token_->expires && !(was_refused_ && waiter.needs_new);
  will_do ? waiter.done(*token_) : waiter.done(tl::unexpected(failure_));
}

// One request that hangs must not hold up all the calls, so others join it, and the first token counts.
void TokenSource::fetch() {
  ++round_->requests_out;
  fetch_after(std::exchange(round_->patience, 2 * round_->patience));
  const auto taken =
      life_.guard([this, asked_at = steady_now()](const Attempt& attempt) { take(attempt, asked_at); });
  pool_.send(request_, Permit::always(), [executor = executor_, taken](Attempt attempt) {
    run_soon(executor, std::bind_front(taken, std::move(attempt)));
  });
}

void TokenSource::fetch_after(Duration pause) {
  round_->next_request = steady_now() + pause;
  next_request_.at(round_->next_request, [this] {
    if (round_->requests_out == 0 || steady_now() < round_->last_request) fetch();
  });
}

void TokenSource::take(const Attempt& attempt, Time asked_at) {
  const Time now = steady_now();
  bool is_stale = false;
  const Result<AccessToken> token =
      read_grant(attempt).and_then([&](const Grant& grant) -> Result<AccessToken> {
        if (!grant.lifetime) return AccessToken{grant.token};
        const Time expires = asked_at + *grant.lifetime - std::min(*grant.lifetime / 10, kLongestMargin);
        is_stale = now >= expires;
        if (is_stale) return fail(Errc::unavailable, "its token may have expired before it came");
        return AccessToken{grant.token, asked_at + *grant.lifetime / 2, expires};
      });
  --round_->requests_out;
  // Some servers repeat one token until it expires.
  if (is_stale && ++round_->stale_tokens <= kMostStaleTokens) return fetch_after(kShortestPause);
  // A slow server may have refused this one only because it is still working on another.
  if (!token && round_->requests_out > 0)
    return fetch_after(std::max(round_->next_request - now, std::min(attempt.retry_after, kLongestPause)));
  next_request_.cancel();
  round_.reset();
  life_.renew();
  if (token) {
    token_ = *token;
    token_->mark = mark_of(token->text);
    was_refused_ = false;
  } else {
    failure_ = {token.error().code, fmt::format("{} gave no token: {}", server_, token.error().message)};
    if (attempt.delivery != Delivery::unsent)
      failure_ends_ = now + std::clamp(attempt.retry_after, kShortestPause, kLongestPause);
  }
  for (const Waiter& waiter : std::exchange(waiting_, {})) answer(waiter, now);
}

}  // namespace keel
