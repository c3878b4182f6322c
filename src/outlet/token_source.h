// An outlet's OAuth token. All the host's VMs share it, and it is only ever in this memory.
#pragma once

#include "outlet/https_pool.h"

namespace keel {

struct AccessToken {
  std::string text;
  Time renew_at = Time::max();
  Time expires = Time::max();  // Somewhat before the server says, since a request takes time to arrive.
};

class TokenSource {
 public:
  TokenSource(const Executor& executor, const HttpsService& service, std::string source);

  // Gives one that has not expired, at once if it has one. Those who wait share a single request.
  void get(Callback<AccessToken> done);
  void drop(const AccessToken& refused);
  const std::vector<std::string>& latest() const { return latest_; }  // That a response might quote.

 private:
  void fetch();
  void take(const Attempt& attempt, Time asked_at);

  const Executor executor_;
  const CallRequest request_;
  const std::string server_;
  HttpsPool pool_;
  std::optional<AccessToken> token_;
  std::vector<std::string> latest_;
  bool is_fetching_ = false;
  std::vector<Callback<AccessToken>> waiting_;
  // A server may lock out a client that keeps failing, so a failure that it has seen stands for a while.
  Error failure_;
  Time failure_ends_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
