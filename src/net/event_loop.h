#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "net/executor.h"

namespace keel {

// Runs handlers one at a time, and posted tasks in the order of their posting.
//
// Waking a thread, which then finds its caches cold, costs more than most tasks do. So a process's loops can
// work as a team: the leader's thread runs the other loops too for as long as it has time to spare, and sends
// them back to their own threads as it gets busy. See journal/decisions/cost/one-thread-while-quiet.md.
class EventLoop {
 public:
  enum class Works : uint8_t {
    alone,  // Only the thread in `run` runs its handlers, and they may block.
    // No handler of the team blocks, or waits for a loop of the team to end.
    in_team,
    // No handler blocks either, but outsiders decide how long a turn takes. So it keeps to its own thread,
    // where it cannot hold up the leader.
    for_outsiders,
    as_leader,  // In the team. Of several that run at once, the first leads.
  };

  explicit EventLoop(Works works = Works::alone);
  ~EventLoop();

  Executor executor() const;

  // Before `run`. Its thread polls for up to this long before it sleeps, while it is usually idle for less
  // than half of that and no other needs the processor.
  void poll_for(Duration longest);

  // For a leader's handlers: the share of the time in which it has lately had work of its own.
  double load() const;

  // Until `stop`. No handler runs before the call, or after it returns.
  void run();
  void stop();  // From any thread.

  // From outside its handlers: waits for the present one, and runs the tasks that are posted and then
  // `function` on this thread. Only for a loop whose handlers do not block, and never between two loops in
  // both directions.
  void call(const std::function<void()>& function);

  class State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace keel
