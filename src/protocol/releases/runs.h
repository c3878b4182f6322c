// The runs of jobs that a VM has started. A name is recorded in the checkpoint that loads its
// program, and once that has begun, no program is ever loaded to run under it again.
#pragma once

#include "protocol/releases/releases.h"
#include "protocol/state/journal.h"

namespace keel::runs {

// For a run that was given no name. No operator's name begins like this, and no release's number recurs.
std::string name_for(uint64_t release);
bool is_unnamed(std::string_view run);

// How the run ended, or nothing if it has not started. It must not be under way.
std::optional<GuestExit> end_of(const DeviceState& state, const std::string& name);
bool has_room_for(const DeviceState& state, const std::string& name);

// Whether `next` is the current release's program with its first name for a run. Only an operator knows if
// that means the run that it has had, whatever kind the program was taken for then.
bool may_mean_past_run(const Release& current, const Program& next);

// Without an exit, the run is under way.
device::Extension as_event(const std::string& name, std::optional<GuestExit> exit);

// Whether the current job has been loaded, and no epoch of it recorded. If it ends like that, nothing can
// have seen it, so it has not run. Only from the eighth level on, since an older holder would not note its
// start.
bool awaits_start(const DeviceState& state);
device::Extension awaiting_start(bool awaits);
void note_start(Journal& journal);
// Whether the current job was ended before it began. Its name is then free for the next restart to bring.
bool is_withdrawn(const DeviceState& state, const Release& current);
void note_end(Journal& journal, const std::string& name, GuestExit exit);

// Up to 0.6.0 only declared jobs had runs. This gives one to each kept release that is a job by default, as a
// run that has started.
void add_missing(Journal& journal);

// Only a kept release can bring one of Keel's own names back, so the others need no room.
void forget_unnamed(Journal& journal, const Releases& kept);

}  // namespace keel::runs
