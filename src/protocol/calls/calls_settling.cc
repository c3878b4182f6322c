// How the book follows the owed list (devices/debts.h), and for how long a call that is over is kept.
//
// A call is *owed* until its outcome has been read or acknowledged, and is then *settled*. But an unclean end
// also lists the latest outcomes that the program had read. So such a call keeps its id in `read_as`, and is
// owed again if the list comes to name it.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

// The rest of the room for responses is enough for all the calls that a program can have open.
constexpr size_t kMostBytesRead = Table::kBytesForCallResponses / 20;

// Without a key nothing can ask for it again, and only its record can correct what the kernel says of it.
bool is_worth_keeping(const Call& call) {
  if (call.read_as != 0) return call.key_is_programs || call.is_resolved() || call.is_superseded;
  return call.key_is_programs && (call.effect != Effect::none || call.is_in_redirect());
}

bool can_take_key_back(const Call& call, const CallBook& book) {
  return call.read_as != 0 && !call.key.empty() && book.with_key(call.outlet, call.key) == nullptr;
}

}  // namespace

std::optional<CallOutcome> Calls::outcome_of(uint64_t debt) const {
  const Call* call = book_.with_debt(debt);
  if (call == nullptr) call = book_.read_as(debt);
  if (call == nullptr) return std::nullopt;
  CallOutcome outcome{call->id, SwapVerdict::open, call->status,
                      call->key_is_programs || can_take_key_back(*call, book_), call->is_superseded};
  if (call->stage == CallStage::in_doubt) {
    outcome.verdict = SwapVerdict::in_doubt;
  } else if (call->is_superseded) {
    outcome.verdict = SwapVerdict::refused;
  } else if (call->status != 0 && (call->stage == CallStage::answered || call->is_known_to_have_run())) {
    outcome.verdict = verdict_of(call->status);
  } else if (call->stage == CallStage::answered) {
    outcome.verdict = call->effect == Effect::none ? SwapVerdict::refused : SwapVerdict::made;
  }
  return outcome;
}

void Calls::note_request(Call& call, uint64_t serial) {
  if (const uint64_t read_as = std::exchange(call.read_as, 0); debts_.may_come_to_name(read_as))
    call.debt = read_as;  // So that the list has it once.
  call.was_read = false;
  call.debt != 0 ? debts_.note_repeat(call.debt, serial) : void(call.debt = debts_.note_call(serial));
}

bool Calls::is_owed(const Call& call) const {
  if (!call.has_effect || call.debt == 0) return false;
  if (book_.has_refusal_for(call.debt)) return true;
  // An entry that only counts could otherwise keep all that a VM has ever read.
  return call.was_read ? debts_.names(call.debt) : debts_.is_listed(call.debt, call.consumed);
}

// A request with its key may then be a reconciler's, which wants the outcome and no new try.
bool Calls::awaits_fetch(const Call& call) const { return debts_.names(call.debt); }

void Calls::file_answered(Call call, std::optional<std::string> response) {
  if (call.callers.empty() && !is_owed(call)) {
    // The kernel forgets a request that Keel itself has refused, whose call then has no ticket.
    if (call.debt != 0 && (call.ticket != 0 || call.is_superseded) && call.has_effect)
      call.read_as = call.debt;
    if (!debts_.may_come_to_name(call.read_as)) call.read_as = 0;
    if (!is_worth_keeping(call)) return book_.erase(call.id);
    // A retry makes it owed again, and the key's lifetime counts from the last time that it was.
    if (call.debt != 0 || call.key_expiry == 0s) call.key_expiry = pages_->expiry_from_now(call);
    if (!call.key_is_programs) call.key.clear();
    call.ticket = call.debt = call.paged_bytes = 0;
    call.unattended = call.was_read = false;
    call.consumed = true;
    call.settled = book_.last_settled() + 1;
  }
  book_.put(std::move(call), "", std::move(response));
  trim();
}

void Calls::trim() {
  book_.trim(CallBook::Overflow{
      [this](const Call& call) { return pages_->add_key(call); },
      [this](CallId id, std::string_view response) { return pages_->add_response(id, response); }});
}

// A kernel says that outcomes are consumed only when all threads rest, which a busy program's never do. Its
// own list still has those that settle here, whose callers had stayed for their responses.
void Calls::settle_what_was_read() {
  while (book_.owed().size() > limits::kOwedCalls / 2 || book_.paged_bytes() > kMostBytesRead) {
    const Call* oldest = book_.oldest_attended();
    if (oldest == nullptr) return;
    Call call = *oldest;
    call.consumed = true;
    file_answered(std::move(call));
  }
}

void Calls::follow_debts() {
  if (std::exchange(debts_edition_, debts_.edition()) == debts_.edition()) return;
  for (const CallId id : book_.listable()) {
    const uint64_t debt = book_.find(id)->read_as;
    if (debts_.may_come_to_name(debt)) continue;
    Call call = *book_.find(id);
    if (debts_.names(debt)) {
      call.key_is_programs = call.key_is_programs || can_take_key_back(call, book_);
      call.debt = debt;
      call.consumed = false;
      call.was_read = true;
    }
    call.read_as = 0;
    call.debt != 0 || is_worth_keeping(call) ? book_.put(std::move(call)) : book_.erase(id);
  }
  std::vector<CallId> paid;
  std::ranges::copy_if(book_.owed(), std::back_inserter(paid),
                       [this](CallId id) { return !is_owed(*book_.find(id)); });
  for (const CallId id : paid) file_answered(*book_.find(id));
  trim();
}

}  // namespace keel
