// Finds the threads that a run keeps busiest. One that is always busy limits it, however idle the machine is.
#pragma once

#include <map>

#include "bench/history.h"
#include "bench/site.h"

namespace keel::bench {

// The processor time so far of each thread of this process, and of a local cluster's servers and guests.
class ThreadTimes {
 public:
  ThreadTimes() = default;
  explicit ThreadTimes(const Site& site);

  std::vector<BusyThread> busiest_since(const ThreadTimes& before) const;

 private:
  struct Thread {
    std::string name;
    Duration used{};
  };

  void add(const std::string& process, bool with_children);

  Time at_;
  std::map<std::string, Thread> threads_;  // By id.
};

}  // namespace keel::bench
