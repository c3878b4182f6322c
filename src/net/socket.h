#pragma once

#include <functional>
#include <memory>

#include "net/executor.h"
#include "os/descriptor.h"

namespace keel {

// A non-blocking socket that can move between threads. Its waits may end early, and end with no callback
// when it is destroyed or detached.
class Socket {
 public:
  Socket(const Executor& executor, int descriptor);  // Takes the descriptor over.
  ~Socket();

  int descriptor() const { return *descriptor_; }  // From any thread.
  Executor executor() const;
  void set_option(int level, int name, int value) const;

  // A wait replaces one of its kind that has not ended.
  void when_readable(std::function<void()> ready);
  void when_writable(std::function<void()> ready);

  // Leaves its executor, on that executor's thread. Then any one thread may attach it to its own.
  void detach();
  void attach(const Executor& executor);

 private:
  struct Watcher;

  const Descriptor descriptor_;
  std::unique_ptr<Watcher> watcher_;
};

}  // namespace keel
