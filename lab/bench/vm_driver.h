// The clients of one VM: they send its instructions on schedule, whether or not earlier ones were answered.
#pragma once

#include <atomic>
#include <deque>

#include "bench/clocks.h"
#include "bench/inbox_client.h"
#include "bench/schedule.h"

namespace keel::bench {

// Shared by all drivers, and read from any thread.
struct Tally {
  std::atomic<uint64_t> answered = 0;
  std::atomic<int64_t> open = 0;      // Due, and not yet answered.
  std::atomic<int64_t> arriving = 0;  // VMs with more instructions to come.
  std::atomic<int64_t> awaited = 0;   // VMs that have not answered since a fault.
};

// Lives on the thread of `executor`.
class VmDriver {
 public:
  VmDriver(const Executor& executor, Connections& connections, Arrivals arrivals, uint32_t chain,
           VmRoute route, Tally& tally);

  VmRoute& route() { return route_; }
  // For anything but an instruction.
  void order(load::Order order, Callback<std::string> done);
  // Starts the arrivals and the guest's background work.
  void start(RunClock clock);

  // Sees to it that something sent from now on is answered. The caller has counted it as awaited. Only one
  // such probe is open at a time, or a cluster that is merely slow would be buried in them.
  void probe_until_answered();
  // Probes at the shortest of the periods that have been added and not removed.
  void add_probes(Seconds period);
  void remove_probes(Seconds period);

  // What has not been sent by now never is.
  void stop_sending();
  // Whether all that was sent has been answered.
  bool at_rest() const { return instructions_->span() == 0 && orders_.span() == 0; }
  // Whatever is still to come goes in as never sent.
  void move_record_to(VmHistory& history, std::vector<uint64_t>& chain_keys);

 private:
  void await_arrival();
  void probe();
  void probe_outage();
  void await_probe(Seconds due);
  void arrive(Seconds scheduled, load::Instruction instruction);
  bool has_room() const { return instructions_->span() < window_ && instructions_->has_credit(); }
  void send_waiting();
  void on_receipt(uint32_t id, Result<std::string> reply);

  VmRoute route_;
  Tally& tally_;
  std::unique_ptr<Courier> instructions_;
  InboxClient orders_;
  Arrivals arrivals_;
  uint32_t chain_;
  uint64_t window_;
  std::optional<RunClock> clock_;
  Timer arrival_timer_;
  Timer probe_timer_;

  std::deque<Sent> record_;
  std::vector<uint64_t> chain_keys_;
  std::deque<load::Instruction> waiting_;  // For room in the window.
  std::vector<Seconds> probe_periods_;
  std::optional<uint32_t> awaited_from_;  // The first instruction whose answer shows that the VM is back.
  std::optional<uint32_t> outage_probe_;  // The open one.
};

}  // namespace keel::bench
