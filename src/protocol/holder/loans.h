// Keeps a service going that calls other VMs and is called by them.
//
// While it awaits a VM, other VMs' calls may use a fixed reserve of places, the latest first. If the reserve
// is full and nothing has moved by a deadline, one call that has not run gets `not-sent`. Writes that the
// kernel holds for lack of room (ports/kernel_notes.h) have a reserve and a deadline too.
#pragma once

#include "protocol/context.h"
#include "protocol/holder/places.h"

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

  Loans(Context& context, Inbox& inbox, Calls& calls, Hooks hooks)
      : context_(context), inbox_(inbox), calls_(calls), hooks_(std::move(hooks)) {}

  void tick(Guest guest);
  void advance(bool guest_runs, bool takes_calls);

  void note_reply() { moved_at_ = context_.now(); }
  void note_taken(const CallAnswer& order);  // These two have kernel_notes::kTicket.
  void note_held(const GuestCall& write);

 private:
  void lend_room();

  Context& context_;
  Inbox& inbox_;
  Calls& calls_;
  Hooks hooks_;
  Guest guest_ = Guest::away;
  std::map<uint64_t, std::string> held_;     // The callees of writes, by number.
  std::optional<Time> list_due_ = kLongAgo;  // Nothing until the kernel has taken the last order.
  Time moved_at_ = context_.now();           // A request last ended, or got a loan.
  Time held_since_ = moved_at_;
};

}  // namespace keel
