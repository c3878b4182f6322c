// The work that a VM's jobs have done, so that no rollout does any a second time.
//
// Work is a program, its arguments, its plain variables and the contents of its files. Modes, times, secrets
// and Keel's own settings are no part of it. With a root, two releases do the same work if they show the same
// files, and also if they were given the same root: one that comes again lands on what others have left.
#pragma once

#include "protocol/devices/journal.h"
#include "protocol/devices/releases.h"

namespace keel::work {

// Which release has done some work before.
enum class Precedent : uint8_t {
  none,
  current,     // Or is doing it, or has failed at it.
  unfinished,  // Likewise, and it is undeclared, has not ended, and pays unasked. So it may be a batch.
  withdrawn,   // The one from which the VM has gone back.
  earlier,     // Any other.
  unknown,     // None that the VM remembers, but it has had releases under hosts that remembered no work.
  suspected,   // Likewise, and it pays unasked. So those may have been batches.
};
BOOST_DESCRIBE_ENUM(Precedent, none, current, unfinished, withdrawn, earlier, unknown, suspected)

struct Work {
  uint64_t task = 0;     // All but the files.
  std::string contents;  // These two are as in Release.
  std::string root_contents;
};

uint64_t task_of(const Program& program);
bool may_be_job(const Program& program);
bool is_same(const Release& one, const Release& other);
// Whether the VM has made swaps, and its present release has had no client, as a batch does.
bool pays_unasked(const DeviceState& state);
void note_request(Journal& journal);  // The program has taken one.
// Whether nothing but its exit with 0 at SIGTERM suggests a job. It then counts as the worker that it was.
bool was_stopped_worker(const Release& release, const DeviceState& state);
// Whether `next` must stay ended if `old` has finished. A stopped worker does so only in the very same
// release.
bool may_repeat(const Release& next, const Release& old, const DeviceState& state);
// Whether the previous release may be a finished job, though it is not marked so: 0.3.0 marked none.
bool may_have_finished_unseen(const Releases& kept, const DeviceState& state);

// Tells the kept releases what their files hold, and gives the work of one that would follow them.
Work learn(Releases& kept, uint64_t task, const FileContents& contents);
Precedent precedent_of(const Work& work, const Releases& kept, const DeviceState& state);

// A VM forgets none of its work, so it takes no further job once this is false.
bool has_room(const DeviceState& state);
void remember(Journal& journal, const Release& job);
void remember(Journal& journal, const Releases& kept);  // Those that are jobs, and have run.
// Before a new release can push one of these out. `for_good` says that no older host can hold the VM again.
void note_seen(Journal& journal, const Releases& kept, bool for_good);

}  // namespace keel::work
