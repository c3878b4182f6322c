// The program's swaps at one outlet, by the numbers that it gave them. An HTTP library may time out or retry
// where the program does not see it, so a number that is used again gets the first outcome, and never makes a
// second swap. As a swap ages, less of it is kept: the whole outcome, then a verdict, then only that its
// number is used. An outcome is given only for the same fields.
#pragma once

#include <keel/guest.h>

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "kernel/services/http/absent_callers.h"
#include "kernel/services/http/messages.h"
#include "kernel/services/http/number_set.h"
#include "kernel/waiting.h"

namespace keel::kernel {

struct Swap {
  uint64_t number = 0;
  uint64_t hash = 0;
  bool sent = false;
  bool made = false;
  bool awaited = false;  // A caller waits for it while a restart holds it back.
  std::string response;  // Empty until `decided` is woken.
  WaitQueue decided;
  Absence absence;
};
using SwapPointer = std::shared_ptr<Swap>;

// A method that throws std::bad_alloc can be called again, and makes no second swap.
class SwapBook {
 public:
  explicit SwapBook(unsigned outlet);

  // Sends the swap if its number is new. Null if too many are open: wait for `room`.
  SwapPointer ask(const SwapForm& form);
  // For a form whose caller has left. It is kept until there is room, even if the book is `full`.
  void send_when_able(const SwapForm& form);
  void note_caller_left(uint64_t number);
  bool was_retried(uint64_t number) const;  // Its caller has timed out, and has sent the form again.
  // Forgets the unsent swaps that the program does not count as made. Their numbers are free again.
  void withdraw_awaited();
  void on_outcome(const keel_event& event);
  bool has_unsent() const { return !unsent_.empty(); }
  bool full() const;

  WaitQueue room;

 private:
  using Swaps = std::map<uint64_t, SwapPointer>;
  struct Verdict {
    uint64_t number : 63;
    uint64_t made : 1;
    uint64_t hash;
  };

  std::string response_for_old(uint64_t number, uint64_t hash) const;
  int64_t send(const SwapForm& form, const SwapPointer& swap);
  void send_unsent();
  void forget_oldest(bool may_grow);

  unsigned outlet_;
  uint64_t seed_ = 0;
  Swaps recent_;                  // The unsent and open ones, and those in `decided_`.
  Swaps open_;                    // By the numbers of the VM's stream.
  std::deque<uint64_t> decided_;  // The oldest first.
  size_t decided_bytes_ = 0;
  std::list<SwapForm> unsent_;
  size_t unsent_bytes_ = 0;
  std::deque<Verdict> verdicts_;  // Of the latest to leave `recent_`, the oldest first.
  size_t most_verdicts_;
  NumberSet old_numbers_;  // Of all that have left it.
};

}  // namespace keel::kernel
