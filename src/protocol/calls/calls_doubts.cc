// Calls whose outcome Keel cannot learn, and what operators see of calls.
#include "protocol/calls/calls.h"
#include "protocol/devices/secrets.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

// Nearly all of a token request is a secret, and nobody needs it to resolve anything.
void hide_grant(CallRequest& request) {
  const std::string_view grant = grant_in(request);
  if (grant.empty()) return;
  request.body = fmt::format("grant_type={}", grant);
  request.target.resize(std::min(request.target.size(), request.target.find('?')));
  request.fields.clear();
}

}  // namespace

std::string Calls::what_happened(const Call& call) const {
  const Open& open = open_.at(call.id);
  if (open.state == Open::State::answered) return "";
  if (!open.last.why.empty()) return open.last.why;
  if (open.last_status != 0)
    return fmt::format("the service answered {}with the status {}", open.last_status < 500 ? "a resend " : "",
                       open.last_status);
  if (!call.senders.empty() && !is_mine(call))
    return fmt::format("{} may have sent it while it held the VM", call.senders.back().host);
  if (may_have_arrived(call)) return "it may have been sent";
  const auto route = routes_.find(call.outlet);
  const bool is_paused = call.has_effect && route != routes_.end() && route->second.pause > 0s;
  return is_paused ? "the service has failed, so calls go one at a time" : "";
}

void Calls::doubt(Call call, const std::string& why, CallError error) {
  if (!call.has_effect) return end_unanswered(std::move(call), error, why);
  if (call.effect == Effect::ran) return end_unsent(call, in_place_of_response(call));
  const std::string text = fmt::format("call {} is in doubt: {}", to_string(call.id), why);
  hooks_.note(EventKind::call_in_doubt, fmt::format("{}: {}", call.outlet, text));
  const Open& open = open_.at(call.id);
  call.note_status(open.last_status);
  if (open.last_status != 0 || is_mine(call)) keep_until_commit(call, {Delivery::unknown, why, call.status});
  if (is_mine(call)) call.senders.back().reported = true;
  call.stage = CallStage::in_doubt;
  call.effect = open.effect;
  call.report_follows = !open.report_came;
  call.why = why;
  turn_callers_away(std::move(call), error_response(error, text));
}

void Calls::give_up(CallId id, Callback<GivenUp> done) {
  if (handed_over_) return done(fail(Errc::unavailable, "the VM is being handed over"));
  if (in_doubt(id) != nullptr) return void(given_up_uncut_.emplace_back(std::move(done), GivenUp{}));
  if (!open_.contains(id)) {
    return done(fail(Errc::conflict, reason::kNotOpen,
                     "call {} is not open: it has ended, or has never been made", to_string(id)));
  }
  Open& open = open_.at(id);
  open.giving_up.push_back(std::move(done));
  if (open.revoked) *open.revoked = true;
  if (open.state == Open::State::answered) return void(store_response(id));
  // Otherwise `step` ends it.
  if (open.state != Open::State::flying && !unchecked_.contains(id) && !awaits_report_until(*book_.find(id)))
    end_given_up(*book_.find(id));
}

void Calls::end_given_up(const Call& call) {
  if (call.has_effect && !may_have_arrived(call))
    return end_without_effect(call, CallError::not_sent, "an operator has given it up");
  const std::string before = what_happened(call);
  doubt(call, fmt::format("{}{}an operator has given it up", before, before.empty() ? "" : ", and "));
}

void Calls::note_given_up(const Call& call, Open& closed) {
  using enum GivenUp::Fate;
  GivenUp end{call.has_effect ? not_sent : dropped};
  if (call.stage == CallStage::in_doubt) {
    end = {in_doubt};
  } else if (closed.state == Open::State::answered) {
    end = {answered, closed.last.status};
  } else if (call.effect == Effect::ran) {
    end = {answered, call.status};
  }
  for (Callback<GivenUp>& done : closed.giving_up) given_up_uncut_.emplace_back(std::move(done), end);
}

OutletNames Calls::outlets_in_use() const {
  const std::optional<Program>& program = journal_.state().program;
  OutletNames names = program ? http_outlets_in(program->environment) : OutletNames{};
  // No host is nearer to another VM than the rest.
  std::erase_if(names,
                [this](const std::string& name) { return !context_.ports.outlets.callee_of(name).empty(); });
  add_missing(names, out_of_reach());
  return names;
}

OutletNames Calls::out_of_reach() const {
  if (unreached_.empty()) return {};
  std::set<std::string> names;
  const Time now = context_.now();
  for (const auto& [id, open] : open_) {
    const std::string& outlet = book_.find(id)->outlet;
    if (now - open.since > kCallOverdue && unreached_.contains(outlet)) names.insert(outlet);
  }
  return {names.begin(), names.end()};
}

// An answer that is only slow may come at any moment, and its request then needs its place.
std::map<std::string, size_t> Calls::stuck() const {
  std::map<std::string, size_t> counts;
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (!call.unattended && is_stuck(call)) ++counts[call.outlet];
  }
  return counts;
}

bool Calls::is_stuck(const Call& call) const {
  const Open& open = open_.at(call.id);
  const auto route = routes_.find(call.outlet);
  const Duration pause = call.has_effect && route != routes_.end() ? route->second.pause : 0s;
  // One failure is routine.
  return std::max(open.wait, pause) > timing::kRetry && open.state != Open::State::answered;
}

std::map<std::string, PendingCalls> Calls::pending() const {
  std::map<std::string, PendingCalls> all;
  for (const auto& [outlet, count] : book_.doubts_by_outlet()) {
    if (count > 0) all[outlet].in_doubt = count;
  }
  for (const auto& [id, open] : open_) {
    if (open.state == Open::State::answered) continue;
    const Call& call = *book_.find(id);
    if (call.has_effect) ++all[call.outlet].open;
    const Route route = routes_.contains(call.outlet) ? routes_.at(call.outlet) : Route{};
    // A bank may answer every read, and no payment.
    const Time silent_since =
        call.has_effect
            ? std::max(open.since, route.effect_ended_at)
            : std::max(std::min(open.since, route.given_up_since.value_or(open.since)), route.ended_at);
    if (!call.callers.empty() && context_.now() - silent_since > kCallOverdue)
      all[call.outlet].awaited = true;
  }
  return all;
}

void Calls::add_pending(std::vector<PendingOutput>& all) const {
  for (const auto& [outlet, calls] : pending())
    all.push_back({.outlet = outlet,
                   .open_calls = calls.open,
                   .calls_in_doubt = calls.in_doubt,
                   .awaited = calls.awaited});
}

std::string Calls::trouble() const {
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (is_stuck(call))
      return fmt::format("calls wait for the outlet {}: {}", call.outlet, what_happened(call));
    if (call.has_effect && open.state == Open::State::flying && context_.now() - open.since > timing::kSubmit)
      return fmt::format("calls wait for the outlet {}: one has had no answer for over {} s", call.outlet,
                         timing::kSubmit / 1s);
  }
  return "";
}

void Calls::describe(VmStatus& status) const {
  status.open_calls = open_.size();
  status.calls_in_doubt = book_.in_doubt();
  status.attempts_without_keys = std::ranges::count_if(open_, [this](const auto& each) {
    if (each.second.state != Open::State::flying) return false;
    const Call& call = *book_.find(each.first);
    return call.has_effect && call.key_header.empty() && !call.is_to_vm();
  });
  status.oldest_call = age_of_oldest();
  status.held_for_calls = holds_program() && !journal_.state().origin;  // A copy is held as such.
}

CallList Calls::list() const {
  const Secrets secrets(journal_.state());
  CallList list{.held = holds_program()};
  for (const auto& [id, call] : book_.all()) {
    if (call.stage == CallStage::answered) continue;
    const bool in_doubt = call.stage == CallStage::in_doubt;
    ListedCall listed{.id = id,
                      .outlet = call.outlet,
                      .in_doubt = in_doubt,
                      .key = secrets.hide(call.key),
                      .request = parse_call(book_.request(id)).value_or(CallRequest{}),
                      .senders = call.sending_hosts(),
                      .status = in_doubt ? call.status : open_.at(id).last_status,
                      .why = in_doubt ? call.why : what_happened(call)};
    hide_grant(listed.request);
    for (std::string* text : {&listed.request.target, &listed.request.body}) *text = secrets.hide(*text);
    for (CallField& field : listed.request.fields) field.value = secrets.hide(field.value);
    list.calls.push_back(std::move(listed));
  }
  return list;
}

const Call* Calls::in_doubt(CallId id) const {
  const Call* call = book_.find(id);
  return call != nullptr && call->stage == CallStage::in_doubt ? call : nullptr;
}

Result<> Calls::resolve(CallId id, Resolution resolution) {
  const Call* known = in_doubt(id);
  if (known == nullptr)
    return fail(Errc::conflict, reason::kNotInDoubt, "call {} is not in doubt, or has been resolved already",
                to_string(id));
  const bool was_sent = resolution == Resolution::sent;
  if (!was_sent && known->is_known_to_have_run()) {
    return fail(Errc::conflict, reason::kWasAnswered, "call {} was sent: {}", to_string(id),
                known->status == 0 ? known->why
                                   : fmt::format("the service answered with the status {}", known->status));
  }
  // The program may still be retrying, and never gets this outcome.
  Call call = *known;
  call.stage = CallStage::answered;
  call.effect = was_sent ? Effect::ran : Effect::none;
  call.senders.clear();
  call.why.clear();
  call.status = 0;
  call.unattended = false;
  if (!was_sent && debts_.names(call.debt)) call.consumed = false;  // What it has read was the doubt.
  call.resolved = was_sent ? book_.last_settled() + 1 : 0;
  file_answered(std::move(call));
  return {};
}

}  // namespace keel
