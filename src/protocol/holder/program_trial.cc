#include "protocol/holder/program_trial.h"

#include "protocol/http_guest.h"
#include "protocol/secrets.h"

namespace keel {
namespace {

constexpr Duration kRunnerPatience = 5s;
constexpr Duration kFilesPatience = 10min;  // Only a damaged file system keeps the kernel this long.
constexpr size_t kLastWords = 1 * KiB;
constexpr Pace kFreePace{.epochs = UINT64_MAX, .bytes = UINT64_MAX, .epoch_bytes = 1 * MiB};

std::string_view last_words_of(std::string_view console) {
  return console.substr(console.size() - std::min(console.size(), kLastWords));
}

}  // namespace

std::string why_not_up(const Program& program, GuestExit exit) {
  if (exit == GuestExit{} && http_guest::port_in(program.environment) == 0) return "";
  return to_string(exit) + " before it was up";
}

std::string why_not_up(const Program& program, Duration waited) {
  return fmt::format("did not listen on port {} within {:g} s", http_guest::port_in(program.environment),
                     std::chrono::duration<double>(waited).count());
}

std::string with_last_words(const std::string& why, std::string_view console) {
  return console.empty() ? why : fmt::format("{}. Its console ends:\n{}", why, last_words_of(console));
}

ProgramTrial::ProgramTrial(Context& context, MachineStart start, const NewProgram& program,
                           std::function<void()> wake, Commit commit)
    : program_(program),
      has_port_(http_guest::port_in(program.program.environment) != 0),
      wake_(std::move(wake)),
      commit_(std::move(commit)),
      disk_(start.disk),
      awaits_files_(program.files.has_value()) {
  KEEL_ASSERT(awaits_files_ || !commit_);
  start.on_epoch = [this](Epoch epoch) { on_epoch(std::move(epoch)); };
  start.on_failure = [this](Error error) { decide_and_wake(tl::unexpected(std::move(error))); };
  start.on_started = [this] {
    started_ = true;
    waiting_since_.reset();
  };
  start.report_up = true;
  start.trial = program.files ? program.files->image : program.image;
  if (program.files) start.sizes.memory_pages = program.files->memory_pages;
  machine_ = context.ports.machines.start(std::move(start));
}

std::optional<ProgramTrial::Verdict> ProgramTrial::advance(Duration leased, Time lease_deadline,
                                                           const Room& room) {
  if (verdict_) return verdict_;
  if (std::exchange(lease_, lease_deadline) != lease_deadline) machine_->lease_until(lease_deadline);
  const Pace pace =
      commit_ ? Pace{epochs_ + room.epochs, bytes_ + std::max<int64_t>(room.bytes, 0), room.epoch_bytes}
              : kFreePace;
  if (std::exchange(pace_, pace) != pace) machine_->pace(pace);

  if (!waiting_since_) waiting_since_ = leased;
  const Duration waited = leased - *waiting_since_;
  if (!started_) {
    if (waited > kRunnerPatience) decide(fail(Errc::io, "the runner does not start"));
  } else if (awaits_files_) {
    if (waited > kFilesPatience) decide(failure("never had its files"));
  } else if (has_port_) {
    if (waited >= program_.start_within) decide(failure(why_not_up(program_.program, program_.start_within)));
  } else if (waited >= program_.up_after) {
    decide({});
  }
  return verdict_;
}

void ProgramTrial::on_epoch(Epoch epoch) {
  ++epochs_;
  bytes_ += epoch.changes.size();
  // Before it is cut short, which could leave part of a secret.
  last_words_ = without_secrets(last_words_ + epoch.console, program_.program.environment);
  last_words_ = std::string(last_words_of(last_words_));
  if (epoch.exit) {
    const std::string why = awaits_files_ ? to_string(*epoch.exit) + " before it was up"
                                          : why_not_up(program_.program, *epoch.exit);
    return decide_and_wake(why.empty() ? Verdict() : failure(why));
  }
  if (commit_) {
    commit_(changes_to(Space::disk, epoch.changes.view()),
            without_secrets(std::move(epoch.console), program_.program.environment));
  }
  if (awaits_files_ && epoch.root_laid) {
    awaits_files_ = false;
    waiting_since_.reset();
    if (commit_ || program_.up_after == Duration{}) return decide_and_wake({});
  }
  // A service may wait for a swap's outcome before it listens, and here it would get none.
  if (!awaits_files_ && (epoch.up || (has_port_ && !epoch.swaps.empty()))) return decide_and_wake({});
  if (commit_) std::function{wake_}();
}

tl::unexpected<Error> ProgramTrial::failure(const std::string& why) const {
  return fail(Errc::conflict, "{}", with_last_words("the new program " + why, last_words_));
}

// A failure on a disk that was a mix of checkpoints proves nothing, so the real start must decide.
void ProgramTrial::decide(Verdict verdict) {
  verdict_ = disk_ && disk_->lapsed() ? Verdict() : std::move(verdict);
  machine_.reset();
}

void ProgramTrial::decide_and_wake(Verdict verdict) {
  decide(std::move(verdict));
  std::function{wake_}();
}

}  // namespace keel
