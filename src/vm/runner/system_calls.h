// Answers the Linux system calls that a static C or C++ program needs. None reaches the host's kernel.
#pragma once

#include <bitset>

#include "vm/runner/scheduler.h"

namespace keel::vm {

class SystemCalls {
 public:
  SystemCalls(Guest& guest, Scheduler& scheduler) : guest_(guest), scheduler_(scheduler) {}

  // Takes the call from the guest's registers, and returns its result.
  int64_t serve();

 private:
  template <class T>
  std::optional<T> get(uint64_t address);
  template <class T>
  int64_t put(uint64_t address, const T& value);

  int64_t write(uint64_t fd, uint64_t address, uint64_t size);
  int64_t writev(uint64_t fd, uint64_t vectors, uint64_t count);
  int64_t stat(uint64_t fd, uint64_t address);
  int64_t random(uint64_t address, uint64_t size);

  int64_t brk(uint64_t end);
  int64_t mmap(uint64_t address, uint64_t size, uint64_t flags);
  int64_t munmap(uint64_t address, uint64_t size);
  int64_t madvise(uint64_t address, uint64_t size, uint64_t advice);
  bool allocate(PageRun run);
  void zero(PageRun run, PageRun known_zeros);

  int64_t read_clock(uint64_t clock) const;
  int64_t sleep(uint64_t clock, uint64_t flags, uint64_t address);
  int64_t unsupported(uint64_t number);

  Guest& guest_;
  Scheduler& scheduler_;
  std::bitset<512> reported_;
};

}  // namespace keel::vm
