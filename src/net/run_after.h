#pragma once

#include "net/timer.h"

namespace keel {

// A call that nobody can cancel. From any thread.
inline void run_after(const Executor& executor, Duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<Timer>(executor);
  timer->after(delay, [timer, task = std::move(task)] { task(); });
}

}  // namespace keel
