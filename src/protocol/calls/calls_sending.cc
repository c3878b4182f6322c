// When an open call is sent, and by which holder.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

// Waits double up to these. An attempt that finds no connection costs the service nothing.
constexpr Duration kLongestRedial = 2s;
constexpr Duration kLongestResend = 30s;
// For a sign of life from a holder that has handed over. A call with a key loses little by a resend.
constexpr Duration kReportWait = 5s;
constexpr Duration kReportWaitWithKey = 1500ms;
// For the members' answers to a heartbeat, which have readings of their clocks.
constexpr Duration kClockWait = 1s;
constexpr Duration kReminder = 60s;  // Between events about trouble.

}  // namespace

bool Calls::is_mine(const Call& call) const {
  return !call.senders.empty() && call.senders.back().generation == record_.generation;
}

bool Calls::may_have_arrived(const Call& call) const {
  return call.maybe_sent || open_.at(call.id).maybe_sent || (!call.senders.empty() && !is_mine(call));
}

bool Calls::may_claim(const Call& call) const {
  if (handed_over_ || context_.leaving || !clock_.is_set()) return false;
  return call.key_header.empty() || clock_.hears_majority();
}

Time Calls::key_expiry(const Call& call, const CallTerms& terms) const {
  if (call.key_header.empty()) return Time::max();
  const Duration lifetime = terms.key_header.empty() ? call.key_lifetime : terms.key_lifetime;
  return clock_.host_time(call.first_allowed) + std::min(call.key_lifetime, lifetime) / 2;
}

void Calls::set_clock() {
  std::vector<Call> aged;
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (!call.key_header.empty() && may_have_arrived(call) && open.state != Open::State::answered)
      aged.push_back(call);
  }
  if (!aged.empty() && (holds_program() || !clock_.hears_majority() || clock_.try_to_set() ||
                        context_.now() - began_ < kClockWait))
    return;
  for (Call& call : aged)
    doubt(std::move(call), "it may have been sent, and no clock that could bound its key's age has run on");
  clock_.start_afresh();
}

void Calls::begin(const Call& call) {
  open_[call.id] = {.since = context_.now(), .reported_at = context_.now()};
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

void Calls::close(CallId id) {
  const auto closed = open_.extract(id);
  if (!closed) return;
  due_.erase({closed.mapped().due, id});
  if (closed.mapped().flight) closed.mapped().flight->on_end = nullptr;
  if (const Call& call = *book_.find(id); call.is_to_vm() && call.has_effect)
    ended_uncut_.push_back({{call.callee, call.lane}, id});
}

std::function<void()> Calls::release() {
  if (uncut_.empty() && ended_uncut_.empty()) return nullptr;
  return [this, cut = std::exchange(uncut_, {}), ended = std::exchange(ended_uncut_, {})] {
    for (const auto& [lane, id] : ended) lanes_.remove(lane, id);
    for (const CallId id : cut) {
      if (open_.contains(id)) schedule(id, kLongAgo);
    }
  };
}

void Calls::pump(Time lease_deadline) {
  if (handed_over_ || (open_.empty() && clock_.is_set())) return;
  const bool may_send = journal_.state().halted.empty() && !holds_program();
  lease_->store(may_send ? lease_deadline : kLongAgo);
  const Time now = context_.now();
  if (now >= lease_->load()) return;
  const size_t doubts = book_.in_doubt();
  if (!clock_.is_set()) set_clock();
  while (clock_.is_set() && !due_.empty() && due_.begin()->first <= now)
    step(*book_.find(due_.extract(due_.begin()).value().second));
  if (!uncut_.empty() || book_.in_doubt() != doubts) hooks_.cut();
}

void Calls::tick(bool guest_runs) {
  if (handed_over_) return;
  follow_acknowledgements();
  if (!guest_runs) store_answers();
  const auto has_key = [this](const auto& open) { return !book_.find(open.first)->key_header.empty(); };
  if (clock_.is_set() && std::ranges::any_of(open_, has_key)) clock_.follow_members();
}

void Calls::claim(Call& call) {
  call.maybe_sent = may_have_arrived(call);
  if (!call.maybe_sent && !call.key_header.empty()) call.first_allowed = clock_.stamp();
  // One answer of a host shows that all its generations have ceased to send.
  std::erase_if(call.senders, [this](const CallSender& sender) { return sender.host == context_.self(); });
  call.senders.push_back({record_.generation, context_.self()});
  call.report_follows = false;
}

void Calls::step(const Call& call) {
  if (call.is_to_vm()) return step_to_vm(call);
  const CallId id = call.id;
  const Time now = context_.now();
  Open& open = open_.at(id);
  const Time report_due = open.reported_at + (call.key_header.empty() ? kReportWait : kReportWaitWithKey);
  if (call.report_follows && !open.report_came && now < report_due) return schedule(id, report_due);

  CallOutlet* outlet = context_.ports.outlets.for_calls(call.outlet);
  const bool is_resend = call.has_effect && may_have_arrived(call);
  if (const std::string why = is_resend ? why_no_resend(call, outlet) : ""; !why.empty())
    return doubt(call, fmt::format("{}, and {}", what_happened(call), why));
  if (outlet == nullptr) return on_attempt(id, {Delivery::unsent, "this host's keeld.toml does not have it"});
  // The key of a call that has never left can begin its life again.
  const auto is_stale = [&] {
    const Time expiry = key_expiry(call, outlet->terms());
    return !call.key_header.empty() && now - clock_.host_time(call.first_allowed) > expiry - now;
  };
  if (!call.has_effect || (is_mine(call) && (is_resend || !is_stale()))) return send(call, *outlet);
  if (!may_claim(call)) return schedule(id, now + timing::kRetry);
  Call claimed = call;
  claim(claimed);
  book_.put(std::move(claimed));
  await_commit(id);
}

std::string Calls::why_no_resend(const Call& call, const CallOutlet* outlet) const {
  const CallTerms& terms =
      outlet != nullptr ? outlet->terms() : CallTerms{call.key_header, call.key_lifetime};
  if (call.key_header.empty()) return "the outlet has no keys";
  if (!CallField{terms.key_header}.is(call.key_header)) return "the outlet no longer takes its key";
  return context_.now() >= key_expiry(call, terms) ? "half of its key's lifetime has passed" : "";
}

void Calls::send(const Call& call, CallOutlet& outlet) {
  const CallId id = call.id;
  Result<CallRequest> request = parse_call(book_.request(id));
  if (!request) return doubt(call, "its request is damaged");  // Only an import can bring that.
  if (!call.key_header.empty()) put_key(*request, call.key_header, call.key);
  Open& open = open_.at(id);
  open.state = Open::State::flying;
  open.flight = std::make_shared<Flight>();
  open.flight->on_end = [this, id] {
    on_attempt(id, std::exchange(open_.at(id).flight, nullptr)->attempt);
    pump(lease_->load());
  };
  outlet.send(std::move(*request), {lease_, key_expiry(call, outlet.terms())},
              [flight = open.flight](Attempt attempt) {
                flight->attempt = std::move(attempt);
                if (const auto on_end = std::exchange(flight->on_end, nullptr)) on_end();
              });
}

void Calls::on_attempt(CallId id, Attempt attempt) {
  const Call& call = *book_.find(id);
  const Time now = context_.now();
  const CallOutlet* outlet = context_.ports.outlets.for_calls(call.outlet);
  const CallTerms& terms = outlet != nullptr ? outlet->terms() : CallTerms{};
  Open& open = open_.at(id);
  due_.erase({open.due, id});
  open.last = std::move(attempt);
  Attempt& last = open.last;
  if (last.delivery != Delivery::unsent) unreached_.erase(call.outlet);
  if (last.delivery == Delivery::unsent && !last.why.empty() && !call.is_to_vm())
    unreached_.insert(call.outlet);

  // The service may have applied an earlier attempt, and have turned this one away before it looked at the
  // key. A VM's inbox gives each attempt the first one's reply.
  const bool is_first = !call.has_effect || call.is_to_vm() || !(call.maybe_sent || open.maybe_sent);
  if (last.delivery == Delivery::answered) open.last_status = last.status;
  if (last.delivery == Delivery::answered &&
      (is_first || last.status / 100 == 2 || std::ranges::count(terms.final_statuses, last.status) > 0)) {
    if (last.response.empty()) {
      const std::string why = fmt::format(
          "the service answered with the status {}, but its response is over the limit", last.status);
      if (call.has_effect) return doubt(call, why, CallError::too_large);
      last.response = error_response(CallError::too_large, why);
    }
    open.state = Open::State::answered;
    for (const Caller& caller : call.callers) deliver(call, caller, last.status, last.response);
    if (call.callers.empty()) store_answer(call);
    return;
  }

  last.response = {};
  const bool has_left = last.delivery != Delivery::unsent;
  open.maybe_sent = open.maybe_sent || has_left;
  if (call.has_effect && open.maybe_sent && call.key_header.empty() && !call.is_to_vm())
    return schedule(id, now);
  if (!has_left && last.why.empty()) return schedule(id, now);
  if (now - trouble_noted_at_ >= kReminder) {
    trouble_noted_at_ = now;
    hooks_.note(EventKind::stream_failed, fmt::format("{}: {}", call.outlet, what_happened(call)));
  }
  open.wait = std::clamp(2 * open.wait, timing::kRetry,
                         has_left && !call.is_to_vm() ? kLongestResend : kLongestRedial);
  // Calls that failed together do not come back together.
  const Duration spread = Duration(context_.ports.clock.random() % (open.wait / 4).count());
  Time due = now + std::max(open.wait, last.retry_after) + spread;
  if (call.has_effect && clock_.is_set() && may_have_arrived(call))
    due = std::min(due, key_expiry(call, terms));
  schedule(id, due);
}

void Calls::store_answers() {
  for (auto next = open_.begin(); next != open_.end();) {
    const auto& [id, open] = *next++;
    if (open.state == Open::State::answered && book_.has_room_for_response(open.last.response.size()))
      store_answer(*book_.find(id));
  }
}

void Calls::hand_over() {
  if (std::exchange(handed_over_, true)) return;
  store_answers();
  leave_flights();
  for (const auto& [id, open] : open_) {
    Call call = *book_.find(id);
    if (!is_mine(call) && !open.report_came) continue;
    const bool is_out = open.state == Open::State::flying || open.state == Open::State::answered;
    call.report_follows = is_out && !call.is_to_vm();  // The heir can ask a VM itself.
    if (is_mine(call) && !is_out && !open.maybe_sent && !call.maybe_sent) call.senders.pop_back();
    book_.put(std::move(call));
  }
  if (journal_.changed()) hooks_.cut();
}

void Calls::leave_flights() {
  lease_->store(kLongAgo);
  for (auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    std::shared_ptr<Flight> flight = std::exchange(open.flight, nullptr);
    if (flight) flight->on_end = nullptr;
    if (!call.has_effect || call.senders.empty() || call.is_to_vm()) continue;
    if (open.state == Open::State::answered) flight = std::make_shared<Flight>(Flight{open.last});
    // A hand-over says this in its last checkpoint.
    if (!flight && !handed_over_ && is_mine(call) && !open.maybe_sent)
      flight = std::make_shared<Flight>(Flight{{Delivery::unsent}});
    if (flight)
      context_.left_calls.add(record_.name, {record_.id, id, call.senders.back().generation, open.maybe_sent},
                              flight);
  }
}

bool Calls::on(const CallReport& report) {
  if (handed_over_) return false;
  const bool has_ended = report.attempt.delivery != Delivery::pending;
  const Call* known = book_.find(report.call);
  if (known == nullptr || known->senders.empty() || known->senders.back().generation != report.sender ||
      is_mine(*known))
    return has_ended;
  if (known->stage != CallStage::open) {
    if (has_ended) note_late_report(*known, report);
    return has_ended;
  }
  Open& open = open_.at(report.call);
  open.reported_at = context_.now();
  if (!has_ended || std::exchange(open.report_came, true)) return has_ended;
  open.maybe_sent = report.sent_before;
  if (report.attempt.delivery == Delivery::unsent && !report.sent_before && !known->maybe_sent) {
    Call call = *known;
    call.senders.pop_back();
    call.report_follows = false;
    book_.put(std::move(call));
  }
  on_attempt(report.call, report.attempt);
  return true;
}

}  // namespace keel
