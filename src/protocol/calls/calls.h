// A primary's calls to HTTP outlets and to other VMs. docs/guide/calls.md has the rules as users see them.
//
// Invariants:
// - A holder begins an attempt only once a checkpoint is committed that names it as the call's last sender.
//   A call that is repeatable needs no sender, but waits for its checkpoint all the same.
// - Once an attempt may have arrived, another is made only with the same key, in the first half of its life,
//   or to the same VM under the same number. It speaks for the same account.
// - Each ticket that a checkpoint's guest waits for is a caller in that checkpoint's book.
// - A call that has an effect stays in the book, with any unread response, while it is open, in doubt or
//   owed.
// - A call that may have run is owed until the program has read some answer about it, if only one of Keel's.
// - A call with a key stays in the book for as long as an unclean end could list it, even a refused one.
// While
//   it is listed its key does not expire, and nothing is sent under it before the program has read its
//   outcome.
// - An id on the owed list stands for one sending. What is sent after a refusal has another.
// - A program's key belongs to one call at a time. Unless that call is known to have had no effect, the key
//   then stays in the book or in pages for its lifetime, and no other request is sent under it.
//
// The times here decide only when to try again, and when to say that an outcome is unknown.
#pragma once

#include "protocol/calls/attempt_log.h"
#include "protocol/calls/call_ages.h"
#include "protocol/calls/call_book.h"
#include "protocol/calls/call_clock.h"
#include "protocol/calls/call_kind.h"
#include "protocol/calls/call_list.h"
#include "protocol/calls/call_pages.h"
#include "protocol/calls/call_text.h"
#include "protocol/calls/vm_calls.h"
#include "protocol/calls/wait_graph.h"
#include "protocol/devices/debts.h"
#include "protocol/devices/device.h"

namespace keel {

struct ServiceReply;

// An outlet that has answered nothing for so long is silent.
inline constexpr Duration kCallOverdue = 400ms;

// Of one outlet.
struct PendingCalls {
  size_t open = 0;  // Those that have an effect, and no answer yet.
  size_t in_doubt = 0;
  bool awaited = false;  // The present program has called it, and it is silent.
};

class Calls final : public Device {
 public:
  struct Hooks {
    std::function<void(CallAnswer)> deliver;
    std::function<void()> cut;
    std::function<void(EventKind, const std::string&)> note;
    std::function<bool()> is_crowded;  // Then other VMs' answers wait for `give_answer`.
    Bulkhead bulkhead;
  };

  // `record` follows the holder's.
  Calls(Context& context, const VmRecord& record, Journal& journal, PageCache& cache, Debts& debts,
        Hooks hooks);
  ~Calls() override;

  // calls.cc: the guest's side. None of these cuts a checkpoint.
  void resume();  // Takes up the state as it is.
  // Likewise, for a state that may lack some of what was done: after a forced recovery, or for a copy.
  void resume_after_loss(bool is_copy);
  bool plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const override;
  void taken(const GuestInput& input) override;
  bool take(Epoch& epoch, Secrets& secrets) override;
  void program_ended() override;
  void check() const override;

  // calls_settling.cc
  std::optional<CallOutcome> outcome_of(uint64_t debt) const;

  // calls_keys.cc
  void
  read_pages();  // Goes on with all that waits for pages. The cache then wants a supply, if any still does.
  std::string record(CheckpointNumber number) override;

  // calls_sending.cc
  std::function<void()> release() override;
  void pump(Time lease_deadline) override;
  void tick(bool guest_runs) override;

  // calls_reports.cc
  void hand_over();  // It sends no more.
  // False if the report's sender must go on repeating it.
  bool on(const CallReport& report);
  // How many requests may be waiting for calls whose sender has probably crashed.
  size_t awaiting_silent_senders() const;

  // calls_to_vms.cc
  std::vector<Waits::Item> awaited_at_vms() const;  // With those whose answers are withheld.
  // Such a call is as if its answer were still on the way. Each is given by its number above.
  std::vector<uint64_t> withheld() const;
  bool withholds_any() const { return !withheld_.empty(); }
  void give_answer(uint64_t number);
  std::string callee_at(size_t outlet) const;  // Empty if that leads to no VM.
  bool may_fill_an_outlet() const;             // That leads to a VM.
  bool has_room_at(const std::string& callee) const;
  Submission closing_question(const Call& call) const { return keel::closing_question(record_, call); }
  Time last_end_at(const std::string& callee) const;
  // Those whose replies a callee may drop, once all that is recorded by now has been committed.
  std::vector<uint64_t> ended_among(std::vector<uint64_t> numbers) const;

  // calls_doubts.cc
  bool holds_program() const { return call_hold::in(journal_.state()); }
  bool has_callers() const { return book_.callers() > 0; }  // The program waits for some call.
  OutletNames outlets_in_use() const;
  OutletNames out_of_reach() const;
  // By outlet, those that are awaited and whose attempts have failed.
  std::map<std::string, size_t> stuck() const;
  void add_pending(std::vector<PendingOutput>& all) const override;
  std::string trouble() const override;
  void describe(VmStatus& status) const override;
  CallList list() const;
  const Call* in_doubt(CallId id) const;
  Result<> resolve(CallId id, Resolution resolution);
  // No more attempts begin. It answers once the running one has ended, and the call's end is committed.
  void give_up(CallId id, Callback<GivenUp> done);

  // calls_tracing.cc
  std::vector<TracedCall> trace(const std::string& key);  // It may miss, as in Table.

 private:
  // What only this holder knows of an open call.
  struct Open {
    enum class State : uint8_t {
      uncommitted,  // It waits for a checkpoint.
      due,          // It is looked at again at `due`.
      dialing,      // It only looks for a connection.
      flying,
      answered,  // The book lacks that until the guest has taken it.
    };

    State state = State::uncommitted;
    Time due = kLongAgo;
    Time since;
    Duration earlier{};  // For which it had been open before this holder.
    bool report_came = false;
    bool lacks_room = false;  // It is here only until the pages have shown whether its key is known.
    bool maybe_sent = false;  // By this holder.
    bool has_slot = false;    // It is due at its place among the host's retries.
    bool needs_http1 = false;
    bool was_unreadable = false;        // An earlier attempt's response.
    Duration wait{};                    // Before the latest try.
    Time not_before = kLongAgo;         // As the service has asked.
    uint32_t uncommitted_renewals = 0;  // Of its request, which may not leave meanwhile.
    Time failed_at = kLongAgo;          // Its latest attempt.
    std::shared_ptr<Flight> flight;
    std::shared_ptr<std::atomic<bool>> revoked;  // That one's permit.
    std::shared_ptr<TokenUse> token_use;
    std::vector<Callback<GivenUp>> giving_up;
    Attempt last;
    uint32_t last_status = 0;              // A success stays.
    Effect effect = Effect::may_have_run;  // Once it is answered.
    std::optional<CallId> sent_as;         // For a read whose own number its callee has forgotten.
  };

  // And of an outlet.
  struct Route {
    Time reached_at = kLongAgo;  // It last had a connection there, or an answer from the VM `callee`.
    VmId callee;
    Time ended_at = kLongAgo;            // A call last got its outcome.
    Time effect_ended_at = kLongAgo;     // Likewise, of those that have an effect.
    std::optional<Time> given_up_since;  // When the first read began that has been given up since then.
    // After a 5xx without keys, calls go one at a time until one has an outcome.
    Duration pause{};
    Time pause_ends;
    std::optional<CallId> trial;
    Time paid_at = kLongAgo;  // A payment last got a success.
    // Those that have failed twice with no success between. The next success ends their wait.
    std::set<CallId> in_outage;
    TokenMark token;  // The latest that is committed.
  };

  // A large response, until the kernel has taken its last piece.
  struct Offer {
    CallAnswer whole;
    std::optional<WantedPart> wish;  // That waits until the response is stored.
    size_t untaken_bytes = 0;
  };

  // calls_tokens.cc
  std::shared_ptr<TokenUse> next_token_use(const Call& call);
  void commit_token(const Call& call, const TokenMark& mark);

  // calls_offers.cc
  void offer(const CallAnswer& whole);
  void hear_wish(uint64_t ticket, WantedPart part);
  void grant(Offer& offer, WantedPart part);
  void note_piece_taken(const CallAnswer& piece);
  void store_offered();
  bool store_response(CallId id);

  // calls.cc
  const CallTerms& terms_of(const std::string& outlet) const;
  bool hear(GuestCall news);  // True if that is a request which is a payment, whatever becomes of it.
  void answer_taken(const CallAnswer& answer);
  void hear_of_reading(Call call, CallStep step);
  bool made(GuestCall news);
  CallKind classify(const Call& call, const CallRequest& request, bool has_key) const;
  void take_payment(Call call, const CallRequest& request, GuestCall news);
  std::string why_no_room(const Call& call) const;
  void add(Call call, std::string request, bool key_is_free);
  void refuse(const GuestCall& request, CallError error, std::string_view why);
  void refuse(const Caller& caller, uint64_t debt, CallError error, std::string_view why);
  void tell_outcome(const Caller& caller, uint64_t debt, const Bytes& response);
  void answer_itself(Call answer, const Bytes& response);
  void turn_callers_away(Call call, const Bytes& response);
  void end_without_effect(Call call, CallError error, std::string_view why);
  void end_unsent(Call call, const Bytes& response);
  void deliver(const Call& call, const Caller& caller, uint32_t status, const Bytes& response);
  void store_answer(Call call);
  void drop_read(const Call& call);
  void end_unanswered(Call call, CallError error, std::string_view why);
  void owe_refusal(Call refusal);
  CallId next_id() { return {record_.generation, ++last_number_}; }

  // calls_keys.cc
  Bytes in_place_of_response(const Call& call) const;
  std::string difference_from(const Call& first, const Call& call, const CallRequest& request) const;
  void reuse_key(Call first, Call call, const CallRequest& request, GuestCall news);
  // Makes it a resend of the first, if that is safe.
  bool fetch(Call& call, const Call& first, const CallRequest& request) const;
  void renew(const Call& first, const CallRequest& retry, const std::string& text);
  void join(Call first, const GuestCall& repeat);
  void deliver_stored(const Call& call, const Caller& caller);
  bool check_key(CallId id);
  void give_up_key(Call first, Call& heir);

  // calls_settling.cc
  bool is_owed(const Call& call) const;
  bool awaits_fetch(const Call& call) const;
  void note_request(Call& call, uint64_t serial);
  void file_answered(Call call, std::optional<std::string> response = std::nullopt);
  void trim();
  void follow_debts();
  void settle_what_was_read();

  // calls_sending.cc
  bool is_mine(const Call& call) const;
  bool may_have_arrived(const Call& call) const;
  bool may_claim(const Call& call) const;
  bool has_connection(const Call& call) const;
  uint32_t series_of(const Call& call) const;
  Time key_aged(const Call& call, int quarters) const;  // Of its lifetime.
  Time resend_deadline(const Call& call) const { return key_aged(call, 2); }
  void set_clock();
  void begin(const Call& call);
  void await_commit(CallId id);
  void schedule(CallId id, Time due);
  void hasten(CallId id);
  void close(CallId id);
  void claim(Call& call);
  void give_up_claim(Call call);
  void step(const Call& call);
  void step_to_service(const Call& call, CallOutlet* outlet);
  std::string why_no_first_attempt(const Call& call, const CallOutlet* outlet) const;
  std::optional<Time> awaits_report_until(const Call& call) const;
  bool has_its_turn(const Call& call);
  bool awaits_slot(const Call& call);
  void dial(CallId id, CallOutlet& outlet);
  std::string why_no_resend(const Call& call, const CallOutlet* outlet) const;
  void send(const Call& call, CallOutlet& outlet);

  // calls_attempts.cc
  bool has_dead_credentials(const Call& call) const;
  void on_attempt(CallId id, Attempt attempt);
  void pause_after_failure(const Call& call, const Attempt& attempt);
  std::optional<Effect> effect_of(const Call& call, uint32_t status) const;  // Nothing if it is no outcome.
  void answer(const Call& call, Effect effect);
  void try_again(const Call& call);
  void back_off(const Call& call);
  void store_answers();

  // calls_reports.cc
  void note_earlier_senders();
  void note_life_of_sender(const Call& call);
  bool has_restarted(const HostId& sender) const;
  Time silent_at(const CallSender& sender, bool report_follows) const;
  void keep_until_commit(const Call& call, const Attempt& attempt);
  void leave_flights();
  void leave_uncommitted();
  void note_reported(Call call, Generation sender);
  void note_late_report(Call call, const CallReport& report);

  // calls_to_vms.cc
  bool bind(Call& call) const;  // False if this host must first ask which VM has the callee's name.
  uint64_t number_at_callee(CallId id) const { return inbox_number(open_.at(id).sent_as.value_or(id)); }
  void step_to_vm(Call call);
  void note_callee(const std::string& outlet, VmId callee);
  void commit_binding(Call call);
  void ask_callee(CallId id, Submission submission, Callback<std::string> done);
  void submit(const Call& call);
  void on_reply(const Call& call, ServiceReply reply);
  void on_refusal(const Call& call, const Error& error);
  void on_not_run(const Call& call, std::string why);
  void wait_for_callee(CallId id, Delivery delivery, const Error& error);
  void follow_name(Call call, VmId present);
  void end_with(const Call& call, CallError error, std::string_view what_callee_did);

  // calls_doubts.cc
  std::map<std::string, PendingCalls> pending() const;  // By outlet.
  std::string what_happened(const Call& call) const;
  bool is_stuck(const Call& call) const;
  void doubt(Call call, const std::string& why, CallError error = CallError::in_doubt);
  void end_given_up(const Call& call);
  void note_given_up(const Call& call, Open& closed);

  // calls_tracing.cc
  void describe_in_trace(const Call& call, TracedCall& traced) const;
  std::optional<Duration> age_of_oldest() const;  // Of the payments that have no outcome yet.
  void record_ages();

  Context& context_;
  const VmRecord& record_;
  Journal& journal_;
  PageCache& cache_;
  Debts& debts_;
  Hooks hooks_;
  CallBook book_;
  CallAges ages_{journal_};
  std::optional<CallPages> pages_;
  CallClock clock_;
  const Time began_;
  const std::shared_ptr<std::atomic<Time>> lease_ = std::make_shared<std::atomic<Time>>(kLongAgo);
  std::map<CallId, Open> open_;
  std::set<std::pair<Time, CallId>> due_;
  std::vector<CallId> uncut_;
  std::vector<CallId> renewed_uncut_;
  std::vector<std::pair<Callback<GivenUp>, GivenUp>> given_up_uncut_;
  std::set<CallId> unchecked_;  // The pages have yet to show that their keys are free.
  std::deque<std::pair<CallId, Caller>> awaiting_pages_;  // For their responses.
  std::map<uint64_t, Offer> offers_;                      // By ticket.
  std::deque<uint64_t> to_store_;                         // Tickets of those.
  size_t storing_ = 0;                                    // Bytes of those that are stored and not committed.
  size_t storing_uncut_ = 0;
  std::map<std::string, Route> routes_;
  // How attempts ended, until a checkpoint that says so is committed. Those of the next one are last.
  std::deque<CallReport> uncommitted_;
  size_t uncommitted_uncut_ = 0;
  std::map<Generation, Time> reported_at_;  // When each earlier sender last showed that it will report.
  std::map<HostId, Life> senders_lives_;    // When this holder began.
  std::map<Generation, std::pair<CallSender, size_t>> unheard_;  // With the callers that wait for each.
  CallLanes lanes_;
  AttemptLog attempts_;
  std::map<uint64_t, std::pair<CallId, Attempt>> withheld_;
  std::vector<std::pair<CallLanes::Lane, CallId>> ended_uncut_;
  std::set<std::string> unreached_;  // Outlets at which the latest attempt found no connection.
  uint64_t last_number_ = 0;
  std::optional<uint64_t> debts_edition_;  // That the book has followed.
  bool handed_over_ = false;
  Time trouble_noted_at_ = kLongAgo;
};

}  // namespace keel
