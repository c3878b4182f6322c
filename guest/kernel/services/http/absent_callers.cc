#include "kernel/services/http/absent_callers.h"

#include <algorithm>
#include <utility>

#include "kernel/clocks.h"

namespace keel::kernel {
namespace {

// The least is within the 5 s for which a restart waits.
constexpr int64_t kLeastPatience = 4 * kSecond;
constexpr int64_t kMostPatience = 60 * kSecond;
constexpr int64_t kLongestAfterAnswer = 2 * kSecond;

boost::intrusive::list<Absence, SizeNotKept> absent;  // The oldest first.
std::optional<int64_t> longest;                       // Of the absences that have ended.
bool some_never_came = false;
int64_t doubts_answer_until = 0;
bool told = false;

// A program's pauses may double with each try.
int64_t patience() { return std::clamp(4 * longest.value_or(0), kLeastPatience, kMostPatience); }

}  // namespace

void Absence::begin(bool sent) {
  since_ = now();
  unlink();
  // Under a hold, callers that keep trying are seldom all there at once. Their swaps are dropped instead.
  if (sent || !came_back_) absent.push_back(*this);
  review();
}

void Absence::end() {
  if (!since_) return;
  longest = std::max(longest.value_or(0), now() - *since_);
  since_.reset();
  came_back_ = true;
  unlink();
  review();
}

void Absence::note_sent() {
  if (!is_linked() && keeps_trying()) begin(true);
}

bool Absence::keeps_trying() const { return came_back_ && since_ && now() - *since_ < patience(); }

// A call can time out with its answer already in the socket, which looks like any other close.
void Absence::note_answer() {
  if (!longest) return;
  doubts_answer_until = now() + std::min(2 * *longest, kLongestAfterAnswer);
  review();
}

void Absence::review() {
  static Timer timer(review);
  const int64_t time = now();
  for (; !absent.empty() && time - *absent.front().since_ >= patience(); absent.pop_front())
    some_never_came = true;
  if (absent.empty()) some_never_came = false;  // They say nothing of a later spell of timeouts.
  const bool doubts = time < doubts_answer_until;
  timer.set(std::min(absent.empty() ? kNever : *absent.front().since_ + patience(),
                     doubts ? doubts_answer_until : kNever));
  const bool expects = doubts || (!absent.empty() && (longest || !some_never_came));
  if (std::exchange(told, expects) != expects) call_runner(vm::KernelCall::expects_caller, expects ? 1 : 0);
}

}  // namespace keel::kernel
