// Adds up the hosts' counters, across their restarts.
#pragma once

#include <atomic>

#include "bench/clocks.h"
#include "bench/site.h"
#include "bench/threads.h"
#include "net/io_thread.h"
#include "protocol/ports/wait_stages.h"

namespace keel::bench {

// The sum of the samples in Prometheus text that start with `prefix`.
double sum_of_metric(std::string_view text, std::string_view prefix);

// Safe from any thread. Reading costs the hosts a little, so it happens only when asked for.
class Meter {
 public:
  Meter(const Site& site, RunClock clock);
  ~Meter();

  // Asks every host, and does not wait.
  void read();
  // Asks the next host in turn. Each scrape puts several questions to etcd, which a whole fleet's would
  // swamp.
  void read_next();
  // The first begins the measured time, and the second ends it. Neither waits.
  void begin() { mark(at_begin_); }
  void end() { mark(at_end_); }
  // Waits for the answers that are still to come.
  void finish(History& history);

 private:
  struct Counters {
    double cpu_seconds = 0;
    double net_bytes = 0;
    double disk_bytes = 0;
    double lease_requests = 0;
    double checkpoints = 0;
    double waits = 0;
    std::array<Seconds, kWaitStages.size()> waited{};
  };
  struct Mark {
    Costs costs;
    Counters total;
    ThreadTimes threads;
  };

  void read_then(std::function<void()> done);
  void mark(Mark& into);
  void take(const HostId& host, std::string_view text);
  Costs costs() const;

  const Site& site_;
  RunClock clock_;
  IoThread thread_{"bench-meter"};

  // On the meter's thread.
  std::map<HostId, Counters> last_;
  std::map<HostId, double> memory_bytes_;
  Counters total_;
  size_t turn_ = 0;
  std::vector<LeaseCount> lease_counts_;
  Mark at_begin_;
  Mark at_end_;
  std::atomic<size_t> rounds_ = 0;  // Under way.
  HttpClient http_;                 // Last, as dropping its calls ends their rounds.
};

}  // namespace keel::bench
