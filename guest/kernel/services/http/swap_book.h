// The program's swaps at one outlet, by the numbers that it gave them. An HTTP library may time out or retry
// where the program does not see it, so a number that is used again gets the first outcome, and never makes a
// second swap. As a swap ages, less of it is kept: the whole outcome, then a verdict, then only that its
// number is used. An outcome is given only for the same fields.
#pragma once

#include <keel/guest.h>

#include <deque>
#include <map>
#include <memory>

#include "kernel/services/http/messages.h"
#include "kernel/services/http/paged_numbers.h"
#include "kernel/waiting.h"

namespace keel::kernel {

class LargeResponse;

struct Swap {
  uint64_t number = 0;
  uint64_t hash = 0;
  uint64_t stream_number = 0;
  bool is_outcome = false;  // The response is not an error, and so the program is owed it.
  bool made = false;
  std::string response;                  // Empty until `decided` is woken.
  std::shared_ptr<LargeResponse> large;  // A call may have this instead.
  WaitQueue decided;
};
using SwapPointer = std::shared_ptr<Swap>;

SwapPointer answered(std::string response);
bool has_spare_memory();  // The VM's last memory is for system calls, and for the next swap.

// A method that throws std::bad_alloc can be called again, and makes no second swap.
class SwapBook {
 public:
  SwapBook(unsigned outlet, size_t books);

  unsigned outlet() const { return outlet_; }
  // Makes the swap if its number is new. Null if too many are open, a restart holds new ones back, or the
  // holder must first be asked about the number: wait for `room`.
  SwapPointer ask(const SwapForm& form);
  void on_outcome(const keel_event& event);
  void obey(kernel_notes::Order order, uint64_t number);

  WaitQueue room;  // A watch leaves it as it is woken.

 private:
  using Swaps = std::map<uint64_t, SwapPointer>;
  struct Verdict {
    uint64_t number : 63;
    uint64_t made : 1;
    uint64_t hash;
  };

  // These lie side by side. As objects of their own, thousands would be mingled with each request's
  // short-lived ones, and every checkpoint would have changes to all of the heap's pages.
  struct Outcome {
    Verdict verdict;
    uint64_t stream_number;
    uint64_t highest_number;               // Of this one and all before it.
    std::unique_ptr<std::string> refusal;  // The response, unless it was made.

    size_t cost() const;
  };

  const Outcome* find_outcome(uint64_t number) const;
  SwapPointer ask_again(const SwapForm& form, uint64_t hash, NumberSet::Has is_old) const;
  SwapPointer send(const SwapForm& form, uint64_t hash);
  void wake_writers(bool all);
  void forget_oldest(bool may_grow);

  unsigned outlet_;
  size_t divisor_;  // Of each limit on memory, so that many books take no more than a few can.
  uint64_t seed_ = 0;
  Swaps undecided_;
  Swaps open_;                   // The same, by the numbers of the VM's stream.
  std::deque<Outcome> decided_;  // The oldest first.
  size_t decided_bytes_ = 0;
  std::deque<Verdict> verdicts_;  // Of the latest to leave `decided_`, the oldest first.
  size_t most_verdicts_;
  NumberSet old_numbers_;  // Of all that have left it, but for the next.
  PagedNumbers paged_numbers_;
};

}  // namespace keel::kernel
