// What a program's request becomes: a new call, a second caller of an earlier one, or a refusal.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

SwapVerdict verdict_of(uint32_t status) {
  return status / 100 == 2 ? SwapVerdict::made : SwapVerdict::answered;
}

std::string key_for(VmId vm, Generation generation, uint64_t number) {
  return fmt::format("{:016x}-{:010x}-{:012x}", vm.value, generation.value % (1ULL << 40),
                     number % (1ULL << 48));
}

}  // namespace

Calls::Calls(Context& context, const VmRecord& record, Journal& journal, Debts& debts, Hooks hooks)
    : context_(context),
      record_(record),
      journal_(journal),
      debts_(debts),
      hooks_(std::move(hooks)),
      book_(journal),
      clock_(context, record, journal),
      began_(context.now()) {}

Calls::~Calls() {
  if (!handed_over_) leave_flights();
}

void Calls::resume() {
  for (const auto& [id, call] : book_.all()) {
    if (call.stage == CallStage::open) {
      begin(call);
      schedule(id, context_.now());
    } else if (!call.callers.empty()) {
      const Bytes response{std::string(book_.response(id))};
      for (const Caller& caller : call.callers) deliver(call, caller, call.status, response);
    }
  }
  set_clock();
}

// Even a call that no holder had been allowed to send may have been sent in what is lost.
void Calls::resume_after_loss(bool is_copy) {
  book_.recall();
  resume();
  if (call_hold::is_needed(journal_.state())) journal_.record(call_hold::as_event(true));
  for (auto [id, call] : std::map(book_.all())) {
    if (call.stage == CallStage::answered || !call.has_effect) continue;
    if (is_copy) call.senders.clear();  // Whoever accepts a copy answers for its original.
    if (call.stage == CallStage::in_doubt) {
      book_.put(std::move(call));
    } else if (call.callee_id && !is_copy) {
      call.maybe_sent = true;  // Its callee knows.
      book_.put(std::move(call));
    } else {
      doubt(std::move(call), is_copy ? "it was open in the export" : "it was open at a forced recovery");
    }
  }
}

bool Calls::plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const {
  if (epoch.calls.empty()) return true;
  const DeviceState& state = journal_.state();
  const OutletNames allowed = state.program ? http_outlets_in(state.program->environment) : OutletNames{};
  size_t room = limits::kOpenSwaps;
  for (const GuestInput& input : untaken | std::views::take(epoch.inputs_taken)) {
    const auto* answer = std::get_if<CallAnswer>(&input);
    if (answer != nullptr && answer->is_last()) ++room;
  }
  size_t callers = book_.callers();
  uint64_t last_ticket = 0;
  return std::ranges::all_of(epoch.calls, [&](const GuestCall& call) {
    return call.step != CallStep::made ||
           (++callers <= room && std::exchange(last_ticket, call.ticket) < call.ticket &&
            book_.with_ticket(call.ticket) == nullptr && call.outlet < state.outlets.size() &&
            std::ranges::count(allowed, state.outlets[call.outlet]) > 0);
  });
}

void Calls::hear(GuestCall news) {
  if (news.step == CallStep::made) return made(std::move(news));
  const Call* known = book_.with_ticket(news.ticket);
  if (known == nullptr || known->ticket != news.ticket) return;
  Call call = *known;
  if (!call.has_effect) {
    if (news.step == CallStep::unattended) drop_read(call);
  } else if (news.step != CallStep::consumed) {
    call.unattended = news.step == CallStep::unattended;
    book_.put(std::move(call));
  } else if (call.stage == CallStage::answered) {
    call.debt = 0;
    file_answered(std::move(call));
  }
}

void Calls::made(GuestCall news) {
  follow_acknowledgements();
  const uint64_t ticket = news.ticket;
  const OutletNames& outlets = journal_.state().outlets;
  const std::string& name = outlets[news.outlet];
  const Result<CallRequest> request = parse_call(news.request);
  if (!request) return refuse(ticket, CallError::invalid, request.error().message);
  const CallOutlet* outlet = context_.ports.outlets.for_calls(name);
  std::string callee = outlet == nullptr ? context_.ports.outlets.callee_of(name) : "";
  if (outlet == nullptr && callee.empty())
    return refuse(ticket, CallError::not_sent,
                  fmt::format("{} has no HTTP outlet named {}", context_.self(), name));
  // Each such call would hold one of its places for requests while it waited for another.
  if (callee == record_.name)
    return refuse(ticket, CallError::invalid, "a VM cannot call itself through an outlet: use its own port");
  static const CallTerms kNoKeys;
  const CallTerms& terms = outlet != nullptr ? outlet->terms() : kNoKeys;

  Call call{.outlet = name,
            .has_effect = !request->only_reads(),
            .callee = std::move(callee),
            .callers = {{ticket}},
            .ticket = ticket};
  if (call.has_effect) {
    Result<std::string> key = key_in(*request, terms.key_header);
    if (!key) return refuse(ticket, CallError::invalid, key.error().message);
    call.digest = digest_of(name, *request);
    call.key_is_programs = !key->empty();
    call.key = std::move(*key);
    call.key_header = terms.key_header;
    call.key_lifetime = terms.key_lifetime;
    call.debt = debts_.note_call(news.serial);
  }
  if (const Call* first = call.key_is_programs ? book_.with_key(name, call.key) : nullptr) {
    if (first->digest == call.digest) return join(*first, news);
    if (first->stage != CallStage::answered || first->debt != 0 || first->resolved != 0 ||
        !first->callers.empty())
      return refuse(ticket, CallError::key_reused,
                    "another call has this key, with another method, path or body");
    book_.erase(first->id);  // Whether a key may be used again is for the service to say.
  } else if (const Call* equal =
                 call.has_effect && call.key.empty() ? book_.unheard_of(call.digest) : nullptr) {
    return refuse(
        ticket, CallError::duplicate,
        fmt::format("this equals call {}, which may have been made, and whose outcome the program has not "
                    "had. Give each call an Idempotency-Key",
                    to_string(equal->id)));
  }
  if (!book_.has_room(name, outlets.size()))
    return refuse(
        ticket, CallError::not_sent,
        "too many of the VM's calls are open, in doubt or owed: see `keel vm calls` and `keel vm swaps`");
  add(std::move(call), std::move(news.request));
}

void Calls::add(Call call, std::string request) {
  const CallId id = call.id = next_id();
  if (call.key.empty() && !call.key_header.empty()) {
    // If every disk and the lease store were put back together, even generations would be used again.
    if (!key_offset_) key_offset_ = context_.ports.clock.random();
    call.key = key_for(record_.id, id.generation, *key_offset_ + id.number);
  }
  if (call.is_to_vm()) call.lane = lanes_.with_room(call.callee);
  begin(call);
  if ((!call.is_to_vm() || bind(call)) && call.has_effect && may_claim(call)) claim(call);
  book_.put(std::move(call), std::move(request), std::nullopt);
  await_commit(id);
}

void Calls::join(Call first, const GuestCall& repeat) {
  if (first.stage == CallStage::in_doubt)
    return refuse(repeat.ticket, CallError::in_doubt,
                  fmt::format("call {} is in doubt: {}", to_string(first.id), first.why));
  Attempt answer{.status = first.status, .response = Bytes(std::string(book_.response(first.id)))};
  if (first.stage == CallStage::answered && answer.response.empty()) {
    return refuse(repeat.ticket, CallError::already_made,
                  first.status == 0
                      ? "an operator has found that the call with this key was sent"
                      : fmt::format("the call with this key got the status {}, and its response is not kept",
                                    first.status));
  }
  if (const auto open = open_.find(first.id);
      open != open_.end() && open->second.state == Open::State::answered)
    answer = open->second.last;

  Caller caller{repeat.ticket, first.ticket};
  std::optional<Caller> gone;
  // Or a program that goes on retrying one stuck call would use up its room for all the others.
  if (first.unattended && answer.response.empty() && !first.callers.empty()) {
    gone = first.callers.back();
    first.callers.pop_back();
    caller.replaces = gone->replaces;
  }
  first.callers.push_back(caller);
  first.ticket = repeat.ticket;
  first.debt = debts_.note_call(repeat.serial);
  first.unattended = false;
  deliver(first, caller, answer.status, answer.response);
  book_.put(std::move(first));
  // Only now, since a ticket is one call's at a time.
  if (gone) refuse(gone->ticket, CallError::duplicate, "a later request waits for this call");
}

// The answer is in the book like any other, since a later holder may have to give it.
void Calls::refuse(uint64_t ticket, CallError error, std::string_view why) {
  const Bytes response = error_response(error, why);
  Call refusal{.id = next_id(), .stage = CallStage::answered, .has_effect = false, .callers = {{ticket}}};
  deliver(refusal, {ticket}, 0, response);
  book_.put(std::move(refusal), std::nullopt, std::string(response.view()));
}

// An empty response has no pieces.
void Calls::deliver(const Call& call, const Caller& caller, uint32_t status, const Bytes& response) const {
  const SwapVerdict verdict = call.has_effect ? verdict_of(status) : SwapVerdict::open;
  for (CallAnswer& piece : in_pieces(
           {.ticket = caller.ticket, .verdict = verdict, .replaces = caller.replaces, .piece = response}))
    hooks_.deliver(std::move(piece));
}

void Calls::taken(const CallAnswer& answer) {
  const Call* known = answer.is_last() ? book_.with_ticket(answer.ticket) : nullptr;
  if (known == nullptr) return;
  Call call = *known;
  std::erase_if(call.callers, [&](const Caller& caller) { return caller.ticket == answer.ticket; });
  if (call.stage == CallStage::answered) return file_answered(std::move(call));
  const auto open = open_.find(call.id);
  const bool ends =
      call.callers.empty() && open != open_.end() && open->second.state == Open::State::answered;
  ends ? store_answer(std::move(call)) : book_.put(std::move(call));
}

// Only a key can fetch a response again.
void Calls::store_answer(Call call) {
  const Attempt answer = open_.at(call.id).last;
  close(call.id);
  call.stage = CallStage::answered;
  call.status = answer.status;
  call.senders.clear();
  call.key_header.clear();
  if (!call.key_is_programs) call.key.clear();
  debts_.call_decided(call.debt, verdict_of(call.status));
  const bool is_wanted = call.key_is_programs || !call.callers.empty();
  file_answered(std::move(call), std::string(is_wanted ? answer.response.view() : ""));
}

// A program that has had a failure, and sends the same key again, means the service to think again.
void Calls::file_answered(Call call, std::optional<std::string> response) {
  if (call.callers.empty() && call.debt <= acknowledged_) {
    if (!call.key_is_programs || verdict_of(call.status) != SwapVerdict::made) return book_.erase(call.id);
    call.ticket = call.debt = 0;
    call.unattended = false;
  }
  book_.put(std::move(call), "", std::move(response));
  book_.trim();
}

void Calls::drop_read(const Call& call) {
  if (call.stage != CallStage::open || open_.at(call.id).state == Open::State::answered) return;
  close(call.id);
  book_.erase(call.id);
  refuse(call.ticket, CallError::in_doubt, "its caller has gone");
}

void Calls::program_ended() {
  std::vector<CallId> its_own;
  for (const auto& [id, call] : book_.all()) {
    if (call.ticket != 0 || !call.callers.empty()) its_own.push_back(id);
  }
  for (const CallId id : its_own) {
    if (book_.find(id) == nullptr) continue;  // It had to make room.
    Call call = *book_.find(id);
    call.callers.clear();
    call.ticket = 0;
    call.unattended = true;
    if (!call.has_effect) {
      close(id);
      book_.erase(id);
    } else if (call.stage == CallStage::answered) {
      file_answered(std::move(call));
    } else if (call.stage == CallStage::open && open_.at(id).state == Open::State::answered) {
      store_answer(std::move(call));
    } else {
      book_.put(std::move(call));
    }
  }
}

// The kernel's list has as open all whose answers it had not taken.
void Calls::debts_collected() {
  for (const auto& [id, call] : book_.all()) {
    if (call.stage == CallStage::answered) debts_.call_decided(call.debt, verdict_of(call.status));
    if (call.stage == CallStage::in_doubt) debts_.call_decided(call.debt, SwapVerdict::in_doubt);
  }
}

void Calls::follow_acknowledgements() {
  if (std::exchange(acknowledged_, debts_.acknowledged()) == debts_.acknowledged()) return;
  for (const CallId id : std::set(book_.owed())) {
    const Call* call = book_.find(id);
    if (call != nullptr && call->debt <= acknowledged_) file_answered(*call);
  }
}

}  // namespace keel
