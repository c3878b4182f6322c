// Tells a long poll from a read that a silent outlet keeps waiting.
//
// While a first read is unanswered, nothing can. But if an outlet has answered a read late, and the program
// asks for the same path again with no payment in between, then the outlet is not silent until it takes
// longer still.
#pragma once

#include <deque>
#include <string>

#include "base/time.h"

namespace keel {

// An outlet that has answered nothing for so long is silent.
inline constexpr Duration kCallOverdue = 400ms;

class LongPolls {
 public:
  // `request` is as in GuestCall, and `outputs` counts the VM's swaps and its calls that have an effect.
  void note_answer(const std::string& outlet, std::string_view request, Duration took, uint64_t outputs);
  Duration expected_wait(const std::string& outlet, std::string_view request, uint64_t outputs) const;

 private:
  struct LateAnswer {
    uint64_t path = 0;
    Duration took{};
    uint64_t outputs = 0;
  };

  std::deque<LateAnswer> latest_;  // One for each path.
};

}  // namespace keel
