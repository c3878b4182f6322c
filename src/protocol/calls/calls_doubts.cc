// Calls whose outcome Keel cannot learn, and what operators see of calls.
#include "protocol/calls/calls.h"
#include "protocol/program/secrets.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kOverdue = 400ms;

}  // namespace

std::string Calls::what_happened(const Call& call) const {
  const Open& open = open_.at(call.id);
  if (open.state == Open::State::answered) return "";
  if (!open.last.why.empty()) return open.last.why;
  if (open.last_status != 0)
    return fmt::format("the service answered a resend with the status {}", open.last_status);
  if (!call.senders.empty() && !is_mine(call))
    return fmt::format("{} may have sent it while it held the VM", call.senders.back().host);
  return may_have_arrived(call) ? "it may have been sent" : "";
}

void Calls::doubt(Call call, const std::string& why, CallError error) {
  const std::string text = fmt::format("call {} is in doubt: {}", to_string(call.id), why);
  hooks_.note(EventKind::call_in_doubt, fmt::format("{}: {}", call.outlet, text));
  debts_.call_decided(call.debt, SwapVerdict::in_doubt);
  const std::vector<Caller> callers = std::exchange(call.callers, {});
  const Open& open = open_.at(call.id);
  call.stage = CallStage::in_doubt;
  call.status = open.last_status;
  call.report_follows = !open.report_came;
  call.why = why;
  call.ticket = 0;
  close(call.id);
  book_.put(std::move(call));
  for (const Caller& caller : callers) refuse(caller.ticket, error, text);
}

// The program has been told that nobody knows, and may have acted on that. So this only informs the operator.
void Calls::note_late_report(Call call, const CallReport& report) {
  if (!std::exchange(call.report_follows, false)) return;
  const HostId& host = call.senders.back().host;
  if (report.attempt.delivery == Delivery::answered) {
    call.status = report.attempt.status;
    call.why +=
        fmt::format(". {} has since said that the service answered with the status {}", host, call.status);
  } else if (report.attempt.delivery == Delivery::unsent && !report.sent_before && !call.maybe_sent) {
    call.why += fmt::format(". {} has since said that it did not send it", host);
  }
  book_.put(std::move(call));
}

OutletNames Calls::outlets_in_use() const {
  const std::optional<Program>& program = journal_.state().program;
  OutletNames names = program ? http_outlets_in(program->environment) : OutletNames{};
  // No host is nearer to another VM than the rest.
  std::erase_if(names,
                [this](const std::string& name) { return !context_.ports.outlets.callee_of(name).empty(); });
  for (const std::string& outlet : unreached_) {
    if (cannot_reach(outlet)) add_missing(names, {outlet});
  }
  return names;
}

bool Calls::cannot_reach(const std::string& outlet) const {
  return unreached_.contains(outlet) && stuck_at(outlet) > 0;
}

size_t Calls::stuck_at(const std::string& outlet) const {
  return std::ranges::count_if(open_, [&, now = context_.now()](const auto& open) {
    return now - open.second.since > kOverdue && book_.find(open.first)->outlet == outlet;
  });
}

std::string Calls::trouble() const {
  for (const auto& [id, open] : open_) {
    // One failure is routine.
    if (open.wait <= timing::kRetry || open.state == Open::State::answered) continue;
    const Call& call = *book_.find(id);
    return fmt::format("calls wait for the outlet {}: {}", call.outlet, what_happened(call));
  }
  return "";
}

void Calls::describe(VmStatus& status) const {
  status.open_calls = open_.size();
  status.calls_in_doubt = book_.in_doubt();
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
                      .status = in_doubt ? call.status : open_.at(id).last_status,
                      .why = in_doubt ? call.why : what_happened(call)};
    for (std::string* text : {&listed.request.target, &listed.request.body}) *text = secrets.hide(*text);
    for (CallField& field : listed.request.fields) field.value = secrets.hide(field.value);
    for (const CallSender& sender : call.senders) listed.senders.push_back(sender.host);
    list.calls.push_back(std::move(listed));
  }
  return list;
}

std::vector<CallSender> Calls::senders_of(CallId id) const {
  const Call* call = book_.find(id);
  return call != nullptr && call->stage == CallStage::in_doubt ? call->senders : std::vector<CallSender>{};
}

Result<> Calls::resolve(CallId id, Resolution resolution) {
  const Call* known = book_.find(id);
  if (known == nullptr || known->stage != CallStage::in_doubt)
    return fail(Errc::conflict, reason::kNotInDoubt, "call {} is not in doubt, or has been resolved already",
                to_string(id));
  const bool was_sent = resolution == Resolution::sent;
  if (!was_sent && known->status / 100 == 2) {
    return fail(Errc::conflict, reason::kWasAnswered,
                "call {} was sent: the service answered with the status {}", to_string(id), known->status);
  }
  if (!was_sent || !known->key_is_programs) {
    book_.erase(id);
    return {};
  }
  // The program may still be retrying, and never gets this outcome.
  Call call = *known;
  call.stage = CallStage::answered;
  call.senders.clear();
  call.why.clear();
  call.status = 0;
  call.debt = 0;
  call.unattended = false;
  call.resolved = book_.last_resolved() + 1;
  book_.put(std::move(call), "", std::nullopt);
  book_.trim();
  return {};
}

}  // namespace keel
