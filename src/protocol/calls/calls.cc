// What a program's request becomes: a new call, a second caller of an earlier one, or a refusal.
#include "protocol/calls/calls.h"

#include "protocol/ports/kernel_notes.h"

namespace keel {
namespace {

// A UUID of version 4 (RFC 9562), since some services take no other key.
std::string random_key(Clock& clock) {
  const uint64_t high = clock.random();
  const uint64_t low = clock.random();
  return fmt::format("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}", high >> 32, high >> 16 & 0xffff, high & 0xfff,
                     0x8000 | low >> 50, low & 0xffff'ffff'ffff);
}

}  // namespace

Calls::Calls(Context& context, const VmRecord& record, Journal& journal, PageCache& cache, Debts& debts,
             Hooks hooks)
    : context_(context),
      record_(record),
      journal_(journal),
      cache_(cache),
      debts_(debts),
      hooks_(std::move(hooks)),
      book_(journal),
      clock_(context, record, journal),
      began_(context.now()) {
  debts_.read_calls_with(std::bind_front(&Calls::outcome_of, this));
}

// A report could free a call to be sent again, so none comes from a state that has proved bad. Later holders
// then take this one as having crashed.
Calls::~Calls() {
  lease_->store(kLongAgo);
  if (std::uncaught_exceptions() > 0) return;
  hooks_.bulkhead.run([this] {
    check();
    if (!handed_over_) leave_flights();
    leave_uncommitted();
  });
}

void Calls::check() const {
  size_t open = 0;
  for (const auto& [id, call] : book_.all()) {
    open += call.stage == CallStage::open ? 1 : 0;
    KEEL_ASSERT_VM(open_.contains(id) == (call.stage == CallStage::open));
    for (const Caller& caller : call.callers) KEEL_ASSERT_VM(book_.with_ticket(caller.ticket) == &call);
  }
  KEEL_ASSERT_VM(open == open_.size());
  for (const auto& [due, id] : due_) KEEL_ASSERT_VM(open_.contains(id));
}

void Calls::resume() {
  pages_.emplace(
      journal_, cache_, [this] { return context_.ports.clock.random(); }, [this] { return context_.now(); });
  ages_.recall();
  std::vector<Call> undated;  // A holder of 0.5.0 has settled these.
  for (const auto& [id, call] : book_.all()) {
    if (call.stage == CallStage::open) {
      begin(call);
      open_.at(id).earlier = ages_.before_this_holder(id);
      note_life_of_sender(call);
      schedule(id, context_.now());
      if (call.pause > 0s) routes_[call.outlet] = {.pause = call.pause, .pause_ends = context_.now()};
      if (call.key_is_programs && !may_have_arrived(call)) unchecked_.insert(id);
      continue;
    }
    for (const Caller& caller : call.callers) deliver_stored(call, caller);
    if (call.stage == CallStage::answered && call.key_is_programs && call.debt == 0 && call.key_expiry == 0s)
      undated.push_back(call);
  }
  for (Call& call : undated) {
    call.key_expiry = pages_->expiry_from_now(call);
    book_.put(std::move(call));
  }
  set_clock();
  note_earlier_senders();
}

// Even a call that no holder had been allowed to send may have been sent in what is lost.
void Calls::resume_after_loss(bool is_copy) {
  book_.recall();
  resume();
  if (call_hold::is_needed(journal_.state())) journal_.record(call_hold::as_event(true));
  for (auto [id, call] : std::map(book_.all())) {
    if (call.stage == CallStage::answered || (!call.has_effect && !call.is_single_use)) continue;
    if (is_copy) call.senders.clear();  // Whoever accepts a copy answers for its original.
    call.lacks_senders = true;
    if (const auto& origin = journal_.state().origin;
        is_copy && origin && call.is_to_vm() && !call.original_id)
      std::tie(call.original, call.original_id) = std::pair(origin->name, origin->id);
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
  size_t room = kernel_notes::kMostCalls;
  for (const GuestInput& input : untaken | std::views::take(epoch.inputs_taken)) {
    const auto* answer = std::get_if<CallAnswer>(&input);
    if (answer != nullptr && answer->is_last()) ++room;
  }
  size_t callers = book_.callers();
  uint64_t last_ticket = 0;
  return std::ranges::all_of(epoch.calls, [&](const GuestCall& call) {
    return call.step != CallStep::made ||
           (++callers <= room && std::exchange(last_ticket, call.ticket) < call.ticket &&
            book_.with_ticket(call.ticket) == nullptr && book_.last_asked_by(call.ticket) == nullptr &&
            call.outlet < state.outlets.size() &&
            std::ranges::count(allowed, state.outlets[call.outlet]) > 0);
  });
}

bool Calls::take(Epoch& epoch, Secrets& /*secrets*/) {
  book_.gather();
  bool has_paid = false;
  for (GuestCall& call : epoch.calls) {
    if (call.ticket != kernel_notes::kTicket && hear(std::move(call))) has_paid = true;
  }
  return has_paid;
}

bool Calls::hear(GuestCall news) {
  if (news.step == CallStep::made) return made(std::move(news));
  if (news.step == CallStep::wants) {
    hear_wish(news.ticket, WantedPart::unpack(news.serial));
  } else if (const Call* known = book_.last_asked_by(news.ticket)) {
    hear_of_reading(*known, news.step);
  }
  return false;
}

void Calls::hear_of_reading(Call call, CallStep step) {
  if (!call.has_effect) {
    if (step == CallStep::unattended) drop_read(call);
  } else if (step != CallStep::consumed) {
    call.unattended = step == CallStep::unattended;
    call.has_had_status = call.has_had_status || !call.unattended;
    book_.put(std::move(call));
  } else if (call.stage != CallStage::open) {
    call.consumed = true;
    call.stage == CallStage::answered ? file_answered(std::move(call)) : book_.put(std::move(call));
  }
}

const CallTerms& Calls::terms_of(const std::string& outlet) const {
  static const CallTerms kNoKeys;
  const CallOutlet* found = context_.ports.outlets.for_calls(outlet);
  return found != nullptr ? found->terms() : kNoKeys;
}

bool Calls::made(GuestCall news) {
  follow_debts();
  settle_what_was_read();
  const std::string& name = journal_.state().outlets[news.outlet];
  const Result<CallRequest> request = parse_call(news.request);
  if (!request) {
    refuse(news, CallError::invalid, request.error().message);
    return news.serial != 0;
  }
  const bool is_https = context_.ports.outlets.for_calls(name) != nullptr;
  Call call{.outlet = name,
            .callee = is_https ? "" : context_.ports.outlets.callee_of(name),
            .callers = {{.ticket = news.ticket, .asks = news.asks}},
            .ticket = news.ticket};
  Result<std::string> key = key_in(*request, terms_of(name).key_header);
  const CallKind kind = classify(call, *request, key != "");
  const bool is_payment = call.has_effect = kind == CallKind::payment;
  call.is_single_use = kind == CallKind::single_use;
  Caller& caller = call.callers.front();
  if (!is_payment) debts_.set_exempt(caller.exempt = news.serial, true);
  const auto turn_away = [&](CallError error, std::string_view why) {
    is_payment ? refuse(news, error, why) : refuse(caller, 0, error, why);
  };

  if (call.callee == record_.name) {
    // Each such call would hold one of its places for requests while it waited for another.
    turn_away(CallError::invalid, "a VM cannot call itself through an outlet: use its own port");
  } else if (!is_payment) {
    const std::string why = why_no_room(call);
    why.empty() ? add(std::move(call), std::move(news.request), true) : turn_away(CallError::not_sent, why);
  } else if (!key) {
    // Earlier releases took two keys, and a retry of what may have run gets no 4xx.
    bool may_be_known = false;
    for (const CallField& field : request->fields) {
      if (!field.is(terms_of(name).key_header) && !field.is("Idempotency-Key")) continue;
      const Call* first = book_.with_key(name, field.value);
      if (first != nullptr && first->effect != Effect::none && first->digest == digest_of(name, *request))
        call.key = field.value;
      bool is_free = false;
      const bool knows = cache_.attempt([&] { is_free = !pages_->with_key(name, field.value); });
      may_be_known = may_be_known || !knows || !is_free;
    }
    call.key.empty()
        ? turn_away(may_be_known ? CallError::key_reused : CallError::invalid, key.error().message)
        : take_payment(std::move(call), *request, std::move(news));
  } else {
    call.key = std::move(*key);
    take_payment(std::move(call), *request, std::move(news));
  }
  return is_payment;
}

CallKind Calls::classify(const Call& call, const CallRequest& request, bool has_key) const {
  const CallKind kind =
      call.is_to_vm() ? kind_of(request, has_key, context_.ports.outlets.repeatable_at_callee(call.outlet))
                      : kind_of(request, has_key, terms_of(call.outlet).repeatable);
  // A holder of 0.6.0 resends all that is no payment.
  return kind == CallKind::single_use && context_.level() < kNinthLevel ? CallKind::payment : kind;
}

void Calls::take_payment(Call call, const CallRequest& request, GuestCall news) {
  const CallTerms& terms = terms_of(call.outlet);
  call.digest = digest_of(call.outlet, request);
  call.key_is_programs = !call.key.empty();
  call.key_header = terms.key_header;
  call.key_lifetime = terms.key_lifetime;
  call.client_id = terms.client_id;
  bool key_is_free = true;
  if (call.key_is_programs) {
    call.print = print_of(request, terms, context_.level() >= kTenthLevel);
    if (const Call* first = book_.with_key(call.outlet, call.key))
      return reuse_key(*first, std::move(call), request, std::move(news));
    const bool knows = cache_.attempt([&] { key_is_free = !pages_->with_key(call.outlet, call.key); });
    key_is_free = knows && key_is_free;
  } else if (const Call* equal = book_.unheard_of(call.digest)) {
    return refuse(
        news, CallError::duplicate,
        fmt::format("this equals call {}, which may have been made, and whose outcome the program has not "
                    "had. Give each call an Idempotency-Key",
                    to_string(equal->id)));
  }
  if (const std::string why = why_no_room(call); key_is_free && !why.empty())
    return refuse(news, CallError::not_sent, why);
  note_request(call, news.serial);
  add(std::move(call), std::move(news.request), key_is_free);
}

std::string Calls::why_no_room(const Call& call) const {
  if (!call.is_to_vm() && context_.ports.outlets.for_calls(call.outlet) == nullptr)
    return fmt::format("{} has no HTTP outlet named {}", context_.self(), call.outlet);
  if (call.key_is_programs && !pages_->has_room_for_keys())
    return "the VM's room for the keys of its calls is full, until the oldest expire";
  if (!book_.has_room(call.outlet, journal_.state().outlets.size()) ||
      (call.key_is_programs && !pages_->has_room_for_responses(1)))
    return "too many of the VM's calls are open, in doubt or owed: see `keel vm calls` and `keel vm swaps`";
  return "";
}

void Calls::add(Call call, std::string request, bool key_is_free) {
  const CallId id = call.id = next_id();
  if (call.key.empty() && !call.key_header.empty()) call.key = random_key(context_.ports.clock);
  if (call.is_to_vm()) call.lane = lanes_.with_room(call.callee);
  begin(call);
  if (!key_is_free) {
    unchecked_.insert(id);
    open_.at(id).lacks_room = !why_no_room(call).empty();
  }
  if (call.has_effect && call.key_header.empty()) call.pause = routes_[call.outlet].pause;
  const bool may_leave =
      call.is_to_vm() ? bind(call) : !call.key_header.empty() || (has_connection(call) && call.pause == 0s);
  if (may_leave && call.needs_sender() && may_claim(call)) claim(call);
  book_.put(std::move(call), std::move(request), std::nullopt);
  await_commit(id);
}

void Calls::refuse(const GuestCall& request, CallError error, std::string_view why) {
  refuse(Caller{request.ticket}, request.serial != 0 ? debts_.note_call(request.serial) : 0, error, why);
}

// Once the kernel has taken this answer, it has the request owed no more.
void Calls::refuse(const Caller& caller, uint64_t debt, CallError error, std::string_view why) {
  answer_itself({.callers = {{.ticket = caller.ticket, .exempt = caller.exempt}}, .debt = debt},
                error_response(error, why));
}

void Calls::tell_outcome(const Caller& caller, uint64_t debt, const Bytes& response) {
  answer_itself({.callers = {{caller.ticket, caller.replaces}}, .debt = debt, .is_outcome = true}, response);
}

// The answer is in the book like any other, since a later holder may have to give it.
void Calls::answer_itself(Call answer, const Bytes& response) {
  answer.id = next_id();
  answer.stage = CallStage::answered;
  answer.has_effect = false;
  deliver(answer, answer.callers.front(), 0, response);
  book_.put(std::move(answer), std::nullopt, std::string(response.view()));
}

void Calls::turn_callers_away(Call call, const Bytes& response) {
  const std::vector<Caller> callers = std::exchange(call.callers, {});
  const uint64_t debt = call.debt;
  const bool is_outcome =
      call.has_effect && (call.stage == CallStage::in_doubt || call.effect == Effect::ran);
  if (!is_outcome) {
    call.ticket = 0;
    call.consumed = !callers.empty();
  }
  const CallId id = call.id;
  book_.put(std::move(call));
  close(id);
  for (const Caller& caller : callers) {
    is_outcome
        ? tell_outcome(caller, debt, response)
        : answer_itself({.callers = {{.ticket = caller.ticket, .exempt = caller.exempt}}, .debt = debt},
                        response);
  }
}

void Calls::end_without_effect(Call call, CallError error, std::string_view why) {
  call.effect = Effect::none;
  end_unsent(std::move(call), error_response(error, why));
}

// Its effect is known, though the service has given it no response.
void Calls::end_unsent(Call call, const Bytes& response) {
  KEEL_ASSERT_VM(call.effect != Effect::may_have_run);
  const CallId id = call.id;
  call.stage = CallStage::answered;
  call.senders.clear();
  call.unattended = false;
  turn_callers_away(std::move(call), response);
  file_answered(*book_.find(id));
}

// An empty response has no pieces.
void Calls::deliver(const Call& call, const Caller& caller, uint32_t status, const Bytes& response) {
  SwapVerdict verdict = call.has_effect ? verdict_of(status) : SwapVerdict::open;
  if (call.is_outcome)
    verdict = outcome_of(call.debt).value_or(CallOutcome{.verdict = SwapVerdict::in_doubt}).verdict;
  const CallAnswer whole{
      .ticket = caller.ticket, .verdict = verdict, .replaces = caller.replaces, .piece = response};
  if (caller.asks && response.size() > kLargestUnasked) return offer(whole);
  for (CallAnswer& piece : in_pieces(whole)) hooks_.deliver(std::move(piece));
}

void Calls::taken(const GuestInput& input) {
  const auto* answer = std::get_if<CallAnswer>(&input);
  if (answer == nullptr || answer->ticket == kernel_notes::kTicket) return;
  book_.gather();
  answer_taken(*answer);
}

void Calls::answer_taken(const CallAnswer& answer) {
  note_piece_taken(answer);
  const Call* known = answer.is_last() ? book_.with_ticket(answer.ticket) : nullptr;
  if (known == nullptr) return;
  Call call = *known;
  const auto caller = std::ranges::find(call.callers, answer.ticket, &Caller::ticket);
  debts_.set_exempt(caller->exempt, false);
  call.callers.erase(caller);
  if (call.stage == CallStage::answered) {
    const uint64_t refused = call.has_effect ? 0 : call.debt;
    file_answered(std::move(call));
    const Call* subject = book_.with_debt(refused);
    if (subject != nullptr && subject->stage == CallStage::answered) file_answered(*subject);
    return;
  }
  const auto open = open_.find(call.id);
  const bool ends =
      call.callers.empty() && open != open_.end() && open->second.state == Open::State::answered;
  ends ? store_answer(std::move(call)) : book_.put(std::move(call));
}

// Only a key can fetch a response again.
void Calls::store_answer(Call call) {
  const Attempt answer = open_.at(call.id).last;
  call.effect = open_.at(call.id).effect;
  keep_until_commit(call, answer);
  close(call.id);
  call.stage = CallStage::answered;
  call.status = answer.status;
  call.senders.clear();
  call.key_header.clear();
  if (!call.key_is_programs) call.key.clear();
  if (call.key_is_programs && is_redirect(answer.status)) {
    call.print.follow_up = digest_after_redirect(
        call.outlet, parse_call(book_.request(call.id)).value_or(CallRequest{}), answer.response.view());
  }
  const bool is_wanted = (call.key_is_programs || !call.callers.empty()) && call.paged_bytes == 0;
  file_answered(std::move(call), std::string(is_wanted ? answer.response.view() : ""));
}

void Calls::drop_read(const Call& call) {
  if (call.stage != CallStage::open || open_.at(call.id).state == Open::State::answered) return;
  end_unanswered(call, CallError::in_doubt, "its caller has gone");
}

// Nobody has to find out what became of a call that is no payment.
void Calls::end_unanswered(Call call, CallError error, std::string_view why) {
  KEEL_ASSERT_VM(!call.has_effect);
  const std::vector<Caller> callers = std::move(call.callers);
  close(call.id);
  book_.erase(call.id);
  for (const Caller& caller : callers) refuse(caller, 0, error, why);
}

void Calls::program_ended() {
  awaiting_pages_.clear();
  offers_.clear();
  std::vector<Call> refusals;
  std::vector<CallId> its_own;  // Whatever it has read of these, the next program has not.
  for (const auto& [id, call] : book_.all()) {
    if (!call.has_effect && call.debt != 0) {
      refusals.push_back(call);
    } else if (call.ticket != 0 || !call.callers.empty() || (call.consumed && debts_.names(call.debt))) {
      its_own.push_back(id);
    }
  }
  for (Call& refusal : refusals) owe_refusal(std::move(refusal));
  for (const CallId id : its_own) {
    if (book_.find(id) == nullptr) continue;  // It had to make room.
    Call call = *book_.find(id);
    call.callers.clear();
    call.ticket = 0;
    call.consumed = false;
    call.unattended = true;
    call.has_had_status = false;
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

// The kernel never took it, and lists its request as open. So a record must stay to say otherwise.
void Calls::owe_refusal(Call refusal) {
  if (const Call* subject = book_.with_debt(refusal.debt)) {
    Call call = *subject;
    call.consumed = false;
    book_.erase(refusal.id);
    return book_.put(std::move(call));
  }
  refusal.has_effect = true;
  refusal.effect = Effect::none;
  refusal.callers.clear();
  book_.put(std::move(refusal), std::nullopt, "");
}

}  // namespace keel
