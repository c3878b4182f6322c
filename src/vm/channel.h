// The memory that a daemon shares with one runner. The guest can write all of it, so the daemon only
// ever copies from it, and checks the copy.
//
// The daemon wakes the runner with a futex, or a signal if the guest is running, and only for what the
// runner says it is waiting for. The runner wakes the daemon by writing a byte to the doorbell pipe.
#pragma once

#include <keel/guest.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/changes.h"
#include "base/result.h"
#include "protocol/limits.h"
#include "vm/owed_table.h"
#include "vm/page_desk.h"
#include "vm/ring.h"
#include "vm/tracker.h"

namespace keel::vm {

static_assert(KEEL_BLOCK_SIZE == kPageSize && KEEL_MAX_CLIENT == limits::kName &&
              KEEL_MAX_REQUEST == limits::kRequest && KEEL_MAX_REPLY == limits::kReply &&
              KEEL_MAX_KEY == limits::kKey && KEEL_MAX_VALUE == limits::kValue &&
              KEEL_MAX_OPEN_SWAPS == limits::kOpenSwaps && KEEL_MAX_OUTLETS == limits::kOutlets);
static_assert(sizeof(OwedRecord::key) == limits::kKey &&
              sizeof(OwedRecord::outlet_name) > limits::kOutletName);

inline constexpr uint64_t kChannelFormat = 13;
inline constexpr const char* kRunnerName = "keel-runner";
inline constexpr const char* kCheckPatchesVariable = "KEEL_CHECK_PATCHES";  // See runner/patch_check.h.
inline constexpr int kInterruptSignal = SIGALRM;
inline constexpr size_t kMaxEpochReplies = 1024;
inline constexpr size_t kMaxEpochPackets = 4096;  // The daemon's core thread reads each.
inline constexpr size_t kMostPorts = 64;
// An epoch has at most this many new pages and blocks, whatever the pace, and as many hot pages again. A
// timer that is late in a burst can add more, but nothing like kMaxEpochBytes.
inline constexpr size_t kMaxEpochPages = 16 * MiB / kPageSize;
inline constexpr size_t kMaxEpochBytes = 128 * MiB;
// The runner of a program on trial holds all that it writes to the disk, up to this much.
inline constexpr size_t kMaxTrialWrites = 1 * GiB;

// What a runner inherits, and nothing else.
enum Descriptor : int { kChannelFd = 3, kDoorbellFd, kEndOfDescriptors };

// Bits of Control::waiting_for.
enum Wake : uint32_t {
  kWakeNothing = 0,
  kWakeInput = 1,
  kWakeLease = 2,
  kWakePace = 4,
  kWakeRoom = 8,
  kWakeFinish = 16,  // Or for a list of what is owed, for pieces of files, or for a lapse.
  kWakeBySignal = 32,
  kWakePackets = 64,
};

struct Setup {
  uint64_t format = kChannelFormat;
  ImageSizes sizes;
  int32_t daemon_pid = 0;
  Tracker tracker = Tracker::automatic;
  bool trial = false;
  bool checks_patches = false;
};

// Owing, without its list.
template <class Word>
struct OwingWords {
  Word known, first_kernel, keeps_read, exit_replied, newest, last, acknowledges;

  Owing owing() const {
    return {known != 0, first_kernel != 0, keeps_read != 0, exit_replied != 0, newest, last, acknowledges};
  }
};
using OwingFrame = OwingWords<uint64_t>;

struct Control {
  Setup setup;

  // Written by the daemon.
  alignas(64) std::atomic<uint32_t> updates;  // The futex. Rises after every change that it makes.
  std::atomic<uint32_t> finish;
  std::atomic<uint32_t> outlets;  // This and `swap_numbers` are written before the first lease.
  std::atomic<uint32_t> report_up;
  std::atomic<uint64_t>
      terminate;  // Not 0: it names a restart that wants SIGTERM sent. Before the first lease.
  std::atomic<uint32_t> needs_sockets;                  // MachineStart::needs_sockets, likewise.
  std::array<std::atomic<uint16_t>, kMostPorts> ports;  // MachineStart::ports, likewise, and then zeros.
  std::atomic<uint32_t> kill;                           // MachineStart::kill. Before the first lease.
  std::atomic<int64_t> clock_ns, clock_wall_ns;         // MachineStart::clock. Before the first lease.
  std::atomic<int64_t> alive_from_ns, alive_until_ns;   // MachineStart::alive, likewise.
  std::atomic<uint32_t> lists_wanted;                   // Rises with each Machine::list_owed.
  std::atomic<int64_t> lease_ns;
  std::atomic<int64_t> lapsed_ns;  // The end of the last lease that ran out before it was renewed.
  std::atomic<uint64_t> epochs, bytes, epoch_bytes, applied, reply_bytes, output_epochs,
      output_bytes;                // The Pace.
  std::atomic<int64_t> linger_ns;  // WakeUps::linger.
  std::atomic<uint32_t> large_replies;
  std::atomic<uint32_t> inputs_held;  // Some did not fit. The runner clears it, and rings.
  std::atomic<uint32_t> pieces_held;  // Likewise.

  // Written by the runner.
  alignas(64) std::atomic<uint32_t> waiting_for;
  std::atomic<uint32_t> started;
  std::atomic<uint32_t> resumed;  // The next five are the Vitals, from then on.
  std::atomic<uint32_t> free_pages;
  std::atomic<uint32_t> old_kernel;
  std::atomic<uint32_t> sees_to_end;
  std::atomic<uint32_t> lacks_tcp;
  OwingWords<std::atomic<uint64_t>> owing;
  // How long the guest has slept of its own will. During such a sleep, less the host's time.
  std::atomic<int64_t> slept_ns;
  std::atomic<uint32_t> failure;  // An Errc, once `failure_text` is written; never Errc::invalid, which is 0.
  std::array<char, 200> failure_text;

  RingPositions inputs;
  RingPositions outputs;
  RingPositions pieces;
  RingPositions packets;

  // Last, so that places which are not used take no page.
  struct Numbers {
    std::atomic<uint64_t> next, oldest_open, first_own;
  };
  std::array<Numbers, limits::kOutlets> swap_numbers;
};

inline constexpr size_t kMostInherited = kMostOwedListed + 1;

// Machine::show_inherited. Only the daemon writes it.
struct Inherited {
  std::atomic<uint32_t> changes;  // Odd while the rest is being written.
  uint32_t count;
  std::array<OwedRecord, kMostInherited> records;
};

struct Channel {
  Control control;
  PageDesk desk;
  // The largest input fits an empty ring wherever the last one ended.
  alignas(kPageSize) std::array<char, 2 * (limits::kWholeMessage + kPageSize)> inputs;
  std::array<char, 4 * MiB> outputs;
  Inherited inherited;
  alignas(kPageSize) std::array<char, 512 * KiB> pieces;  // Machine::deliver_files.
  // Machine::deliver_packets. It holds a connection's widest window. Each frame is one record of a batch.
  alignas(kPageSize) std::array<char, 6 * MiB> packets;
};

// The bodies of frames. An input is the start of a keel_event, with its data and the zero after it,
// and then a request's owner. `passed` is a Passing, and `abandoned` a ticket.
// A list of what is owed is an `owed` OwedRecord for each, the newest first, and then an `unlisted` Unlisted.
// Any `owed` frames after that are of outcomes that have been consumed.
// Changes are whole patches, console is text, and a packet is one record of a batch. A cut makes an epoch of
// all frames since the last one.
inline constexpr size_t kEventHeaderSize = offsetof(keel_event, data);

struct SwapFrame {  // Then the key, the expected value and the new value.
  uint32_t key_size;
  int32_t expected_size;  // -1: the key must be absent.
  uint32_t outlet;
  uint32_t inputs_before;
};

struct ReplyFrame {  // Then the body.
  uint64_t ticket;
};

struct CutFrame {
  uint32_t inputs_taken;
  uint16_t last;
  uint16_t exited;
  uint16_t exit_code;
  uint16_t exit_signal;
  OwingFrame owing;
};

}  // namespace keel::vm
