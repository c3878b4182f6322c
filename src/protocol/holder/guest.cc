#include "protocol/holder/guest.h"

#include "protocol/releases/releases.h"

namespace keel {
namespace {

// After this many failures, another host should try. One that is short of memory kills a runner only once
// that has filled its memory again, so a failure is remembered although the next runner works.
constexpr int kRunnerTries = 3;
constexpr Duration kFailureRemembered = 10min;

}  // namespace

bool Guest::may_start() { return tenure_.context.now() >= start_after_ && tenure_.images_ready(); }

MachineStart Guest::describe_start(std::vector<SwapNumbers> outlets, const network::Rules& rules) const {
  std::vector<uint16_t> ports(rules.listen.size());
  std::ranges::transform(rules.listen, ports.begin(), &network::ListenRule::port);
  return {.vm = tenure_.meta().vm,
          .name = tenure_.meta().name,
          .sizes = tenure_.guest_sizes(),
          .outlets = std::move(outlets),
          .clock = clock_in(tenure_.state()),
          .needs_sockets = !rules.empty(),
          .ports = std::move(ports)};
}

void Guest::start(MachineStart start, std::function<void(Epoch)> on_epoch) {
  KEEL_ASSERT_VM(!run_);
  tenure_.activity.machine_started();
  forget_owing();
  clock_.reset();
  clock_reading_.reset();
  start.alive = tenure_.local.grants().guest_alive();
  start.on_epoch = tenure_.bulkhead.guard([this, on_epoch = std::move(on_epoch)](Epoch epoch) {
    run_->note_arrived(epoch);
    runner_trouble_.clear();
    failures_ = 0;
    tenure_.context.runner_failed_at = kLongAgo;
    on_epoch(std::move(epoch));
  });
  start.on_failure = tenure_.bulkhead.guard([this](const Error& error) { on_failure(error); });
  // After a failure, that also brings forward the epoch which shows that all is well.
  start.report_up = tenure_.state().up_after || failures_ > 0;
  run_ = std::make_unique<Run>(tenure_.context.ports.machines, std::move(start), tenure_.leased_time,
                               Secrets(tenure_.state()));
  for (Device* device : devices_) device->guest_started();
}

bool Guest::bring_to_rest() {
  if (run_ && !run_->has_started()) drop_run();  // It has done nothing, and may never answer.
  if (run_) run_->finish();
  return !run_;
}

void Guest::drop_run() {
  if (!run_) return;
  run_.reset();
  for (Device* device : devices_) device->guest_stopped();
}

// The guest resumes from its last checkpoint: here if the images are sound, and otherwise on a backup.
void Guest::on_failure(const Error& error) {
  tenure_.note(EventKind::runner_failed, error.message);
  if (error.code == Errc::corrupt) tenure_.local.mark_damaged(error.message);
  const Time now = tenure_.context.now();
  if (++failures_ > 1) start_after_ = now + timing::kLease / 2;
  if (now - std::exchange(failed_at_, now) > kFailureRemembered) failures_in_a_row_ = 0;
  ++failures_in_a_row_;
  runner_trouble_ = "the runner failed: " + error.message;
  drop_run();
  tenure_.wake();
}

bool Guest::cannot_run() const {
  if (run_ && run_->is_stuck()) return true;
  return failures_in_a_row_ >= kRunnerTries && tenure_.context.now() - failed_at_ <= kFailureRemembered;
}

void Guest::deliver(GuestInput input) {
  untaken_.push_back(std::move(input));
  if (run_) run_->machine().deliver(untaken_.back());
}

void Guest::deliver_untaken() {
  for (const GuestInput& input : untaken_) run_->machine().deliver(input);
}

void Guest::note_vitals() {
  if (const std::optional<Vitals> now = vitals()) {
    vitals_ = *now;
    first_kernel_ = now->owing.first_kernel;
  }
}

void Guest::note_kernel_age() {
  if (const std::optional<Vitals> now = vitals()) old_kernel_ = now->old_kernel;
}

void Guest::look_at_kernel() {
  const DeviceState& state = tenure_.state();
  if (old_kernel_ == true && !first_kernel_ && !state.exit && tenure_.serves_http()) knows_owing();
  if (old_kernel_ || kernel_reading_ || state.exit || state.import.open || !tenure_.replicated() ||
      !tenure_.images_ready())
    return;
  const auto on_read = [this](const Result<bool>& old) {
    if (old && !old_kernel_) old_kernel_ = *old;
  };
  tenure_.context.ports.machines.is_kernel_old(tenure_.meta().vm,
                                               tenure_.guard(kernel_reading_.emplace(), on_read));
}

bool Guest::knows_owing() {
  KEEL_ASSERT_VM(!run_);
  if (owing_ || owing_reading_ || !may_start()) return owing_.has_value();
  const auto on_read = [this](Result<Owing> read) {
    owing_reading_.reset();
    if (!read) return on_failure(read.error());
    first_kernel_ = read->first_kernel;
    owing_ = std::move(*read);
    tenure_.wake();
  };
  tenure_.context.ports.machines.read_owed(tenure_.meta().vm, tenure_.guest_sizes(),
                                           tenure_.guard(owing_reading_.emplace(), on_read));
  return false;
}

void Guest::forget_owing() {
  owing_.reset();
  owing_reading_.reset();
}

bool Guest::knows_clock() {
  if (clock_reading_ || !tenure_.images_ready()) return clock_.has_value();
  const auto on_read = [this](const Result<GuestClock>& read) {
    if (read) {
      clock_ = *read;
      return tenure_.wake();
    }
    clock_reading_.reset();
    if (read.error().code == Errc::corrupt) tenure_.local.mark_damaged(read.error().message);
  };
  tenure_.context.ports.machines.read_clock(tenure_.meta().vm,
                                            tenure_.guard(clock_reading_.emplace(), on_read));
  return clock_.has_value();
}

void Guest::program_replaced() {
  old_kernel_ = first_kernel_ = false;
  forget_owing();
  vitals_ = {};
}

}  // namespace keel
