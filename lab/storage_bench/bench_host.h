// One host of the store's benchmark: a core thread's event loop, its store, and the load on them.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "storage/directory.h"
#include "storage_bench/traffic.h"

namespace keel::storage {

struct BenchSettings {
  std::filesystem::path directory;
  std::vector<Traffic> replicas;
  std::vector<Bytes> burst;
  Duration duration{};
  segments::Settings store;
};

struct Measured {
  std::vector<double> append_ms;           // From the scheduled time to `done`.
  std::vector<double> append_in_burst_ms;  // Of those, the ones made during a burst.
  std::vector<double> apply_ms;
  std::vector<double> burst_ms;  // Until its last checkpoint is applied.
  std::vector<double> reopen_ms;
  // Of the second half of the run, when the store has begun to clean.
  StoreStats stats;
  uint64_t appended_bytes = 0;
};

// Each method blocks, on the one thread that is this host's core. Failures throw.
class BenchHost {
 public:
  BenchHost(const BenchSettings& settings, size_t index);

  void fill();
  void run(Time start);
  // Drops the store as a crash would, opens it again, and checks that it has all it acknowledged.
  void reopen();

  const Measured& measured() const { return measured_; }

 private:
  struct Vm {
    VmId id;
    const Traffic& traffic;
    boost::asio::steady_timer timer;
    CheckpointNumber last = 0;
    uint32_t appended = 0;
  };

  Recovered open();
  void wait_for(const std::function<void(Store::Done)>& call);
  double rate(const Vm& vm, Time at) const;
  void arrive(Vm& vm, Time previous);
  void start_burst(Vm& vm, Time at);
  void feed_burst(Vm& vm);
  void commit(Vm& vm, const Checkpoint& checkpoint, Store::Done durable, Store::Done applied);

  const BenchSettings& settings_;
  const std::filesystem::path directory_;
  ChangeMaker maker_;
  boost::asio::io_context io_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{io_.get_executor()};
  std::deque<Vm> vms_;
  std::unique_ptr<DiskStore> store_;
  std::optional<StoreStats> at_half_;
  Time start_;
  size_t unfinished_ = 0;
  std::optional<Time> burst_start_;
  size_t burst_sent_ = 0;
  size_t burst_durable_ = 0;
  size_t burst_applied_ = 0;
  Measured measured_;
};

}  // namespace keel::storage
