#pragma once

#include <deque>

#include "protocol/ports/ports.h"
#include "sim/simulation.h"

namespace keel::sim {

// One life of a daemon: its clock, and the gate through which everything reaches its thread.
// It outlasts that life, so that late callbacks can find out that it is over.
class Process final : public Clock {
 public:
  // The clock reads `origin` now, and runs at `rate` times true time.
  Process(Simulation& sim, HostId host, Time origin, double rate)
      : sim_(sim), host_(std::move(host)), born_(sim.now()), origin_(origin), rate_(rate) {}

  const HostId& host() const { return host_; }
  bool alive() const { return alive_; }
  bool frozen() const { return frozen_; }

  Time now() override { return origin_ + scaled(sim_.now() - born_, rate_); }
  Duration slept() override { return slept_; }
  uint64_t random() override { return sim_.random.next(); }
  void set_alarm(Duration delay, std::function<void()> ring) override { post(delay, std::move(ring)); }
  // The true time at which this clock reads `reading`.
  Duration when(Time reading) const { return born_ + scaled(reading - origin_, 1 / rate_); }

  // Runs `action` now, or when the process wakes, or never if it is dead.
  template <class Function>
  void run(Function&& action) {
    if (!alive_) return;
    if (frozen_) {
      waiting_.emplace_back(std::forward<Function>(action));
    } else {
      action();
    }
  }

  template <class Function>
  void post(Duration delay, Function action) {
    sim_.after(delay, [this, action = std::move(action)]() mutable { run(std::move(action)); });
  }

  void freeze() { frozen_ = true; }
  // Its machine was suspended for the last part of a freeze. One that a hypervisor has paused may not know.
  void have_slept(Duration span, bool knows) {
    origin_ -= span;
    if (knows) slept_ += span;
  }

  // A real timer may fire before or after the sockets are read, so `first` runs ahead of the backlog.
  void wake(Action first) {
    if (first) waiting_.push_front(std::move(first));
    frozen_ = false;
    while (!waiting_.empty()) {
      const Action action = std::move(waiting_.front());
      waiting_.pop_front();
      action();
    }
  }

  void kill() {
    alive_ = false;
    waiting_.clear();
  }

 private:
  static Duration scaled(Duration span, double factor) {
    return Duration(static_cast<int64_t>(static_cast<double>(span.count()) * factor));
  }

  Simulation& sim_;
  HostId host_;
  Duration born_;
  Time origin_;
  Duration slept_{};
  double rate_;
  bool alive_ = true;
  bool frozen_ = false;
  std::deque<Action> waiting_;
};

}  // namespace keel::sim
