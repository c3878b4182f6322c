// How the outcome of an attempt passes from the holder that made it to a later one (left_calls.h).
#include "protocol/calls/calls.h"

namespace keel {
namespace {

// After an earlier sender's last sign of life. A program may serve nobody while its calls wait.
constexpr Duration kReportWait = 1s - timing::kRetry;
// A takeover may have waited out a lease for longer than that. The sender then has two heartbeats to show
// life.
constexpr Duration kLeastReportWait = 2 * timing::kHeartbeat + 2 * timing::kTick;
constexpr Duration kLongestReportWait = 5s;  // For a host that lives.

}  // namespace

void Calls::hand_over() {
  if (std::exchange(handed_over_, true)) return;
  store_answers();
  leave_flights();
  record_ages();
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
    if (call.senders.empty() || call.is_to_vm()) continue;
    if (is_success(open.last_status)) flight = nullptr;  // That says more than a resend can.
    if (open.state == Open::State::answered) flight = std::make_shared<Flight>(Flight{open.last});
    if (!flight && open.maybe_sent) {
      Call known = call;
      known.note_status(open.last_status);
      flight = std::make_shared<Flight>(Flight{{Delivery::unknown, what_happened(call), known.status}});
    }
    if (flight) {
      context_.left_calls.add(record_.name, {record_.id, id, call.senders.back().generation, open.maybe_sent},
                              flight);
    } else if (is_mine(call)) {
      keep_until_commit(call, {Delivery::unsent});  // A hand-over says this in its last checkpoint.
    }
  }
}

// A holder that is cut off goes on for a while, and what it records then never reaches its successor.
void Calls::keep_until_commit(const Call& call, const Attempt& attempt) {
  if (call.senders.empty() || call.is_to_vm()) return;
  uncommitted_.push_back(
      {record_.id, call.id, call.senders.back().generation, open_.at(call.id).maybe_sent, attempt});
  ++uncommitted_uncut_;
}

void Calls::leave_uncommitted() {
  for (CallReport& report : uncommitted_) {
    const auto flight = std::make_shared<Flight>(Flight{std::exchange(report.attempt, {})});
    context_.left_calls.add(record_.name, std::move(report), flight);
  }
}

// A holder that has lost the VM may live, and know the outcome of a call that would otherwise be in doubt.
std::optional<Time> Calls::awaits_report_until(const Call& call) const {
  if (call.is_to_vm() || call.senders.empty() || is_mine(call) || open_.at(call.id).report_came ||
      (!call.report_follows && !call.key_header.empty()))
    return std::nullopt;
  const Time until = silent_at(call.senders.back(), call.report_follows);
  return context_.now() < until ? std::optional(until) : std::nullopt;
}

void Calls::note_life_of_sender(const Call& call) {
  if (call.senders.empty()) return;
  const auto peer = context_.peers.find(call.senders.back().host);
  if (peer != context_.peers.end() && peer->second.life) senders_lives_[peer->first] = peer->second.life;
}

bool Calls::has_restarted(const HostId& sender) const {
  const auto known = senders_lives_.find(sender);
  return known != senders_lives_.end() && context_.peers.at(sender).life > known->second;
}

// A host whose daemon has restarted is heard, and has nothing to report. So its other signs of life put this
// off only once it is known to have something. On a full link, only its grants' datagrams may be prompt.
Time Calls::silent_at(const CallSender& sender, bool report_follows) const {
  const auto peer = context_.peers.find(sender.host);
  const bool was_heard = peer != context_.peers.end() && peer->second.heard_at != kLongAgo;
  const auto reported = reported_at_.find(sender.generation);
  const Time since = reported != reported_at_.end() ? reported->second : began_;
  if (!was_heard || has_restarted(sender.host)) return since + kReportWait;
  const Time host_silent_at = peer->second.heard_at + kReportWait;
  if (reported == reported_at_.end() && !report_follows)
    return std::clamp(host_silent_at, since + kLeastReportWait, since + kReportWait);
  return std::clamp(std::max(host_silent_at, peer->second.pulse.held_until), since + kReportWait,
                    since + kLongestReportWait);
}

// After a hand-over the sender lives, and its calls are merely slow.
void Calls::note_earlier_senders() {
  unheard_.clear();
  size_t requests = journal_.state().open.size();
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (requests == 0 || call.callers.empty() || call.report_follows || !awaits_report_until(call)) continue;
    auto& [sender, callers] = unheard_[call.senders.back().generation];
    sender = call.senders.back();
    ++callers;
    --requests;
  }
}

size_t Calls::awaiting_silent_senders() const {
  size_t count = 0;
  for (const auto& [generation, each] : unheard_)
    count += context_.now() < silent_at(each.first, false) ? each.second : 0;
  return count;
}

bool Calls::on(const CallReport& report) {
  if (handed_over_) return false;
  reported_at_[report.sender] = context_.now();
  unheard_.erase(report.sender);
  const Attempt& attempt = report.attempt;
  if (attempt.delivery == Delivery::pending) return false;
  const Call* known = book_.find(report.call);
  if (known == nullptr || known->senders.empty() || known->stage == CallStage::answered) return true;
  if (attempt.status == 0 || attempt.status >= 500 || is_refusal(attempt.status))
    note_reported(*known, report.sender);
  if (known->stage == CallStage::in_doubt) {
    note_late_report(*known, report);
    return true;
  }
  Open& open = open_.at(report.call);
  if (open.state == Open::State::answered) return true;
  if (known->senders.back().generation != report.sender || is_mine(*known)) {
    // It has been sent again since, but a success of any attempt is the call's.
    if (!is_success(attempt.status)) return true;
    open.last_status = attempt.status;
    if (attempt.delivery != Delivery::answered) return true;
    if (const auto flight = std::exchange(open.flight, nullptr)) flight->on_end = nullptr;
  } else {
    if (std::exchange(open.report_came, true)) return true;
    open.maybe_sent = report.sent_before;
    if (attempt.delivery == Delivery::unsent && !report.sent_before && !known->maybe_sent) {
      Call call = *known;
      call.senders.pop_back();
      call.report_follows = false;
      book_.put(std::move(call));
    }
  }
  Route& route = routes_[known->outlet];
  const Time reached_at = route.reached_at;
  on_attempt(report.call, attempt);
  route.reached_at = reached_at;  // That connection was another host's.
  return true;
}

void Calls::note_reported(Call call, Generation sender) {
  for (CallSender& each : call.senders) each.reported = each.reported || each.generation == sender;
  book_.put(std::move(call));
}

// The program has been told that nobody knows, and may have acted on that. So this only informs the operator.
void Calls::note_late_report(Call call, const CallReport& report) {
  const Attempt& attempt = report.attempt;
  const bool is_awaited =
      call.senders.back().generation == report.sender && std::exchange(call.report_follows, false);
  const auto sender = std::ranges::find(call.senders, report.sender, &CallSender::generation);
  const std::string host = sender != call.senders.end() ? sender->host.value : "an earlier primary";
  if ((is_awaited || is_success(attempt.status)) && call.note_status(attempt.status)) {
    call.why +=
        fmt::format(". {} has since said that the service answered with the status {}", host, call.status);
  } else if (is_awaited && attempt.delivery == Delivery::unsent && !report.sent_before && !call.maybe_sent) {
    call.why += fmt::format(". {} has since said that it did not send it", host);
  }
  book_.put(std::move(call));
}

}  // namespace keel
