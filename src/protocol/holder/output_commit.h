// Promise 1: nothing leaves a VM until a majority has stored the checkpoint that produced it.
//
// Every checkpoint is cut here, and every output and answer waits here.
//
// Invariants:
// - An action runs only once all that the log and the journal had when it was given is committed, on two of
//   three members.
// - If all of that was committed already, it runs only under the lease, since a later holder may have gone
// on.
// - Actions that wait for a commit run in the order in which they were given.
// - Once the bulkhead is broken, nothing is cut and no action runs. A step that is still under way ends here.
#pragma once

#include "protocol/devices/device.h"
#include "protocol/holder/pacer.h"
#include "protocol/holder/tenure.h"

namespace keel {

class OutputCommit {
 public:
  using Action = std::function<void()>;

  OutputCommit(Tenure& tenure, const Devices& devices);

  // Appends a checkpoint with these changes of the guest's, and all that the devices have recorded.
  void cut(Bytes changes = {}, Haste haste = Haste::all);
  void cut_if_changed();

  void after_commit(Action action);
  // For an operator's change. A refusal waits as well, since it may rest on one that is not committed yet.
  void commit_change(Action then);
  void commit_change(Result<> result, Callback<> done);
  // For reading what a checkpoint has written.
  void once_in_images(CheckpointNumber number, Action action);
  void snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done);  // With all that the log has now.

  void release_committed();
  void pump();  // Lets the devices send what has been released.
  void release_for_images();

  bool is_full() const;  // No more answers should be added.
  Room room() const { return pacer_.room(); }
  // An outlet with nothing pending is left out.
  std::vector<PendingOutput> pending() const;

 private:
  struct Held {
    CheckpointNumber number;
    Action action;
  };

  void check_sound() const { KEEL_ASSERT_VM(!tenure_.bulkhead.fault()); }
  void advance_commit_point();

  Tenure& tenure_;
  Group& group_;
  const Devices& devices_;
  Pacer pacer_;
  std::deque<Held> held_;
  std::vector<Action> awaiting_lease_;
  std::deque<Held> awaiting_images_;
};

}  // namespace keel
