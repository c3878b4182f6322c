#include "protocol/usage/reply_tally.h"

#include "protocol/program/http_guest.h"

namespace keel {

ReplyTally::ReplyTally(const std::optional<Program>& program) {
  if (!program) return;
  http_ = http_guest::port_in(program->environment) != 0;
  if (const auto path = variable_in(program->environment, http_guest::kHealthVariable))
    health_check_ = http_guest::health_check(*path);
}

void ReplyTally::took(const GuestRequest& request) {
  if (request.body == health_check_) open_checks_.insert(request.ticket);
}

std::optional<ServiceError> ReplyTally::replied(const GuestReply& reply) {
  if (!http_ || open_checks_.erase(reply.ticket) > 0) return std::nullopt;
  if (ring_.size() == kLatest) {
    latest_.errors -= ring_.front() ? 1 : 0;
    latest_.by_keel -= ring_.front() == ServiceError::by_keel ? 1 : 0;
    ring_.pop_front();
  }
  std::optional<ServiceError>& error = ring_.emplace_back();
  if (http_guest::status_of(reply.body) >= 500)
    error = http_guest::is_by_keel(reply.body) ? ServiceError::by_keel : ServiceError::by_program;
  latest_.count = ring_.size();
  latest_.errors += error ? 1 : 0;
  latest_.by_keel += error == ServiceError::by_keel ? 1 : 0;
  latest_.since_error = error ? 0 : std::min(latest_.since_error + 1, latest_.count);
  return error;
}

}  // namespace keel
