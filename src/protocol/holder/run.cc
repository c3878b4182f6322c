#include "protocol/holder/run.h"

#include "protocol/holder/program_trial.h"

namespace keel {
namespace {

// After this long without a start, another host should try. That leaves time within a failover's 3 s.
constexpr Duration kRunnerStart = 1200ms;

}  // namespace

Run::Run(Machines& machines, MachineStart start, const LeasedClock& clock, Secrets secrets)
    : clock_(clock), secrets_(std::move(secrets)), launched_at_(clock.now()) {
  start.on_started = [this] { started_ = clock_.now(); };
  machine_ = machines.start(std::move(start));
}

bool Run::is_stuck() const {
  return started_ ? machine_->read_wait() > kLongestRead : clock_.now() - launched_at_ > kRunnerStart;
}

bool Run::has_worked_for(Duration time) const {
  return started_ && has_run_for(*machine_, time, clock_.now() - *started_, own_time_at_files_);
}

void Run::lease_until(Time deadline) {
  if (std::exchange(lease_, deadline) != deadline) machine_->lease_until(deadline);
}

Pace Run::pace_within(const Room& room, CheckpointNumber applied) {
  while (!unapplied_epochs_.empty() && unapplied_epochs_.front() <= applied) unapplied_epochs_.pop_front();
  return {.epochs = epochs_ + room.epochs,
          .bytes = epoch_bytes_ + std::max<int64_t>(room.bytes, 0),
          .epoch_bytes = room.epoch_bytes,
          .applied = epochs_ - unapplied_epochs_.size(),
          .output_epochs = epochs_ + room.output_epochs,
          .output_bytes = epoch_bytes_ + std::max<int64_t>(room.output_bytes, 0)};
}

void Run::set_pace(const Pace& pace) {
  if (std::exchange(pace_, pace) != pace) machine_->pace(pace);
}

void Run::note_arrived(const Epoch& epoch) {
  for (const GuestReply& reply : epoch.replies) reply_bytes_ += reply.body.size();
}

// A program's time counts from when it has its files.
void Run::note_files_switched() {
  if (!started_ || clock_.now() - launched_at_ >= kFilesPatience) return;
  started_ = clock_.now();
  own_time_at_files_ = machine_->own_time().value_or(Duration{});
}

void Run::note_cut(CheckpointNumber number, size_t bytes) {
  ++epochs_;
  epoch_bytes_ += bytes;
  unapplied_epochs_.push_back(number);
}

void Run::finish() {
  if (!std::exchange(is_finishing_, true)) machine_->finish();
}

}  // namespace keel
