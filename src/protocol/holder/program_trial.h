// Runs a new program on a machine of its own, which takes no request and whose memory is thrown away.
#pragma once

#include "protocol/context.h"
#include "protocol/devices/secrets.h"
#include "protocol/holder/pacer.h"
#include "protocol/ports/program.h"

namespace keel {

// Only a damaged file system keeps a kernel at its files for this long.
inline constexpr Duration kFilesPatience = 10min;

// Why a program that has ended so was never up. Empty if it was: without a port, it may be a job that is
// done.
std::string why_not_up(const Program& program, GuestExit exit);
// The same for one with a port that has had its time.
std::string why_not_up(const Program& program, Duration waited);
// Leaves out what `with_last_words` has added.
inline std::string first_sentence(const std::string& text) { return text.substr(0, text.find(". ")); }
// Quotes the end of a console after `why`.
std::string with_last_words(const std::string& why, std::string_view console);

// Whether a program has had this much time, of the `passed` since it began. A busy host may have given it
// less.
bool has_run_for(const Machine& machine, Duration time, Duration passed, Duration own_time_before);

class ProgramTrial {
 public:
  // Errc::conflict is the program's failure. Any other error is the host's.
  using Verdict = Result<>;
  using Commit = std::function<void(Bytes disk_changes, std::string console)>;

  // Without `commit` it is a rehearsal, which has no effect and lasts until the program is up and passes any
  // health path. With it, it lasts until the program's files are on the disk. `start` describes the VM, and
  // has no callbacks. `wake` must lead to `advance`, and may destroy this.
  ProgramTrial(Context& context, MachineStart start, const NewProgram& program, Secrets secrets,
               std::function<void()> wake, Commit commit = {});

  // `leased` is a clock that runs only while the holder has its lease.
  std::optional<Verdict> advance(Duration leased, Time lease_deadline, const Room& room);
  // Has a service's rehearsal go on until it has answered one request. See kFailsProbe.
  void probe() { probes_ = true; }
  // Gives a rehearsal this address. No peer answers there, so it passes at the program's first dial or
  // look-up.
  void let_dial(network::Ipv4 address);
  // The old program has changed more than a snapshot holds, so a failure says nothing of the new one.
  bool lost_its_disk() const { return start_.disk && start_.disk->lapsed(); }

 private:
  void launch();
  void tell_address();
  void on_epoch(Epoch epoch);
  void answer(const GuestSwap& swap);
  static std::optional<Verdict> judge_probe(const Epoch& epoch);
  void ask(const std::string& path);
  void watch_health(Duration waited);
  std::optional<Verdict> judge_health(const Epoch& epoch);
  void decide(Verdict verdict);
  void decide_and_wake(Verdict verdict);
  tl::unexpected<Error> failure(const std::string& why) const;

  // A service may wait for a swap's outcome before it listens, and a rehearsal's swaps reach no bank. So it
  // is tried with each of these in turn.
  enum class Pretence : uint8_t { all_made, keys_absent };

  // Of one machine.
  struct Run {
    bool started = false;
    bool awaits_files = false;
    bool probed = false;
    uint64_t requests = 0;
    // Set while it listens and its health path has yet to pass.
    std::optional<std::string> unhealthy;
    bool awaits_reply = false;
    Duration asked_after{};                 // As `waited`.
    bool has_called = false;                // And has been refused, as all calls are here.
    std::optional<Duration> waiting_since;  // For the runner, then for the files, and then for the program.
    std::optional<Duration> launched_at;
    Duration own_time_before{};  // As of `waiting_since`.
    Time lease = kLongAgo;
    Pace pace;
    uint64_t epochs = 0;
    uint64_t bytes = 0;
    std::map<uint32_t, uint64_t> swaps;  // How many it has been answered, by outlet.
    std::string last_words;
    Secrets::Unfinished unfinished;
  };

  Machines& machines_;
  MachineStart start_;
  const NewProgram program_;
  const bool has_port_;
  const std::optional<std::string> health_path_;
  const Secrets secrets_;
  std::function<void()> wake_;
  Commit commit_;
  Pretence pretence_ = Pretence::all_made;
  bool probes_ = false;
  network::Ipv4 address_ = 0;
  Run run_;
  std::optional<Verdict> verdict_;
  std::unique_ptr<Machine> machine_;
};

}  // namespace keel
