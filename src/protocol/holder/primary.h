// Runs the guest. Turns each of its epochs into a checkpoint, and holds back the epoch's swaps and replies
// until that checkpoint is committed.
#pragma once

#include "protocol/calls/call_list.h"
#include "protocol/devices/debts.h"
#include "protocol/devices/inbox.h"
#include "protocol/devices/streams.h"
#include "protocol/holder/clean_end.h"
#include "protocol/holder/deletion.h"
#include "protocol/holder/lobby.h"
#include "protocol/holder/pacer.h"
#include "protocol/holder/restart.h"
#include "protocol/program/copy_verdict.h"
#include "protocol/releases/releases.h"
#include "protocol/releases/unnamed_restarts.h"

namespace keel {

class Calls;
class Console;
struct ConsoleCursor;
struct ConsoleEnd;
struct ConsoleQuery;
struct ConsoleText;
class Loans;
class Overtaking;
struct Places;
class UsedNumbers;

class Primary {
 public:
  // `wake` must lead to `advance`, and may destroy this.
  Primary(Context& context, Replica& local, Group& group, Journal journal, std::function<void()> wake);
  ~Primary();

  void tick();
  // Releases what is committed, and starts, paces or stops the guest.
  void advance(bool handing_over);
  // No guest is running, and the log holds all that it did.
  bool at_rest() const { return !machine_ && !(restart_ && restart_->has_trial()); }
  // A restart is under way, and will end by itself.
  bool restarting() const {
    return restart_ && restart_->wait() == Restart::Wait::nothing && journal_.state().halted.empty();
  }
  // A restart or a delete keeps new requests waiting.
  bool holds_requests() const { return deletion_ || (restart_ && restart_->holds_requests()); }
  // The guest should run, and this host's runner keeps failing or does not start.
  bool cannot_run() const;
  bool leased() const { return context_.now() < group_.lease_deadline(); }

  void submit(Submission submission, Callback<std::string> done, std::function<bool()> caller_has_left);
  void trace(const Submission& submission, Callback<Fate> done);
  void read_console(const ConsoleQuery& query, Callback<ConsoleText> done);
  ConsoleEnd console_end() const;
  void note_console_filed(const ConsoleCursor& cursor);
  void list_clients(const std::string& after, Callback<ClientPage> done);
  void assign_client(const std::string& client, const std::string& owner, Callback<> done);
  void forget_client(const std::string& client, Callback<> done);
  void list_requests(Callback<std::vector<OpenRequest>> done);
  void abandon_requests(const RequestFilter& filter, Callback<size_t> done);  // Gives how many there were.
  void restart(RestartRequest request, Callback<> done);
  // The one that is under way, or else a new one.
  Deletion& deletion(Deletion::ChangeGoal change_goal);
  // Raises the fence to `revision`, and sets or with an empty text removes the base. See RolloutMark.
  void mark_for_rollout(uint64_t revision, const std::optional<std::string>& base, Callback<> done);
  void set_concurrency(uint32_t concurrency, Callback<> done);
  // Gives the present program other declarations (program/declarations.h), if its environment is still
  // `seen`.
  void declare(const Environment& seen, const Environment& wanted, Callback<> done);
  // Gives what is still owed once `seen` is acknowledged.
  void owed_swaps(Acknowledgement seen, Callback<DebtReport> done);
  void list_calls(Callback<CallList> done);
  void resolve_call(CallId id, Resolution resolution, Callback<> done);
  void give_up_call(CallId id, Callback<GivenUp> done);
  void on(const HostId& from, const CallReport& report);
  // Gives the pieces of a copy of files to the guest's kernel, and gets its verdict once that is committed.
  void copy_in(uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done);
  // Commits the sizes that the guest has now, so that the VM's may grow.
  void pin_sizes(Callback<> done);
  void import_part(uint64_t number, Bytes changes, Callback<> done);
  void end_import(uint64_t parts, std::vector<DeviceEvent> events, Callback<> done);
  void amend_import(const Amendment& amendment, Callback<> done);

  Generation generation() const { return group_.generation(); }
  const std::optional<Program>& program() const { return journal_.state().program; }
  Releases releases() const { return releases_in(journal_.state()); }
  bool knows_restart(uint64_t id) const;
  uint64_t early_releases() const { return count_early_releases(journal_.state()); }
  UnnamedRestarts unnamed_restarts() const { return unnamed_restarts_in(journal_.state()); }
  // It has all that the log has now.
  void snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done);
  ImageSizes guest_sizes() const;
  const Streams& streams() const { return streams_; }
  const Calls& calls() const { return *calls_; }
  // These two are of both.
  OutletNames outlets_in_use() const;
  bool held_up(const std::string& outlet) const;
  // Every guard asks this, so that none forgets a kind of output. An outlet with nothing pending is left out.
  std::vector<PendingOutput> pending_outputs() const;
  void describe(VmStatus& status) const;
  VmMeasures measure();

 private:
  friend class Restart;  // It is the part of a primary that lasts for one restart.
  friend class Deletion;

  // Waits for a checkpoint to commit.
  struct Held {
    CheckpointNumber number;
    std::function<void()> action;
  };

  // Waits to learn what the present program is owed.
  struct Inquiry {
    Acknowledgement seen;
    Callback<DebtReport> done;
  };
  static constexpr size_t kMostInquiries = 64;

  // Waits for the guest's last epoch, which shows what it has taken.
  struct Abandonment {
    std::vector<uint64_t> tickets;
    Callback<size_t> done;
  };

  struct OpenCopy {
    uint64_t attempt;
    size_t bytes;
    Callback<CopyVerdict> done;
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
  Inbox::Wait try_submit(Submission& submission,
                         Callback<std::string>& done);  // Takes both, unless it waits.
  // Requests whose keys find no room to open. They are in the lobby, but to an operator they are queued.
  std::vector<OpenRequest> unadmitted_requests() const;
  void admit(Submission submission, Callback<std::string> done);
  // Runs `action` once the inbox has the pages for `reads`.
  template <class T>
  void after_reading(std::function<void()> reads, Callback<T> done,
                     std::type_identity_t<std::function<void(Callback<T>)>> action);
  void release_committed();
  void settle_abandonments();
  bool has_started();  // False for a copy until its first start, which it records.
  void take_snapshots();
  void drive_machine(bool handing_over);
  bool is_let_run() const;
  bool should_run() const;
  bool images_ready();
  MachineStart machine_start(const OutletNames& outlets) const;
  void start_machine();
  void note_vitals();

  // primary_restart.cc
  bool in_phase(RestartPhase phase) const { return restart_ && restart_->phase() == phase; }
  Result<Release> choose_release(const RestartRequest& request) const;
  Result<> name_run(Release& job, const std::string& name);
  Result<> may_name_run(const std::string& name) const;
  void resume_restart();
  void drive_restart(bool handing_over);
  bool drop_restart_if_over();

  // restart_turns.cc
  bool needs_call_back();

  // primary_debts.cc
  bool knows_owing();
  void forget_owing();
  bool has_collected_debts();  // False while a program that has ended may be owed swaps that the list lacks.
  void drive_debts();
  void show_debts();
  void note_owing(Owing owing, bool last);
  void answer_inquiries(const Owing& owing);

  // primary_ending.cc
  EndFacts end_facts() const;
  EndVerdict foresee_end() const;  // Of a guest that is running, so the next instant may differ.
  std::optional<EndVerdict> judge_end_at_rest();  // Nothing until its kernel's list has been read.
  // These two are for after such a verdict.
  DebtReport report_at_rest() const;
  std::string command_to_acknowledge();

  // primary_console.cc
  Console& console();

  // primary_copies.cc
  Result<> may_copy_in() const;
  void take_verdicts(Epoch& epoch);
  void lose_copies();

  // primary_calls.cc
  void ask_calling_vms();
  void ask_calling_vm(const Awaited::Session& session, const std::vector<uint64_t>& numbers);
  void answer_caller(const Submission& question, Callback<std::string> done);
  void answer_callee(const Submission& question, Callback<std::string> done);

  // primary_tables.cc
  void move_clients_to_pages();
  void open_used_numbers();
  void drive_tables();
  void read_tables();

  // primary_admission.cc
  Places places() const;
  bool needs_guard() const;
  void note_dead_outlets(bool kernel_tells);
  void start_admission();
  void overtake();
  void tick_admission();
  std::string why_requests_wait() const;  // Empty unless one has waited for a place or for memory.

  // primary_programs.cc
  Bytes install(const Program& program, Duration up_after, const Bytes& image, std::string_view why);
  bool may_install();
  bool bring_to_rest();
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
  void take_epoch(Epoch epoch);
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
  std::unique_ptr<Console> console_;
  Inbox inbox_;
  Lobby lobby_;
  CheckpointNumber tables_from_ = 0;  // The images have the tables' pages once they hold this.
  std::optional<Lifetime> tables_reading_;
  Duration tables_asked_at_{};  // By `leased_`.
  Debts debts_{journal_};
  Streams streams_;
  std::unique_ptr<Calls> calls_;
  Lifetime questions_life_;  // Of those to calling VMs.
  std::unique_ptr<UsedNumbers> used_numbers_;
  std::unique_ptr<Loans> loans_;
  std::unique_ptr<Overtaking> overtaking_;
  uint64_t used_at_rest_ = 0;  // As in Places.
  Pacer pacer_;
  std::deque<Held> held_;
  std::vector<std::function<void()>> awaiting_lease_;
  std::deque<Held> snapshots_;      // These wait for their checkpoints to reach the images.
  std::deque<GuestInput> untaken_;  // A later machine on this host gets them again.
  std::optional<bool> old_kernel_;  // As a runner last said, or else the images.
  std::optional<bool> first_kernel_;
  std::optional<Lifetime> kernel_reading_;
  std::optional<Owing> owing_;  // Of the guest in the log, while no machine runs.
  std::optional<Lifetime> owing_reading_;
  std::vector<Inquiry> inquiries_;
  std::vector<Abandonment> abandonments_;
  std::unique_ptr<Restart> restart_;
  std::optional<Deletion> deletion_;
  std::optional<Time> callee_silent_since_;  // While one of those two keeps requests waiting.
  bool handing_over_ = false;
  Policy policy_;
  Lifetime life_;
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
  bool asked_for_list_ = false;
  bool began_at_eighth_level_ = false;  // Only then does its kernel send notes unasked.
  uint64_t shown_debts_ = 0;            // Their edition.
  std::vector<SwapVerdict> shown_verdicts_;
  Secrets secrets_;
  Time lease_ = kLongAgo;
  Pace pace_;
  uint64_t epochs_ = 0;
  uint64_t epoch_bytes_ = 0;
  uint64_t reply_bytes_ = 0;
  std::vector<OpenCopy> copies_;
  std::deque<CheckpointNumber> unapplied_epochs_;
  std::unique_ptr<Machine> machine_;
};

}  // namespace keel
