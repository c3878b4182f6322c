// What a request gets if an earlier call has its key.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

std::string fate_of(const Call& call) {
  if (call.stage != CallStage::answered)
    return fmt::format("is {}, as call {}", call.stage == CallStage::open ? "open" : "in doubt",
                       to_string(call.id));
  if (call.status != 0) return fmt::format("got the status {}", call.status);
  return call.effect == Effect::none ? "was not sent" : "was sent, as an operator has found";
}

// A client that has followed a redirect begins again at the first place when it retries.
bool led_to(const Call& first, const Call& call) {
  return first.print.origin != 0 && first.print.origin == origin_of(call.digest) &&
         first.digest != call.digest;
}

bool follows(const Call& first, const Call& call) {
  return first.print.follow_up == call.digest && first.digest != call.digest;
}

bool is_same_but_for_headers(const Call& first, const Call& call) {
  return first.digest == call.digest || led_to(first, call) || follows(first, call);
}

// A header, the query or the body can carry a credential, so any such request may be a retry with a new
// token. Its answer is a 5xx, since a program would book a 4xx as the refusal of a payment that may yet be
// made.
std::string key_reused(const Call& first, const Call& call, std::string_view difference) {
  return fmt::format(
      "the first call with this key had {}, and it {}. This request was not sent{}. {}", difference,
      fate_of(first), first.effect == Effect::none ? "" : ", but that call may have run",
      is_same_but_for_headers(first, call)
          ? "If this is its retry, name the header in the outlet's varying_headers, or in its "
            "renewed_headers "
            "if all its values mean one account. If not, give each call a key of its own"
          : "A retry must have the same method, path and body, and any other call a key of its own");
}

// A holder of 0.5.0 took a 5xx for an outcome. Nothing bounds the age of such a call's key, so it is not
// resent.
bool has_no_outcome(const Call& call, const CallTerms& terms) {
  return call.effect == Effect::may_have_run && call.status >= 500 && !call.is_to_vm() &&
         std::ranges::count(terms.final_statuses, call.status) == 0;
}

// Of a call that takes over the first one's key.
uint32_t origin_after(const Call& first, const Call& call) {
  if (call.digest != first.print.follow_up) return call.digest == first.digest ? first.print.origin : 0;
  return first.print.origin != 0 ? first.print.origin : origin_of(first.digest);
}

// Only the program knows whether a repeat is a fetch or a new try. Prints leave this header out.
bool declares_retry(const CallRequest& request) {
  return std::ranges::any_of(
      request.fields, [](const CallField& field) { return field.is("Keel-Retry") && field.value == "true"; });
}

}  // namespace

// For a call that is over. Only a success or an operator's finding shows that the payment was made.
Bytes Calls::in_place_of_response(const Call& call) const {
  if (call.status == 0 && call.effect == Effect::none)
    return error_response(CallError::not_sent, "the call with this key was not sent");
  const std::string why =
      call.status == 0 ? "an operator has found that the call with this key was sent"
                       : fmt::format("the call with this key got the status {}, and its response is not kept",
                                     call.status);
  if (call.status != 0 && !is_success(call.status)) return gone_response(call.status, why);
  // No retry with new credentials may get a 4xx for a payment that was made.
  const CallTerms& terms = terms_of(call.outlet);
  const bool may_vary = !terms.varying_headers.empty() || !terms.renewed_headers.empty();
  return error_response(may_vary ? CallError::already_made_as_5xx : CallError::already_made, why);
}

std::string Calls::difference_from(const Call& first, const Call& call, const CallRequest& request) const {
  return difference(first.print, is_same_but_for_headers(first, call), request, terms_of(call.outlet));
}

void Calls::reuse_key(Call first, Call call, const CallRequest& request, GuestCall news) {
  const std::string difference = difference_from(first, call, request);
  const bool is_over = first.stage == CallStage::answered && first.callers.empty();
  if (is_over && difference.empty() && has_no_outcome(first, terms_of(first.outlet))) {
    first.stage = CallStage::in_doubt;
    first.why = fmt::format("the service answered with the status {} before an upgrade", first.status);
    hooks_.note(EventKind::call_in_doubt,
                fmt::format("{}: call {} is in doubt: {}", first.outlet, to_string(first.id), first.why));
    book_.put(first, news.request, "");
    return join(std::move(first), news);
  }
  // A client that is told to try again, or elsewhere, may close after the head.
  const bool is_redirected = follows(first, call) && is_redirect(first.status);
  const bool has_sufficed =
      is_redirected ||
      (first.has_had_status && (first.status == 408 || first.status == 429 || first.status >= 500));
  const bool may_try_again = is_over && first.effect == Effect::none &&
                             (is_redirected || !awaits_fetch(first) || declares_retry(request));
  const bool was_refused = may_try_again && (!first.unattended || has_sufficed);
  // Other credentials may be the very cure for a refusal, so that need not have been read.
  const bool mends = may_try_again && first.digest == call.digest &&
                     !has_same_credentials(first.print, request, terms_of(call.outlet));
  // A successor has its own credentials, and learns nothing from `key-reused`.
  const bool fetches_refusal =
      is_over && first.effect == Effect::none && !may_try_again && first.digest == call.digest;
  if (!difference.empty() && !fetches_refusal) {
    const bool is_free = was_refused ? is_redirected || !debts_.is_listed(first.debt, true)
                                     : is_over && first.debt == 0 && first.key_expiry < pages_->clock();
    if (!is_free && !mends) return refuse(news, CallError::key_reused, key_reused(first, call, difference));
  } else if (!was_refused && !mends &&
             !(is_over && first.debt == 0 && book_.response(first.id).empty() &&
               fetch(call, first, request))) {
    if (first.digest == call.digest) renew(first, request, news.request);
    return join(std::move(first), news);
  }
  if (const std::string why = why_no_room(call); !why.empty())
    return call.effect == Effect::ran ? join(std::move(first), news) : refuse(news, CallError::not_sent, why);
  call.print.origin = origin_after(first, call);
  // An earlier try may yet follow its redirect. It then joins this one, which might run where it is.
  if (call.digest == first.digest) call.print.follow_up = first.print.follow_up;
  // Its answer replaces the first one's, but under an id of its own: somebody may have been shown the
  // refusal, and may yet acknowledge that.
  if (difference.empty() || is_redirected || mends) {
    call.callers.front().replaces = std::exchange(first.ticket, 0);
    first.unattended = false;
    first.consumed = true;
  }
  // One that was never sent may have ended before the pages had shown that its key is free, and one that has
  // faded may have had a successor since.
  const bool key_is_free = first.effect != Effect::none || (first.status != 0 && !first.print.fields.empty());
  give_up_key(std::move(first), call);
  note_request(call, news.serial);
  add(std::move(call), std::move(news.request), key_is_free);
}

void Calls::give_up_key(Call first, Call& heir) {
  first.key_is_programs = false;
  first.is_superseded = first.effect == Effect::none;
  if (heir.effect == Effect::ran) heir.read_as = std::exchange(first.read_as, 0);  // It only fetches.
  file_answered(std::move(first), "");
}

// A service with keys gives a resend the response that Keel has dropped, while it surely knows the key.
bool Calls::fetch(Call& call, const Call& first, const CallRequest& request) const {
  if (call.key_header.empty() || first.status == 0 || !clock_.is_set() ||
      first.clock_series != series_of(call) || first.digest != call.digest ||
      !has_same_account(first.print, request, terms_of(call.outlet)))
    return false;
  Call resend = call;
  resend.effect = Effect::ran;
  resend.status = first.status;
  resend.print.origin = first.print.origin;
  resend.maybe_sent = true;
  resend.first_allowed = first.first_allowed;
  resend.clock_series = first.clock_series;
  if (context_.now() >= resend_deadline(resend)) return false;
  call = std::move(resend);
  return true;
}

// A signature may cover the credentials, so all the retry's headers take the place of the first ones.
void Calls::renew(const Call& first, const CallRequest& retry, const std::string& text) {
  const CallTerms& terms = terms_of(first.outlet);
  const auto open = open_.find(first.id);
  if (terms.renewed_headers.empty() || open == open_.end() || open->second.state == Open::State::answered ||
      !renews(parse_call(book_.request(first.id)).value_or(retry), retry, terms))
    return;
  book_.put(first, text, std::nullopt);
  open->second.wait = {};
  ++open->second.uncommitted_renewals;
  renewed_uncut_.push_back(first.id);
}

void Calls::join(Call first, const GuestCall& repeat) {
  note_request(first, repeat.serial);
  const CallId id = first.id;
  const uint64_t debt = first.debt;
  const bool is_stored = first.stage == CallStage::answered;
  if (first.stage == CallStage::in_doubt ||
      (is_stored && book_.response(id).empty() && first.paged_bytes == 0)) {
    const Caller caller{repeat.ticket, std::exchange(first.ticket, repeat.ticket)};
    first.unattended = first.consumed = false;
    book_.put(first);
    if (is_stored) return tell_outcome(caller, debt, in_place_of_response(first));
    return tell_outcome(caller, debt,
                        error_response(CallError::in_doubt,
                                       fmt::format("call {} is in doubt: {}", to_string(id), first.why)));
  }

  const bool has_answer = is_stored || open_.at(id).state == Open::State::answered;
  Caller caller{repeat.ticket, first.ticket, repeat.asks};
  std::optional<Caller> gone;
  // Or a program that goes on retrying one stuck call would use up its room for all the others.
  if (first.unattended && !has_answer && !first.callers.empty()) {
    gone = first.callers.back();
    first.callers.pop_back();
    caller.replaces = gone->replaces;
  }
  first.callers.push_back(caller);
  first.ticket = repeat.ticket;
  first.unattended = first.consumed = false;
  // An old kernel never says that a status was read, so only one of its retries gets such a refusal.
  first.has_had_status = has_answer && !repeat.asks;
  book_.put(std::move(first));
  if (is_stored) {
    deliver_stored(*book_.find(id), caller);
  } else if (has_answer) {
    deliver(*book_.find(id), caller, open_.at(id).last.status, open_.at(id).last.response);
  }
  // Only now, since a ticket is one call's at a time.
  if (gone) refuse(*gone, debt, CallError::duplicate, "a later request waits for this call");
}

void Calls::deliver_stored(const Call& call, const Caller& caller) {
  if (call.paged_bytes > 0) return void(awaiting_pages_.emplace_back(call.id, caller));
  deliver(call, caller, call.status, Bytes(std::string(book_.response(call.id))));
}

std::string Calls::record(CheckpointNumber /*number*/) {
  book_.write_gathered();
  pages_->record();
  return {};
}

void Calls::read_pages() {
  if (handed_over_ || journal_.state().import.open) return;
  cache_.attempt([this] { pages_->keep_up(book_); });
  store_offered();
  for (; !awaiting_pages_.empty(); awaiting_pages_.pop_front()) {
    const Call& call = *book_.find(awaiting_pages_.front().first);
    Bytes response;
    if (!cache_.attempt([&] { response = Bytes(pages_->response(call.id)); })) break;
    // Only an import can bring that.
    if (response.empty()) response = in_place_of_response(call);
    deliver(call, awaiting_pages_.front().second, call.status, response);
  }
  if (std::erase_if(unchecked_, std::bind_front(&Calls::check_key, this)) > 0) pump(lease_->load());
}

// False until the pages are there that say whether an earlier call had this one's key.
bool Calls::check_key(CallId id) {
  if (!open_.contains(id)) return true;
  Call call = *book_.find(id);
  std::optional<Call> first;
  if (!cache_.attempt([&] { first = pages_->with_key(call.outlet, call.key); })) return false;
  const std::string no_room = open_.at(id).lacks_room ? why_no_room(call) : "";
  if (!first) {
    if (!no_room.empty()) end_without_effect(std::move(call), CallError::not_sent, no_room);
    return true;
  }
  const CallRequest request = parse_call(book_.request(id)).value_or(CallRequest{});
  const std::string difference = difference_from(*first, call, request);
  if (!difference.empty()) {
    call.key_is_programs = false;  // It stays the first one's.
    end_without_effect(call, CallError::key_reused, key_reused(*first, call, difference));
  } else if (no_room.empty() && fetch(call, *first, request)) {
    book_.put(std::move(call));
  } else {
    call.effect = Effect::ran;
    call.status = first->status;
    // It stands for the first one while it is owed, so that further retries join it.
    call.digest = first->digest;
    call.print = first->print;
    call.first_allowed = first->first_allowed;
    call.clock_series = first->clock_series;
    end_unsent(std::move(call), in_place_of_response(*first));
  }
  return true;
}

}  // namespace keel
