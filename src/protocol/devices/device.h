// What a primary asks of each thing by which its guest reaches the world: the streams, the calls, the inbox
// and the console.
//
// An epoch passes through every device in these steps, and what a device has to send leaves only in the last:
//   plausible, then taken for each input, then take, then record, then release, and after the commit pump.
// A device keeps all that a later holder needs in the journal, or in pages of the state image.
#pragma once

#include "protocol/ports/machine.h"
#include "protocol/wire/status.h"

namespace keel {

class Secrets;

class Device {
 public:
  virtual ~Device() = default;

  // Whether a guest that has taken the first of `untaken` may have done this. A guest is not trusted.
  virtual bool plausible(const Epoch& /*epoch*/, const std::deque<GuestInput>& /*untaken*/) const {
    return true;
  }
  virtual void taken(const GuestInput& /*input*/) {}  // It may be another device's.
  // Records its own part of the epoch, and cuts nothing. True if that may be a payment (debts.h).
  virtual bool take(Epoch& epoch, Secrets& secrets) = 0;
  virtual void epoch_cut() {}  // The log now has that epoch's checkpoint.

  // These two are for every checkpoint, with an epoch or without. The first brings the journal up to date,
  // and gives the changes to the device's own pages.
  virtual std::string record(CheckpointNumber /*number*/) { return {}; }
  // What to do once that checkpoint is committed, if anything.
  virtual std::function<void()> release() { return nullptr; }
  virtual void pump(Time /*lease_deadline*/) {}  // Sends what has been released.

  virtual void tick(bool /*guest_runs*/) {}
  virtual void guest_started() {}
  virtual void guest_stopped() {}  // It may go on later, from its last checkpoint.
  virtual void program_ended() {}  // Before the journal says so.

  // Every guard asks for this, so that none forgets a kind of output.
  virtual void add_pending(std::vector<PendingOutput>& /*all*/) const {}
  virtual std::string trouble() const { return ""; }  // Why some output waits, if any does.
  virtual void describe(VmStatus& /*status*/) const {}

  // Asserts its invariants, between steps. A failure halts the VM (state/bulkhead.h), so they must hold of
  // what every release has stored.
  virtual void check() const = 0;
};

// In the order in which they take an epoch.
using Devices = std::vector<Device*>;

}  // namespace keel
