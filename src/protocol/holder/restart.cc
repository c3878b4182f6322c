// A restart's states and its result, and the phases in which the old program goes on serving.
#include "protocol/holder/restart.h"

#include "protocol/calls/calls.h"
#include "protocol/devices/streams.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/releases/runs.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

using enum RestartPhase;

constexpr size_t kMaxWaiters = 16;

// Gives the changes that erase what no release needs.
Bytes tidy_shelf(Releases& releases) {
  std::string changes;
  std::erase_if(releases.in_use, [&](shelf::Place place) {
    if (releases.needs(place)) return false;
    changes += shelf::erase(place).view();
    return true;
  });
  return Bytes(std::move(changes));
}

}  // namespace

Result<> keeps_old_program(const std::string& why, Errc code) {
  return fail(code, reason::kKeepsOldProgram, "{}{}", kKeepsOldProgram, why);
}

Restart::Restart(const Means& means, RestartRequest request, Release next, std::unique_ptr<Restart> earlier)
    : Restart(means, {.id = request.id,
                      .next = std::move(next),
                      .brings_files = !request.back && request.with.files,
                      .sizes = *request.sizes,
                      .finish_within = request.finish_within,
                      .grace = request.grace,
                      .spares_requests = request.spares_requests,
                      .spares_swaps = request.spares_swaps,
                      .kills = request.kills,
                      .hostnames = std::move(request.hostnames)}) {
  earlier_ = std::move(earlier);
  probes_ = request.probes;
  if (!request.back) with_ = std::move(request.with);
}

Restart::Restart(const Means& means, RestartProgress progress)
    : means_(means),
      progress_(std::move(progress)),
      state_(first_state()),
      since_(now()),
      heard_outlet_(now()) {}

Duration Restart::now() const { return tenure_.leased_time.now(); }
const DeviceState& Restart::devices() const { return tenure_.state(); }
bool Restart::vm_is_stopped() const { return !tenure_.record().goal.run || call_hold::in(devices()); }

network::Rules Restart::next_rules() const {
  const Release& next = progress_.next;
  const std::optional<Release> current = releases_in(devices()).current;
  const bool changes = next.rules && !(current && current->number == next.number);
  return changes ? next.rules->applied_to(tenure_.rules()) : tenure_.rules();
}

bool Restart::pauses_old_program() const {
  const auto* state = std::get_if<Rehearsing>(&state_);
  return state != nullptr && state->pauses_old;
}

bool Restart::has_sent_sigterm() const {
  return phase() == stopping ||
         ((phase() == starting || phase() == reverting) && tenure_.debts.had_sigterm());
}

void Restart::add_waiter(Callback<> done) {
  if (waiters_.size() == kMaxWaiters) {  // Whoever made the oldest try has given it up.
    waiters_.front()(fail(Errc::unknown, "later tries of this restart are waiting for it"));
    waiters_.erase(waiters_.begin());
  }
  waiters_.push_back(std::move(done));
}

void Restart::take_program(RestartRequest repeat) {
  if (!with_ && !repeat.back && repeat.with.program == progress_.next.program &&
      repeat.sizes->of_guest() == progress_.sizes.of_guest() &&
      repeat.with.files.has_value() == progress_.brings_files)
    with_ = std::move(repeat.with);
}

void Restart::advance() {
  for (size_t stepped = std::variant_npos; std::exchange(stepped, state_.index()) != state_.index();)
    std::visit([this](auto& state) { step(state); }, state_);
}

void Restart::suspend(const Error& why) {
  if (is_over()) return;
  if (phase() < finishing) return give_up(tl::unexpected(why));
  if (std::holds_alternative<TryingToEnd>(state_)) guest_.drop_run();
  become(first_state());
  // Callers follow a VM that moves.
  if (devices().halted.empty()) return;
  for (const Callback<>& done : std::exchange(waiters_, {})) done(tl::unexpected(why));
}

Restart::State Restart::first_state() const {
  switch (phase()) {
    case rehearsing:
      return Rehearsing{};
    case storing:
      return Storing{};
    case finishing:
      return Answering{now()};
    case stopping:
      return Stopping{};
    case staging:
      return Staging{};
    case starting:
      return Starting{};
    case failed:
      return Failed{};
    case reverting:
      return Reverting{};
  }
  return Over{};
}

// The state that was passed to the present `step` is gone after this.
void Restart::become(State state) {
  state_ = std::move(state);
  work_ = {};
  life_.renew();
}

void Restart::enter(RestartPhase phase, Bytes changes) {
  KEEL_ASSERT_VM(phase > progress_.phase);
  if (earlier_ && !replace_earlier()) return;
  progress_.phase = phase;
  since_ = heard_outlet_ = now();
  wait_ = Wait::nothing;
  become(first_state());
  if (phase == stopping && !devices().exit) note_sigterm(verdict_);
  if (phase >= finishing) record_progress();
  if (tenure_.journal.changed()) output_.cut(std::move(changes));
}

// The earlier one has begun to end the old program, so it gives way only to one that will get as far.
bool Restart::replace_earlier() {
  if (const Result<> allowed = check_outlets(); !allowed) {
    settle(allowed);
    return false;
  }
  const std::unique_ptr<Restart> earlier = std::move(earlier_);
  const bool sent_term = earlier->has_sent_sigterm();
  if (sent_term) progress_.stops_for = earlier->progress_.stops_for.value_or(earlier->id());
  if (earlier->phase() == reverting) {
    earlier->settle(keeps_old_program(earlier->progress_.failure));
  } else {
    const bool has_failed = sent_term || earlier->wait() == Wait::program;
    earlier->settle(has_failed ? fail(Errc::conflict, "a later restart took its place") : Result<>());
  }
  return true;
}

void Restart::record_progress() {
  Journal& journal = tenure_.journal;
  if (!has_releases(devices())) journal.record(as_event(releases_in(devices())));
  if (has_many_outlets(progress_.next.program.environment)) journal.record(device::ManyOutlets{});
  journal.record(as_event(std::optional(progress_)));
}

// `done` gets no error that another replica could mend.
void Restart::load(const Release& release, ImageSizes sizes, Callback<Bytes> done) {
  // A guest that is running never lets the images catch up, but its release was on the shelf long before it.
  if (work_.asked || (guest_.runs() ? !tenure_.local.whole() : !tenure_.images_ready())) return;
  work_.asked = true;
  tenure_.context.ports.machines.load_again(
      tenure_.meta().vm, sizes, release.program, release.executable,
      tenure_.guard(life_, [this, done = std::move(done)](const Result<Bytes>& image) {
        work_.asked = false;
        if (!image && image.error().code == Errc::corrupt) {
          tenure_.local.mark_damaged(image.error().message);
        } else {
          done(image);
        }
        tenure_.wake();
      }));
}

void Restart::step(Rehearsing& state) {
  if (const Result<> allowed = refuse_undeclared(); !allowed) return settle(allowed, false);
  const Release& next = progress_.next;
  if (!with_) {
    return load(next, progress_.sizes, [this, &next](const Result<Bytes>& image) {
      if (!image) return refuse({Errc::conflict, image.error().message});
      // A release that was started with no rehearsal may have left a disk on which none can pass.
      const bool rehearses = releases_in(devices()).current.value_or(next).up_after != Duration{};
      with_ = {next.program, *image, rehearses ? next.up_after : Duration{}, next.start_within};
      if (probes_) with_->up_after = kDefaultUpAfter;  // Only 0 matters to a service.
      // So that even without a rehearsal of the program, the guest's data is compared before anything ends.
      if (next.program.has_root()) with_->files = {*image, progress_.sizes.memory_pages};
    });
  }
  if (probes_ && http_guest::port_in(next.program.environment) == 0)
    return give_up(fail(Errc::conflict, "only a service can be probed"));
  // A rehearsal reaches no peer, so a request that needs one would fail there.
  if (probes_ && !next_rules().connect.empty())
    return give_up(fail(Errc::conflict, "a VM with --connect cannot be probed"));
  // It will not run. Its work may be gone, so a rehearsal could fail.
  if (stays_ended(devices(), next)) with_->up_after = {};
  if (with_->up_after == Duration{} && !with_->files) return enter(storing);
  if (work_.trial) {
    const auto verdict = work_.trial->advance(now(), tenure_.group.lease_deadline(), {});
    if (!verdict) return;
    if (probes_) return give_up(*verdict);
    if (*verdict) return enter(storing);
    if (!work_.trial->lost_its_disk() || state.pauses_old) return refuse(verdict->error());
    become(Rehearsing{.pauses_old = true});
  }
  if ((pauses_old_program() && guest_.runs()) || std::exchange(work_.asked, true)) return;
  output_.snapshot_disk(tenure_.guard(life_, [this](const Result<std::shared_ptr<const DiskSnapshot>>& disk) {
    if (!disk) {
      refuse(disk.error());
      return tenure_.wake();
    }
    // After the disk, so that no time which is noted there lies ahead.
    tenure_.context.ports.machines.read_clock(
        tenure_.meta().vm, tenure_.guard(life_, [this, disk = *disk](const Result<GuestClock>& clock) {
          clock ? begin_rehearsal(disk, *clock) : refuse(clock.error());
          tenure_.wake();
        }));
  }));
}

void Restart::begin_rehearsal(std::shared_ptr<const DiskSnapshot> disk, GuestClock clock) {
  const Environment& environment = progress_.next.program.environment;
  MachineStart start = guest_.describe_start(means_.streams.numbers(outlets_in(environment)), next_rules());
  start.sizes = progress_.sizes;
  start.disk = std::move(disk);
  if (clock.wall_ns != 0) start.clock = clock;
  work_.trial = std::make_unique<ProgramTrial>(tenure_.context, std::move(start), *with_,
                                               Secrets(devices(), environment), tenure_.on_wake);
  if (probes_) work_.trial->probe();
  if (const network::Rules rules = next_rules(); !rules.connect.empty())
    work_.trial->let_dial(rules.guest_address());
}

// One part at a time, so that the old program's own checkpoints never wait behind much.
void Restart::step(Storing& state) {
  Release& next = progress_.next;
  const Bytes& file = with_->executable;
  if (file.empty()) return await_turn();
  if (!next.executable) {
    Releases all = releases_in(devices());
    for (const auto& release : {all.current, all.previous}) {
      if (!release || !release->executable || release->program.sha256 != next.program.sha256) continue;
      next.executable = release->executable;
      return await_turn();
    }
    Bytes erased = tidy_shelf(all);
    shelf::Place place{.bytes = static_cast<uint32_t>(file.size())};
    while (std::ranges::count(all.in_use, place.slot, &shelf::Place::slot) > 0) ++place.slot;
    KEEL_ASSERT_VM(place.valid());
    next.executable = all.in_use.emplace_back(place);
    tenure_.journal.record(as_event(all));
    output_.cut(std::move(erased));
  }
  if (state.pages >= next.executable->pages()) return await_turn();
  const Room room = output_.room();
  if (tenure_.group.committed() < state.last || room.bytes <= 0) return;
  const auto pages = static_cast<uint32_t>(std::clamp(room.epoch_bytes, 256 * KiB, 1 * MiB) / kPageSize);
  output_.cut(shelf::write(*next.executable, file.view(), state.pages, pages));
  state.pages += pages;
  state.last = tenure_.group.log().last().number;
}

// For a restart that has not touched the old program. Only the new one's own failure is final.
void Restart::refuse(const Error& error) {
  if (error.code == Errc::corrupt) tenure_.local.mark_damaged(error.message);
  if (probes_) return give_up(tl::unexpected(error));
  tenure_.note(EventKind::restart_failed, first_sentence(error.message));
  settle(keeps_old_program(error.message, error.code), error.code == Errc::conflict);
}

// Unless the result is final, a repeat begins the restart again.
void Restart::settle(const Result<>& result, bool final) {
  Journal& journal = tenure_.journal;
  if (final) journal.record(device::Restarted{id(), result ? "" : result.error().message});
  // A release that has been dropped may have had secrets.
  if (phase() >= staging) journal.forget_history();
  Bytes erased;
  if (phase() >= finishing) {
    Releases all = releases_in(devices());
    erased = tidy_shelf(all);
    journal.record(as_event(all));
    journal.record(as_event(std::optional<RestartProgress>()));
    runs::forget_unnamed(journal, all);
  }
  if (journal.changed()) output_.cut(std::move(erased));
  become(Over{});
  answer_waiters(result);
}

void Restart::answer_waiters(const Result<>& result) {
  for (Callback<>& done : std::exchange(waiters_, {}))
    output_.after_commit([done = std::move(done), result] { done(result); });
}

// For one that has recorded nothing.
void Restart::give_up(const Result<>& result) {
  become(Over{});
  for (const Callback<>& done : std::exchange(waiters_, {})) done(result);
}

}  // namespace keel
