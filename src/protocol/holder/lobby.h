// Where calls to the inbox wait until they can be judged: for pages of its tables, or for an idempotency key
// that is open. Nothing has been done for a call that is here.
#pragma once

#include <deque>

#include "protocol/devices/inbox.h"

namespace keel {

class Lobby {
 public:
  struct Call {
    std::function<Inbox::Wait()> attempt;  // Makes the call, unless it must wait.
    std::function<void(const Error&)> refuse;
    size_t bytes = 0;
    Inbox::Wait wait = Inbox::Wait::pages;
    std::function<bool()> has_left = [] { return false; };  // Its caller. It is then dropped.
    std::shared_ptr<const Submission> keyed;                // If it is a request with a key.
  };

  void add(Call call);
  void attempt_all();  // In the order in which they came.
  std::vector<std::shared_ptr<const Submission>> keyed() const;
  void refuse_keyed(const std::function<bool(const Submission&)>& is_chosen, const Error& error);
  bool empty() const { return calls_.empty(); }

 private:
  std::deque<Call> calls_;
  size_t bytes_ = 0;
};

}  // namespace keel
