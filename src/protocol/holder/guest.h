// A VM's guest as its primary has it, from one Run to the next: the inputs that it has yet to take, how its
// runners have fared, and what is known of its memory while it rests.
#pragma once

#include "protocol/devices/device.h"
#include "protocol/holder/run.h"

namespace keel {

class Guest {
 public:
  Guest(Tenure& tenure, const Devices& devices) : tenure_(tenure), devices_(devices) {}

  // Null while it rests.
  Run* run() const { return run_.get(); }
  bool runs() const { return run_ != nullptr; }
  bool may_start();
  // For a trial too.
  MachineStart describe_start(std::vector<SwapNumbers> outlets, const network::Rules& rules) const;
  // The machine has no inputs until `deliver_untaken`.
  void start(MachineStart start, std::function<void(Epoch)> on_epoch);
  // A quiet guest has seconds of work uncut, which is safe only if it will run again. So a machine that is
  // ended on purpose cuts a last epoch first. False until that is in the log.
  bool bring_to_rest();
  void drop_run();  // It goes on from its last checkpoint.

  void deliver(GuestInput input);
  void deliver_untaken();
  // In the order of delivery. A later machine on this host gets them again.
  std::deque<GuestInput>& untaken() { return untaken_; }
  const std::deque<GuestInput>& untaken() const { return untaken_; }

  int failures() const { return failures_; }  // Of runners, since the last epoch.
  const std::string& runner_trouble() const { return runner_trouble_; }
  bool cannot_run() const;

  std::optional<Vitals> vitals() const { return run_ ? run_->machine().vitals() : std::nullopt; }
  void note_vitals();
  const Vitals& last_vitals() const { return vitals_; }  // As the present program's runner last said.
  void note_kernel_age();
  void look_at_kernel();  // A guest that is stopped has no runner to say how old its kernel is.
  std::optional<bool> old_kernel() const { return old_kernel_; }
  std::optional<bool> first_kernel() const { return first_kernel_; }

  // While it rests. Each of these two has its memory read if need be, and is false until then.
  bool knows_owing();
  bool knows_clock();
  const std::optional<Owing>& owing() const { return owing_; }
  void note_last_owing(Owing owing) { owing_ = std::move(owing); }
  const GuestClock& clock() const { return clock_.value(); }
  void program_replaced();

 private:
  void on_failure(const Error& error);
  void forget_owing();

  Tenure& tenure_;
  const Devices& devices_;
  std::deque<GuestInput> untaken_;
  int failures_ = 0;
  int failures_in_a_row_ = 0;  // Each soon after the last, whatever ran between them.
  Time failed_at_ = kLongAgo;
  std::string runner_trouble_;
  Time start_after_ = kLongAgo;
  Vitals vitals_;
  std::optional<bool> old_kernel_;  // As a runner last said, or else the images.
  std::optional<bool> first_kernel_;
  std::optional<Owing> owing_;
  std::optional<GuestClock> clock_;
  std::optional<Lifetime> kernel_reading_;
  std::optional<Lifetime> owing_reading_;
  std::optional<Lifetime> clock_reading_;
  std::unique_ptr<Run> run_;
};

}  // namespace keel
