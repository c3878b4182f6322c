#include "protocol/calls/attempt_log.h"

namespace keel {

void AttemptLog::add(const Call& call, const Attempt& attempt, Time now) {
  const bool was_not_permitted = attempt.delivery == Delivery::unsent && attempt.why.empty();
  if (call.key.empty() || !call.has_effect || was_not_permitted) return;
  const auto [place, is_new] = entries_.try_emplace(call.id);
  Entry& entry = place->second;
  if (is_new) entry = {call.outlet, call.key};
  if (entry.attempts.size() == kMostOfACall) {
    entry.attempts.erase(entry.attempts.begin());
    ++entry.earlier_attempts;
  }
  entry.attempts.push_back({now, attempt.delivery, attempt.status, attempt.why});
}

void AttemptLog::close(CallId id) {
  if (!entries_.contains(id)) return;
  closed_.push_back(id);
  if (closed_.size() <= kMostClosedCalls) return;
  entries_.erase(closed_.front());
  closed_.pop_front();
}

std::map<CallId, TracedCall> AttemptLog::with_key(const std::string& key) const {
  std::map<CallId, TracedCall> found;
  for (const auto& [id, entry] : entries_) {
    if (entry.key != key) continue;
    found[id] = {.id = id,
                 .outlet = entry.outlet,
                 .attempts = entry.attempts,
                 .earlier_attempts = entry.earlier_attempts};
  }
  return found;
}

}  // namespace keel
