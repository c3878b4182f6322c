// How a restart starts the new program, or else the old release again: the phases from `staging` on.
#include <csignal>

#include "protocol/devices/console.h"
#include "protocol/devices/streams.h"
#include "protocol/holder/restart.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/releases/guest_sizes.h"
#include "protocol/releases/runs.h"
#include "protocol/wire/reasons.h"

namespace keel {

using enum RestartPhase;

namespace {

// Of the release that a restart has replaced. `old_exit` is as in RestartProgress.
bool is_in_doubt(const Release& old, const std::optional<GuestExit>& old_exit) {
  return old.in_doubt || (declared::counts_as_job(old.program.environment) && !old_exit);
}

}  // namespace

void Restart::step(Staging&) {
  KEEL_ASSERT_VM(!guest_.runs());
  if (!means_.installer.may_install()) return;
  const Release& next = progress_.next;
  // A kernel takes its files back as it starts, and this one will not be started.
  if (stays_ended(devices(), next) && next.program.has_root() && !progress_.brings_files) {
    if (!with_) {
      return load(next, progress_.sizes, [this, &next](const Result<Bytes>& image) {
        if (!image) return install_next(image);
        with_ = {.program = next.program, .image = *image};
      });
    }
    with_->files = {with_->image, progress_.sizes.memory_pages};
  } else if (!progress_.brings_files) {
    if (with_) return install_next(with_->image);
    if (next.kept()) return load(next, progress_.sizes, std::bind_front(&Restart::install_next, this));
  }
  if (!with_) {
    if (now() - since_ >= kAwaitRepeat) enter(failed);
    return;
  }
  if (const auto laid = lay_files(*with_, progress_.sizes))
    *laid ? install_next(with_->image) : fall_back(laid->error().message);
}

void Restart::change_rules(const RuleChange& change) {
  std::vector<RuleChange> changes = rule_changes::in(devices());
  changes.push_back(change);
  tenure_.journal.record(rule_changes::as_event(std::move(changes)));
}

void Restart::install_next(const Result<Bytes>& image) {
  if (!image) return fall_back("the new program cannot be loaded: " + image.error().message);
  Journal& journal = tenure_.journal;
  Release& next = progress_.next;
  remove_variable(next.program.environment, kFileChoicesVariable);  // The image has it.
  const std::optional<GuestExit> ended = stays_ended(devices(), next);
  means_.installer.reset_policy();
  journal.record(pin(progress_.sizes));
  if (const auto change = RuleChange::between(tenure_.rules(), next_rules())) change_rules(*change);
  Releases all = progress_.before;
  if (all.current && all.current->number != next.number) {
    Release& old = all.previous.emplace(std::move(*all.current));
    old.finished = has_finished(old, progress_.old_exit);
    old.in_doubt = is_in_doubt(old, progress_.old_exit);
    old.hostnames = progress_.hostnames;
  }
  all.current = next;
  all.current->in_doubt = ended && next.in_doubt;
  all.current->not_run = ended && !next.run.empty();
  all.current->finished = false;
  all.last_number = std::max(all.last_number, next.number);
  journal.record(as_event(all));
  // A run that never began keeps its name free.
  if (!next.run.empty() && !next.not_run) journal.record(runs::as_event(next.run, ended));
  Bytes changes = means_.installer.install(next.program, next.up_after, *image,
                                           fmt::format("{} requests abandoned", abandoned_));
  if (ended) journal.record(device::Ended{ended});
  if (!next.run.empty() && !ended) journal.record(runs::awaiting_start(true));
  progress_.next.finished = ended.has_value();
  enter(starting, std::move(changes));
}

// Nothing until it has succeeded or failed.
std::optional<Result<>> Restart::lay_files(const NewProgram& with, ImageSizes sizes) {
  if (!work_.trial) {
    if (!tenure_.images_ready()) return std::nullopt;
    // The kernel grows the file system to this disk, so the old release must have it too if this one fails.
    if (const ImageSizes old = tenure_.guest_sizes(); old.disk_pages < sizes.disk_pages)
      tenure_.journal.record(pin({old.memory_pages, sizes.disk_pages}));
    MachineStart machine = guest_.describe_start(means_.streams.numbers(outlets_in(with.program.environment)),
                                                 phase() == staging ? next_rules() : tenure_.rules());
    machine.sizes = sizes;
    const auto commit = [&means = means_](Bytes changes, const std::string& console) {
      means.console.print(console, {}, true);
      if (!changes.empty()) means.output.cut(std::move(changes));
    };
    work_.trial = std::make_unique<ProgramTrial>(tenure_.context, std::move(machine), with,
                                                 Secrets(devices(), with.program.environment),
                                                 tenure_.on_wake, tenure_.bulkhead.guard(commit));
  }
  auto verdict = work_.trial->advance(now(), tenure_.group.lease_deadline(), output_.room());
  if (verdict && !*verdict && verdict->error().code == Errc::corrupt)
    tenure_.local.mark_damaged(verdict->error().message);
  return verdict;
}

// The restart must still go back if the program fails once it is let run, so it does not end here.
bool Restart::awaits_acknowledgement() {
  wait_ = tenure_.debts.holds_program() ? Wait::acknowledgement : Wait::nothing;
  if (wait_ == Wait::nothing) return false;
  answer_waiters(fail(Errc::conflict, reason::kHeld, "{} is loaded, but {}",
                      phase() == starting ? "the new program" : "the new program failed, and the old release",
                      kHeldForDebts));
  return true;
}

// Nothing while the release is starting. Then why it failed, or an empty text. A stopped VM's cannot be
// judged.
std::optional<std::string> Restart::start_verdict(const Release& release) {
  if (!work_.kill && !has_sent_sigterm()) {
    if (devices().exit) return why_not_up(release.program, *devices().exit);
    if (!devices().up_after || vm_is_stopped()) return "";
    if (http_guest::port_in(release.program.environment) == 0 || !is_overdue(release.start_within))
      return std::nullopt;
  }
  const std::string why = why_not_up(release.program, release.start_within);
  if (!devices().exit && !end_late_program(release, why)) return std::nullopt;
  return why;
}

void Restart::step(Starting&) {
  if (awaits_acknowledgement()) return;
  Journal& journal = tenure_.journal;
  // A stopped VM's restart has done what it can, but must still go back if the program fails once started.
  if (vm_is_stopped() && devices().up_after && !devices().exit && !has_sent_sigterm()) {
    wait_ = Wait::start;
    if (std::ranges::count(devices().restarts, id(), &device::Restarted::id) == 0)
      journal.record(device::Restarted{id()});
    output_.cut_if_changed();
    return answer_waiters({});
  }
  const std::optional<std::string> why = progress_.next.finished ? "" : start_verdict(progress_.next);
  if (!why) return;
  if (!why->empty())
    return fall_back(
        with_last_words("the new program " + *why, without_secrets(devices().console, devices())));
  settle({});
}

void Restart::fall_back(const std::string& why) {
  tenure_.note(EventKind::restart_failed, first_sentence(why));
  progress_.failure = why;
  enter(failed);
}

// A worker always runs again, and a job never. Any other program does unless it had ended.
std::optional<GuestExit> Restart::old_release_stays_ended() const {
  const Release& old = *progress_.before.current;
  if (declared::is_worker(old.program.environment)) return std::nullopt;
  if (!declared::counts_as_job(old.program.environment)) return progress_.old_exit;
  // A run that never began has no end on record, and nor has one that a restart of 0.6.0 has ended.
  return runs::end_of(devices(), old.run).value_or(progress_.old_exit.value_or(GuestExit{.signal = SIGKILL}));
}

void Restart::step(Failed& state) {
  const auto lost = [this](const std::string& why) {
    if (progress_.failure.empty()) return settle(fail(Errc::unavailable, "the VM's primary changed"), false);
    settle(fail(Errc::conflict, "the old program was stopped, and cannot be started again: {}. {}", why,
                progress_.failure));
  };
  const std::optional<Release>& old = progress_.before.current;
  if (!old || !old->kept())
    return lost("an earlier release of Keel loaded it, so the cluster has no copy of it");
  if (!means_.installer.may_install()) return;
  const ImageSizes sizes = tenure_.guest_sizes();
  if (!state.old_release) {
    return load(*old, sizes, [&state, &old, sizes, lost](const Result<Bytes>& image) {
      if (!image) return lost(image.error().message);
      state.old_release = {.program = old->program, .image = *image};
      state.old_release->files = {*image, sizes.memory_pages};
    });
  }
  // Its kernel takes its files back as it starts, but one that stays ended is not started. If this fails, the
  // next start tries again.
  const std::optional<GuestExit> ended = old_release_stays_ended();
  if (ended && old->program.has_root() && !lay_files(*state.old_release, sizes)) return;
  means_.installer.reset_policy();
  progress_.before.current->in_doubt = ended && is_in_doubt(*old, progress_.old_exit);
  if (const auto left = releases_in(devices()).current; left && left->number != old->number && left->rules)
    change_rules(left->rules->reversed());
  Releases all = progress_.before;
  all.last_number = releases_in(devices()).last_number;  // A number never means two releases.
  tenure_.journal.record(as_event(all));
  Bytes changes = means_.installer.install(old->program, old->up_after, state.old_release->image,
                                           "in place of one that failed");
  if (ended) tenure_.journal.record(device::Ended{ended});
  progress_.old_exit = ended;
  enter(reverting, std::move(changes));
}

void Restart::step(Reverting&) {
  if (awaits_acknowledgement()) return;
  const std::optional<Release>& old = progress_.before.current;
  const std::string& failure = progress_.failure;
  const std::optional<std::string> why = progress_.old_exit || !old ? "" : start_verdict(*old);
  if (!why) return;
  if (!why->empty())
    return settle(fail(Errc::conflict, "the old program was started afresh, and {} too. {}", *why, failure));
  if (failure.empty()) return settle(fail(Errc::unavailable, "the VM's primary changed"), false);
  std::string fate = progress_.old_exit ? "" : "it was started afresh, because ";
  if (progress_.old_exit && old && old->in_doubt && declared::kind(old->program.environment).empty())
    fate = fmt::format("it ended {}. The restart failed because ", kMayBeUnfinished);
  settle(keeps_old_program(fate + failure));
}

}  // namespace keel
