// One guest's whole state in this process: what a cut saves, and a later runner resumes.
#pragma once

#include "vm/runner/cpu.h"
#include "vm/runner/disk.h"
#include "vm/runner/inputs.h"
#include "vm/runner/memory.h"
#include "vm/runner/mirrors.h"
#include "vm/runner/pieces.h"

namespace keel::vm {

class Guest {
 public:
  explicit Guest(const Setup& setup);
  // Waits for the first lease, and only then trusts the images: until then another host's guest changes them.
  void resume();

  // The guest's monotonic clock at a host's time, and the reverse. The guest may be older than the host's
  // boot, and Linux's timers take no time before that.
  int64_t clock(Time now = host_now()) const { return (now - clock_zero_).count(); }
  Time host_time(int64_t clock) const {
    return clock > INT64_MAX / 2 ? Time::max() : std::max(clock_zero_ + Duration(clock), Time(1ns));
  }

  // The same for the guest itself, which must never see it go back.
  int64_t read_clock();

  // Any time that is not spent in one of these two ways is a standstill. A guest is let run many times a
  // second. The monotonic clock leaves a long one out, as Linux's does a suspension.
  void note_let_run(Time now);
  void note_slept_until(Time time);
  void note_standstill(Time now);  // If there is one.
  int64_t stood_still_since(int64_t wall_ns, bool on_monotonic_clock) const;

  // Writes a line of the runner's own to the console.
  [[gnu::format(printf, 2, 3)]] void note(const char* format, ...);
  void exit(int code, int signal);
  // Exits, and says where.
  void crash(int signal, uint64_t address);
  // Sends everything since the last cut as one epoch.
  void cut(bool last);
  // Whether the runner holds more than an idle guest should cost.
  bool uses_much_memory() const;
  // Gives that back. For when the guest has not run since the last cut.
  void trim();
  // Frames that the program cannot ask for. They are for the kernel, and for stacks that grow.
  uint32_t reserved_frames() const;
  bool kernel_sees_to_end() const;  // See Vitals.
  // The most pages that the program could map in one piece.
  uint32_t largest_mapping() const;
  void show_vitals();
  bool has_open_swaps() const;

 private:
  void show_vitals(const OwingFrame& owing);
  bool leaves_standstills_out() const;

  StatePage state_page_;
  StatePage saved_state_;  // As of the last cut.
  const Image memory_image_{Space::memory};
  const Image disk_image_{Space::disk};
  Time clock_zero_;
  Time active_until_;
  bool stands_still_ = false;  // The latest standstill may still grow.
  AddressSpace space_;

 public:
  const ImageSizes sizes;
  std::vector<SwapNumbers> outlets;
  GuestState& state = state_page_.state;
  Registers& registers = state.registers;
  DaemonLink link;
  Inputs inputs{link, state.held_outlets};
  Pieces pieces{state};
  Packer packer;
  Cpu cpu{registers};
  Memory memory;
  Disk disk;
  Mirrors mirrors;
};

int64_t wall_clock();

}  // namespace keel::vm
