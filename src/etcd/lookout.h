// Finds out, when a request is overdue, which members can serve it and whether their leader has changed.
// It gives each member one small read. A member holds a read for as long as it has no leader that a majority
// follows, so the answer comes just when an election ends, and nobody has to poll. The answer may be that the
// leader has changed, which is news enough: a second read would only stand before the fleet's claims.
#pragma once

#include <deque>
#include <vector>

#include "etcd/grpc_channel.h"

namespace keel {

// The least transaction that a member can answer only with its leader's word.
std::string read_through_leader();

class Lookout {
 public:
  // The member's term is at least `term`.
  using Serves = std::function<void(size_t member, uint64_t term, Duration took)>;

  Lookout(std::deque<GrpcChannel>& members, Serves serves);

  void ask(uint64_t known_term);  // Those that hold no read already.
  bool is_silent(size_t member) const { return !questions_[member].answered; }
  bool answered_alone(size_t member) const;

 private:
  struct Question {
    std::optional<GrpcChannel::CallId> call;  // While the member holds it.
    Time asked_at = kLongAgo;
    bool answered = false;
  };

  void ask_member(size_t member, uint64_t known_term);

  std::deque<GrpcChannel>& members_;
  Serves serves_;
  std::vector<Question> questions_;  // The latest to each member.
};

}  // namespace keel
