// One machine, from its start to its end. Destroying it ends the guest at once.
#pragma once

#include "protocol/devices/secrets.h"
#include "protocol/holder/pacer.h"
#include "protocol/holder/tenure.h"

namespace keel {

// All its times are by the leased clock.
class Run {
 public:
  Run(Machines& machines, MachineStart start, const LeasedClock& clock, Secrets secrets);

  Machine& machine() const { return *machine_; }
  Secrets& secrets() { return secrets_; }  // They change only with the program.

  bool has_started() const { return started_.has_value(); }  // Its runner has all that it needs of the host.
  bool is_stuck() const;                                     // It does not start, or a read of it hangs.
  bool has_lasted(Duration time) const { return started_ && clock_.now() - *started_ >= time; }
  bool has_worked_for(Duration time) const;  // Not counting any for which its host kept it waiting.

  void lease_until(Time deadline);
  // The pace at which it takes up this room, and no more.
  Pace pace_within(const Room& room, CheckpointNumber applied);
  void set_pace(const Pace& pace);
  uint64_t reply_bytes() const { return reply_bytes_; }

  void note_arrived(const Epoch& epoch);
  void note_files_switched();
  void note_cut(CheckpointNumber number, size_t bytes);

  void finish();  // It cuts a last epoch.
  bool is_finishing() const { return is_finishing_; }

 private:
  const LeasedClock& clock_;
  Secrets secrets_;
  const Duration launched_at_;
  std::optional<Duration> started_;
  Duration own_time_at_files_{};
  bool is_finishing_ = false;
  Time lease_ = kLongAgo;
  Pace pace_;
  uint64_t epochs_ = 0;
  uint64_t epoch_bytes_ = 0;
  uint64_t reply_bytes_ = 0;
  std::deque<CheckpointNumber> unapplied_epochs_;
  std::unique_ptr<Machine> machine_;
};

}  // namespace keel
