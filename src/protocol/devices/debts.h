// The owed list: the payments that a program's books may lack, because its end was unclean
// (holder/clean_end.h). An entry leaves it only when an operator or a later program acknowledges it.
//
// While a program lives, its kernel keeps what it is owed (ports/owed.h). Those swaps are numbered on from
// the list's, and keep their ids when they join it. So one number acknowledges exactly what somebody was
// shown, however late it comes.
//
// No program starts while the list has an entry, unless its own release reconciles.
//
// Keel sees no payments inside a TCP connection, and cannot number them. So no acknowledgement covers the
// data of a program that lives. That gets its entries, with ids that nobody has been shown, when the program
// ends.
//
// A clean end rests on a declaration, which may be false. So the latest outcomes that such a program had read
// are kept too, as *read* entries. Those only inform an operator.
#pragma once

#include "protocol/devices/debt_list.h"
#include "protocol/devices/debt_repeats.h"
#include "protocol/devices/debt_stray.h"
#include "protocol/wire/calls.h"
#include "protocol/wire/version.h"

namespace keel {

namespace network {
struct Traffic;
}

// What has become of a call, as its own record says.
struct CallOutcome {
  CallId call;
  SwapVerdict verdict = SwapVerdict::open;
  uint32_t status = 0;
  bool has_key = false;        // A repeat with that is not sent.
  bool is_superseded = false;  // As in Call.
};

struct DebtReport {
  std::vector<Debt> ended;  // Of programs that have ended.
  std::vector<Debt> read;
  std::vector<Debt> present;  // The one that lives may yet consume these.
  uint64_t through = 0;       // The id that acknowledges them all.
  bool holds_program = false;
};

// Ids of a DebtReport that somebody has seen to.
struct Acknowledgement {
  std::optional<uint64_t> through;
  std::vector<uint64_t> only;  // These answer for their own entries, and the program has still paid.
};

// What the state has beside the entries.
struct DebtAccount {
  struct Mark {
    std::string outlet;
    uint64_t last = 0;
    uint64_t inherited = 0;  // Those up to here are surely an earlier program's.

    bool operator==(const Mark&) const = default;
  };

  uint64_t base = 0;  // A swap of the present program has this plus its serial as its id.
  uint64_t acknowledged = 0;
  uint64_t held_until = 0;  // The last id that holds the loaded program back. 0 once that has begun to run.
  std::vector<Mark> marks;  // Each outlet's swaps up to here are an earlier program's, or acknowledged.
  int64_t loaded_at = 0;    // Of `clock_in`. It shows if a host of 0.4.0 has replaced the program since.
  bool made_calls = false;  // The present program has paid at an HTTP outlet, likewise.
  std::vector<uint64_t> exempt;      // Serials that its kernel lists as open, of calls that are no payments.
  std::vector<uint64_t> seen_to;     // The latest of its ids that were acknowledged one by one.
  bool had_sigterm = false;          // From any restart, even one that has since given way to another.
  bool called_while_ending = false;  // It has had a call open at that SIGTERM, or since.

  bool operator==(const DebtAccount&) const = default;
};

class Debts {
 public:
  explicit Debts(Journal& journal) : journal_(journal) { recall(); }
  void recall();  // After the state has been replaced.
  void read_calls_with(std::function<std::optional<CallOutcome>(uint64_t id)> outcome_of) {
    outcome_of_ = std::move(outcome_of);
  }

  // Of the present program.
  // False again once all its payments are acknowledged, or it has ended and they have been collected.
  bool has_paid() const;
  bool has_traffic() const { return state().extensions.contains({extension::kTraffic, ""}); }  // Over TCP.
  bool has_open_swaps() const;
  bool has_open_swaps_at(const std::string& outlet) const;
  bool seems_owed(const Owing& owing) const;  // By the newest alone. Only `report` is sure of the rest.
  // Whether the request may have been open at a payment.
  bool is_paying(uint64_t ticket) const { return ticket <= last_paying_ticket_; }
  bool is_amid_request() const { return has_open_request_through(last_paying_ticket_); }
  Stray& stray() { return stray_; }
  const Stray& stray() const { return stray_; }
  bool awaits_collection() const;
  bool holds_program() const;
  void note_running();
  void note_payment();
  void note_ending(bool has_call_open);  // It has had a SIGTERM.
  bool called_while_ending() const { return account_.called_while_ending; }
  bool had_sigterm() const { return account_.had_sigterm; }

  // `owing` has its list, if the kernel keeps one. `untaken` may have outcomes that it lacks.
  DebtReport report(const Owing& owing, const std::deque<GuestInput>& untaken) const;
  std::vector<InheritedSwap> for_successor() const;
  std::vector<SwapVerdict> verdicts() const;  // Of the list. They can change within an edition.
  bool has_ever_paid() const {
    return account_.base > 0 || account_.acknowledged > 0 || has_any_swap() || has_paid() || has_traffic();
  }
  uint64_t count() const { return count_; }
  uint64_t edition() const { return edition_; }  // Rises whenever the list changes.

  // Takes over the payments of the present program, which has ended.
  void collect(const Owing& owing, const std::deque<GuestInput>& untaken, bool is_clean,
               const network::Traffic& traffic, Version level);
  void change_program();  // Before the next is recorded, and after the clock is.
  void decided(const std::string& outlet, const Outcome& outcome);
  uint64_t note_call(uint64_t serial);  // Gives its id, which never changes.
  void note_repeat(uint64_t id, uint64_t serial);
  // A kernel lists each POST until it has taken the answer, even one that is no payment. 0 is no serial.
  void set_exempt(uint64_t serial, bool is_exempt);
  // Whether the call is on the list, or may yet join it. `consumed` is of the latest request for it.
  bool is_listed(uint64_t id, bool consumed) const;
  bool names(uint64_t call) const { return listed_calls_.contains(call); }  // In an entry of its own.
  bool may_come_to_name(uint64_t call) const;  // At an end of the present program, even if that has read it.
  // The number of the first swap there that is the present program's.
  uint64_t first_own_swap(const std::string& outlet) const;
  // An operator is given this `through` of the report for `owing`.
  void note_shown(uint64_t through, const Owing& owing);
  // No id may be above that. Nobody can answer for the rest of a transfer that is under way. So `through`
  // covers nothing of the present program's while a request is open that was so at one of those payments.
  void acknowledge(const Acknowledgement& seen, const Owing& owing);
  // A program answers only for the ones before it, and is not shown `read` entries.
  void acknowledge_inherited(uint64_t through) { acknowledge_owed(std::min(through, account_.base)); }

 private:
  const DeviceState& state() const { return journal_.state(); }
  uint64_t acknowledged_serial() const {
    return account_.acknowledged - std::min(account_.acknowledged, account_.base);
  }
  uint64_t mark(const std::string& outlet) const;
  void set_mark(const std::string& outlet, uint64_t last, uint64_t inherited = 0);
  bool has_any_swap() const;
  uint64_t swaps_made() const;
  uint64_t last_id(const Owing& owing) const;
  bool is_seen_to(uint64_t id) const { return std::ranges::count(account_.seen_to, id) > 0; }
  void close_account();
  uint64_t last_open_ticket() const { return state().open.empty() ? 0 : state().open.rbegin()->first; }
  bool has_open_request_through(uint64_t ticket) const;
  SwapVerdict verdict_now(const Debt& debt) const;
  bool is_unsafe_to_repeat(const Debt& debt) const;
  void fit_in_a_page(const std::vector<Debt>& debts, std::vector<Debt>& read);
  void append_read(std::vector<Debt> read);
  void merge_repeats(std::vector<Debt>& debts) const;
  std::vector<Debt> of_present(const Owing& owing, const std::deque<GuestInput>& untaken) const;
  void add_open_swaps(const std::string& outlet, uint64_t& id, std::vector<Debt>& to) const;
  std::optional<Debt> entry_for(const OwedSwap& swap, const Owing& owing) const;
  std::vector<Debt> read_by_present(const Owing& owing, const std::vector<Debt>& owed, bool is_clean) const;
  void acknowledge_owed(uint64_t through);
  void note_change();
  void record_account();

  Journal& journal_;
  std::function<std::optional<CallOutcome>(uint64_t)> outcome_of_ = [](uint64_t) { return std::nullopt; };
  // These are as the state has them.
  DebtRepeats repeats_{journal_};
  DebtAccount account_;
  Stray stray_{journal_};
  DebtList list_{journal_, extension::kDebt};
  DebtList read_{journal_, extension::kReadOutcome};
  // These follow from `list_`.
  std::set<uint64_t> listed_calls_;
  uint64_t counted_through_ = 0;  // An entry that only counts may stand for any id up to here.
  uint64_t count_ = 0;
  uint64_t edition_ = 0;
  // An id that was shown after the latest payment. Calls that are no payments may have taken later ones.
  std::optional<uint64_t> covers_all_;
  uint64_t last_paying_ticket_ = 0;
  std::map<uint64_t, uint64_t> tickets_when_shown_;  // What that was, for the latest ids that were shown.
};

}  // namespace keel
