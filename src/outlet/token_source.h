// An outlet's OAuth token. All the host's VMs share it, and it is only ever in this memory.
#pragma once

#include "outlet/https_pool.h"

namespace keel {

struct AccessToken {
  std::string text;
  Time renew_at = Time::max();
  Time expires = Time::max();  // Somewhat before the server says, since a request takes time to arrive.
  TokenMark mark;
};

class TokenSource {
 public:
  TokenSource(const Executor& executor, const HttpsService& service, std::string source);

  // Gives one that has not expired, at once if it has one. Those who wait share a single request.
  void get(Callback<AccessToken> done) { await({std::move(done)}); }
  // For a call that has got 401. The path may be to blame, so other calls go back to the refused token if the
  // server gives no new one.
  void replace(const AccessToken& refused, Callback<AccessToken> done);
  void take_token_of(const TokenSource& earlier);

 private:
  struct Waiter {
    Callback<AccessToken> done;
    bool needs_new = false;
  };

  // The requests for one token, which all waiters share.
  struct Round {
    Time last_request;  // None begins after this, so that the waiters hear of a failure.
    Duration patience{};
    Time next_request{};
    size_t requests_out = 0;
    int stale_tokens = 0;
  };

  void await(Waiter waiter);
  void answer(const Waiter& waiter, Time now) const;
  void fetch();
  void fetch_after(Duration pause);
  void take(const Attempt& attempt, Time asked_at);

  const Executor executor_;
  const CallRequest request_;
  const std::string server_;
  const Duration timeout_;
  HttpsPool pool_;
  Timer next_request_;
  std::optional<AccessToken> token_;
  bool was_refused_ = false;  // That one.
  std::optional<Round> round_;
  std::vector<Waiter> waiting_;
  // A server may lock out a client that keeps failing, so a failure that it has seen stands for a while.
  Error failure_;
  Time failure_ends_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
