// A runner's process. Safe on any thread.
#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <mutex>

#include "base/result.h"
#include "os/scheduling.h"
#include "vm/channel.h"

namespace keel::vm {

// Owns the descriptors that a runner will inherit.
class Inheritance {
 public:
  Inheritance() { fds_.fill(-1); }
  Inheritance(const Inheritance&) = delete;
  Inheritance& operator=(const Inheritance&) = delete;
  ~Inheritance();

  int& operator[](int descriptor) { return fds_.at(descriptor - kChannelFd); }

 private:
  std::array<int, kEndOfDescriptors - kChannelFd> fds_{};
};

class Process {
 public:
  // Blocks until the program is loaded, and does nothing after `kill`. The runner dies with the calling
  // thread, so that must live as long as any machine.
  Result<> spawn(const std::filesystem::path& program, const std::string& name, Inheritance& inheritance);
  void interrupt();
  void set_slice(Duration slice);  // It starts with kShortSlice.
  // It has not run since the last call, and does not wait for a processor either.
  bool stands_still();
  Duration cpu_time();
  void kill();
  // After `kill`: blocks until the process is gone.
  void reap();

 private:
  std::mutex mutex_;
  pid_t pid_ = 0;
  bool killed_ = false;
  Duration used_ = Duration::min();  // At the last `stands_still`.
  Duration slice_ = kShortSlice;
  std::mutex spawning_;
};

}  // namespace keel::vm
