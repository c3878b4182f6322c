// The releases that a VM keeps, and how far a restart has come. Both are extensions of its state.
#pragma once

#include <boost/describe/enum.hpp>

#include "protocol/releases/rule_changes.h"
#include "protocol/state/state.h"

namespace keel {

// All that it takes to start a program afresh. With a root, its environment names its files on the disk.
struct Release {
  uint64_t number = 1;
  Program program;
  Duration up_after = kDefaultUpAfter;  // These two are as in NewProgram.
  Duration start_within = kDefaultStartWithin;
  std::optional<shelf::Place> executable;
  // The root that its environment names is the last that was laid. Not sure of one from below level 5: a host
  // of 0.2.0 may have laid another since, and left the name as it was.
  bool knows_root = false;
  // It had no port and had exited with 0 by itself when it was replaced, so going back must not run it.
  bool finished = false;
  // It was a job, and had not ended when it was replaced. Of the current release: it has been left down
  // since, and starts once it is declared a worker.
  bool in_doubt = false;
  std::string run;  // Of a job, and of nothing else (runs.h).
  // It was loaded as ended: its run had started before, or the VM went back to it. Of a restart's next
  // release: the VM is going back to it.
  bool not_run = false;
  std::string last_run;             // The name that its run had, before it was declared to be no job.
  std::optional<RuleChange> rules;  // With which it replaced the release before, if that had others.
  // Of the previous release: the settings that the VM's hostnames had when it was replaced, in the API's
  // words.
  std::string hostnames;

  // False for a program without a root that was loaded below level 5.
  bool kept() const { return executable || program.has_root(); }
};

// Part of the reason of a VM whose current release is `in_doubt`.
inline constexpr const char* kMayBeUnfinished =
    "at a restart, and was not run again, because a program without a port counts as a job. If it is a "
    "worker, `keel vm set --kind worker` starts it";

struct Releases {
  std::optional<Release> current;  // Nothing if the VM's program is not recorded at all.
  std::optional<Release> previous;
  uint64_t last_number = 1;
  std::vector<shelf::Place> in_use;  // The rest of the shelf is zeros.

  const Release* find(uint64_t number) const;  // Only one that is kept.
  bool needs(shelf::Place place) const;
};

// A restart goes through these in order. It can end early, with nothing changed, until `stopping` begins.
enum class RestartPhase : uint8_t {
  rehearsing,  // The new program runs on a copy of the disk, which is thrown away. The old one serves.
  storing,     // Its executable goes on the shelf.
  finishing,   // From here on new requests wait, and the phase is committed. The old program answers its own.
  stopping,    // The old program has SIGTERM, and its grace.
  staging,     // No program runs. The new one's files go on the disk, and it is loaded.
  starting,    // It runs for good, and is not up yet. The restart has succeeded once it is.
  failed,      // No program runs, and the old release is being loaded.
  reverting,   // That runs afresh, and is not up yet.
};
BOOST_DESCRIBE_ENUM(RestartPhase, rehearsing, storing, finishing, stopping, staging, starting, failed,
                    reverting)

// What a later holder needs to go on with a restart.
struct RestartProgress {
  uint64_t id = 0;
  RestartPhase phase = RestartPhase::rehearsing;
  Release next;
  bool brings_files = false;  // They are only in the caller's request.
  ImageSizes sizes;
  Duration finish_within{};
  Duration grace{};
  bool spares_requests = false;
  Releases before;                    // From `stopping` on.
  std::optional<GuestExit> old_exit;  // The old program had ended by itself, so a failure must not rerun it.
  std::string failure;                // From `failed` on. Empty if the files were lost with a holder.
  bool spares_swaps = false;
  std::optional<uint64_t> stops_for;  // An earlier restart, which has already sent the old program SIGTERM.
  bool kills = false;                 // These two are as in RestartRequest.
  std::string hostnames;
};

// Whether it has no port, is not declared a worker, and has exited with 0.
bool has_finished(const Release& release, const std::optional<GuestExit>& exit);
bool is_same_release(const Release& old, const Release& next);
// For a release that is about to be loaded: how it ended, if it must not run. A job starts only from the
// restart that brings its run, so one that the VM goes back to stays ended even if it never began.
std::optional<GuestExit> stays_ended(const DeviceState& state, const Release& release);

// For a program that has just been loaded.
device::Starting start_of(const Program& program, Duration up_after);

bool has_releases(const DeviceState& state);
// For a VM that has none recorded, its program is its one release.
Releases releases_in(const DeviceState& state);
std::optional<RestartProgress> restart_in(const DeviceState& state);

device::Extension as_event(const Releases& releases);
device::Extension as_event(const std::optional<RestartProgress>& restart);

// Where the clock stood when the VM's memory was last emptied.
GuestClock clock_in(const DeviceState& state);
device::Extension as_event(const GuestClock& clock);

}  // namespace keel
