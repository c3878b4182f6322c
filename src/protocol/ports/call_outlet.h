// An outlet that takes whole HTTP requests, and that nothing fences.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/wire/calls.h"

namespace keel {

struct CallField {
  std::string name;
  std::string value;

  bool is(std::string_view other) const;
  bool operator==(const CallField&) const = default;
};

// It finds an OAuth token in a text, and does not give the token away (outlet/token_marks.h).
struct TokenMark {
  uint32_t size = 0;
  uint32_t sum = 0;
  uint64_t digest = 0;

  bool operator==(const TokenMark&) const = default;
};

// A service may quote a token in the response that it stores under a key, and another host may fetch that. So
// such a call leaves only with a token whose mark its VM has committed. The outlet has this during an
// attempt.
struct TokenUse {
  TokenMark committed;
  std::vector<TokenMark> to_hide;
  std::optional<TokenMark> wanted;  // The attempt has ended unsent, since the outlet's token has this mark.
  bool was_refused = false;         // That token replaces one that got 401.
};

// Its parts are safe to put into a request's head (calls/call_text.h).
struct CallRequest {
  std::string method;
  std::string target;  // What follows the outlet's own path.
  std::vector<CallField> fields;
  std::string body;
  bool needs_http1 = false;  // An earlier attempt's stream has broken.
  std::shared_ptr<TokenUse> token_use;

  bool only_reads() const { return method == "GET" || method == "HEAD"; }
};

// What the operator has declared of the service.
struct CallTerms {
  std::string key_header;  // Empty if it has no keys.
  Duration key_lifetime{};
  std::vector<uint32_t> final_statuses;  // Besides 2xx and 303, those that end a call even after a resend.
  std::vector<uint32_t>
      no_effect_statuses;  // Besides 4xx, 307 and 308, those of an attempt that did nothing.
  std::vector<std::string> varying_headers;  // Besides the usual ones, those in which a retry may differ.
  std::vector<std::string> repeatable;       // As "METHOD PATH", the requests that have no effect.
  std::vector<std::string> renewed_headers;  // They vary too, and all their values mean one account.
  std::vector<std::string> own_headers;      // The outlet sets these, so the program's are never sent.
  std::string client_id;                     // Empty unless the host gets OAuth tokens for it.

  bool operator==(const CallTerms&) const = default;
};

// A request may begin to leave only before both of these times, and unless it is revoked. Any thread may ask.
struct Permit {
  std::shared_ptr<const std::atomic<Time>> lease;
  Time expires = Time::max();  // With the request's key, or its token.
  std::shared_ptr<const std::atomic<bool>> revoked;
  // No byte of it is written from then on. Unless all of it has arrived by then, its connection is reset.
  Time cut_off = Time::max();

  static Permit always() { return {std::make_shared<std::atomic<Time>>(Time::max())}; }
  static Permit never() { return {std::make_shared<std::atomic<Time>>(kLongAgo)}; }
  bool holds(Time now) const { return now < lease->load() && now < expires && !(revoked && *revoked); }
};

class CallOutlet {
 public:
  virtual ~CallOutlet() = default;

  virtual const CallTerms& terms() const = 0;
  // Makes one attempt, which waits for no other, and ends in a bounded time. It asks the permit once it has a
  // connection, just before it begins to write.
  virtual void send(CallRequest request, Permit permit, std::function<void(Attempt)> done) = 0;
  // Whether this host can connect to the service. It sends no request.
  virtual void ping(Callback<> done) = 0;
};

}  // namespace keel
