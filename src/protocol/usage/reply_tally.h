// Counts the errors among an HTTP service's replies, which the inbox itself passes on like any others.
#pragma once

#include <deque>
#include <set>

#include "protocol/state/journal.h"
#include "protocol/wire/status.h"

namespace keel {

// For one run of one program. The state has its sums, or one error after a move would be most of all replies.
class ReplyTally {
 public:
  static constexpr size_t kLatest = 1000;

  static LatestReplies in(const DeviceState& state);
  static void save(Journal& journal, const LatestReplies& latest);

  // It goes on from `earlier`.
  explicit ReplyTally(const std::optional<Program>& program, const LatestReplies& earlier = {});

  void took(const GuestRequest& request);
  // Gives the error, if the reply is one.
  std::optional<ServiceError> replied(const GuestReply& reply);
  const LatestReplies& latest() const { return latest_; }

 private:
  void add(std::optional<ServiceError> error);

  bool http_ = false;
  // Health checks are not counted: their successes would hide the clients' errors.
  std::optional<std::string> health_check_;
  std::set<uint64_t> open_checks_;
  std::deque<std::optional<ServiceError>> ring_;
  LatestReplies latest_;
};

}  // namespace keel
