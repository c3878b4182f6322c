// Finds out, while a request is overdue, which members still answer and when they have elected a new leader.
// A member answers such a question by itself, so it costs a slow store far less than a repeated transaction.
#pragma once

#include <deque>
#include <vector>

#include "etcd/grpc_channel.h"
#include "net/timer.h"

namespace keel {

class Lookout {
 public:
  struct Hooks {
    std::function<bool()> needed;
    std::function<void(size_t member, uint64_t term)> has_leader;
  };

  Lookout(const Executor& executor, std::deque<GrpcChannel>& members, Hooks hooks);

  // Asks all members, and then one at a time from `first` on, until a leader answers or it is not needed.
  void start(size_t first);
  bool is_silent(size_t member) const { return questions_[member].has_value(); }

 private:
  void ask(size_t member);
  void ask_in_turn();

  std::deque<GrpcChannel>& members_;
  Hooks hooks_;
  std::vector<std::optional<GrpcChannel::CallId>> questions_;  // The unanswered one to each member.
  bool watching_ = false;
  size_t turn_ = 0;
  Duration last_took_{};
  Timer timer_;
};

}  // namespace keel
