// When an open call is sent, and by which holder.
#include "base/hash.h"
#include "protocol/calls/calls.h"

namespace keel {
namespace {

// A connection, or a callee's answer, shows for so long that a call could leave.
constexpr Duration kConnectionLasts = 1s;
// For the members' answers to a heartbeat, which have readings of their clocks.
constexpr Duration kClockWait = 1s;
// All the calls that an outage has held up would otherwise take the host's core together when it ends.
constexpr Duration kBetweenRetries = 200us;
constexpr Duration kRetryBurst = 128 * kBetweenRetries;

}  // namespace

bool Calls::is_mine(const Call& call) const {
  return !call.senders.empty() && call.senders.back().generation == record_.generation;
}

bool Calls::may_have_arrived(const Call& call) const {
  return call.maybe_sent || open_.at(call.id).maybe_sent || (!call.senders.empty() && !is_mine(call));
}

bool Calls::may_claim(const Call& call) const {
  if (handed_over_ || context_.leaving || !clock_.is_set() || unchecked_.contains(call.id)) return false;
  // Its response must have room, even if nobody reads any.
  if (call.key_is_programs && call.senders.empty() &&
      !pages_->has_room_for_responses(book_.claimed_with_keys() + 1))
    return false;
  return call.key_header.empty() || clock_.hears_majority();
}

bool Calls::has_connection(const Call& call) const {
  const auto route = routes_.find(call.outlet);
  return route != routes_.end() && context_.now() - route->second.reached_at < kConnectionLasts;
}

// A key's first time says nothing under another header, lifetime or client, as it says nothing by another
// clock.
uint32_t Calls::series_of(const Call& call) const {
  const std::string terms = fmt::format("{} {}{}{}", call.key_header, call.key_lifetime.count(),
                                        call.client_id.empty() ? "" : " ", call.client_id);
  return static_cast<uint32_t>(hash64(terms, clock_.series())) | 1;
}

Time Calls::key_aged(const Call& call, int quarters) const {
  if (call.key_header.empty()) return Time::max();
  const CallTerms& terms = terms_of(call.outlet);
  const Duration lifetime = terms.key_header.empty() ? call.key_lifetime : terms.key_lifetime;
  return clock_.host_time(call.first_allowed) + std::min(call.key_lifetime, lifetime) / 4 * quarters;
}

void Calls::set_clock() {
  std::vector<Call> aged;
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (!call.key_header.empty() && may_have_arrived(call) && open.state != Open::State::answered)
      aged.push_back(call);
  }
  if (!aged.empty() && (holds_program() || !clock_.hears_majority())) return;
  if (clock_.try_to_set() || (!aged.empty() && context_.now() - began_ < kClockWait)) return;
  for (Call& call : aged)
    doubt(std::move(call), "it may have been sent, and no clock that could bound its key's age has run on");
  clock_.start_afresh();
}

void Calls::begin(const Call& call) {
  open_[call.id] = {.since = context_.now()};
  if (call.is_to_vm() && call.has_effect) lanes_.add({call.callee, call.lane}, call.id);
}

void Calls::await_commit(CallId id) {
  open_.at(id).state = Open::State::uncommitted;
  uncut_.push_back(id);
}

void Calls::schedule(CallId id, Time due) {
  Open& open = open_.at(id);
  due_.erase({open.due, id});
  open.state = Open::State::due;
  open.due = due;
  due_.emplace(due, id);
}

// What it waits for has been mended.
void Calls::hasten(CallId id) {
  const Open& open = open_.at(id);
  if (open.state == Open::State::due && !open.has_slot) schedule(id, std::min(open.due, open.not_before));
}

void Calls::close(CallId id) {
  auto closed = open_.extract(id);
  if (!closed) return;
  attempts_.close(id);
  due_.erase({closed.mapped().due, id});
  withheld_.erase(inbox_number(closed.mapped().sent_as.value_or(id)));
  if (closed.mapped().flight) closed.mapped().flight->on_end = nullptr;
  const Call& call = *book_.find(id);
  Route& route = routes_[call.outlet];
  if (closed.mapped().state != Open::State::answered) {
    if (call.has_effect) route.ended_at = route.effect_ended_at = context_.now();
    if (!call.has_effect && !route.given_up_since) route.given_up_since = closed.mapped().since;
  }
  if (route.trial == id) route.trial.reset();
  route.in_outage.erase(id);
  note_given_up(call, closed.mapped());
  if (call.is_to_vm() && call.has_effect) ended_uncut_.push_back({{call.callee, call.lane}, id});
}

std::function<void()> Calls::release() {
  KEEL_ASSERT_VM(book_.is_written());  // What leaves after this checkpoint's commit must be in it.
  if (uncut_.empty() && renewed_uncut_.empty() && given_up_uncut_.empty() && ended_uncut_.empty() &&
      uncommitted_uncut_ == 0 && storing_uncut_ == 0)
    return nullptr;
  return [this, cut = std::exchange(uncut_, {}), renewed = std::exchange(renewed_uncut_, {}),
          given_up = std::exchange(given_up_uncut_, {}), ended = std::exchange(ended_uncut_, {}),
          reports = std::exchange(uncommitted_uncut_, 0), stored = std::exchange(storing_uncut_, 0)] {
    storing_ -= stored;
    uncommitted_.erase(uncommitted_.begin(), uncommitted_.begin() + static_cast<ptrdiff_t>(reports));
    for (const auto& [lane, id] : ended) lanes_.remove(lane, id);
    for (const CallId id : cut) {
      if (open_.contains(id) && open_.at(id).state == Open::State::uncommitted) schedule(id, kLongAgo);
    }
    for (const CallId id : renewed) {
      if (open_.contains(id) && --open_.at(id).uncommitted_renewals == 0) hasten(id);
    }
    for (const auto& [done, end] : given_up) done(end);
  };
}

void Calls::pump(Time lease_deadline) {
  if (handed_over_) return;
  if (!given_up_uncut_.empty()) hooks_.cut();
  if (open_.empty() && clock_.is_set()) return;
  const bool may_send = journal_.state().halted.empty() && !holds_program();
  lease_->store(may_send ? lease_deadline : kLongAgo);
  const Time now = context_.now();
  if (now >= lease_->load()) return;
  const size_t doubts = book_.in_doubt();
  if (!clock_.is_set()) set_clock();
  while (clock_.is_set() && !due_.empty() && due_.begin()->first <= now)
    step(*book_.find(due_.extract(due_.begin()).value().second));
  if (!uncut_.empty() || !given_up_uncut_.empty() || book_.in_doubt() != doubts) hooks_.cut();
}

void Calls::tick(bool guest_runs) {
  if (handed_over_) return;
  follow_debts();
  if (!guest_runs) store_answers();
  if (ages_.is_out_of_date(age_of_oldest().value_or(Duration{}))) record_ages();
  const auto has_key = [this](const auto& open) { return !book_.find(open.first)->key_header.empty(); };
  if (clock_.is_set() && std::ranges::any_of(open_, has_key)) clock_.follow_members();
}

void Calls::claim(Call& call) {
  call.maybe_sent = may_have_arrived(call);
  if (!call.maybe_sent && call.has_effect) call.client_id = terms_of(call.outlet).client_id;
  if (!call.maybe_sent && !call.key_header.empty()) {
    call.first_allowed = clock_.stamp();
    call.clock_series = series_of(call);
  }
  if (const VmRecord* callee =
          call.is_to_vm() && !call.maybe_sent ? context_.directory.find(call.callee) : nullptr)
    call.callee_generation = callee->id == call.callee_id ? callee->generation : Generation{};
  // One answer of a host shows that all its generations have ceased to send. And a daemon that can report for
  // the oldest of them has lived through the others.
  const auto is_here = [this](const CallSender& sender) { return sender.host == context_.self(); };
  const auto oldest = std::ranges::find_if(
      call.senders, [&](const CallSender& sender) { return is_here(sender) && !sender.reported; });
  std::erase_if(call.senders,
                [&, kept = oldest != call.senders.end() ? oldest->generation : Generation{}](
                    const CallSender& sender) { return is_here(sender) && sender.generation != kept; });
  call.senders.push_back({record_.generation, context_.self()});
  call.report_follows = false;
  call.pause = {};
}

// Without keys, a failover would leave a claimed call in doubt. So one that has to wait is nobody's.
void Calls::give_up_claim(Call call) {
  if (!is_mine(call) || may_have_arrived(call)) return;
  keep_until_commit(call, {Delivery::unsent});
  call.senders.pop_back();
  book_.put(std::move(call));
}

void Calls::step(const Call& call) {
  const CallId id = call.id;
  const Time now = context_.now();
  if (const std::optional<Time> until = awaits_report_until(call)) return schedule(id, *until);
  if (unchecked_.contains(id)) return schedule(id, now + 1ns);
  if (!open_.at(id).giving_up.empty()) return end_given_up(call);
  if (open_.at(id).uncommitted_renewals > 0) return schedule(id, now + timing::kRetry);

  CallOutlet* outlet = context_.ports.outlets.for_calls(call.outlet);
  if (!call.needs_sender() || !may_have_arrived(call)) {
    if (const std::string why = why_no_first_attempt(call, outlet); !why.empty())
      return end_without_effect(call, CallError::not_sent, why);
  }
  call.is_to_vm() ? step_to_vm(call) : step_to_service(call, outlet);
}

std::string Calls::why_no_first_attempt(const Call& call, const CallOutlet* outlet) const {
  if (call.is_to_vm() ? outlet != nullptr : !context_.ports.outlets.callee_of(call.outlet).empty())
    return "its outlet has changed its kind";
  // A holder of 0.6.0 would resend it under whatever credentials it has.
  if (call.has_effect && outlet != nullptr && !outlet->terms().client_id.empty() &&
      context_.level() < kNinthLevel)
    return "an outlet with oauth needs level 9: see `keel host raise-level`";
  const Attempt& last = open_.at(call.id).last;
  return last.lacks_token ? last.why : "";
}

void Calls::step_to_service(const Call& call, CallOutlet* outlet) {
  const CallId id = call.id;
  const Time now = context_.now();
  const bool is_resend = call.needs_sender() && may_have_arrived(call);
  if (is_resend) {
    if (const std::string why = why_no_resend(call, outlet); !why.empty())
      return doubt(call, fmt::format("{}, and {}", what_happened(call), why));
    const Time asked_for = call.not_before > 0s ? clock_.host_time(call.not_before) : kLongAgo;
    if (now < asked_for) return schedule(id, std::min(asked_for, resend_deadline(call)));
  }
  if (outlet == nullptr) return on_attempt(id, {Delivery::unsent, "this host's keeld.toml does not have it"});
  if (call.has_effect && call.key_header.empty()) {
    if (!has_its_turn(call)) {
      give_up_claim(call);
      if (const Duration pause = routes_[call.outlet].pause; call.pause != pause) {
        Call waiting = call;
        waiting.pause = pause;
        book_.put(std::move(waiting));
      }
      return schedule(id, now + timing::kRetry);
    }
  }
  if (awaits_slot(call)) return;
  if (call.needs_sender() && call.key_header.empty() && !is_mine(call) && !has_connection(call))
    return dial(id, *outlet);
  // A call that has never left can pass to another client, and its key can begin its life again.
  const auto is_stale = [&] {
    if (call.has_effect && call.client_id != outlet->terms().client_id) return true;
    return !call.key_header.empty() &&
           now - clock_.host_time(call.first_allowed) > resend_deadline(call) - now;
  };
  if (!call.needs_sender() || (is_mine(call) && (is_resend || !is_stale()))) return send(call, *outlet);
  if (!may_claim(call)) return schedule(id, now + timing::kRetry);
  Call claimed = call;
  claim(claimed);
  book_.put(std::move(claimed));
  await_commit(id);
}

bool Calls::has_its_turn(const Call& call) {
  Route& route = routes_[call.outlet];
  if (route.pause > 0s && !route.trial && context_.now() >= route.pause_ends) route.trial = call.id;
  return route.pause == 0s || route.trial == call.id;
}

bool Calls::awaits_slot(const Call& call) {
  Open& open = open_.at(call.id);
  if (open.wait == 0s || std::exchange(open.has_slot, false)) return false;
  const Time now = context_.now();
  Time& next = context_.next_retry[call.outlet];
  next = std::max(next, now - kRetryBurst) + kBetweenRetries;
  // The wait must not cost it its key.
  open.has_slot = next > now && (!call.has_effect || !may_have_arrived(call) || next < resend_deadline(call));
  if (open.has_slot) schedule(call.id, next);
  return open.has_slot;
}

void Calls::dial(CallId id, CallOutlet& outlet) {
  Open& open = open_.at(id);
  open.state = Open::State::dialing;
  const std::weak_ptr flight = open.flight = std::make_shared<Flight>();
  outlet.ping(hooks_.bulkhead.guard([this, id, flight](const Result<>& connected) {
    if (flight.expired()) return;
    open_.at(id).flight.reset();
    on_attempt(id, {Delivery::unsent, connected ? "" : connected.error().message});
    pump(lease_->load());
  }));
}

std::string Calls::why_no_resend(const Call& call, const CallOutlet* outlet) const {
  const CallTerms& terms =
      outlet != nullptr ? outlet->terms() : CallTerms{call.key_header, call.key_lifetime};
  if (!context_.ports.outlets.callee_of(call.outlet).empty()) return "its outlet has changed its kind";
  if (call.is_single_use) return "only the program may repeat this token request";
  if (call.key_header.empty()) return "the outlet has no keys";
  if (!CallField{terms.key_header}.is(call.key_header)) return "the outlet no longer takes its key";
  if (outlet != nullptr && terms.client_id != call.client_id) {
    return fmt::format("its OAuth client was {}, and the outlet now has {}",
                       call.client_id.empty() ? "none" : call.client_id,
                       terms.client_id.empty() ? "none" : terms.client_id);
  }
  if (has_dead_credentials(call)) {
    return "its credentials are the program's own, which Keel cannot renew. To have resends take those of a "
           "retry, name their header in the outlet's renewed_headers";
  }
  return context_.now() >= resend_deadline(call) ? "half of its key's lifetime has passed" : "";
}

void Calls::send(const Call& call, CallOutlet& outlet) {
  const CallId id = call.id;
  KEEL_ASSERT_VM(book_.is_written(id));
  Result<CallRequest> request = parse_call(book_.request(id));
  if (!request) return doubt(call, "its request is damaged");  // Only an import can bring that.
  if (!call.key_header.empty()) set_field(*request, call.key_header, call.key);
  Open& open = open_.at(id);
  request->needs_http1 = open.needs_http1;
  request->token_use = open.token_use = next_token_use(call);
  open.state = Open::State::flying;
  open.flight = std::make_shared<Flight>();
  open.flight->on_end = hooks_.bulkhead.guard([this, id] {
    const std::shared_ptr flight = std::exchange(open_.at(id).flight, nullptr);
    const TokenUse* use = open_.at(id).token_use.get();
    use != nullptr && use->wanted ? commit_token(*book_.find(id), *use->wanted)
                                  : on_attempt(id, flight->attempt);
    pump(lease_->load());
  });
  open.revoked = std::make_shared<std::atomic<bool>>(false);
  outlet.send(std::move(*request), {lease_, resend_deadline(call), open.revoked, key_aged(call, 3)},
              [flight = open.flight](Attempt attempt) {
                flight->attempt = std::move(attempt);
                if (const auto on_end = std::exchange(flight->on_end, nullptr)) on_end();
              });
}

}  // namespace keel
