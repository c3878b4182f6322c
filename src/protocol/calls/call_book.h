// A VM's calls as its state has them, and the ways to find one.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "protocol/calls/call_print.h"
#include "protocol/ports/owed.h"
#include "protocol/state/journal.h"
#include "protocol/wire/calls.h"

namespace keel {

enum class CallStage : uint8_t { open, answered, in_doubt };

// What is known of all of a call's attempts together. Only proof moves it from the first.
enum class Effect : uint8_t { may_have_run, none, ran };

// A holder that has been allowed to send a call.
struct CallSender {
  Generation generation;
  HostId host;
  bool reported = false;  // It has said how its attempts ended, and none had shown that the call ran.
};

// A request of the present program whose answer the kernel has yet to take.
struct Caller {
  uint64_t ticket = 0;
  uint64_t replaces = 0;  // As in CallAnswer.
  bool asks = false;      // For a large response: see kLargestUnasked.
  uint64_t exempt = 0;    // The serial under which the kernel lists it as owed, though it is no payment.
};

struct Call {
  CallId id;
  std::string outlet;
  CallStage stage = CallStage::open;
  bool has_effect = true;  // It is a payment (call_kind.h). What only carries an answer of Keel's own is not.
  bool is_single_use = false;
  Effect effect = Effect::may_have_run;  // An open call that has run only fetches its response again.
  uint64_t digest = 0;
  CallPrint print;

  std::string key;
  bool key_is_programs = false;
  std::string key_header;  // This and the next are the outlet's terms as the call was made.
  Duration key_lifetime{};
  std::string client_id;  // The outlet's, for each attempt that may have arrived.

  std::string callee;  // The name of the VM that it is for, if its outlet is of that kind (vm_calls.h).
  VmId callee_id;      // 0 until it is bound to one.
  uint32_t lane = 0;
  Generation callee_generation;  // That VM had at least this one before any attempt.
  std::string original;          // In a copy, the VM that made the call, and that its callee knows it by.
  VmId original_id;

  std::vector<CallSender> senders;  // Only the last may still begin an attempt.
  Duration first_allowed{};         // By the CallClock. No attempt that may have arrived is older.
  uint32_t clock_series = 0;        // Of that clock.
  bool maybe_sent = false;          // By any but the last sender.
  bool report_follows = false;      // That one has handed the VM over, and will say how its attempt ended.
  Duration not_before{};            // By that clock too, if the service has asked for a wait.
  Duration pause{};                 // Its outlet's, while it waits for its turn there.
  bool lacks_senders = false;       // An original, or a holder that was given up, may have sent it as well.

  std::vector<Caller> callers;
  // Its id on the owed list (devices/debts.h), which no repeat changes. 0 once it is settled: nobody is owed
  // it any more. An answer of Keel's own has the id of the call that it speaks of, or else its request's.
  uint64_t debt = 0;
  bool is_outcome = false;  // Such an answer is owed as a response is, if that call may have run.
  // Of the latest request for it.
  uint64_t ticket = 0;  // 0 once its program has ended.
  bool unattended = false;
  bool consumed = false;
  bool has_had_status = false;  // If not the whole response.

  uint32_t status = 0;       // Of the service's answer, if there was one.
  std::string why;           // It is in doubt.
  uint64_t resolved = 0;     // Not 0 once an operator has found that it was sent.
  uint32_t paged_bytes = 0;  // Its response's, if that is in pages (call_pages.h).

  // Once it is settled.
  uint64_t settled = 0;   // Rises with each such call.
  Duration key_expiry{};  // By the clock of CallPages.
  // The id that it had as a debt, while an unclean end of the present program, which has read its outcome,
  // could list it under that. It is then owed again.
  uint64_t read_as = 0;
  bool was_read = false;       // It is owed only for that reason, and no program has asked for it since.
  bool is_superseded = false;  // It had no effect, and a later call has taken its key.

  bool is_to_vm() const { return !callee.empty(); }
  // Whether each attempt must be known to later holders. Another VM tells a repeat by its number.
  bool needs_sender() const { return has_effect || (is_single_use && !is_to_vm()); }
  bool is_known_to_have_run() const;
  bool was_sent_on() const;                   // Some attempt got a 3xx of the kind that can follow the work.
  bool note_status(uint32_t seen);            // False if the one that it has says more about whether it ran.
  std::vector<HostId> sending_hosts() const;  // Each once.
  bool is_resolved() const { return status == 0 && effect != Effect::may_have_run; }  // Or never sent.
  // A refusal frees its key, but one that is part of a redirect must be known to the key's next call.
  bool is_in_redirect() const { return print.follow_up != 0 || print.origin != 0; }
};

inline SwapVerdict verdict_of(uint32_t status) {
  return status / 100 == 2 ? SwapVerdict::made : SwapVerdict::answered;
}

class CallBook {
 public:
  explicit CallBook(Journal& journal) : journal_(journal) { recall(); }
  void recall();  // After the state has been replaced.

  const std::map<CallId, Call>& all() const { return index_.calls; }
  const Call* find(CallId id) const;
  const Call* with_ticket(uint64_t ticket) const;  // Among its callers.
  const Call* last_asked_by(uint64_t ticket) const;
  const Call* with_key(const std::string& outlet, const std::string& key) const;
  const Call* with_debt(uint64_t debt) const;
  const Call* read_as(uint64_t debt) const;
  std::vector<CallId> listable()
      const;  // Those that have a `read_as`. Of two with one key, the later is first.
  bool has_refusal_for(uint64_t debt) const { return index_.refusals.contains(debt); }
  // One that may have been made, and whose outcome nobody has had or is waiting for.
  const Call* unheard_of(uint64_t digest) const;
  // Both are empty once they have been dropped, and valid until the book changes.
  std::string_view request(CallId id) const;
  std::string_view response(CallId id) const;

  size_t callers() const { return index_.callers; }
  size_t in_doubt() const { return index_.in_doubt; }
  const std::map<std::string, size_t>& doubts_by_outlet() const { return index_.doubts_by_outlet; }
  const std::set<CallId>& owed() const { return index_.owed; }           // Answered, with no caller.
  size_t claimed_with_keys() const { return index_.claimed_with_keys; }  // Open, with a sender.
  size_t paged_bytes() const { return index_.paged_bytes; }
  uint64_t last_settled() const { return index_.last_settled; }
  const Call* oldest_attended() const;  // Of those that are owed only until the present program rests.
  bool has_room(const std::string& outlet, size_t outlets) const;
  bool has_room_for_response(size_t size) const;

  void put(Call call) { put(std::move(call), std::nullopt, std::nullopt); }
  // A text that is not given stays as it is, and an empty one is dropped.
  void put(Call call, std::optional<std::string> request, std::optional<std::string> response);
  void erase(CallId id);
  // An epoch changes most of its calls several times. So between these two the journal only counts as
  // changed, and it then gets each record once. No checkpoint may be cut between them.
  void gather() { is_gathering_ = true; }
  void write_gathered();
  bool is_written() const { return !is_gathering_; }
  bool is_written(CallId id) const { return !index_.entries.at(id).is_gathered; }
  // Where what the journal has no room for goes. Each is false if that is full too.
  struct Overflow {
    std::function<bool(const Call&)> keep_key;
    std::function<bool(CallId, std::string_view)> keep_response;
  };
  // Moves the oldest settled calls and responses that are over the limits to the overflow.
  void trim(const Overflow& overflow);

 private:
  struct Usage {
    size_t calls = 0;
    size_t bytes = 0;
  };
  // A call is put several times on its way, among a thousand settled ones, so no put walks down a large tree.
  struct Entry {
    std::map<CallId, Call>::iterator place;
    size_t request_bytes = 0;
    size_t response_bytes = 0;
    bool is_gathered = false;  // The journal has an earlier record of it, or none.
  };
  struct HashOfId {
    size_t operator()(CallId id) const { return id.number + (id.generation.value << 40); }
  };
  // They join at one end and nearly all leave at the other, which touches no memory between the two.
  using Settled = std::pair<uint64_t, CallId>;
  using AsSettled = boost::container::flat_set<Settled, std::less<>, boost::container::deque<Settled>>;
  struct Index {
    std::map<CallId, Call> calls;
    boost::unordered_flat_map<CallId, Entry, HashOfId> entries;
    boost::unordered_flat_map<uint64_t, CallId> by_ticket, by_last_ticket, by_debt, by_read_as;
    boost::unordered_flat_map<std::pair<std::string, std::string>, CallId> by_key;
    std::multiset<uint64_t> refusals;               // Their debts.
    std::set<std::pair<uint64_t, CallId>> unheard;  // By digest.
    AsSettled resolved, remembered, remembered_with_response;
    // Likewise, of those with a `read_as`. A faded one holds no key. It has only the text of any that has
    // moved to the pages, so that it can take that back.
    AsSettled listable, faded;
    std::set<CallId> owed, owed_with_response, attended;
    std::map<std::string, Usage> unanswered;  // By outlet.
    std::map<std::string, size_t> doubts_by_outlet;
    size_t callers = 0;
    size_t in_doubt = 0;
    size_t claimed_with_keys = 0;
    size_t response_bytes = 0;
    size_t paged_bytes = 0;
    uint64_t last_settled = 0;
  };

  std::string_view text(extension::Kind kind, CallId id) const;
  void set_text(extension::Kind kind, CallId id, std::string value);
  void write(Entry& entry);
  void count(const Entry& entry, bool present);
  void index_key(const Call& call, bool present);

  Journal& journal_;
  Index index_;
  bool is_gathering_ = false;
  std::vector<CallId> gathered_;  // Some may have been erased since.
};

// A VM that may have made or taken calls of which its state knows nothing neither runs nor sends, until an
// operator has accepted that.
namespace call_hold {
bool is_needed(const DeviceState& state);
bool in(const DeviceState& state);
device::Extension as_event(bool held);
}  // namespace call_hold

}  // namespace keel
