// The runner's end of the channel.
#pragma once

#include <initializer_list>

#include "protocol/ports/machine.h"
#include "vm/call_frames.h"
#include "vm/runner/patch_check.h"
#include "vm/runner/system.h"

namespace keel::vm {

template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

class DaemonLink {
 public:
  // What has gone into the epoch that is not yet cut.
  struct Uncut {
    size_t inputs = 0;
    size_t swaps = 0;
    size_t replies = 0;
    size_t packets = 0;
    size_t packets_taken = 0;
    size_t output_bytes = 0;  // Of the swaps, replies and packets.
    size_t console_bytes = 0;
    bool switching = false;
  };

  Pace pace() const {
    return {control_.epochs,      control_.bytes,         control_.epoch_bytes, control_.applied,
            control_.reply_bytes, control_.output_epochs, control_.output_bytes};
  }
  Time lease() const { return Time(Duration(control_.lease_ns)); }
  Time lapsed_at() const { return Time(Duration(control_.lapsed_ns)); }
  Duration linger() const { return Duration(control_.linger_ns); }
  size_t largest_reply() const { return control_.large_replies != 0 ? KEEL_MAX_LARGE_REPLY : KEEL_MAX_REPLY; }
  bool finishing() const { return control_.finish != 0; }
  bool wants_list() const { return control_.lists_wanted != lists_wanted_; }
  bool take_want_of_list() {
    const uint32_t wanted = control_.lists_wanted;
    return std::exchange(lists_wanted_, wanted) != wanted;
  }
  // Around a sleep that the guest has asked for.
  void falls_asleep(Time now) { control_.slept_ns -= now.time_since_epoch().count(); }
  void wakes(Time now) { control_.slept_ns += now.time_since_epoch().count(); }

  // Read this first, then what the daemon writes, and then wait: no change can slip in between.
  uint32_t updates() const { return control_.updates; }
  // Returns once the daemon has changed one of `reasons`, at `deadline`, or sooner.
  void sleep(uint32_t seen_updates, uint32_t reasons, Time deadline);
  // Asks for an interrupt instead. False if it may have been missed.
  bool interrupt_for(uint32_t seen_updates, uint32_t reasons);
  bool interrupts_for(uint32_t reasons) const { return (control_.waiting_for & reasons) == reasons; }

  std::optional<Frame> peek_input();
  void pop_input() { inputs_.pop(); }
  std::optional<Frame> peek_packet() { return packets_.peek(); }
  void pop_packet() {
    packets_.pop();
    ++uncut_.packets_taken;
  }
  void show(const Vitals& vitals, const OwingFrame& owing);

  // These wait while the ring is full.
  void count_input(size_t passed);  // The guest has taken one, ahead of so many older ones.
  void send_swap(uint32_t outlet, std::string_view key, std::optional<std::string_view> expected,
                 std::string_view value);
  void send_call(const CallFrame& frame, std::string_view head, std::string_view body);
  void send_reply(uint64_t ticket, std::string_view body);
  void send_packet(std::span<const std::string_view> pieces);
  void send_console(std::string_view text);
  // Tells the daemon, once and if it asked, that the guest is ready for input.
  void send_up();
  void send_root_laid();
  void send_switching();  // It marks the epoch, and does not hasten its end.
  void send_started();
  void send_owed(const OwedRecord& record) { send(FrameKind::owed, {bytes_of(record)}); }
  void send_unlisted(const Unlisted& unlisted) { send(FrameKind::unlisted, {bytes_of(unlisted)}); }
  // `write` gets room for kMaxPatchSize bytes, and returns the end of what it wrote.
  template <class Write>
  void send_patch(Write write) {
    if (changes_room_.size() - changes_size_ < kMaxPatchSize) next_changes_frame();
    changes_size_ = write(changes_room_.data() + changes_size_) - changes_room_.data();
  }
  void send_cut(CutFrame cut);

  // Whether large epochs have made the ring take up more memory than small ones need.
  bool ring_grown() const { return ring_grown_; }
  void trim_ring();

  const Uncut& uncut() const { return uncut_; }
  uint64_t epochs() const { return epochs_; }
  uint64_t bytes_cut() const { return bytes_at_cut_; }
  bool awaits_reply_room() const { return reply_bytes_ > control_.reply_bytes; }
  bool may_cut(const Pace& pace) const {
    return (epochs_ < pace.epochs && bytes_at_cut_ < pace.bytes) ||
           (uncut_.output_bytes > 0 && epochs_ < pace.output_epochs && bytes_at_cut_ < pace.output_bytes);
  }

 private:
  std::span<char> wait_for_room(size_t least);
  size_t send_joined(FrameKind kind, std::span<const std::string_view> pieces);
  size_t send(FrameKind kind, std::initializer_list<std::string_view> pieces) {
    return send_joined(kind, pieces);
  }
  void close_changes_frame();
  void next_changes_frame();

  Control& control_ = channel().control;
  RingReader inputs_{control_.inputs, channel().inputs};
  RingReader packets_{control_.packets, channel().packets};
  RingWriter outputs_{control_.outputs, channel().outputs};
  std::span<char> changes_room_;
  size_t changes_size_ = 0;
  PatchCheck patch_check_;
  Uncut uncut_;
  uint64_t epochs_ = 0;
  uint64_t reply_bytes_ = 0;
  uint64_t bytes_ = 0;
  uint64_t bytes_at_cut_ = 0;
  uint32_t lists_wanted_ = 0;  // As of the latest cut.
  bool up_ = false;
  bool rewind_next_ = false;
  bool ring_grown_ = false;
};

}  // namespace keel::vm
