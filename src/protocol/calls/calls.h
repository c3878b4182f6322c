// A primary's calls to HTTP outlets and to other VMs. docs/guide/calls.md has the rules as users see them.
//
// Invariants:
// - A holder begins an attempt only once a checkpoint is committed that names it as the call's last sender.
//   A call that only reads needs no sender, but waits for its checkpoint all the same.
// - Once an attempt may have arrived, another is made only with the same key, in the first half of its life,
//   or to the same VM under the same number.
// - Each ticket that a checkpoint's guest waits for is a caller in that checkpoint's book.
// - A call that has an effect stays in the book until its outcome is consumed, acknowledged or resolved.
//
// The times here decide only when to try again, and when to say that an outcome is unknown.
#pragma once

#include "protocol/calls/call_book.h"
#include "protocol/calls/call_clock.h"
#include "protocol/calls/call_list.h"
#include "protocol/calls/call_text.h"
#include "protocol/calls/vm_calls.h"
#include "protocol/devices/debts.h"

namespace keel {

struct ServiceReply;

class Calls {
 public:
  struct Hooks {
    std::function<void(CallAnswer)> deliver;
    std::function<void()> cut;
    std::function<void(EventKind, const std::string&)> note;
  };

  // `record` follows the holder's.
  Calls(Context& context, const VmRecord& record, Journal& journal, Debts& debts, Hooks hooks);
  ~Calls();

  // calls.cc: the guest's side. None of these cuts a checkpoint.
  void resume();  // Takes up the state as it is.
  // Likewise, for a state that may lack some of what was done: after a forced recovery, or for a copy.
  void resume_after_loss(bool is_copy);
  // Whether a guest that has taken the first of `untaken` may have made these calls.
  bool plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const;
  void taken(const CallAnswer& answer);
  void hear(GuestCall news);
  void program_ended();
  void debts_collected();

  // calls_sending.cc
  // What to do once all that is recorded by now has been committed, if anything.
  std::function<void()> release();
  void pump(Time lease_deadline);
  void tick(bool guest_runs);
  void hand_over();  // It sends no more.
  // False if the report's sender must go on repeating it.
  bool on(const CallReport& report);

  // calls_to_vms.cc
  // Those whose replies a callee may drop, once all that is recorded by now has been committed.
  std::vector<uint64_t> ended_among(std::vector<uint64_t> numbers) const;

  // calls_doubts.cc
  bool holds_program() const { return call_hold::in(journal_.state()); }
  OutletNames outlets_in_use() const;
  bool cannot_reach(const std::string& outlet) const;
  size_t stuck_at(const std::string& outlet) const;
  std::string trouble() const;  // Why some call waits, if any does.
  void describe(VmStatus& status) const;
  CallList list() const;
  // The holders that were allowed to send a call in doubt.
  std::vector<CallSender> senders_of(CallId id) const;
  Result<> resolve(CallId id, Resolution resolution);

 private:
  // What only this holder knows of an open call.
  struct Open {
    enum class State : uint8_t {
      uncommitted,  // It waits for a checkpoint.
      due,          // It is looked at again at `due`.
      flying,
      answered,  // The book lacks that until the guest has taken it.
    };

    State state = State::uncommitted;
    Time due = kLongAgo;
    Time since;
    Time reported_at;  // When its last sender last said that a report will follow.
    bool report_came = false;
    bool maybe_sent = false;  // By this holder.
    Duration wait{};          // Before the latest try.
    std::shared_ptr<Flight> flight;
    Attempt last;
    uint32_t last_status = 0;
    std::optional<CallId> sent_as;  // For a read whose own number its callee has forgotten.
  };

  // calls.cc
  void made(GuestCall news);
  void join(Call first, const GuestCall& repeat);
  void add(Call call, std::string request);
  void refuse(uint64_t ticket, CallError error, std::string_view why);
  void deliver(const Call& call, const Caller& caller, uint32_t status, const Bytes& response) const;
  void store_answer(Call call);
  void file_answered(Call call, std::optional<std::string> response = std::nullopt);
  void drop_read(const Call& call);
  void follow_acknowledgements();
  CallId next_id() { return {record_.generation, ++last_number_}; }

  // calls_sending.cc
  bool is_mine(const Call& call) const;
  bool may_have_arrived(const Call& call) const;
  bool may_claim(const Call& call) const;
  Time key_expiry(const Call& call, const CallTerms& terms) const;
  void set_clock();
  void begin(const Call& call);
  void await_commit(CallId id);
  void schedule(CallId id, Time due);
  void close(CallId id);
  void claim(Call& call);
  void step(const Call& call);
  std::string why_no_resend(const Call& call, const CallOutlet* outlet) const;
  void send(const Call& call, CallOutlet& outlet);
  void on_attempt(CallId id, Attempt attempt);
  void store_answers();
  void leave_flights();

  // calls_to_vms.cc
  bool bind(Call& call) const;  // False if this host knows of no VM with the callee's name.
  void step_to_vm(Call call);
  void commit_binding(Call call);
  void ask_callee(CallId id, Submission submission, Callback<std::string> done);
  void submit(const Call& call);
  void on_reply(const Call& call, ServiceReply reply);
  void on_refusal(const Call& call, const Error& error);
  void wait_for_callee(CallId id, Delivery delivery, const Error& error);
  void follow_name(Call call, VmId present);
  void end_with(const Call& call, CallError error, std::string_view what_callee_did);

  // calls_doubts.cc
  std::string what_happened(const Call& call) const;
  void doubt(Call call, const std::string& why, CallError error = CallError::in_doubt);
  void note_late_report(Call call, const CallReport& report);

  Context& context_;
  const VmRecord& record_;
  Journal& journal_;
  Debts& debts_;
  Hooks hooks_;
  CallBook book_;
  CallClock clock_;
  const Time began_;
  const std::shared_ptr<std::atomic<Time>> lease_ = std::make_shared<std::atomic<Time>>(kLongAgo);
  std::map<CallId, Open> open_;
  std::set<std::pair<Time, CallId>> due_;
  std::vector<CallId> uncut_;
  CallLanes lanes_;
  std::vector<std::pair<CallLanes::Lane, CallId>> ended_uncut_;
  std::set<std::string> unreached_;  // Outlets at which the latest attempt found no connection.
  uint64_t last_number_ = 0;
  std::optional<uint64_t> key_offset_;
  uint64_t acknowledged_ = 0;  // Of the owed list, as the book has it.
  bool handed_over_ = false;
  Time trouble_noted_at_ = kLongAgo;
};

}  // namespace keel
