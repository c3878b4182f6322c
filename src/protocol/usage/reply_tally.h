// Counts the errors among an HTTP service's replies, which the inbox itself passes on like any others.
#pragma once

#include <deque>
#include <set>

#include "protocol/ports/program.h"
#include "protocol/wire/status.h"

namespace keel {

// For one run of one program.
class ReplyTally {
 public:
  static constexpr size_t kLatest = 1000;

  explicit ReplyTally(const std::optional<Program>& program);

  void took(const GuestRequest& request);
  // Gives the error, if the reply is one.
  std::optional<ServiceError> replied(const GuestReply& reply);
  const LatestReplies& latest() const { return latest_; }

 private:
  bool http_ = false;
  // Health checks are not counted: their successes would hide the clients' errors.
  std::optional<std::string> health_check_;
  std::set<uint64_t> open_checks_;
  std::deque<std::optional<ServiceError>> ring_;
  LatestReplies latest_;
};

}  // namespace keel
