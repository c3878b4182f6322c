#include "protocol/usage/reply_tally.h"

#include "protocol/program/http_guest.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {
namespace {

struct TallyNote {
  uint32_t count = 0;
  uint32_t errors = 0;
  uint32_t by_keel = 0;
  uint32_t since_error = 0;
};

}  // namespace

KEEL_FIELDS(TallyNote, (1, count), (2, errors), (3, by_keel), (4, since_error));

// An import can bring any numbers at all.
LatestReplies ReplyTally::in(const DeviceState& state) {
  const auto [count, errors, by_keel, since_error] = read_note<TallyNote>(state, extension::kLatestReplies);
  if (count > kLatest || errors > count || by_keel > errors || since_error > count - errors) return {};
  return {count, errors, by_keel, since_error};
}

void ReplyTally::save(Journal& journal, const LatestReplies& latest) {
  const auto [count, errors, by_keel, since_error] = latest;
  journal.record(
      count == 0 ? device::Extension{extension::kLatestReplies}
                 : as_note(extension::kLatestReplies, "", TallyNote{count, errors, by_keel, since_error}));
}

ReplyTally::ReplyTally(const std::optional<Program>& program, const LatestReplies& earlier) {
  // Their order is not kept, so the errors count as late as they can have been.
  const uint32_t errors_end = earlier.count - earlier.since_error;
  for (uint32_t place = 0; place < earlier.count; ++place) {
    const bool is_error = place < errors_end && place >= errors_end - earlier.errors;
    const bool by_keel = place >= errors_end - earlier.by_keel;
    add(is_error ? std::optional(by_keel ? ServiceError::by_keel : ServiceError::by_program) : std::nullopt);
  }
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
  std::optional<ServiceError> error;
  if (http_guest::status_of(reply.body) >= 500)
    error = http_guest::is_by_keel(reply.body) ? ServiceError::by_keel : ServiceError::by_program;
  add(error);
  return error;
}

void ReplyTally::add(std::optional<ServiceError> error) {
  if (ring_.size() == kLatest) {
    latest_.errors -= ring_.front() ? 1 : 0;
    latest_.by_keel -= ring_.front() == ServiceError::by_keel ? 1 : 0;
    ring_.pop_front();
  }
  ring_.push_back(error);
  latest_.count = ring_.size();
  latest_.errors += error ? 1 : 0;
  latest_.by_keel += error == ServiceError::by_keel ? 1 : 0;
  latest_.since_error = error ? 0 : std::min(latest_.since_error + 1, latest_.count);
}

}  // namespace keel
