#include "protocol/calls/attempt_log.h"

namespace keel {

void AttemptLog::add(const Call& call, const Attempt& attempt, Time now) {
  const bool was_not_permitted = attempt.delivery == Delivery::unsent && attempt.why.empty();
  if (call.key.empty() || !call.has_effect || was_not_permitted) return;
  const auto [place, is_new] = open_.try_emplace(call.id);
  Entry& entry = place->second;
  if (is_new) entry = {call.id, call.outlet, call.key};
  if (entry.attempts.size() == kMostOfACall) {
    entry.attempts.erase(entry.attempts.begin());
    ++entry.earlier_attempts;
  }
  entry.attempts.push_back({now, attempt.delivery, attempt.status, attempt.why});
}

void AttemptLog::close(CallId id) {
  auto entry = open_.extract(id);
  if (!entry) return;
  closed_.push_back(std::move(entry.mapped()));
  if (closed_.size() > kMostClosedCalls) closed_.pop_front();
}

std::map<CallId, TracedCall> AttemptLog::with_key(const std::string& key) const {
  std::map<CallId, TracedCall> found;
  const auto look_at = [&](const Entry& entry) {
    if (entry.key != key) return;
    // An operator may have opened it again.
    TracedCall& call = found[entry.id];
    call.id = entry.id;
    call.outlet = entry.outlet;
    call.attempts.insert(call.attempts.end(), entry.attempts.begin(), entry.attempts.end());
    call.earlier_attempts += entry.earlier_attempts;
  };
  for (const Entry& entry : closed_) look_at(entry);
  for (const auto& [id, entry] : open_) look_at(entry);
  return found;
}

}  // namespace keel
