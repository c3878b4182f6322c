// Follows every host's event log over the API, and so knows where each VM is. In a cluster elsewhere it
// also pings the hosts, to learn their clocks and to notice their silences. Safe from any thread.
#pragma once

#include <mutex>
#include <unordered_map>

#include "bench/clocks.h"
#include "bench/placements.h"
#include "bench/site.h"
#include "net/io_thread.h"

namespace keel::bench {

// A host whose log a power cut shortened serves it again from the start.
class SeenEvents {
 public:
  bool is_new(const Json& line);

 private:
  std::map<std::string, uint64_t> highest_;  // By boot.
};

// By host. Empty for one that does not answer, whose log is then read from its start.
using LogCursors = std::map<std::string, std::string>;
LogCursors ends_of_logs(const Site& site);

// Turns the answers and failures of a server's pings into faults.
class Silences {
 public:
  void answered(Seconds at);
  // Returns whether this is the start of a silence.
  bool missed(const std::string& server, Seconds asked);
  bool silent() const { return !records_.empty() && records_.back().healed == kNever; }
  const std::vector<FaultRecord>& records() const { return records_; }

 private:
  std::optional<Seconds> heard_;
  std::vector<FaultRecord> records_;
};

class Watcher {
 public:
  struct Hooks {
    std::function<void(VmIndex, const Placement&)> placed;
    std::function<void(VmIndex)> troubled;  // One of its hosts is silent or suspected.
  };

  // `vms` has the VMs' names. Times are on `clock`. The hooks run on the watcher's thread.
  Watcher(const Site& site, const Names& vms, const LogCursors& from, RunClock clock, Hooks hooks);
  ~Watcher();

  Placement placement(VmIndex vm) const;
  std::vector<Placement> placements() const;
  size_t count_protected() const;
  // Failovers by each host; or hand-overs, if there have been none.
  std::map<std::string, size_t> takeovers() const;
  bool silent(const std::string& host) const;

  // Reads each log to its end and stops. A host that does not let it by `deadline` is a mishap.
  void finish(Time deadline, History& history);

 private:
  struct Host {
    Host(const Executor& executor, std::string name, Address address)
        : name(std::move(name)), address(std::move(address)), events_timer(executor), ping_timer(executor) {}

    std::string name;
    Address address;
    std::string cursor;
    SeenEvents seen;
    Time read_to_end = kLongAgo;  // The log had nothing more up to this time.
    Seconds suspected_at = -kNever;
    ForeignClock clock;
    Silences silences;
    Timer events_timer;
    Timer ping_timer;
  };

  void read_events(Host& host);
  void take_event(Host& host, const Json& line);
  void ping(Host& host);
  void on_suspicion(VmIndex vm, Seconds at);
  void trouble_vms_of(const Host& host) const;

  const bool local_;
  const Time started_ = steady_now();
  const RunClock clock_;
  const Hooks hooks_;
  std::unordered_map<std::string, VmIndex> vms_;
  IoThread thread_{"bench-watch"};
  HttpClient http_;

  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Host>> hosts_;
  Placements placements_;
  std::vector<HostEvent> events_;
};

}  // namespace keel::bench
