// What the end of an attempt means for its call: an outcome, or a wait for the next.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

// Waits double up to these. An attempt that finds no connection costs the service nothing.
constexpr Duration kLongestRedial = 2s;
constexpr Duration kLongestResend = 30s;
constexpr Duration kLongestAskedWait = 10min;  // One wrong Retry-After must not cost a payment its day.
constexpr Duration kReminder = 60s;            // Between events about trouble.

}  // namespace

bool Calls::has_dead_credentials(const Call& call) const {
  const Attempt& last = open_.at(call.id).last;
  const CallTerms& terms = terms_of(call.outlet);
  return last.delivery == Delivery::answered && last.status == kUnauthorized &&
         terms.renewed_headers.empty() &&
         has_own_credentials(parse_call(book_.request(call.id)).value_or(CallRequest{}), terms);
}

void Calls::on_attempt(CallId id, Attempt attempt) {
  const Call& call = *book_.find(id);
  Open& open = open_.at(id);
  due_.erase({open.due, id});
  attempts_.add(call, attempt, context_.now());
  open.last = std::move(attempt);
  const Attempt& last = open.last;
  if (last.status != 0 && !is_success(open.last_status)) open.last_status = last.status;
  if (!call.is_to_vm()) {
    const bool found_none = last.delivery == Delivery::unsent && !last.why.empty() && !last.lacks_token;
    found_none ? void(unreached_.insert(call.outlet)) : void(unreached_.erase(call.outlet));
    routes_[call.outlet].reached_at =
        found_none || last.delivery == Delivery::unknown ? kLongAgo : context_.now();
  }
  open.needs_http1 = open.needs_http1 || last.stream_broke;
  // Only a payment is worth asking once more for an answer that will probably be just as unreadable.
  if (last.is_unreadable && call.has_effect && std::exchange(open.was_unreadable, true)) {
    open.maybe_sent = true;
    return doubt(call, std::string(last.why), CallError::too_large);
  }
  const bool has_answer = last.delivery == Delivery::answered || (last.is_unreadable && !call.has_effect);
  const std::optional<Effect> effect = has_answer ? effect_of(call, last.status) : std::nullopt;
  effect ? answer(call, *effect) : try_again(call);
}

std::optional<Effect> Calls::effect_of(const Call& call, uint32_t status) const {
  if (!call.has_effect) return is_refusal(status) ? Effect::none : Effect::ran;
  // A VM's inbox gives each attempt the first one's reply, which is its program's own. That may have paid,
  // and then have passed on some bank's refusal.
  if (call.is_to_vm()) {
    const bool did_nothing =
        is_redirect(status) || context_.ports.outlets.callee_did_nothing(call.outlet, status);
    return did_nothing ? Effect::none : Effect::ran;
  }
  if (call.effect == Effect::ran && status == call.status) return Effect::ran;
  const CallTerms& terms = terms_of(call.outlet);
  // The service may have applied an earlier attempt, and have turned this one away before it looked at the
  // key.
  const bool is_first = !call.maybe_sent && !open_.at(call.id).maybe_sent;
  if (is_first && (is_refusal(status) || std::ranges::count(terms.no_effect_statuses, status) > 0))
    return Effect::none;
  // A proxy writes a 5xx whatever the service behind it has done.
  if (is_success(status) || (is_first && status < 500) ||
      std::ranges::count(terms.final_statuses, status) > 0)
    return Effect::ran;
  return std::nullopt;
}

void Calls::answer(const Call& call, Effect effect) {
  Open& open = open_.at(call.id);
  Attempt& last = open.last;
  Route& route = routes_[call.outlet];
  route.ended_at = context_.now();
  route.given_up_since.reset();
  if (call.has_effect) {
    route.effect_ended_at = route.ended_at;
    route.pause = {};
    route.trial.reset();
    if (is_success(last.status)) {
      route.paid_at = route.ended_at;
      route.in_outage.erase(call.id);
      for (const CallId id : std::exchange(route.in_outage, {})) hasten(id);
    }
  }
  open.effect = effect;
  if (last.response.empty()) {
    const std::string why =
        !last.why.empty()
            ? last.why
            : fmt::format("the service answered with the status {}, but its response is over the limit",
                          last.status);
    if (call.has_effect) return doubt(call, why, CallError::too_large);
    last.response = error_response(CallError::too_large, why);
  }
  open.state = Open::State::answered;
  for (const Caller& caller : call.callers) deliver(call, caller, last.status, last.response);
  if (call.callers.empty()) return store_answer(call);
  if (!open.giving_up.empty()) store_response(call.id);
}

void Calls::try_again(const Call& call) {
  const CallId id = call.id;
  const Time now = context_.now();
  Open& open = open_.at(id);
  Attempt& last = open.last;
  last.response = {};
  // A later holder must know of these, whatever its own attempts get.
  if (Call noted = call; noted.note_status(last.status) &&
                         (is_success(noted.status) || (noted.was_sent_on() && call.effect != Effect::ran)))
    book_.put(std::move(noted));
  const bool has_left = last.delivery != Delivery::unsent;
  open.maybe_sent = open.maybe_sent || has_left;
  if ((!has_left && last.why.empty()) || !open.giving_up.empty() || has_dead_credentials(call))
    return schedule(id, now);
  if (call.needs_sender() && call.key_header.empty() && !call.is_to_vm()) {
    if (open.maybe_sent) {
      if (call.has_effect) pause_after_failure(call, last);
      return schedule(id, now);
    }
    give_up_claim(call);
  }
  if (now - trouble_noted_at_ >= kReminder) {
    trouble_noted_at_ = now;
    hooks_.note(EventKind::stream_failed, fmt::format("{}: {}", call.outlet, what_happened(call)));
  }
  last.lacks_token && !(call.needs_sender() && may_have_arrived(call)) ? schedule(id, now) : back_off(call);
}

void Calls::back_off(const Call& call) {
  const CallId id = call.id;
  const Time now = context_.now();
  Open& open = open_.at(id);
  const Attempt& last = open.last;
  const bool was_a_burden = (last.delivery != Delivery::unsent || last.lacks_token) && !call.is_to_vm();
  open.wait = std::clamp(2 * open.wait, timing::kRetry, was_a_burden ? kLongestResend : kLongestRedial);
  // One that fails while others succeed has a trouble of its own, which their success does not end.
  Route& route = routes_[call.outlet];
  route.paid_at <= std::exchange(open.failed_at, now) ? void(route.in_outage.insert(id))
                                                      : void(route.in_outage.erase(id));
  // Calls that failed together do not come back together.
  const Duration spread = Duration(context_.ports.clock.random() % (open.wait / 4).count());
  const Duration asked_for = std::min(last.retry_after, kLongestAskedWait);
  open.not_before = now + asked_for;
  Time due = std::max(now + open.wait, open.not_before) + spread;
  if (call.has_effect && clock_.is_set() && may_have_arrived(call))
    due = std::min(due, resend_deadline(call));
  schedule(id, due);
  if (asked_for > 0s && !call.key_header.empty() && clock_.is_set() && clock_.hears_majority()) {
    Call waiting = call;
    waiting.not_before = clock_.stamp() + asked_for;
    book_.put(std::move(waiting));
  }
}

// Without keys each 5xx leaves a call in doubt, and an outage must not do that to all of them.
void Calls::pause_after_failure(const Call& call, const Attempt& attempt) {
  Route& route = routes_[call.outlet];
  if (route.pause > 0s ? route.trial != call.id : attempt.delivery != Delivery::answered) return;
  route.pause = std::clamp(std::max(2 * route.pause, attempt.retry_after), timing::kRetry, kLongestResend);
  route.pause_ends = context_.now() + route.pause;
}

void Calls::store_answers() {
  for (auto next = open_.begin(); next != open_.end();) {
    const auto& [id, open] = *next++;
    if (open.state == Open::State::answered && book_.has_room_for_response(open.last.response.size()))
      store_answer(*book_.find(id));
  }
}

}  // namespace keel
