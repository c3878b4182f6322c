#include "sim/world/fake_machine.h"

#include "base/lifetime.h"
#include "protocol/network/batch.h"
#include "sim/world/fake_disk.h"

#include "sim/world/fake_receiver.h"

namespace keel::sim {

class FakeMachines::Runner final : public Machine {
 public:
  Runner(FakeMachines& host, MachineStart start)
      : host_(host),
        sim_(host.sim_),
        start_(std::move(start)),
        audit_(host.audit_.vm(start_.vm)),
        guest_(sim_, host.audit_, host.habits_, start_.vm, start_.sizes, start_.outlets),
        run_{.host = host.process_.host(), .on_trial = start_.trial.has_value()} {
    if (start_.disk) run_.rehearses = start_.disk->as_of;
    host_.runners_.push_back(this);
    audit_.guest_created(run_);
    if (host_.broken) {
      host_.broken == Broken::hangs ? stop() : die({Errc::io, "the runner cannot start"});
    } else {
      host_.process_.post(0ns, lifetime_.guard(start_.on_started));
    }
  }

  ~Runner() override {
    audit_.guest_destroyed(run_);
    std::erase(host_.runners_, this);
  }

  void deliver(const GuestInput& input) override {
    const bool pretends = start_.disk && is_service();
    if (const auto* outcome = std::get_if<Outcome>(&input); outcome != nullptr && !pretends) {
      const auto [outlet, number] = SwapId::unpack(outcome->number);
      host_.banks_.at(index_of_outlet(start_.outlets.at(outlet).outlet))
          .check_outcome(start_.vm, {number, outcome->swapped, outcome->found});
    }
    inputs_.push_back(input);
    wake();
  }

  void deliver_packets(const Bytes& batch) override {
    for (std::string_view rest = batch.view(); const auto record = network::take_record(rest);)
      packets_.emplace_back(*record);
    wake();
  }

  void lease_until(Time deadline) override {
    if (run_.finished) return;
    if (deadline < deadline_) return sim_.fail("{} shortens its guest's lease", run_.host);
    if (resumed() && !leased()) ++sim_.counters[Sight::guest_outran_lease];
    deadline_ = deadline;
    run_.may_run_until = host_.process_.when(deadline);
    audit_.guest_leased(run_);
    if (!resumed() && leased() && !start_.disk) resume();
    // A rehearsal reads its disk late, so that the old program has had time to change it.
    if (start_.disk && !std::exchange(resuming_, true)) {
      sim_.after(sim_.random.spread(100us, 100ms), lifetime_.guard([this] {
        if (!run_.finished) resume();
        wake();
      }));
    }
    if (has_work() || guest_.has_run()) wake();
  }

  void pace(const Pace& pace) override {
    if (pace.applied != pace_.applied) audit_.guest_paced(run_, pace.applied);
    pace_ = pace;
    if (has_work() || guest_.has_run()) wake();
  }

  void finish() override {
    if (run_.finished) return;
    if (sim_.random.chance(0.5)) take_inputs();
    cut(true);
  }

  std::optional<Vitals> vitals() const override {
    return is_service() && resumed() ? std::optional(Vitals{.free_bytes = 1 * GiB}) : std::nullopt;
  }

  void die(Error error) {
    if (run_.finished) return;
    stop();
    tell([failed = start_.on_failure, error = std::move(error)] { failed(error); });
  }

 private:
  bool is_service() const {
    return start_.name == host_.habits_.service_vm || start_.name.starts_with(kRing);
  }
  bool resumed() const { return run_.resumed_from.number > 0; }
  bool leased() const { return sim_.now() < run_.may_run_until; }
  bool may_cut() const {
    return (run_.epochs.size() < pace_.epochs && bytes_cut_ < pace_.bytes) ||
           (guest_.has_output() && run_.epochs.size() < pace_.output_epochs &&
            bytes_cut_ < pace_.output_bytes);
  }
  bool may_run() const {
    return resumed() && leased() && !guest_.exited() && reply_bytes_ <= pace_.reply_bytes &&
           (!guest_.has_run() ||
            guest_.dirty_bytes() < pace_.epoch_bytes * (inputs_.empty() ? 1 : Pace::kOverdraft));
  }

  bool has_work() {
    return !inputs_.empty() || !packets_.empty() || start_.report_up ||
           (resumed() && (start_.terminate || guest_.in_prelude() || guest_.stopping()));
  }

  void stop() {
    run_.finished = true;
    run_.may_run_until = {};
  }

  void resume() {
    std::string_view program = start_.trial ? start_.trial->view() : "";
    while (const auto patch = take_patch(program))
      guest_.load(Space::memory, patch->header.page, {sound_page(*patch)->data(), kPageSize});
    for (const Space space : {Space::memory, Space::disk}) {
      if (space == Space::memory && start_.trial) continue;
      const auto loaded =
          read_image(host_.store_, start_.vm, space,
                     [&](uint32_t page, std::string_view bytes) { guest_.load(space, page, bytes); });
      if (loaded) continue;
      ++sim_.counters[Sight::guest_met_corrupt_page];
      return die(loaded.error());
    }
    if (start_.disk && !restore_snapshot()) return die({Errc::io, "the snapshot has lapsed"});
    audit_.guest_resumed(run_, guest_.digest(Space::memory), guest_.digest(Space::disk), start_.outlets);
    stir();
  }

  bool restore_snapshot() {
    for (const uint32_t block : start_.disk->saved_blocks()) {
      std::array<char, kPageSize> content{};
      start_.disk->restore(block, content.data());
      guest_.load(Space::disk, block, {content.data(), kPageSize});
    }
    return !start_.disk->lapsed();
  }

  void stir() {
    const Habits& habits = host_.habits_;
    if (run_.finished || habits.stirs_every == 0ns || habits.quiet_vm == start_.name) return;
    if (may_run() && root_laid_ && !start_.terminate && !guest_.stopping() &&
        (!start_.trial || start_.disk)) {
      guest_.scribble(sim_.random.between(1, habits.pages));
      if (sim_.random.chance(habits.swaps)) guest_.swap_unasked();
      wake();
    }
    sim_.after(sim_.random.between(0ns, 2 * habits.stirs_every), lifetime_.guard([this] { stir(); }));
  }

  void wake() {
    if (std::exchange(waking_, true)) return;
    sim_.after(sim_.random.spread(20us, 2ms), lifetime_.guard([this] { step(); }));
  }

  // It may be stopped with inputs still waiting.
  void take_inputs() {
    if (may_run() && !std::exchange(root_laid_, true)) return guest_.lay_root();
    if (start_.trial && !start_.disk) return;  // Staging goes no further.
    if (may_run() && std::exchange(start_.terminate, std::nullopt)) guest_.terminate();
    if (may_run() && guest_.stopping()) return guest_.step_stop();
    if (may_run() && guest_.in_prelude()) return guest_.step_prelude(start_.trial.has_value());
    if (may_run() && std::exchange(start_.report_up, false)) guest_.say_up();
    for (; !packets_.empty() && may_run(); packets_.pop_front()) guest_.take_packet(packets_.front());
    while (!inputs_.empty() && may_run()) {
      guest_.take(inputs_.front());
      inputs_.pop_front();
      if (sim_.random.chance(0.3)) break;
    }
  }

  void step() {
    waking_ = false;
    if (run_.finished) return;
    take_inputs();
    if (guest_.has_run() && !may_cut()) {
      ++sim_.counters[Sight::guest_held_by_pace];
    } else if (guest_.has_run() && (guest_.has_output() || !may_run() || sim_.random.chance(0.3))) {
      cut(guest_.exited());
    }
    if ((guest_.has_run() && may_cut()) || (has_work() && may_run())) wake();
  }

  void cut(bool last) {
    auto [id, epoch] = guest_.cut();
    epoch.last = last;
    run_.epochs.push_back(id);
    bytes_cut_ += epoch.changes.size();
    for (const GuestReply& reply : epoch.replies) reply_bytes_ += reply.body.size();
    sim_.trace("{} guest {} cuts epoch {}: took {}, {} swaps, {} replies{}", run_.host, start_.name, id,
               epoch.inputs_taken, epoch.swaps.size(), epoch.replies.size(), last ? ", last" : "");
    if (last) stop();
    tell([on_epoch = start_.on_epoch, epoch = std::move(epoch)]() mutable { on_epoch(std::move(epoch)); });
  }

  // In order, as through a pipe.
  void tell(Action news) {
    told_at_ = std::max(told_at_, sim_.now() + sim_.random.spread(10us, 1ms));
    host_.process_.post(told_at_ - sim_.now(), lifetime_.guard(std::move(news)));
  }

  FakeMachines& host_;
  Simulation& sim_;
  MachineStart start_;
  VmAudit& audit_;
  Guest guest_;
  GuestRun run_;
  std::deque<GuestInput> inputs_;
  std::deque<std::string> packets_;
  Time deadline_ = Time::min();
  Pace pace_;
  uint64_t bytes_cut_ = 0;
  uint64_t reply_bytes_ = 0;
  Duration told_at_{};
  bool waking_ = false;
  bool resuming_ = false;
  bool root_laid_ = !start_.trial;
  Lifetime lifetime_;
};

std::unique_ptr<Machine> FakeMachines::start(MachineStart start) {
  std::erase_if(start.outlets,
                [](const SwapNumbers& each) { return index_of_outlet(each.outlet) == kOutlets.size(); });
  return std::make_unique<Runner>(*this, std::move(start));
}

void FakeMachines::load_again(VmId vm, ImageSizes sizes, const Program& program,
                              std::optional<shelf::Place> executable, Callback<Bytes> done) {
  std::optional<Prelude> prelude = Prelude{};
  Result<> read;
  if (executable) {
    std::string file(executable->pages() * kPageSize, '\0');
    read = read_image(store_, vm, Space::state, [&](uint32_t page, std::string_view bytes) {
      if (const uint32_t within = page - executable->first_page(); within < executable->pages())
        file.replace(within * kPageSize, kPageSize, bytes);
    });
    prelude = prelude_in(std::string_view(file).substr(0, executable->bytes), program);
    if (read && !prelude)
      return sim_.fail("the shelf does not have the executable of program {}", program.name);
  }
  const Result<Bytes> image = read.map([&] { return load_program(sim_, audit_, sizes, *prelude).image; });
  process_.post(sim_.random.spread(100us, 200ms), [image, done = std::move(done)] { done(image); });
}

// A simulated guest has no clock.
void FakeMachines::read_clock(VmId /*vm*/, Callback<GuestClock> done) {
  process_.post(100us, [done = std::move(done)] { done(GuestClock{}); });
}

bool FakeMachines::kill_one() {
  if (runners_.empty()) return false;
  sim_.random.pick(runners_)->die({Errc::io, "the runner was killed"});
  return true;
}

}  // namespace keel::sim
