// Replaces a VM's program: a stop and a start, in the phases of releases/releases.h.
//
// Invariants:
// - Before `stopping`, the old program has noticed nothing. After it, its memory is never resumed.
// - A program gets SIGTERM at a checkpoint at which its end would be clean (clean_end.h), unless it is safe
// to
//   end on exit, the next one reconciles or the operator has said otherwise. That holds for the old program,
//   and for a new one that is not up in time.
// - All that the old program does until it ends is committed, its last epoch too, so no step can lose a
//   confirmed write.
// - A phase is committed together with what it changes, so a later holder goes on from it.
// - The result is committed too, so a repeat gets it from any later holder.
#pragma once

#include <variant>

#include "protocol/holder/means.h"
#include "protocol/holder/program_trial.h"
#include "protocol/releases/releases.h"

namespace keel {

Result<> keeps_old_program(const std::string& why, Errc code = Errc::conflict);

inline constexpr std::string_view kHeldForDebts =
    "it does not start until the swaps that the program before it was owed are acknowledged; see `keel vm "
    "swaps`";

inline constexpr std::string_view kLeftToRun =
    "It was left to run, since it may be in the middle of a transfer; a restart with `--finish-within` ends "
    "it";

class Restart {
 public:
  // What it cannot go on without. A restart that waits may be moved, or give way to a later one.
  enum class Wait : uint8_t {
    nothing,
    start,            // The VM is stopped.
    program,          // A program has outlasted its grace or its time to start, and must not be ended.
    acknowledgement,  // The new program is loaded, and the old one ended with outcomes owed.
  };
  enum class Wish : uint8_t { follows_goal, runs, rests };

  // `earlier` is one that waits. It goes on unless this one passes its rehearsal.
  Restart(const Means& means, RestartRequest request, Release next, std::unique_ptr<Restart> earlier);
  Restart(const Means& means, RestartProgress progress);  // One that another holder began.

  uint64_t id() const { return progress_.id; }
  RestartPhase phase() const { return progress_.phase; }
  RestartPhase announced_phase() const;
  Wait wait() const { return wait_; }
  bool holds_requests() const { return phase() >= RestartPhase::finishing || earlier_; }
  bool has_trial() const { return work_.trial != nullptr; }
  bool pauses_old_program() const;
  bool has_sent_sigterm() const;  // To the program that the VM has now.

  void add_waiter(Callback<> done);
  void take_program(RestartRequest repeat);  // A later holder has it only from a repeat of the request.
  void advance();
  // For a VM that is halted or is moving. The restart goes on from its phase wherever the VM runs again.
  void suspend(const Error& why);
  bool is_over() const { return std::holds_alternative<Over>(state_); }
  std::unique_ptr<Restart> take_earlier() { return std::move(earlier_); }

  // What it wants of the primary's machine.
  Wish wish() const;
  std::optional<Pace> pace() const;
  void prepare(MachineStart& start);
  bool keeps_back(Epoch& epoch);  // If so, the primary must not record it.
  void note_exit();

 private:
  // The states. Each has a `step`, which may be called again at any time.
  struct Rehearsing {
    bool pauses_old = false;  // For a second try, since its writes outran the first one's disk.
  };
  struct Storing {
    uint32_t pages = 0;
    CheckpointNumber last = 0;
  };
  struct Announcing {  // It shows itself as `finishing`, and asks whether the VMs that it calls are.
    size_t unanswered = 0;
    std::string ending;  // One that is.
  };
  struct Yielding {  // It serves, so that such a VM's last calls are answered.
    Duration until{};
  };
  // The next four are the phase `finishing`.
  struct Answering {  // The old program finishes the requests that it has.
    Duration since{};
  };
  struct Draining {  // It runs freely, until a moment at which its end would be clean.
    Duration since{};
    Duration looks_at{};
  };
  struct Judging {                         // It is at rest, and its last epoch decides.
    std::optional<Duration> drains_since;  // If it has time left for that.
  };
  // A stopped VM's program has SIGTERM, but its epochs are kept back. They count only if it ends.
  struct TryingToEnd {
    std::vector<Epoch> epochs;
    bool needs_swap = false;
  };
  struct Stopping {};
  struct Staging {};
  struct Starting {};
  struct Failed {
    std::optional<NewProgram> old_release;  // Once it is loaded.
  };
  struct Reverting {};
  struct Over {};
  using State = std::variant<Rehearsing, Storing, Announcing, Yielding, Answering, Draining, Judging,
                             TryingToEnd, Stopping, Staging, Starting, Failed, Reverting, Over>;

  // How long a later holder waits for the caller to bring the new files again. Its host repeats within a
  // second.
  static constexpr Duration kAwaitRepeat = 3s;

  struct Kill {
    Duration since{};
    Duration progress{};
    uint64_t answered = 0;   // Swaps.
    bool by_kernel = false;  // Else the program just ends where it is.
  };
  // For a moment at which a program that is overdue may be ended.
  struct Vigil {
    std::optional<Duration> since;
    Duration looks_at{};
    bool judges = false;  // It rests for that.
  };
  // What the present state has in hand. A later holder begins it again.
  struct Work {
    std::unique_ptr<ProgramTrial> trial;
    bool asked = false;  // For a snapshot or an image, which `life_` guards.
    bool overdue = false;
    Vigil vigil;
    std::optional<Kill> kill;
  };

  // restart.cc
  Duration now() const;  // It stands still while the holder has no lease. All times here are by it.
  const DeviceState& devices() const;
  bool vm_is_stopped() const;
  network::Rules next_rules() const;  // Until the next release is installed.
  State first_state() const;
  void become(State state);
  void enter(RestartPhase phase, Bytes changes = {});
  bool replace_earlier();
  void record_progress();
  void step(Rehearsing& state);
  void begin_rehearsal(std::shared_ptr<const DiskSnapshot> disk, GuestClock clock);
  void step(Storing& state);
  void step(Over&) {}
  void load(const Release& release, ImageSizes sizes, Callback<Bytes> done);
  void refuse(const Error& error);
  void settle(const Result<>& result, bool final = true);
  void answer_waiters(const Result<>& result);
  void give_up(const Result<>& result);

  // restart_turns.cc
  void await_turn();
  void step(Announcing& state);
  void step(Yielding& state);

  // restart_ending.cc
  void step(Answering& state);
  void step(Draining& state);
  void step(Judging& state);
  void step(TryingToEnd& state);
  void step(Stopping& state);
  bool has_requests_to_finish() const;
  std::pair<uint64_t, uint64_t> count_swaps() const;
  bool outlet_is_silent();
  bool is_forced() const;
  bool successor_reconciles() const;
  bool needs_clean_end() const;
  Result<> refuse_undeclared() const;
  Result<> refuse_unclean(EndVerdict verdict) const;
  Result<> check_outlets() const;
  Result<> may_end_program(EndVerdict verdict) const;
  bool may_run_to_end() const;
  void note_sigterm(EndVerdict verdict);
  bool is_time_to_kill(Duration grace);
  std::optional<EndVerdict> await_verdict(const std::function<bool(EndVerdict)>& suffices);
  bool may_kill(EndVerdict verdict) const;
  bool is_overdue(Duration limit);
  bool kill_program(const std::string& why);
  bool end_late_program(const Release& release, const std::string& why);

  // restart_starting.cc
  void step(Staging& state);
  void step(Starting& state);
  void step(Failed& state);
  void step(Reverting& state);
  void change_rules(const RuleChange& change);
  void install_next(const Result<Bytes>& image);
  std::optional<Result<>> lay_files(const NewProgram& with, ImageSizes sizes);
  std::optional<GuestExit> old_release_stays_ended() const;
  bool awaits_acknowledgement();
  std::optional<std::string> start_verdict(const Release& release);
  void fall_back(const std::string& why);

  const Means& means_;
  Tenure& tenure_ = means_.tenure;
  OutputCommit& output_ = means_.output;
  Guest& guest_ = means_.guest;
  Accounts& accounts_ = means_.accounts;
  RestartProgress progress_;
  State state_;
  Wait wait_ = Wait::nothing;
  Duration since_{};  // In the present phase.
  Work work_;
  Lifetime life_;
  std::optional<NewProgram> with_;
  std::vector<Callback<>> waiters_;
  std::unique_ptr<Restart> earlier_;
  EndVerdict verdict_ = EndVerdict::clean;  // Of the old program, as it was last judged.
  bool probes_ = false;                     // As in RestartRequest.
  size_t abandoned_ = 0;                    // Requests that the old program left open.
  Duration heard_outlet_{};
};

}  // namespace keel
