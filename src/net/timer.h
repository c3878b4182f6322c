#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "net/executor.h"

namespace keel {

inline Time steady_now() { return std::chrono::steady_clock::now(); }

// Runs `task` on the executor's thread, after the present handler. From any thread.
void run_soon(const Executor& executor, std::function<void()> task);

// One pending call. Setting it again, cancelling it or destroying it drops that call, even if it is due.
class Timer {
 public:
  explicit Timer(const Executor& executor);
  ~Timer();

  void at(Time time, std::function<void()> task);
  void after(Duration delay, std::function<void()> task) { at(steady_now() + delay, std::move(task)); }
  void cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keel
