// Decides when the guest runs and when an epoch is cut. `yield`, `wait` and `end` may cut, and may be the
// end of the process, so call them only when the guest's registers agree with its memory and devices.
//
// An epoch is cut, as soon as the pace allows:
//   - when it holds output and the guest has nothing more to do, or has gone on for a moment, which a busy
//     host makes long enough for the inputs that it has gathered;
//   - when it is full, and until then the guest is held, so that a burst becomes many small epochs;
//   - when the daemon wants the list of what the program is owed;
//   - 25 ms after the guest began to run in it. While it is small and nobody waits for it, time asleep does
//     not count, up to 5 s.
//
// While the pace has no bytes left, a cut makes no new room. So a guest that writes faster than its replicas
// is held on an empty epoch, and an output neither waits for more bulk nor carries any past the pace.
//
// A guest that is serving inputs runs on. Its epoch may be Pace::kOverdraft times as large, so an input wakes
// a guest that its other work has had held. And an output waits for six times as long as a cut takes, up to
// 25 ms, so that one epoch serves many requests. An HTTP service's waits for sixteen times as long.
#pragma once

#include "vm/runner/guest.h"

namespace keel::vm {

// One step of a guest may add this much to the console.
inline constexpr size_t kMaxConsoleStep = 16 * KiB;

class Scheduler {
 public:
  explicit Scheduler(Guest& guest) : guest_(guest) {}

  // Returns when the guest may take another step. Nearly free when there is nothing to do.
  void yield();
  // The same, once the guest's clock has reached `deadline` or there is an input of these InputKinds.
  // A standstill may change the deadline meanwhile.
  void wait(const int64_t& deadline, uint32_t inputs);
  // The guest has looked for an input and found none, so no more output is likely to follow. If it must be
  // held, that happens here, so look again afterwards: told "nothing", it would write more before it next
  // looked.
  void found_no_input();
  // The kernel has just let a thread run, whose limits now count too.
  void turn_begins();
  // The guest has exited.
  [[noreturn]] void end();

 private:
  enum class Output : uint8_t { none, lingering, hurried };

  bool has_run() const { return cut_due_ != Time::max(); }
  bool is_service() const { return guest_.state.owed_table != 0; }
  bool may_have_queue() const;
  bool count_answers();
  bool serving() const;
  size_t epoch_size() const;
  size_t bulk_limit() const { return epoch_pages_ - std::min(unpaid_pages_, epoch_pages_); }
  size_t epoch_limit() const;
  Time lingering_ends() const;
  Time output_due() const;
  bool epoch_full() const;
  bool epoch_quiet() const;
  Pace look_around(Time now);
  void cut(Time now);
  [[noreturn]] void cut_last();
  Time chores_due() const;
  void do_chore(Time now);
  Time turn_deadline() const;
  void let_run(Time now, Time wake);

  Guest& guest_;
  size_t epoch_pages_ = 0;           // When an epoch is full, without an overdraft.
  size_t pages_before_input_ = 0;    // More than that, if the pace has fallen. An overdraft comes on top.
  size_t unpaid_pages_ = 0;          // Cut since the pace last had bytes left.
  size_t bytes_a_page_ = kPageSize;  // What a dirty page came to in the last epoch, if that was full.
  // Memory that hardly changes says nothing of the disk, so each block then counts as this many pages.
  size_t block_weight_ = 1;
  bool was_of_blocks_ = false;  // The last epoch, for the most part.
  Time cut_due_ = Time::max();  // Never, while the guest has not run.
  Time quiet_ends_;
  Duration held_{};  // In this epoch, because it was full.
  Output output_ = Output::none;
  bool follows_output_ = false;  // The last epoch had one, and was cut while the guest still ran.
  Time output_at_;               // The first of this epoch.
  // Each input is taken to call for one output. A wrong count costs only time.
  size_t unanswered_ = 0;
  DaemonLink::Uncut counted_;
  Time cut_ended_;
  std::array<Duration, 2> cuts_took_{};  // The shorter counts, since the runner may have been preempted.
  Time trim_due_ = Time::max();
};

}  // namespace keel::vm
