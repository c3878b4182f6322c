#pragma once

#include <functional>
#include <memory>

#include "net/executor.h"

namespace keel::host {

// Threads of the lowest priority, for jobs that may never end, as on a network file system that has gone.
// Destroying the pool waits only a moment for those, so a job must own all that it uses.
class BackgroundPool {
 public:
  using Job = std::function<std::function<void()>()>;  // It gives what is then to run on `home`.

  BackgroundPool(const char* name, size_t threads, Executor home);
  BackgroundPool(const BackgroundPool&) = delete;
  ~BackgroundPool();

  void run(Job job);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace keel::host
