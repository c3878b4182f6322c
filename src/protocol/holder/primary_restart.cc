// A restart is a stop and a start, in the phases of devices/releases.h. Each function here drives one phase,
// and may be called again at any time.
//
// Invariants:
// - Before `stopping`, the old program has noticed nothing. After it, its memory is never resumed.
// - All that the old program does until it ends is committed as usual, so no step can lose a confirmed write.
// - A phase is committed together with what it changes, so a later holder goes on from it.
// - The result is committed too, so a repeat gets it from any later holder.
#include "base/growth.h"
#include "protocol/devices/guest_sizes.h"
#include "protocol/holder/primary.h"
#include "protocol/http_guest.h"
#include "protocol/secrets.h"

namespace keel {
namespace {

using enum RestartPhase;

constexpr size_t kMaxWaiters = 16;
// How long a later holder waits for the caller to bring the new files again. Its host repeats within a
// second.
constexpr Duration kAwaitRepeat = 3s;

Result<> result_of(const device::Restarted& restarted) {
  if (restarted.failure.empty()) return {};
  return fail(Errc::conflict, "{}", restarted.failure);
}

Result<> keeps_old_program(const std::string& why) {
  return fail(Errc::conflict, "{}{}", kKeepsOldProgram, why);
}

std::string first_sentence(const std::string& text) { return text.substr(0, text.find(". ")); }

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
  if (const auto past = std::ranges::find(state.restarts, request.id, &device::Restarted::id);
      past != state.restarts.end()) {
    return after_commit([done = std::move(done), result = result_of(*past)] { done(result); });
  }
  if (!state.halted.empty() || state.import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  request.sizes = request.sizes.value_or(guest_sizes());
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
  if (restart_ && !restart_->awaits_start) return done(fail(Errc::conflict, "{}", kAlreadyRestarting));
  if (!holds(local_.meta().sizes, *request.sizes))
    return done(fail(Errc::unavailable, "the VM is still growing"));
  if (!replicated()) return done(fail(Errc::unavailable, "the VM is still making its three replicas"));
  if (const auto current = releases().current;
      keeps_releases() && current && request.back == current->number && !state.exit && !restart_) {
    return commit_change({}, std::move(done));
  }
  Result<Release> next = choose_release(request);
  if (!next) return done(pass_on(next));
  if (restart_) settle_restart(fail(Errc::conflict, "a later restart took its place"));

  restart_ = std::make_unique<Restart>();
  static_cast<RestartProgress&>(*restart_) = {.id = request.id,
                                              .next = std::move(*next),
                                              .brings_files = !request.back && request.with.files,
                                              .sizes = *request.sizes,
                                              .finish_within = request.finish_within,
                                              .grace = request.grace,
                                              .spares_requests = request.spares_requests};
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
  const bool same = all.current && all.current->program == with.program;
  return Release{.number = same ? all.current->number : all.last_number + 1,
                 .program = with.program,
                 .up_after = with.up_after,
                 .start_within = with.start_within,
                 .knows_root = with.files || (all.current && all.current->knows_root)};
}

void Primary::resume_restart() {
  std::optional<RestartProgress> progress = restart_in(journal_.state());
  if (!progress) return;
  // Only a damaged import can claim these.
  const bool between_programs = progress->phase == staging || progress->phase == failed;
  if (!holds(local_.meta().sizes, progress->sizes) || (between_programs && !journal_.state().exit)) return;
  restart_ = std::make_unique<Restart>();
  static_cast<RestartProgress&>(*restart_) = std::move(*progress);
  restart_->since = leased_;
}

void Primary::drive_restart(bool handing_over) {
  if (const bool halted = !journal_.state().halted.empty(); halted || handing_over) {
    const auto why = halted ? fail(Errc::conflict, "{}", why_closed())
                            : fail(Errc::unavailable, "the VM is moving to another host");
    if (!holds_requests()) return end_restart(why);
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
  restart_->phase = phase;
  restart_->since = leased_;
  restart_->drop_work();
  if (phase >= finishing && keeps_releases()) {
    if (!has_releases(journal_.state())) journal_.record(as_event(releases()));
    journal_.record(as_event(std::optional<RestartProgress>(*restart_)));
  }
  if (journal_.changed()) cut(std::move(changes));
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
      const bool rehearses = releases().current.value_or(next).up_after != Duration{};
      restart_->with = {next.program, *image, rehearses ? next.up_after : Duration{}, next.start_within};
    });
  }
  if (restart_->with->up_after == Duration{} && !restart_->brings_files) return enter(storing);
  if (restart_->trial) {
    const auto verdict = restart_->trial->advance(leased_, group_.lease_deadline(), {});
    if (verdict) *verdict ? enter(storing) : refuse_restart(verdict->error());
    return;
  }
  if (std::exchange(restart_->asked, true)) return;
  snapshot_disk(restart_->life.guard([this](const Result<std::shared_ptr<const DiskSnapshot>>& disk) {
    if (disk) {
      MachineStart start = machine_start(outlets_in(restart_->next.program.environment));
      start.sizes = restart_->sizes;
      start.disk = *disk;
      restart_->trial =
          std::make_unique<ProgramTrial>(context_, std::move(start), *restart_->with, [this] { wake(); });
    } else {
      refuse_restart(disk.error());
    }
    wake();
  }));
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

void Primary::finish_requests() {
  Restart& restart = *restart_;
  const Duration waited = leased_ - restart.since;
  if (has_requests_to_finish() && waited < restart.finish_within) return;
  // A stopped guest keeps its open requests for when it is started.
  if (restart.spares_requests && (has_requests_to_finish() || !journal_.state().open.empty()))
    return settle_restart(fail(Errc::busy, "the old program still has requests open"), false);
  if (restart.brings_files && !restart.with) {
    if (waited >= kAwaitRepeat) settle_restart(fail(Errc::unavailable, "the VM's primary changed"), false);
    return;
  }
  if (const std::string why = streams_.why_no_room(outlets_in(restart.next.program.environment));
      !why.empty())
    return settle_restart(keeps_old_program(why));

  restart.before = releases();
  // One that was loaded below level 5 has no copy of its own.
  if (auto& old = restart.before.current;
      old && !old->kept() && old->program.sha256 == restart.next.program.sha256)
    old->executable = restart.next.executable;
  restart.old_exit = journal_.state().exit;
  // The next machine sends SIGTERM, and is not given the requests that this one has yet to take.
  machine_.reset();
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
          "at `keel vm start`; one with `--grace 0` kills that program instead"));
    }
  }
  if (!journal_.state().exit) {
    if (restart.grace == Duration{}) {
      kill_program("");
    } else if (machine_ && started_ && leased_ - *started_ >= restart.grace) {
      kill_program(fmt::format("did not end within {:g} s of SIGTERM",
                               std::chrono::duration<double>(restart.grace).count()));
    } else {
      return;
    }
  }
  enter(staging);
}

// A stopped VM makes no swap. So the epoch is dropped, and the program goes on from the one before.
bool Primary::defers_stop(const Epoch& epoch) {
  if (!in_phase(stopping) || group_.record().goal.run || epoch.swaps.empty()) return false;
  restart_->awaits_start = true;
  machine_.reset();
  return true;
}

void Primary::stage() {
  Restart& restart = *restart_;
  KEEL_ASSERT(!machine_);
  const auto start = [this, &restart](const Result<Bytes>& image) {
    if (!image) return fail_restart("the new program cannot be loaded: " + image.error().message);
    policy_ = {};
    journal_.record(pin(restart.sizes));
    if (keeps_releases()) {
      Releases all = restart.before;
      if (all.current && all.current->number != restart.next.number) all.previous = std::move(all.current);
      all.current = restart.next;
      all.last_number = std::max(all.last_number, restart.next.number);
      journal_.record(as_event(all));
    }
    enter(starting, install(restart.next.program, restart.next.up_after, *image,
                            fmt::format("{} requests abandoned", restart.abandoned)));
  };
  if (!restart.brings_files)
    return restart.with ? start(restart.with->image) : load(restart.next, restart.sizes, start);
  if (!restart.with) {
    if (leased_ - restart.since >= kAwaitRepeat) enter(failed);
    return;
  }
  if (!restart.trial) {
    if (!images_ready()) return;
    MachineStart machine = machine_start(outlets_in(restart.next.program.environment));
    machine.sizes = restart.sizes;
    restart.trial = std::make_unique<ProgramTrial>(
        context_, std::move(machine), *restart.with, [this] { wake(); },
        [this](Bytes changes, std::string console) {
          if (!console.empty()) journal_.record(device::Printed{std::move(console)});
          if (!changes.empty()) cut(std::move(changes));
        });
  }
  const auto verdict = restart.trial->advance(leased_, group_.lease_deadline(), pacer_.room());
  if (!verdict) return;
  if (*verdict) return start(restart.with->image);
  if (verdict->error().code == Errc::corrupt) local_.mark_damaged(verdict->error().message);
  fail_restart(verdict->error().message);
}

// Nothing while the release is starting. Then why it failed, or an empty text. A stopped VM's cannot be
// judged.
std::optional<std::string> Primary::start_verdict(const Release& release) {
  const DeviceState& state = journal_.state();
  if (state.exit) return why_not_up(release.program, *state.exit);
  if (!state.up_after || !group_.record().goal.run) return "";
  if (http_guest::port_in(release.program.environment) == 0 || !machine_ || !started_ ||
      leased_ - *started_ < release.start_within)
    return std::nullopt;
  const std::string why = why_not_up(release.program, release.start_within);
  kill_program(why);
  return why;
}

void Primary::await_new_program() {
  const std::optional<std::string> why = start_verdict(restart_->next);
  if (!why) return;
  why->empty() ? settle_restart({})
               : fail_restart(with_last_words("the new program " + *why,
                                              without_secrets(journal_.state().console, journal_.state())));
}

void Primary::fail_restart(const std::string& why) {
  local_.note(EventKind::restart_failed, group_.generation(), first_sentence(why));
  restart_->failure = why;
  enter(failed);
}

void Primary::load_old_release() {
  Restart& restart = *restart_;
  const auto lost = [this, &restart](const std::string& why) {
    settle_restart(fail(Errc::conflict, "the old program was stopped, and cannot be started again: {}. {}",
                        why, restart.failure));
  };
  const std::optional<Release>& old = restart.before.current;
  if (!old || !old->kept())
    return lost("it was loaded before `keel host raise-level`, so the cluster has no copy of it");
  load(*old, guest_sizes(), [this, &restart, &old, lost](const Result<Bytes>& image) {
    if (!image) return lost(image.error().message);
    policy_ = {};
    if (keeps_releases()) {
      Releases all = restart.before;
      all.last_number = releases().last_number;  // A number never means two releases.
      journal_.record(as_event(all));
    }
    Bytes changes = install(old->program, old->up_after, *image, "in place of one that failed");
    if (restart.old_exit) journal_.record(device::Ended{restart.old_exit});
    enter(reverting, std::move(changes));
  });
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
  settle_restart(
      keeps_old_program((restart.old_exit ? "" : "it was started afresh, because ") + restart.failure));
}

// For a restart that has not touched the old program. Only the new one's own failure is final.
void Primary::refuse_restart(const Error& error) {
  if (error.code == Errc::corrupt) local_.mark_damaged(error.message);
  local_.note(EventKind::restart_failed, group_.generation(), first_sentence(error.message));
  settle_restart(fail(error.code, "{}{}", kKeepsOldProgram, error.message), error.code == Errc::conflict);
}

// Unless the result is final, a repeat begins the restart again.
void Primary::settle_restart(const Result<>& result, bool final) {
  if (final) journal_.record(device::Restarted{restart_->id, result ? "" : result.error().message});
  Bytes erased;
  if (holds_requests() && has_releases(journal_.state())) {
    Releases all = releases();
    erased = tidy_shelf(all);
    journal_.record(as_event(all));
    journal_.record(as_event(std::optional<RestartProgress>()));
  }
  if (journal_.changed()) cut(std::move(erased));
  for (Callback<>& done : std::exchange(restart_->waiters, {}))
    after_commit([done = std::move(done), result] { done(result); });
  end_restart({});
}

void Primary::end_restart(const Result<>& result) {
  const std::unique_ptr<Restart> ended = std::move(restart_);
  ended->trial.reset();
  for (const Callback<>& done : ended->waiters) done(result);
}

}  // namespace keel
