// Keeps a service going that calls other VMs and is called by them. Its places, its memory and its room for
// open calls may all be held by work which waits, by way of those VMs, for one more call to get in or out.
//
// So work that waits lends what it holds, to the call that it waits for (calls/wait_graph.h):
// - A call in the inbox gets a place beyond the concurrency, by the rules of holder/places.h.
// - A borrower that calls in its turn gives that place up. It gets its answer once there is a place again.
// - A write that the kernel holds gets room beyond its outlet's share (ports/kernel_notes.h).
// One call that has not run gets `not-sent` if the service stands still with no place left to lend, or with
// no memory or room while nothing in the ring is at work.
//
// None of this is stored. A new holder works it out again.
#pragma once

#include "protocol/calls/call_cycles.h"
#include "protocol/holder/places.h"
#include "protocol/holder/request_words.h"

namespace keel {

class Calls;

class Loans {
 public:
  struct Hooks {
    std::function<Places()> places;
    std::function<void(GuestInput)> deliver;  // At once, to the machine that runs.
    std::function<void(uint64_t ticket)> turned_away;
  };
  enum class Guest : uint8_t {
    away,     // No machine runs, or its program is no service.
    running,  // With a kernel or at a level that cannot tell of held writes.
    telling,
  };

  Loans(Context& context, std::string self, Inbox& inbox, Calls& calls, Hooks hooks);

  void tick(Guest guest);
  void advance(bool guest_runs, bool takes_calls);

  void note_reply(uint64_t ticket);
  void note_taken(const CallAnswer& order);  // These two have kernel_notes::kTicket.
  void note_held(const GuestCall& write);

  Waits waits() const;

 private:
  struct HeldWrite {
    std::string callee;
    uint64_t after_ticket = 0;
  };
  // The VM's requests at one moment.
  struct Survey {
    WaitGraph graph;
    Occupancy occupancy;
    std::map<uint64_t, uint64_t> waiting_borrowers;  // Their tickets, by the numbers of their calls.
    CommonWords working_borrowers;
  };

  bool has_work() const;
  uint64_t taken() const { return inbox_.open_requests() - inbox_.untaken_requests(); }
  bool is_borrower(const Inbox::TakenRequest& request) const;
  Survey survey(const Waits& own) const;
  bool resume(const Survey& survey, const Places& places);  // True if any answer was given.
  void lend_place(const Survey& survey, const Places& places);
  void lend_to_known_call_back();
  void give(const GuestRequest& call);
  void lend_room(const Survey& survey, const std::string& callee);
  void ask_for_held_writes();
  const RequestWords& words(const GuestRequest& request);

  Context& context_;
  const std::string self_;
  Inbox& inbox_;
  Calls& calls_;
  Hooks hooks_;
  CallCycles cycles_{context_, self_};
  Guest guest_ = Guest::away;
  std::map<uint64_t, RequestWords> borrowers_;     // By ticket.
  std::map<uint64_t, RequestWords> queued_words_;  // Likewise.
  std::map<uint64_t, HeldWrite> held_;             // By number.
  std::set<uint64_t> resumed_;  // Borrowers that have had a withheld answer, and so a place again.
  uint64_t free_before_resumed_ = 0;
  std::optional<Time> list_due_ = kLongAgo;  // Nothing until the kernel has taken the last order.
  Time survey_due_ = kLongAgo;
  // From the latest survey, since those of busy VMs are far apart.
  std::vector<uint64_t> calls_back_;  // Their tickets, the best last.
  uint64_t lenders_ = 0;
  std::set<uint64_t> waiting_borrowers_;  // Their tickets.
  // Each of these is put forward for as long as nothing waits.
  Time moved_at_ = context_.now();  // A request last ended, or got a loan.
  Time resumed_at_ = moved_at_;
  Time room_lent_at_ = moved_at_;
  Time held_since_ = moved_at_;
  Time knotted_since_ = moved_at_;  // With no place or memory for a loan.
};

}  // namespace keel
