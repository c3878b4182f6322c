// The seam between the store and threads. The simulator implements it with none.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.h"

namespace keel::storage {

// Kinds of disk work. None waits for another.
enum class Crew : uint8_t {
  log,         // Every write to the data file.
  images,      // Reading pages, and the files of keys.
  background,  // Roots.
  sweeps,
  growth,  // Taking new segments from the disk.
};
inline constexpr size_t kCrews = 5;

// Called on the core thread. Once it is destroyed no task is running, and no task or callback follows.
class Workers {
 public:
  using Task = std::function<void()>;

  virtual ~Workers() = default;

  // Runs `task` on a worker, and later `then` on the core; neither from inside this call. The tasks of
  // Crew::background run one at a time in the order given, and so do their callbacks. The others keep no
  // order.
  virtual void run(Crew crew, Task task, Task then) = 0;
  virtual Time now() = 0;  // Tasks may call this too.
  // Runs `then` on the core after `delay`.
  virtual void after(Duration delay, Task then) = 0;
  // Runs the tasks, perhaps side by side, and returns when all have ended. It is used only while opening,
  // and its tasks may call it too.
  virtual void run_now(const std::vector<Task>& tasks) {
    for (const Task& task : tasks) task();
  }
};

}  // namespace keel::storage
