// Runs the guest. Turns each of its epochs into a checkpoint, and holds back the epoch's swaps and replies
// until that checkpoint is committed.
#pragma once

#include "protocol/devices/inbox.h"
#include "protocol/devices/releases.h"
#include "protocol/devices/streams.h"
#include "protocol/holder/pacer.h"
#include "protocol/program/places.h"
#include "protocol/program/program_trial.h"

namespace keel {

class Primary {
 public:
  // `wake` must lead to `advance`, and may destroy this.
  Primary(Context& context, Replica& local, Group& group, Journal journal, std::function<void()> wake);

  void tick();
  // Releases what is committed, and starts, paces or stops the guest.
  void advance(bool handing_over);
  // No guest is running, and the log holds all that it did.
  bool at_rest() const { return !machine_ && !(restart_ && restart_->trial); }
  // A restart is under way, and will end by itself.
  bool restarting() const {
    return restart_ && !restart_->awaits_start && !restart_->awaits_outlet && journal_.state().halted.empty();
  }
  // A restart keeps new requests waiting.
  bool holds_requests() const {
    return restart_ && (restart_->phase >= RestartPhase::finishing || restart_->earlier);
  }
  // The guest should run, and this host's runner keeps failing or does not start.
  bool cannot_run() const;
  bool leased() const { return context_.now() < group_.lease_deadline(); }

  void submit(Submission submission, Callback<std::string> done);
  void trace(const Submission& submission, Callback<Fate> done);
  void read_console(Callback<std::string> done);
  void list_clients(const std::string& after, Callback<ClientPage> done);
  void assign_client(const std::string& client, const std::string& owner, Callback<> done);
  void forget_client(const std::string& client, Callback<> done);
  void list_requests(Callback<std::vector<OpenRequest>> done);
  void abandon_requests(const RequestFilter& filter, Callback<size_t> done);  // Gives how many there were.
  void restart(RestartRequest request, Callback<> done);
  void set_concurrency(uint32_t concurrency, Callback<> done);
  // Commits the sizes that the guest has now, so that the VM's may grow.
  void pin_sizes(Callback<> done);
  void import_part(uint64_t number, Bytes changes, Callback<> done);
  void end_import(uint64_t parts, std::vector<DeviceEvent> events, Callback<> done);
  void amend_import(const Amendment& amendment, Callback<> done);

  Generation generation() const { return group_.generation(); }
  uint64_t forgets() const { return forgets_; }  // How many clients this primary has forgotten.
  bool may_have_forgotten(const std::string& client, uint64_t since) const;  // That many forgets.
  const std::optional<Program>& program() const { return journal_.state().program; }
  Releases releases() const { return releases_in(journal_.state()); }
  // It has all that the log has now.
  void snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done);
  ImageSizes guest_sizes() const;
  const Streams& streams() const { return streams_; }
  void describe(VmStatus& status) const;

 private:
  // Waits for a checkpoint to commit.
  struct Held {
    CheckpointNumber number;
    std::function<void()> action;
  };
  struct Kill {
    Duration since{};  // By `leased_`, like the next.
    Duration progress{};
    uint64_t answered = 0;   // Swaps.
    bool by_kernel = false;  // Else the program just ends where it is.
  };
  struct Restart : RestartProgress {
    std::optional<NewProgram> with;  // A later holder has it only once the caller has repeated its request.
    std::vector<Callback<>> waiters;
    size_t abandoned = 0;  // Requests that the old program left open.
    // The VM is stopped, and its old program cannot end without a swap, or its new one has yet to be judged.
    bool awaits_start = false;
    bool awaits_outlet = false;  // The old program has SIGTERM, and a swap that gets no answer.
    // One that awaited either. It goes on unless this one passes its rehearsal, and no guest runs until then.
    std::unique_ptr<Restart> earlier;
    bool probes = false;      // As in RestartRequest.
    bool pauses_old = false;  // For a second rehearsal, since its writes outran the first one's disk.
    uint64_t answered = 0;    // Swaps.
    Duration heard_outlet{};  // By `leased_`, like the next two.
    Duration saw_open_swap{};
    std::optional<Duration> holds_swaps_since;  // In the present phase.
    // For `finishing`.
    bool outlet_was_silent = false;
    bool notes_while_stopped = false;  // See `runs_to_note`.
    bool cannot_note = false;          // That run has failed, or made a swap in spite of the hold.
    std::optional<std::map<std::string, uint64_t>> first_swaps;  // How many each outlet had by then.
    Duration waited_for_outlet{};
    Duration looked_at{};                   // For `stopping`, by `leased_`.
    std::optional<NewProgram> old_release;  // In `failed`, once it is loaded.

    // For the present phase.
    Duration since{};  // By `leased_`.
    std::unique_ptr<ProgramTrial> trial;
    bool asked = false;  // For a snapshot or an image, which `life` guards.
    uint32_t pages_stored = 0;
    CheckpointNumber last_stored = 0;
    bool overdue = false;
    std::optional<Kill> kill;
    std::optional<std::map<uint32_t, std::string>> switched;  // Patches that `lay_files` holds, by block.
    Lifetime life;

    void drop_work() {
      trial.reset();
      life.renew();
      asked = overdue = false;
      kill.reset();
      switched.reset();
    }
  };

  // Waits for the guest's last epoch, which shows what it has taken.
  struct Abandonment {
    std::vector<uint64_t> tickets;
    Callback<size_t> done;
  };

  // Of the program that has ended.
  struct ClockReading {
    std::optional<GuestClock> clock;  // Nothing while it is being read.
    Lifetime life;
  };

  struct Policy {
    Duration wait{};  // Before the last restart by the policy.
    Time restarted_at = kLongAgo;
    std::optional<Time> due;  // Never, while the program is being loaded.
    std::string trouble;
  };

  // With fewer members, a commit would not include a backup.
  bool replicated() const { return group_.record().members.size() == kReplicas; }
  void after_commit(std::function<void()> action);
  void cut(Bytes changes, Haste haste = Haste::all);
  void commit_change(Result<> result, Callback<> done);
  void release_committed();
  void settle_abandonments();
  bool has_started();  // False for a copy until its first start, which it records.
  void take_snapshots();
  void drive_machine(bool handing_over);
  bool should_run() const;
  bool images_ready();
  MachineStart machine_start(const OutletNames& outlets) const;
  void start_machine();
  void note_vitals();
  bool may_be_a_job() const;

  // primary_restart.cc
  bool keeps_releases() const;
  bool in_phase(RestartPhase phase) const { return restart_ && restart_->phase == phase; }
  // The old program may run to its end even if the VM is stopped, since its memory can hold confirmed writes.
  bool runs_to_stop() const { return in_phase(RestartPhase::stopping) && !restart_->awaits_start; }
  // A stop can fall between an outcome and a service's note of it. So it runs on first, with its swaps held.
  bool runs_to_note() const {
    return in_phase(RestartPhase::finishing) && restart_->notes_while_stopped && !group_.record().goal.run;
  }
  bool has_requests_to_finish() const;
  std::pair<uint64_t, uint64_t> count_swaps() const;
  bool has_open_swaps() const;
  bool awaits_outcome() const;
  bool outlet_is_silent();
  bool holds_swaps() const;
  bool settles_swaps();
  Result<> may_stop_program() const;
  bool replace_earlier_restart();
  bool is_overdue(Duration limit);
  Result<Release> choose_release(const RestartRequest& request) const;
  void resume_restart();
  void record_progress();
  void drive_restart(bool handing_over);
  void enter(RestartPhase phase, Bytes changes = {});
  void rehearse();
  void begin_rehearsal(std::shared_ptr<const DiskSnapshot> disk, GuestClock clock);
  void store_executable();
  void finish_requests();
  void stop_old_program();
  bool defers_stop(const Epoch& epoch);
  void stage();
  std::optional<Result<>> lay_files(const NewProgram& with, ImageSizes sizes);
  Bytes with_switch(Bytes changes) const;
  void await_new_program();
  void load_old_release();
  void await_old_release();
  void load(const Release& release, ImageSizes sizes, Callback<Bytes> done);
  std::optional<std::string> start_verdict(const Release& release);
  void fail_restart(const std::string& why);
  void refuse_restart(const Error& error);
  void settle_restart(const Result<>& result, bool final = true);
  void answer_waiters(const Result<>& result);
  void end_restart(const Result<>& result);

  // primary_admission.cc
  Places places() const;
  std::string why_requests_wait() const;  // Empty unless one has waited for a place or for memory.

  // primary_programs.cc
  Bytes install(const Program& program, Duration up_after, const Bytes& image, std::string_view why);
  bool knows_clock();
  bool bring_to_rest();
  bool kill_program(const std::string& why);
  bool policy_restarts() const;
  void follow_policy();
  void restart_by_policy(const Program& program, const Result<Bytes>& image);

  void count_leased_time();
  void offer(GuestInput input);
  bool serves_http() const;
  void give_requests();
  void take_back_requests();
  void look_at_kernel();
  void on_epoch(Epoch epoch);
  void note_activity(const Epoch& epoch);
  void record_epoch(Epoch& epoch);
  void record_exit(GuestExit exit);
  void on_failure(const Error& error);
  void halt(std::string reason);
  void wake() const { std::function{wake_}(); }
  std::string why_closed() const;

  Context& context_;
  Replica& local_;
  Group& group_;
  std::function<void()> wake_;
  Activity& activity_;
  Journal journal_;
  Inbox inbox_;
  Streams streams_;
  Pacer pacer_;
  std::deque<Held> held_;
  std::vector<std::function<void()>> awaiting_lease_;
  std::deque<Held> snapshots_;      // These wait for their checkpoints to reach the images.
  std::deque<GuestInput> untaken_;  // A later machine on this host gets them again.
  std::optional<bool> old_kernel_;  // As a runner last said, or else the images.
  std::optional<Lifetime> kernel_reading_;
  std::vector<Abandonment> abandonments_;
  std::unique_ptr<Restart> restart_;
  std::optional<Duration> resumed_amid_swaps_;  // When the present program last was, by `leased_`.
  bool handing_over_ = false;
  uint64_t forgets_ = 0;
  std::map<uint64_t, uint64_t> last_forgets_;  // By group of names.
  Policy policy_;
  Lifetime program_life_;
  Vitals vitals_;  // As the present program's runner last said.
  std::unique_ptr<ClockReading> clock_;
  Time start_after_ = kLongAgo;
  std::string runner_trouble_;
  int failures_ = 0;  // Of runners, since the last epoch.
  // A clock that stands still while this host has no lease. A guest cannot use such time.
  Duration leased_{};
  Time counted_until_ = kLongAgo;
  Time counted_lease_ = kLongAgo;

  // For the present machine.
  Duration launched_at_{};  // Both by `leased_`.
  std::optional<Duration> started_;
  Duration own_time_at_files_{};
  bool finishing_ = false;
  Secrets secrets_;
  Time lease_ = kLongAgo;
  Pace pace_;
  uint64_t epochs_ = 0;
  uint64_t epoch_bytes_ = 0;
  std::deque<CheckpointNumber> unapplied_epochs_;
  std::unique_ptr<Machine> machine_;
};

}  // namespace keel
