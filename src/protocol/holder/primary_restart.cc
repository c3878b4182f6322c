// A restart is a stop and a start, in the phases of devices/releases.h. Each function here drives one phase,
// and may be called again at any time.
//
// Invariants:
// - Before `stopping`, the old program has noticed nothing. After it, its memory is never resumed.
// - All that the old program does until it ends is committed, its last epoch too, so no step can lose a
// confirmed write.
// - A phase is committed together with what it changes, so a later holder goes on from it.
// - The result is committed too, so a repeat gets it from any later holder.
#include "base/growth.h"
#include "protocol/devices/absent_caller.h"
#include "protocol/devices/guest_sizes.h"
#include "protocol/holder/primary.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/restart_policy.h"
#include "protocol/program/secrets.h"

namespace keel {
namespace {

using enum RestartPhase;

constexpr size_t kMaxWaiters = 16;
// How long a later holder waits for the caller to bring the new files again. Its host repeats within a
// second.
constexpr Duration kAwaitRepeat = 3s;
// An outlet that answers sooner does not prolong a grace.
constexpr Duration kSilentOutlet = 500ms;
// For a service to note the outcomes that it has been given. The shorter will do once it sleeps: a runtime
// may nap with work in hand.
constexpr Duration kTimeToNote = 5s;
constexpr Duration kLeastTimeToNote = 100ms;
// As long as a kernel awaits a first retry.
constexpr Duration kTimeToRetry = 4s;
// Most programs end this soon after SIGTERM, and so have no swap on its way as they do.
constexpr Duration kTimeToDie = 500ms;

// Below level 5, the exchange of two releases' files has to fit in one checkpoint.
constexpr size_t kLargestSwitch = 64 * MiB;

Result<> result_of(const device::Restarted& restarted) {
  if (restarted.failure.empty()) return {};
  return fail(Errc::conflict, "{}", restarted.failure);
}

Result<> keeps_old_program(const std::string& why) {
  return fail(Errc::conflict, "{}{}", kKeepsOldProgram, why);
}

// With a root, the environment names the files. The hash is only that of an archive, if one came.
bool is_same_release(Program old, const Program& next) {
  if (next.has_root()) old.sha256 = next.sha256;
  return old == next;
}

bool is_finished_job(const Release& release, const std::optional<GuestExit>& exit) {
  return exit == GuestExit{} && http_guest::port_in(release.program.environment) == 0;
}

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

// A VM that has releases shows that the level has risen, even if this host has yet to hear of it.
bool Primary::keeps_releases() const {
  return context_.level() >= kLevelOfReleases || has_releases(journal_.state());
}

void Primary::restart(RestartRequest request, Callback<> done) {
  const DeviceState& state = journal_.state();
  // One whose program has begun can have a record before it has ended.
  const bool under_way = restart_ && restart_->id == request.id && state.halted.empty();
  if (const auto past = std::ranges::find(state.restarts, request.id, &device::Restarted::id);
      past != state.restarts.end() && !under_way) {
    return after_commit([done = std::move(done), result = result_of(*past)] { done(result); });
  }
  if (!state.halted.empty() || state.import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  request.sizes = request.sizes.value_or(guest_sizes());
  request.once =
      request.once && restart_policy::of(request.with.program.environment) != restart_policy::kAlways;
  request.with.start_within = std::max(request.with.start_within, request.with.up_after);
  if (restart_ && restart_->id == request.id) {
    if (restart_->waiters.size() == kMaxWaiters) {  // Whoever made the oldest try has given it up.
      restart_->waiters.front()(fail(Errc::unknown, "later tries of this restart are waiting for it"));
      restart_->waiters.erase(restart_->waiters.begin());
    }
    if (!restart_->with && !request.back && request.with.program == restart_->next.program &&
        *request.sizes == restart_->sizes && request.with.files.has_value() == restart_->brings_files)
      restart_->with = std::move(request.with);
    restart_->waiters.push_back(std::move(done));
    return wake();
  }
  if (restart_ && (request.probes || (!restart_->awaits_start && !restart_->awaits_outlet)))
    return done(fail(Errc::conflict, "{}", kAlreadyRestarting));
  if (!holds(local_.meta().sizes, *request.sizes))
    return done(fail(Errc::unavailable, "the VM is still growing"));
  if (!replicated()) return done(fail(Errc::unavailable, "the VM is still making its three replicas"));
  if (const auto current = releases().current;
      !request.probes && keeps_releases() && current && request.back == current->number &&
      (!state.exit || is_finished_job(*current, state.exit)) && (!restart_ || in_phase(starting))) {
    journal_.record(device::Restarted{request.id});  // Or a repeat would undo a later release.
    return commit_change({}, std::move(done));
  }
  Result<Release> next = choose_release(request);
  if (!next) return done(pass_on(next));
  if (next->finished) request.with.up_after = {};  // Its work may be gone, so a rehearsal could fail.

  std::unique_ptr<Restart> earlier = std::exchange(restart_, std::make_unique<Restart>());
  static_cast<RestartProgress&>(*restart_) = {.id = request.id,
                                              .next = std::move(*next),
                                              .brings_files = !request.back && request.with.files,
                                              .sizes = *request.sizes,
                                              .finish_within = request.finish_within,
                                              .grace = request.grace,
                                              .spares_requests = request.spares_requests,
                                              .spares_swaps = request.spares_swaps};
  restart_->once = request.once;
  restart_->probes = request.probes;
  restart_->earlier = std::move(earlier);
  if (!request.back) restart_->with = std::move(request.with);
  restart_->waiters.push_back(std::move(done));
  wake();
}

Result<Release> Primary::choose_release(const RestartRequest& request) const {
  const Releases all = releases();
  if (request.back) {
    if (!keeps_releases())
      return fail(Errc::conflict, "VMs keep their releases only after `keel host raise-level`");
    if (const Release* found = all.find(*request.back)) return *found;
    return fail(Errc::conflict, "the VM does not keep release {}", *request.back);
  }
  const NewProgram& with = request.with;
  const std::optional<Program>& old = program();
  if (!valid_changes(with.image.view(), *request.sizes, Author::guest) ||
      with.executable.size() > limits::kProgram)
    return fail(Errc::invalid, "the program does not fit the VM");
  if (request.keeps_arguments && old && old->arguments != with.program.arguments)
    return fail(Errc::unavailable, "another restart has just changed the VM's arguments");
  if (old && old->environment != request.old_environment)
    return fail(Errc::unavailable, "another restart has just changed the VM's environment");
  const bool same = all.current && is_same_release(all.current->program, with.program);
  const bool finished =
      same ? is_finished_job(*all.current, journal_.state().exit)
           : all.previous && all.previous->withdrawn && request.same_as == all.previous->number;
  return Release{.number = same ? all.current->number : all.last_number + 1,
                 .program = with.program,
                 .up_after = with.up_after,
                 .start_within = with.start_within,
                 .knows_root = with.files || (all.current && all.current->knows_root),
                 .finished = request.once && finished,
                 .in_doubt = finished && (same ? all.current : all.previous)->in_doubt};
}

void Primary::resume_restart() {
  std::optional<RestartProgress> progress = restart_in(journal_.state());
  const std::optional<InterimProgress> interim = interim_restart_in(journal_.state());
  if (interim) journal_.record(as_event(std::optional<InterimProgress>()));
  if (interim && !progress && interim->vm == local_.meta().vm &&
      interim->generation == group_.log().last().generation)
    progress = interim->restart;
  if (!progress) return;
  // Only a damaged import can claim these.
  const bool between_programs = progress->phase == staging || progress->phase == failed;
  if (!holds(local_.meta().sizes, progress->sizes) || (between_programs && !journal_.state().exit)) return;
  restart_ = std::make_unique<Restart>();
  static_cast<RestartProgress&>(*restart_) = std::move(*progress);
  restart_->since = restart_->heard_outlet = leased_;
  if (interim) record_progress();
}

void Primary::record_progress() {
  if (restart_->phase >= finishing && keeps_releases()) {
    if (!has_releases(journal_.state())) journal_.record(as_event(releases()));
    journal_.record(as_event(std::optional<RestartProgress>(*restart_)));
  } else if (restart_->phase >= stopping) {
    journal_.record(as_event(InterimProgress{local_.meta().vm, generation(), *restart_}));
  }
}

void Primary::drive_restart(bool handing_over) {
  if (const bool halted = !journal_.state().halted.empty(); halted || handing_over) {
    const auto why = halted ? fail(Errc::conflict, "{}", why_closed())
                            : fail(Errc::unavailable, "the VM is moving to another host");
    if (restart_->phase < finishing) end_restart(why);
    if (!restart_) return;
    // It goes on from its phase if the VM runs again. Callers follow a VM that moves.
    restart_->drop_work();
    for (const Callback<>& done : halted ? std::exchange(restart_->waiters, {}) : std::vector<Callback<>>())
      done(why);
    return;
  }
  if (!replicated()) return;
  for (std::optional<RestartPhase> driven;
       restart_ && std::exchange(driven, restart_->phase) != restart_->phase;) {
    constexpr std::array kSteps{&Primary::rehearse,
                                &Primary::store_executable,
                                &Primary::finish_requests,
                                &Primary::stop_old_program,
                                &Primary::stage,
                                &Primary::await_new_program,
                                &Primary::load_old_release,
                                &Primary::await_old_release};
    (this->*kSteps.at(static_cast<size_t>(restart_->phase)))();
  }
}

void Primary::enter(RestartPhase phase, Bytes changes) {
  KEEL_ASSERT(phase > restart_->phase);
  if (restart_->earlier && !replace_earlier_restart()) return;
  restart_->phase = phase;
  restart_->since = restart_->heard_outlet = leased_;
  restart_->holds_swaps_since.reset();
  restart_->pauses_old = false;
  restart_->drop_work();
  record_progress();
  if (journal_.changed()) cut(std::move(changes));
}

// The earlier one has begun to end the old program, so it gives way only to one that will get as far.
bool Primary::replace_earlier_restart() {
  if (const Result<> allowed = may_stop_program(); !allowed) {
    settle_restart(allowed, allowed.error().code == Errc::conflict);
    return false;
  }
  std::unique_ptr<Restart> later = std::move(restart_);
  restart_ = std::move(later->earlier);
  const bool stopping_old = in_phase(stopping);
  if (stopping_old) later->stops_for = restart_->stops_for.value_or(restart_->id);
  settle_restart(stopping_old ? fail(Errc::conflict, "a later restart took its place") : Result<>());
  restart_ = std::move(later);
  return true;
}

// `done` gets no error that another replica could mend.
void Primary::load(const Release& release, ImageSizes sizes, Callback<Bytes> done) {
  // A guest that is running never lets the images catch up, but its release was on the shelf long before it.
  if (restart_->asked || (machine_ ? !local_.whole() : !images_ready())) return;
  restart_->asked = true;
  context_.ports.machines.load_again(
      local_.meta().vm, sizes, release.program, release.executable,
      restart_->life.guard([this, done = std::move(done)](const Result<Bytes>& image) {
        restart_->asked = false;
        if (!image && image.error().code == Errc::corrupt) {
          local_.mark_damaged(image.error().message);
        } else {
          done(image);
        }
        wake();
      }));
}

void Primary::rehearse() {
  const Release& next = restart_->next;
  if (!restart_->with) {
    return load(next, restart_->sizes, [this, &next](const Result<Bytes>& image) {
      if (!image) return refuse_restart({Errc::conflict, image.error().message});
      // A release that was started with no rehearsal may have left a disk on which none can pass.
      const bool rehearses = !next.finished && releases().current.value_or(next).up_after != Duration{};
      restart_->with = {next.program, *image, rehearses ? next.up_after : Duration{}, next.start_within};
      if (restart_->probes) restart_->with->up_after = kDefaultUpAfter;  // Only 0 matters to a service.
    });
  }
  if (restart_->probes && http_guest::port_in(next.program.environment) == 0)
    return end_restart(fail(Errc::conflict, "only a service can be probed"));
  if (restart_->with->up_after == Duration{} && !restart_->brings_files) return enter(storing);
  if (restart_->trial) {
    const auto verdict = restart_->trial->advance(leased_, group_.lease_deadline(), {});
    if (!verdict) return;
    if (restart_->probes) return end_restart(*verdict);
    if (*verdict) return enter(storing);
    if (!restart_->trial->lost_its_disk() || std::exchange(restart_->pauses_old, true))
      return refuse_restart(verdict->error());
    restart_->drop_work();
  }
  if ((restart_->pauses_old && machine_) || std::exchange(restart_->asked, true)) return;
  snapshot_disk(restart_->life.guard([this](const Result<std::shared_ptr<const DiskSnapshot>>& disk) {
    if (!disk) {
      refuse_restart(disk.error());
      return wake();
    }
    // After the disk, so that no time which is noted there lies ahead.
    context_.ports.machines.read_clock(
        local_.meta().vm, restart_->life.guard([this, disk = *disk](const Result<GuestClock>& clock) {
          clock ? begin_rehearsal(disk, *clock) : refuse_restart(clock.error());
          wake();
        }));
  }));
}

void Primary::begin_rehearsal(std::shared_ptr<const DiskSnapshot> disk, GuestClock clock) {
  const Environment& environment = restart_->next.program.environment;
  MachineStart start = machine_start(outlets_in(environment));
  start.sizes = restart_->sizes;
  start.disk = std::move(disk);
  if (clock.wall_ns != 0) start.clock = clock;
  restart_->trial =
      std::make_unique<ProgramTrial>(context_, std::move(start), *restart_->with,
                                     Secrets(journal_.state(), environment), [this] { wake(); });
  if (restart_->probes) restart_->trial->probe();
}

// One part at a time, so that the old program's own checkpoints never wait behind much.
void Primary::store_executable() {
  Restart& restart = *restart_;
  Release& next = restart.next;
  const Bytes& file = restart.with->executable;
  if (file.empty() || !keeps_releases()) return enter(finishing);
  if (!next.executable) {
    Releases all = releases();
    for (const auto& release : {all.current, all.previous}) {
      if (!release || !release->executable || release->program.sha256 != next.program.sha256) continue;
      next.executable = release->executable;
      return enter(finishing);
    }
    Bytes erased = tidy_shelf(all);
    shelf::Place place{.bytes = static_cast<uint32_t>(file.size())};
    while (std::ranges::count(all.in_use, place.slot, &shelf::Place::slot) > 0) ++place.slot;
    KEEL_ASSERT(place.valid());
    next.executable = all.in_use.emplace_back(place);
    journal_.record(as_event(all));
    cut(std::move(erased));
  }
  if (restart.pages_stored >= next.executable->pages()) return enter(finishing);
  const Room room = pacer_.room();
  if (group_.committed() < restart.last_stored || room.bytes <= 0) return;
  const auto pages = static_cast<uint32_t>(std::clamp(room.epoch_bytes, 256 * KiB, 1 * MiB) / kPageSize);
  cut(shelf::write(*next.executable, file.view(), restart.pages_stored, pages));
  restart.pages_stored += pages;
  restart.last_stored = group_.log().last().number;
}

bool Primary::has_requests_to_finish() const {
  const DeviceState& state = journal_.state();
  if (state.exit || !group_.record().goal.run) return false;
  const auto is_request = [](const GuestInput& input) { return std::holds_alternative<GuestRequest>(input); };
  return !state.open.empty() || std::ranges::any_of(untaken_, is_request);
}

// How many of the program's swaps its outlets have answered, and how many not.
std::pair<uint64_t, uint64_t> Primary::count_swaps() const {
  const auto is_outcome = [](const GuestInput& input) { return std::holds_alternative<Outcome>(input); };
  uint64_t answered = std::ranges::count_if(untaken_, is_outcome);
  uint64_t issued = 0;
  for (const std::string& outlet : journal_.state().outlets) {
    answered += journal_.state().stream(outlet).learned;
    issued += journal_.state().stream(outlet).issued();
  }
  return {answered, issued - answered};
}

// A program with the devices may leave outcomes for the next one, unless a client waits for them too, or an
// outlet has stalled.
bool Primary::awaits_outcome() const {
  const DeviceState& state = journal_.state();
  if (state.exit) return false;
  // After SIGTERM the restart cannot be refused, so the wait for a caller must end.
  const std::optional<Duration> held = restart_->holds_swaps_since;
  if ((machine_ ? vitals_.expects_caller : absent_caller::in(state)) &&
      !(in_phase(stopping) && held && leased_ - *held >= restart_->finish_within))
    return true;
  if (!serves_http() && state.open.empty()) {
    const auto is_past = [&](const auto& first) { return state.stream(first.first).learned >= first.second; };
    return count_swaps().second > 0 &&
           !(restart_->first_swaps && std::ranges::all_of(*restart_->first_swaps, is_past));
  }
  return has_open_swaps();
}

bool Primary::has_open_swaps() const {
  const DeviceState& state = journal_.state();
  return std::ranges::any_of(state.outlets,
                             [&](const std::string& name) { return !state.stream(name).swaps.empty(); });
}

bool Primary::outlet_is_silent() {
  const auto [answered, unanswered] = count_swaps();
  if (std::exchange(restart_->answered, answered) != answered || unanswered == 0)
    restart_->heard_outlet = leased_;
  return leased_ - restart_->heard_outlet >= kSilentOutlet;
}

bool Primary::holds_swaps() const {
  if (!in_phase(finishing) && !in_phase(stopping)) return false;
  return restart_->holds_swaps_since ||
         (in_phase(stopping) && restart_->was_busy &&
          (!machine_ || !started_ || !has_run_for(*machine_, kTimeToDie, leased_ - *started_, {})));
}

// No later program hears of a service's swaps, and a busy one always has some open. So its new ones are held
// back. True once it has had the outcomes of the others, and has done what it does with them.
bool Primary::settles_swaps() {
  Restart& restart = *restart_;
  if (!restart.spares_swaps || !serves_http() || count_swaps() == std::pair<uint64_t, uint64_t>())
    return true;
  // At a resume, a call's outcome and its overdue timeout come together, and its kernel sees no caller leave.
  if (in_phase(finishing) && group_.record().goal.run && resumed_amid_swaps_ &&
      leased_ - *resumed_amid_swaps_ < kTimeToRetry) {
    restart.saw_open_swap = leased_;
    return false;
  }
  // None may be open for an instant, between its kernel's taking the outcomes and its own reading of them.
  restart.was_busy = true;
  if (!restart.holds_swaps_since) restart.holds_swaps_since = restart.saw_open_swap = leased_;
  if (awaits_outcome()) {
    restart.saw_open_swap = leased_;
    return false;
  }
  // One that an earlier restart has sent SIGTERM has had its time, and one that awaits its start must not
  // run.
  if (!group_.record().goal.run && !restart.notes_while_stopped && !restart.stops_for &&
      !journal_.state().up_after && (restart.with || !restart.brings_files) && may_stop_program()) {
    restart.notes_while_stopped = true;
    restart.saw_open_swap = leased_;
  }
  // Its time begins once it has resumed.
  if (runs_to_note() && leased_ - restart.saw_open_swap < kTimeToNote &&
      !(machine_ && started_ && has_run_for(*machine_, kLeastTimeToNote, leased_ - *started_, {})))
    restart.saw_open_swap = leased_;
  if (leased_ - restart.saw_open_swap >= kLeastTimeToNote && machine_ && machine_->is_idle())
    restart.saw_open_swap = leased_ - kTimeToNote;
  return !should_run() || (runs_to_note() && restart.cannot_note) ||
         leased_ - restart.saw_open_swap >= kTimeToNote;
}

// Only Errc::conflict is final.
Result<> Primary::may_stop_program() const {
  const bool stopped = !group_.record().goal.run;
  if (runs_to_note() && restart_->cannot_note) {
    return fail(Errc::busy,
                "the VM is stopped, and its program may have yet to note the outcome of a swap, so it must "
                "be started first. `--finish-within` ends it regardless");
  }
  if (restart_->spares_swaps && awaits_outcome()) {
    if (stopped) {
      return fail(Errc::busy,
                  "the VM is stopped, and its program has yet to take the outcome of a swap, so it must be "
                  "started first. With `--finish-within` it would never learn that outcome");
    }
    return fail(Errc::busy,
                "the old program waits for the outcome of a swap, and was left as it is. Try again once it "
                "has that, or end it regardless with `--finish-within`");
  }
  // A stopped guest keeps its open requests for when it is started.
  if (restart_->spares_requests && (has_requests_to_finish() || !journal_.state().open.empty()))
    return fail(Errc::busy, "the old program still has requests open{}",
                stopped ? ", so the VM must be started first" : "");
  const std::string why = streams_.why_no_room(outlets_in(restart_->next.program.environment));
  return why.empty() ? Result<>() : keeps_old_program(why);
}

void Primary::finish_requests() {
  Restart& restart = *restart_;
  const Duration waited = leased_ - restart.since;
  if (!restart.first_swaps) {
    restart.first_swaps.emplace();
    for (const std::string& outlet : journal_.state().outlets)
      (*restart.first_swaps)[outlet] = journal_.state().stream(outlet).issued();
  }
  if (outlet_is_silent()) restart.outlet_was_silent = true;
  const bool at_outlet = restart.spares_swaps && awaits_outcome();
  // Requests that were held up by an outlet have their whole time from when it answers.
  if (at_outlet && restart.outlet_was_silent) restart.waited_for_outlet = waited;
  const bool requests_may_finish =
      has_requests_to_finish() && waited - restart.waited_for_outlet < restart.finish_within;
  const bool settled = requests_may_finish || settles_swaps();
  const Duration waited_for_swaps = leased_ - restart.holds_swaps_since.value_or(restart.since);
  if (at_outlet ? group_.record().goal.run && waited_for_swaps < restart.finish_within
                : requests_may_finish || !settled)
    return;
  if (runs_to_note() && !bring_to_rest()) return;  // A refusal would end the hold on its swaps.
  if (const Result<> allowed = may_stop_program(); !allowed)
    return settle_restart(allowed, allowed.error().code == Errc::conflict);
  if (restart.brings_files && !restart.with) {
    if (waited >= kAwaitRepeat) settle_restart(fail(Errc::unavailable, "the VM's primary changed"), false);
    return;
  }
  if (!bring_to_rest()) return;  // Its last epoch may change any of the above.

  restart.before = releases();
  // One that was loaded below level 5 has no copy of its own.
  if (auto& old = restart.before.current;
      old && !old->kept() && old->program.sha256 == restart.next.program.sha256)
    old->executable = restart.next.executable;
  if (!restart.stops_for) restart.old_exit = journal_.state().exit;
  // The next machine sends SIGTERM, and is not given the requests that this one has yet to take.
  take_back_requests();
  enter(stopping);
}

void Primary::stop_old_program() {
  Restart& restart = *restart_;
  if (group_.record().goal.run) restart.awaits_start = false;
  if (restart.awaits_start) {
    for (const Callback<>& done : std::exchange(restart.waiters, {})) {
      done(fail(
          Errc::conflict,
          "the VM is stopped, and its old program needs to make a swap before it ends. The restart goes on "
          "at `keel vm start`{}; one with `--grace 0` kills that program instead",
          restart.brings_files || !keeps_releases() ? ", unless the VM changes host first" : ""));
    }
  }
  restart.awaits_outlet = outlet_is_silent() && restart.spares_swaps && !journal_.state().exit;
  // The grace stands still while an outlet is silent. Later silences do not count, or a program could swap
  // its way out of ending.
  if (restart.awaits_start) restart.since = leased_;
  const Duration looked_at = std::exchange(restart.looked_at, leased_);
  if (restart.awaits_outlet && started_ && restart.heard_outlet - restart.since < restart.grace)
    *started_ += leased_ - std::max(looked_at, *started_);
  if (!journal_.state().exit) {
    const bool at_once = restart.grace == Duration{};
    if (!restart.kill && !at_once &&
        !(is_overdue(restart.grace) && settles_swaps() && !restart.awaits_outlet))
      return;
    const double seconds = std::chrono::duration<double>(restart.grace).count();
    if (!kill_program(at_once ? "" : fmt::format("did not end within {:g} s of SIGTERM", seconds))) return;
  }
  restart.awaits_start = restart.awaits_outlet = false;
  if (const auto& old = restart.before.current; restart.once && old && old->number == restart.next.number) {
    restart.next.finished = is_finished_job(*old, restart.old_exit);
    restart.next.in_doubt = old->in_doubt;
  }
  enter(staging);
}

// True once the program has run for this long in the present phase.
bool Primary::is_overdue(Duration limit) {
  if (machine_ && started_ && leased_ - *started_ >= limit) restart_->overdue = true;
  return restart_->overdue;
}

// A stopped VM makes no swap. So the epoch is dropped, and the program goes on from the one before.
bool Primary::defers_stop(const Epoch& epoch) {
  if ((!in_phase(stopping) && !runs_to_note()) || group_.record().goal.run || epoch.swaps.empty())
    return false;
  machine_.reset();
  if (runs_to_note()) {
    restart_->cannot_note = true;
    return true;
  }
  if (restart_->kill) {
    restart_->kill->by_kernel = false;
    return true;
  }
  restart_->awaits_start = true;
  restart_->overdue = false;
  restart_->holds_swaps_since.reset();
  return true;
}

void Primary::stage() {
  Restart& restart = *restart_;
  KEEL_ASSERT(!machine_);
  if (!knows_clock()) return;
  const auto start = [this, &restart](const Result<Bytes>& image) {
    if (!image) return fail_restart("the new program cannot be loaded: " + image.error().message);
    policy_ = {};
    journal_.record(pin(restart.sizes));
    if (keeps_releases()) {
      Releases all = restart.before;
      if (all.current && all.current->number != restart.next.number) {
        all.previous = std::move(all.current);
        all.previous->finished = is_finished_job(*all.previous, restart.old_exit);
        const bool goes_back = restart.next.number < all.previous->number;
        all.previous->withdrawn = all.previous->finished && restart.once && goes_back;
      }
      all.current = restart.next;
      all.current->in_doubt = restart.next.finished && restart.next.in_doubt;
      all.current->finished = all.current->withdrawn = false;
      all.last_number = std::max(all.last_number, restart.next.number);
      journal_.record(as_event(all));
    }
    if (!keeps_releases())
      journal_.record(device::Restarted{restart.id});  // Or an older holder would run it again.
    Bytes changes = install(restart.next.program, restart.next.up_after, *image,
                            fmt::format("{} requests abandoned", restart.abandoned));
    if (restart.next.finished) journal_.record(device::Ended{GuestExit{}});
    enter(starting, with_switch(std::move(changes)));
  };
  // A kernel takes its files back as it starts, and this one will not be started.
  if (restart.next.finished && restart.next.program.has_root() && !restart.brings_files) {
    if (!restart.with) {
      return load(restart.next, restart.sizes, [&restart, start](const Result<Bytes>& image) {
        if (!image) return start(image);
        restart.with = {.program = restart.next.program, .image = *image};
      });
    }
    restart.with->files = {restart.with->image, restart.sizes.memory_pages};
  } else if (!restart.brings_files) {
    if (restart.with) return start(restart.with->image);
    if (restart.next.kept()) return load(restart.next, restart.sizes, start);
  }
  if (!restart.with) {
    if (leased_ - restart.since >= kAwaitRepeat) enter(failed);
    return;
  }
  if (const auto laid = lay_files(*restart.with, restart.sizes))
    *laid ? start(restart.with->image) : fail_restart(laid->error().message);
}

// Nothing until it has succeeded or failed. A host of 0.2.0 cannot finish or undo a switch of releases, so
// below level 5 its changes wait for `with_switch`.
std::optional<Result<>> Primary::lay_files(const NewProgram& with, ImageSizes sizes) {
  Restart& restart = *restart_;
  if (!restart.trial) {
    if (!images_ready()) return std::nullopt;
    MachineStart machine = machine_start(outlets_in(with.program.environment));
    machine.sizes = sizes;
    const auto commit = [this, &restart](Bytes changes, std::string console, bool switching) {
      if (!console.empty()) journal_.record(device::Printed{std::move(console)});
      if (switching && !keeps_releases() && !restart.switched) restart.switched.emplace();
      if (!restart.switched) return changes.empty() ? void() : cut(std::move(changes));
      std::string_view rest = changes.view();
      for (std::string_view before = rest; const auto patch = take_patch(rest); before = rest) {
        std::string& latest = (*restart.switched)[patch->header.page];
        if (patch->header.kind != PatchKind::ranges) latest.clear();
        latest += before.substr(0, before.size() - rest.size());
      }
    };
    restart.trial = std::make_unique<ProgramTrial>(
        context_, std::move(machine), with, Secrets(journal_.state(), with.program.environment),
        [this] { wake(); }, commit);
  }
  if (restart.switched && restart.switched->size() > kLargestSwitch / kPageSize)
    return fail(Errc::conflict, "a root can change this many files only after `keel host raise-level`");
  auto verdict = restart.trial->advance(leased_, group_.lease_deadline(), pacer_.room());
  if (verdict && !*verdict && verdict->error().code == Errc::corrupt)
    local_.mark_damaged(verdict->error().message);
  return verdict;
}

Bytes Primary::with_switch(Bytes changes) const {
  if (!restart_->switched) return changes;
  std::string all(changes.view());
  for (const auto& [block, patches] : *restart_->switched) all += patches;
  return Bytes(std::move(all));
}

// Nothing while the release is starting. Then why it failed, or an empty text. A stopped VM's cannot be
// judged.
std::optional<std::string> Primary::start_verdict(const Release& release) {
  const DeviceState& state = journal_.state();
  if (!restart_->kill) {
    if (state.exit) return why_not_up(release.program, *state.exit);
    if (!state.up_after || !group_.record().goal.run) return "";
    if (http_guest::port_in(release.program.environment) == 0 || !is_overdue(release.start_within))
      return std::nullopt;
  }
  const std::string why = why_not_up(release.program, release.start_within);
  if (!state.exit && !kill_program(why)) return std::nullopt;
  return why;
}

void Primary::await_new_program() {
  Restart& restart = *restart_;
  const DeviceState& state = journal_.state();
  // A stopped VM's restart has done what it can, but must still go back if the program fails once started.
  restart.awaits_start = !group_.record().goal.run && state.up_after && !state.exit;
  if (restart.awaits_start) {
    if (std::ranges::count(state.restarts, restart.id, &device::Restarted::id) == 0)
      journal_.record(device::Restarted{restart.id});
    if (journal_.changed()) cut({});
    return answer_waiters({});
  }
  const std::optional<std::string> why = start_verdict(restart.next);
  if (!why) return;
  why->empty()
      ? settle_restart({})
      : fail_restart(with_last_words("the new program " + *why, without_secrets(state.console, state)));
}

void Primary::fail_restart(const std::string& why) {
  local_.note(EventKind::restart_failed, group_.generation(), first_sentence(why));
  restart_->failure = why;
  if (!keeps_releases()) {
    journal_.record(device::Restarted{restart_->id, why});
    journal_.forget_history();  // An older host would go by the first record of this restart.
  }
  enter(failed);
}

void Primary::load_old_release() {
  Restart& restart = *restart_;
  const auto lost = [this, &restart](const std::string& why) {
    if (restart.failure.empty())
      return settle_restart(fail(Errc::unavailable, "the VM's primary changed"), false);
    settle_restart(fail(Errc::conflict, "the old program was stopped, and cannot be started again: {}. {}",
                        why, restart.failure));
  };
  const std::optional<Release>& old = restart.before.current;
  if (!old || !old->kept())
    return lost("it was loaded before `keel host raise-level`, so the cluster has no copy of it");
  if (!knows_clock()) return;
  if (!restart.old_release) {
    return load(*old, guest_sizes(), [this, &restart, &old, lost](const Result<Bytes>& image) {
      if (!image) return lost(image.error().message);
      restart.old_release = {.program = old->program, .image = *image};
      restart.old_release->files = {*image, guest_sizes().memory_pages};
    });
  }
  // Its kernel takes its files back as it starts, but one that had ended is not started. If this fails, the
  // next start tries again.
  if (restart.old_exit && old->program.has_root()) {
    const auto laid = lay_files(*restart.old_release, guest_sizes());
    if (!laid) return;
    if (!*laid) restart.switched.reset();
  }
  policy_ = {};
  if (keeps_releases()) {
    Releases all = restart.before;
    all.last_number = releases().last_number;  // A number never means two releases.
    journal_.record(as_event(all));
  }
  Bytes changes =
      install(old->program, old->up_after, restart.old_release->image, "in place of one that failed");
  if (restart.old_exit) journal_.record(device::Ended{restart.old_exit});
  enter(reverting, with_switch(std::move(changes)));
}

void Primary::await_old_release() {
  Restart& restart = *restart_;
  const std::optional<std::string> why =
      restart.old_exit || !restart.before.current ? "" : start_verdict(*restart.before.current);
  if (!why) return;
  if (!why->empty())
    return settle_restart(
        fail(Errc::conflict, "the old program was started afresh, and {} too. {}", *why, restart.failure));
  if (restart.failure.empty())
    return settle_restart(fail(Errc::unavailable, "the VM's primary changed"), false);
  std::string fate = restart.old_exit ? "" : "it was started afresh, because ";
  if (restart.old_exit && restart.before.current && restart.before.current->in_doubt)
    fate = fmt::format("it exited {}. The restart failed because ", kMayBeUnfinished);
  settle_restart(keeps_old_program(fate + restart.failure));
}

// For a restart that has not touched the old program. Only the new one's own failure is final.
void Primary::refuse_restart(const Error& error) {
  if (error.code == Errc::corrupt) local_.mark_damaged(error.message);
  if (restart_->probes) return end_restart(tl::unexpected(error));
  local_.note(EventKind::restart_failed, group_.generation(), first_sentence(error.message));
  settle_restart(fail(error.code, "{}{}", kKeepsOldProgram, error.message), error.code == Errc::conflict);
}

// Unless the result is final, a repeat begins the restart again.
void Primary::settle_restart(const Result<>& result, bool final) {
  if (final) journal_.record(device::Restarted{restart_->id, result ? "" : result.error().message});
  Bytes erased;
  if (restart_->phase >= stopping && interim_restart_in(journal_.state()))
    journal_.record(as_event(std::optional<InterimProgress>()));
  // A release that has been dropped may have had secrets.
  if (restart_->phase >= staging) journal_.forget_history();
  if (restart_->phase >= finishing && has_releases(journal_.state())) {
    Releases all = releases();
    erased = tidy_shelf(all);
    journal_.record(as_event(all));
    journal_.record(as_event(std::optional<RestartProgress>()));
  }
  if (journal_.changed()) cut(std::move(erased));
  answer_waiters(result);
  end_restart({});
}

void Primary::answer_waiters(const Result<>& result) {
  for (Callback<>& done : std::exchange(restart_->waiters, {}))
    after_commit([done = std::move(done), result] { done(result); });
}

void Primary::end_restart(const Result<>& result) {
  const std::unique_ptr<Restart> ended = std::move(restart_);
  restart_ = std::move(ended->earlier);
  ended->trial.reset();
  for (const Callback<>& done : ended->waiters) done(result);
}

}  // namespace keel
