// The bench's side of the bank: its behaviour, its clock and its audit log.
#pragma once

#include <thread>

#include "bench/watcher.h"

namespace keel::bench {

class BankLink {
 public:
  // Times are on `clock`. It keeps pinging the bank, and tells it the behaviour again after a restart.
  BankLink(const Site& site, const Workload& workload, RunClock clock);
  // Leaves the bank prompt and reliable.
  ~BankLink();

  Result<> behave();
  // Reads the whole log. `streams` has each VM's stream.
  Result<> finish(const Names& streams, History& history);

 private:
  void ping();

  const Site& site_;
  bank::Behaviour behaviour_;
  RunClock clock_;
  ForeignClock bank_clock_;
  Silences silences_;
  std::jthread pinger_;
};

}  // namespace keel::bench
