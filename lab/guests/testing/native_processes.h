// What the scenarios of processes share.
#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <string>

#include "native.h"

inline constexpr const char* kSelf = "/proc/self/exe";

// The child exits with 0 if `work` returns.
template <class Work>
pid_t start_child(Work work) {
  const pid_t child = fork();
  if (child < 0) std::perror("fork");
  if (child != 0) return child;
  work();
  _exit(0);
}

// Whether a core was dumped depends on the machine.
inline int status_of(pid_t child) {
  int status = 0;
  return waitpid(child, &status, 0) == child ? status & ~WCOREFLAG : -1;
}

template <class Work>
void show_end_of(const char* name, Work work) {
  show(name, status_of(start_child(work)));
}

inline int exec_scenario(const char* name, uint64_t number = 0) {
  return execl(kSelf, in_vm ? "guest" : "native", name, std::to_string(number).c_str(), nullptr);
}

// Lets one process wait for another.
class Gate {
 public:
  Gate() { pipe(ends_.data()); }
  Gate(const Gate&) = delete;
  ~Gate() {
    for (const int end : ends_) close(end);
  }

  void open() const { write(ends_[1], "", 1); }
  void pass() const {
    char byte = 0;
    TEMP_FAILURE_RETRY(read(ends_[0], &byte, 1));
  }

 private:
  std::array<int, 2> ends_{};
};
