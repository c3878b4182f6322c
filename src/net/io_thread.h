#pragma once

#include <memory>

#include "net/executor.h"

namespace keel {

// A thread that runs an event loop. Stop it before destroying whatever uses its executor.
class IoThread {
 public:
  explicit IoThread(const char* name);  // At most 15 characters.
  ~IoThread();

  Executor executor() const;
  void stop();  // Waits for the present handler; no other runs.

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keel
