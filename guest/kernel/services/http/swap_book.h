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

#include "kernel/services/http/messages.h"
#include "kernel/services/http/number_set.h"
#include "kernel/waiting.h"

namespace keel::kernel {

struct Swap {
  uint64_t number = 0;
  uint64_t hash = 0;
  bool made = false;
  std::string response;  // Empty until `decided` is woken.
  WaitQueue decided;
};
using SwapPointer = std::shared_ptr<Swap>;

class SwapBook {
 public:
  explicit SwapBook(unsigned outlet);

  // Sends the swap if its number is new. Null if too many are open: wait for `room`.
  SwapPointer ask(const SwapForm& form);
  // For a form that `ask` has just had no room for, and whose caller has left.
  void send_later(SwapForm form);
  void on_outcome(const keel_event& event);

  WaitQueue room;

 private:
  struct Verdict {
    uint64_t number : 63;
    uint64_t made : 1;
    uint64_t hash;
  };

  std::string response_for_old(uint64_t number, uint64_t hash) const;
  int64_t send(const SwapForm& form) const;
  void send_unsent();
  void remember(const Swap& swap);

  unsigned outlet_;
  uint64_t seed_ = 0;
  std::map<uint64_t, SwapPointer> recent_;  // The unsent and open ones, and those in `decided_`.
  std::map<uint64_t, SwapPointer> open_;    // By the numbers of the VM's stream.
  std::deque<uint64_t> decided_;            // The oldest first.
  size_t decided_bytes_ = 0;
  std::list<SwapForm> unsent_;
  size_t unsent_bytes_ = 0;
  std::deque<Verdict> verdicts_;  // Of the latest to leave `recent_`, the oldest first.
  size_t most_verdicts_;
  NumberSet old_numbers_;  // Of all that have left it.
};

}  // namespace keel::kernel
