// Takes a Sweep through its steps. One is written while the next is made.
#pragma once

#include "storage/segments/pool.h"
#include "storage/segments/sweep.h"

namespace keel::storage::segments {

// For the core thread.
class Lane {
 public:
  enum class State : uint8_t { working, needs_segment, finished };

  struct Hooks {
    std::function<bool()> must_be_frugal;
    std::function<void(uint64_t address, std::string bytes, std::function<void()> done)> write;
    std::function<void()> on_stop;  // It needs a segment, or all of its bytes are durable.
  };

  Lane(Disk& disk, Pool& pool, Sweep sweep, Hooks hooks)
      : disk_(disk), pool_(pool), sweep_(std::move(sweep)), hooks_(std::move(hooks)) {}

  void start() { step(); }
  void take_segment();  // One must be free.

  State state() const { return state_; }
  const Sweep& sweep() const { return sweep_; }  // Once it has finished.

 private:
  void step();
  void stepped(Sweep::Step step);
  void write(uint64_t address, std::string bytes);

  Disk& disk_;
  Pool& pool_;
  Sweep sweep_;
  const Hooks hooks_;
  State state_ = State::working;
  bool writing_ = false;
  std::optional<Sweep::Step> next_;  // Made while the step before was being written.
};

}  // namespace keel::storage::segments
