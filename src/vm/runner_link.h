// The daemon's end of one runner: its process and the memory that they share. Workers hold it by
// shared_ptr, so it may outlive its machine. Only `process`, `desk` and `read` are for other threads.
#pragma once

#include <deque>
#include <memory>

#include "vm/channel.h"
#include "vm/epoch_reader.h"
#include "vm/process.h"

namespace keel::vm {

class RunnerLink {
 public:
  // Makes the channel, and puts its descriptor in `inheritance`.
  static Result<std::shared_ptr<RunnerLink>> create(const Setup& setup, Inheritance& inheritance);
  RunnerLink(Channel& channel, ImageSizes sizes);
  RunnerLink(const RunnerLink&) = delete;
  RunnerLink& operator=(const RunnerLink&) = delete;
  ~RunnerLink();

  Process& process() { return process_; }
  PageDesk& desk() { return channel_.desk; }

  void deliver(const GuestInput& input);  // The runner may not notice it until `wake_for_input`.
  void wake_for_input() { notify(kWakeInput); }
  void let_outputs_linger(Duration most) {
    control_.linger_ns.store(most.count(), std::memory_order_relaxed);
  }
  void abandon(uint64_t ticket);
  // Moves inputs that did not fit before into the ring, and says whether any went.
  bool deliver_held();
  // Adds pieces of files. It moves those that now fit into their ring, and says whether any went.
  bool deliver_pieces(std::span<const Bytes> more = {});
  void deliver_packets(std::string_view batch);
  void need_sockets(bool needs) { control_.needs_sockets = needs ? 1 : 0; }
  void await_ports(const std::vector<uint16_t>& ports) {
    for (size_t place = 0; place < ports.size(); ++place) control_.ports.at(place) = ports[place];
  }
  void number_swaps(const std::vector<SwapNumbers>& outlets);
  void report_up(bool wanted) { control_.report_up = wanted ? 1 : 0; }
  void allow_large_replies() { control_.large_replies = 1; }
  bool started() const { return control_.started != 0; }
  void preload() {
    desk().preloading = Preloading::wanted;
    notify(kWakeLease);
  }
  bool has_preloaded() const { return channel_.desk.preloading == Preloading::done; }
  void terminate(uint64_t restart) { control_.terminate = restart | 1; }
  void kill_program() { control_.kill = 1; }
  void set_clock(GuestClock clock, Period alive) {
    control_.alive_from_ns = Duration(alive.begin.time_since_epoch()).count();
    control_.alive_until_ns = Duration(alive.end.time_since_epoch()).count();
    control_.clock_ns = clock.monotonic_ns;
    control_.clock_wall_ns = clock.wall_ns;
  }
  void list_owed();
  void show_inherited(std::span<const InheritedSwap> swaps);
  bool is_idle() const { return (control_.waiting_for & (kWakeInput | kWakeBySignal)) == kWakeInput; }
  Duration time_asleep() const {
    const Duration slept(control_.slept_ns), now = Time::clock::now().time_since_epoch();
    return std::min(slept < Duration{} ? slept + now : slept, now);
  }
  std::optional<Vitals> vitals() const;
  void lease_until(Time deadline);
  void pace(const Pace& pace);
  void finish();

  // One caller at a time.
  Result<EpochReader::Progress> read(size_t budget);
  // What the runner said as it gave up, if it has.
  std::optional<Error> failure() const;

 private:
  bool write_input(const GuestInput& input);
  bool write_abandoned(uint64_t ticket);
  void notify(Wake reason);
  void end_if_stopped();

  Channel& channel_;
  Control& control_;
  Process process_;
  RingWriter inputs_;
  RingWriter pieces_{control_.pieces, channel_.pieces};
  RingWriter packets_{control_.packets, channel_.packets};
  EpochReader outputs_;
  std::deque<GuestInput> held_;  // Bounded by the protocol's limits on untaken inputs.
  std::deque<uint64_t> held_abandoned_;
  std::deque<Bytes> held_pieces_;
  Time next_look_ = kLongAgo;
  int found_stopped_ = 0;  // Times in a row.
};

}  // namespace keel::vm
