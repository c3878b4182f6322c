// A running guest, as the protocol sees it: inputs go in, and epochs come out.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <variant>

#include "base/changes.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/ports/disk_snapshot.h"
#include "protocol/ports/guest_calls.h"
#include "protocol/ports/outlet.h"
#include "protocol/ports/owed.h"
#include "protocol/program/shelf.h"

namespace keel {

struct GuestRequest {
  uint64_t ticket = 0;  // Names the request in its reply, on this host or a later one.
  std::string client;
  uint64_t number = 0;
  std::string body;
  std::string owner;
};

// An outcome's number is a packed SwapId.
using GuestInput = std::variant<GuestRequest, Outcome, CallAnswer>;

struct GuestSwap : SwapRequest {
  uint32_t outlet = 0;         // Its place in the program's list.
  uint32_t inputs_before = 0;  // How many of its epoch's inputs the guest had taken. Only a trace uses it.
};

struct GuestReply {
  uint64_t ticket = 0;
  std::string body;
};

struct GuestExit {
  int32_t code = 0;
  int32_t signal = 0;  // Not 0 if it crashed.

  bool operator==(const GuestExit&) const = default;
};

// The guest took an input ahead of older ones.
struct Passing {
  uint32_t place = 0;   // Among its epoch's inputs.
  uint32_t passed = 0;  // How many older ones were untaken.
};

// What a runner says of its guest.
struct Vitals {
  uint64_t free_bytes = 0;
  bool old_kernel = false;   // An earlier release loaded it.
  bool sees_to_end = false;  // At a SIGKILL its kernel sends its last swaps, and frees its robust mutexes.
  bool lacks_tcp = false;    // It has a kernel that takes no packets.
  Owing owing;               // As of its latest cut or sleep, and never with a list.
};

// What a guest did between two instants. Its changes are valid (Author::guest), and each string is within
// its limit. The protocol checks the rest: counts and tickets.
struct Epoch {
  Bytes changes;
  uint32_t inputs_taken = 0;     // How many more of the delivered inputs the images now reflect.
  std::vector<GuestSwap> swaps;  // Each is numbered on from its stream's last.
  std::vector<GuestReply> replies;
  std::string console;
  std::optional<GuestExit> exit;
  bool last = false;       // The guest runs no more: it exited, or `finish` was called.
  bool up = false;         // With `report_up`: it has asked for an input, or if it has a port, listens there.
  bool root_laid = false;  // Its kernel has put a restart's files on the disk, and done nothing since.
  std::vector<Passing> passings;
  bool switching =
      false;    // Its kernel exchanged one release's files for another's, before the program began.
  Owing owing;  // With the list, if it is known, in a last epoch and in the first after `list_owed`.
  std::vector<GuestCall> calls;
  Bytes packets;  // A batch (network/batch.h), with the kernel's notes among them. None of it is checked.

  bool uses_outlet() const {
    return !swaps.empty() || std::ranges::count(calls, CallStep::made, &GuestCall::step) > 0;
  }
};

// Moves the inputs that an epoch took to the front, in the order in which it took them. False, with nothing
// moved, if it claims any that are not there.
inline bool bring_forward(const Epoch& epoch, std::deque<GuestInput>& untaken) {
  const auto known = [&](Passing each) {
    return each.place < epoch.inputs_taken && size_t{each.place} + each.passed < untaken.size();
  };
  if (epoch.inputs_taken > untaken.size() || !std::ranges::all_of(epoch.passings, known)) return false;
  for (const auto [place, passed] : epoch.passings) {
    const auto first = untaken.begin() + place;
    std::rotate(first, first + passed, first + passed + 1);
  }
  return true;
}

// How far a guest may run ahead of its replicas. Epochs and bytes (of `changes`) count from the machine's
// start. It may cut while it has cut fewer than `epochs` and fewer than `bytes`.
struct Pace {
  // A guest with inputs to answer may put this many times `epoch_bytes` in an epoch.
  static constexpr uint64_t kOverdraft = 4;

  uint64_t epochs = 0;
  uint64_t bytes = 0;
  uint64_t epoch_bytes = 0;  // A guest with about this much uncut is held until it may cut.
  uint64_t applied = 0;      // Epochs that the local image files reflect. Later ones may be partly there.
  uint64_t reply_bytes = UINT64_MAX;  // It does not run while the bodies of its replies come to more.
  // An epoch with an output may also be cut within these.
  uint64_t output_epochs = 0;
  uint64_t output_bytes = 0;

  bool operator==(const Pace&) const = default;
};

// Destroying it ends the guest at once, and no callback follows. That is allowed inside a callback.
class Machine {
 public:
  virtual ~Machine() = default;

  // Inputs reach the guest in order, except that outcomes may pass requests. The protocol bounds how many are
  // untaken (limits.h).
  virtual void deliver(const GuestInput& input) = 0;
  // Nobody waits for this request's reply any more. If it is untaken, it may count as taken and never be
  // seen.
  virtual void abandon(uint64_t /*ticket*/) {}
  virtual void allow_large_replies() {}  // Until then, none may be over limits::kReply.
  // The guest runs only before this time, which never falls. The runner enforces it by itself.
  virtual void lease_until(Time deadline) = 0;
  virtual void pace(const Pace& pace) = 0;
  // Stops the guest for good and cuts a last epoch, whatever the pace and the lease.
  virtual void finish() = 0;
  virtual Duration cpu_time() const { return {}; }             // That it has used so far.
  virtual std::optional<Vitals> vitals() const { return {}; }  // Nothing until the guest has been resumed.
  // How long the guest has run, or slept of its own will. Nothing if the machine cannot tell that from the
  // time for which its host has kept it waiting.
  virtual std::optional<Duration> own_time() const { return {}; }
  virtual bool is_idle() const { return true; }      // It sleeps, and an input would wake it.
  virtual Duration read_wait() const { return {}; }  // How long one read of its images has been under way.
  // Has an epoch with Owing::list cut soon, even if the guest sleeps.
  virtual void list_owed() {}
  // What a service can read at its outlet's URL, by rising serial. Only the first 1,025 are shown.
  virtual void show_inherited(std::span<const InheritedSwap> /*swaps*/) {}
  // Gives the guest's kernel the pieces of a copy of files, after those of any earlier one.
  virtual void deliver_files(const std::vector<Bytes>& /*pieces*/) {}
  // A batch for the guest's kernel. What finds no room is dropped. Packets do not count as inputs.
  virtual void deliver_packets(const Bytes& /*batch*/) {}
};

struct SwapNumbers {
  std::string outlet = kDefaultOutlet;
  uint64_t next = 1;         // The number that the guest's next swap will have.
  uint64_t oldest_open = 1;  // The first whose outcome it has not taken, perhaps an earlier program's.
  uint64_t first_own = 1;  // The outcomes before this one only make room, and the program does not get them.

  uint64_t open() const { return next - oldest_open; }
};

// A guest's monotonic clock, and the wall clock at the same moment. Zeros if no program has run.
struct GuestClock {
  int64_t monotonic_ns = 0;
  int64_t wall_ns = 0;
};

// By this host's clock. It is empty by default.
struct Period {
  Time begin = kLongAgo;
  Time end = kLongAgo;
};

struct MachineStart {
  VmId vm;
  std::string name;
  ImageSizes sizes;
  std::vector<SwapNumbers> outlets{1};  // In the order of the program's list.
  std::function<void(Epoch)> on_epoch;
  // The host's failure, not the guest's: the runner was killed or could not start (Errc::io), or a page
  // could not be read or failed its checksum (Errc::corrupt). Nothing follows it.
  std::function<void(Error)> on_failure;
  // The runner has all that it needs of the host. It comes before any epoch, and needs no lease.
  std::function<void()> on_started = [] {};
  // The guest's first request for an input ends an epoch, as output does, and sets Epoch::up.
  bool report_up = false;
  // A newly loaded program to run on trial, as changes to a memory of zeros. It takes the place of the memory
  // image, and reads the local disk image behind its own writes. Its memory is never stored.
  std::optional<Bytes> trial;
  // For a trial beside a guest that is running: the disk to read instead.
  std::shared_ptr<const DiskSnapshot> disk;
  // The program gets SIGTERM, unless an earlier machine has already sent it for the restart with this id.
  std::optional<uint64_t> terminate;
  bool kill = false;  // It gets SIGKILL instead. Only for a guest with Vitals::sees_to_end.
  GuestClock clock;   // From which a newly loaded program's goes on.
  // The guest is known to have lived then, on another host. An idle one has no checkpoints to show that.
  Period alive;
  bool needs_sockets = false;   // If it has no kernel yet, it is to get the larger one.
  std::vector<uint16_t> ports;  // It is up once it listens on one of these, unless it has a port for HTTP.
};

struct Program;

class Machines {
 public:
  // Keeps a prepared runner waiting.
  using Standby = std::shared_ptr<const void>;

  virtual ~Machines() = default;

  // Does ahead of `start` all that does not depend on what the images hold, so they may go on changing.
  virtual Standby prepare(VmId vm, const std::string& name, ImageSizes sizes) = 0;
  // Has the prepared runner load the memory too, and load again what changes. `done` runs once it has been
  // through all of it or has given up, perhaps before this returns, and never after the Standby has gone.
  virtual void preload(VmId /*vm*/, const std::function<void()>& done) { done(); }

  // Resumes the guest from the local replica's images, which from now on take only this machine's own
  // epochs. It does not run before its first `lease_until`.
  virtual std::unique_ptr<Machine> start(MachineStart start) = 0;

  // Gives the image that starts `program` afresh, from the local replica's images. Without a root it needs an
  // `executable`, or else must be the program in the memory, loaded with a restart policy.
  virtual void load_again(VmId vm, ImageSizes sizes, const Program& program,
                          std::optional<shelf::Place> executable, Callback<Bytes> done) = 0;

  // As of the last checkpoint in the local replica's images.
  virtual void read_clock(VmId vm, Callback<GuestClock> done) = 0;
  // Likewise, with the list. Nothing may change the images meanwhile.
  virtual void read_owed(VmId /*vm*/, ImageSizes /*sizes*/, const Callback<Owing>& done) { done(Owing{}); }
  // Vitals::old_kernel, likewise. Machines that have no kernels need not answer.
  virtual void is_kernel_old(VmId /*vm*/, const Callback<bool>& /*done*/) {}
};

}  // namespace keel
