// Runs a new program on a machine of its own, which takes no input and whose memory is thrown away.
#pragma once

#include "protocol/context.h"
#include "protocol/holder/pacer.h"
#include "protocol/program.h"

namespace keel {

// Why a program that has ended so was never up. Empty if it was: without a port, it may be a job that is
// done.
std::string why_not_up(const Program& program, GuestExit exit);
// The same for one with a port that has had its time.
std::string why_not_up(const Program& program, Duration waited);
// Quotes the end of a console after `why`.
std::string with_last_words(const std::string& why, std::string_view console);

class ProgramTrial {
 public:
  // Errc::conflict is the program's failure. Any other error is the host's.
  using Verdict = Result<>;
  using Commit = std::function<void(Bytes disk_changes, std::string console)>;

  // Without `commit` it is a rehearsal, which has no effect and lasts until the program is up. With it, it
  // lasts until the program's files are on the disk. `start` describes the VM, and has no callbacks. `wake`
  // must lead to `advance`, and may destroy this.
  ProgramTrial(Context& context, MachineStart start, const NewProgram& program, std::function<void()> wake,
               Commit commit = {});

  // `leased` is a clock that runs only while the holder has its lease.
  std::optional<Verdict> advance(Duration leased, Time lease_deadline, const Room& room);

 private:
  void on_epoch(Epoch epoch);
  void decide(Verdict verdict);
  void decide_and_wake(Verdict verdict);
  tl::unexpected<Error> failure(const std::string& why) const;

  const NewProgram program_;
  const bool has_port_;
  std::function<void()> wake_;
  Commit commit_;
  std::shared_ptr<const DiskSnapshot> disk_;
  bool started_ = false;
  bool awaits_files_;
  std::optional<Duration> waiting_since_;  // For the runner, then for the files, and then for the program.
  Time lease_ = kLongAgo;
  Pace pace_;
  uint64_t epochs_ = 0;
  uint64_t bytes_ = 0;
  std::string last_words_;
  std::optional<Verdict> verdict_;
  std::unique_ptr<Machine> machine_;
};

}  // namespace keel
