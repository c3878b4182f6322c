// The half of a connection that sends: it keeps what was written, and decides what goes out, and what goes
// again. The FIN is one more position after the last byte.
#pragma once

#include "tcp/buffer.h"
#include "tcp/congestion.h"
#include "tcp/round_trip.h"
#include "tcp/scoreboard.h"

namespace keel::tcp {

class Sender {
 public:
  // What the handshake has settled.
  struct Terms {
    size_t mss = 0;
    size_t window = 0;
    Position window_sequence = 0;
    bool sack = false;
    std::optional<Duration> round_trip;  // Unless a SYN was repeated.
    bool timed_out = false;
  };

  // From a segment that is valid, and acknowledges nothing unsent.
  struct Ack {
    Position sequence = 0;
    Position acknowledged = 0;
    size_t window = 0;
    const SackBlocks& sacks;
    bool bare = false;  // It has neither bytes nor a FIN.
    std::optional<Time> sent_before;
  };

  struct Slice {
    Position begin = 0;
    Pieces payload;
    uint8_t flags = 0;
  };

  Sender(Commons& commons, Position first, size_t first_buffer);

  void open(const Terms& terms, Time now);

  Position unacknowledged() const { return board_.begin(); }  // SND.UNA
  Position next() const { return board_.end(); }              // SND.NXT
  // For a segment that takes no number. It is within the peer's window, even if that has shrunk.
  Position next_acceptable(uint8_t peers_scale) const;
  size_t largest_window() const { return largest_window_; }
  size_t queued() const { return buffer_.size(); }
  uint64_t acknowledged_bytes() const { return front_ - first_; }
  bool ended() const { return end_ != End::open; }
  bool end_acknowledged() const { return end_ == End::acknowledged; }
  bool all_acknowledged() const {
    return buffer_.size() == 0 && end_ != End::queued && end_ != End::abandoned;
  }
  bool owes_end() const { return end_ == End::queued && last() > first_; }  // Of a stream that has had bytes.
  int answered_window_probes() const { return window_probes_ - std::min<int>(window_probes_, tries_); }
  int timeouts() const {
    return recovery_ == Recovery::after_timeout && window_ > 0 ? tries_ : 0;
  }  // In a row.
  size_t congestion_window() const { return congestion_.window(); }
  Duration round_trip() const { return round_trip_.smooth(); }

  size_t room() const;
  size_t write(std::string_view bytes);
  void end();
  void abandon();  // It drops all that it has, for good.

  void take(const Ack& ack, Time now);
  void set_mss(size_t mss);
  void resume();

  // Ask until it gives false, since only then are the timers right.
  bool next_slice(Slice& slice, bool no_delay, Time now);
  Time deadline() const { return std::min(alarm_at_, reorder_at_); }
  enum class Outcome : uint8_t { goes_on, probes_window, gives_up };
  Outcome run_timers(Time now, bool limits_tries);

 private:
  enum class End : uint8_t {
    open,
    queued,  // The FIN is.
    acknowledged,
    stopped,    // The connection failed when nothing was unacknowledged.
    abandoned,  // It failed when something was.
  };
  enum class Alarm : uint8_t {
    off,
    tail_probe,  // The last segments may be lost, with no later one to show it (RFC 8985, section 7).
    timeout,
    persist,  // Nothing is in flight, and the peer's window holds the rest back.
  };
  enum class Recovery : uint8_t { none, fast, after_timeout };
  // One segment that may break a rule.
  enum class Licence : uint8_t { none, first_repeat, tail_probe, small_window };

  Position last() const { return front_ + buffer_.size(); }  // Where the FIN goes.
  size_t unsent() const { return last() + (ended() ? 1 : 0) - next(); }
  size_t in_flight() const;
  Scoreboard::Span fit(Position begin, Position end) const;
  std::optional<Scoreboard::Span> choose_repeat() const;
  std::optional<Scoreboard::Span> choose_new(bool no_delay) const;
  void fill(Slice& slice, Scoreboard::Span span) const;
  void arm(Time now);
  void set_alarm(Alarm alarm, Time at = kNoDeadline);

  void take_window(const Ack& ack);
  bool take_sacks(const Ack& ack, const Scoreboard::Evidence& evidence, Scoreboard::News& news);
  void release(Position acknowledged);
  void count_duplicates(bool is_duplicate, size_t advance);
  void judge_tail_probe(bool came_twice);
  void follow_recovery(const Ack& ack);
  void begin_recovery(Recovery kind);
  void detect_losses(Time now);
  Duration reordering_window() const;

  Commons& commons_;
  const Position first_;
  const size_t first_buffer_;
  Position front_;  // Of the buffer.
  Buffer buffer_;
  Scoreboard board_;
  RoundTrip round_trip_;
  Congestion congestion_;
  size_t mss_ = 0;
  size_t used_ = 0;  // How much was outstanding after the latest new segment.

  size_t window_ = 0;  // SND.WND, SND.WL1 and SND.WL2.
  Position window_sequence_ = 0;
  Position window_start_ = 0;
  size_t largest_window_ = 0;
  size_t usual_window_ = 0;  // The largest since one last stayed too small to use.

  Position small_end_ = 0;  // Of the latest segment that was not full.
  Time last_sent_ = kLongAgo;
  Time alarm_at_ = kNoDeadline;
  Time reorder_at_ = kNoDeadline;

  Position recovery_end_ = 0;
  std::optional<Time> first_repeat_;  // Of this recovery, until an ACK has shown whether it was needed.
  Position probe_end_ = 0;            // Or 0, when no tail probe is unanswered.
  Position widened_until_ = 0;        // The reordering window grows at most once in a round trip.

  uint16_t tries_ = 0;  // In a row, with no answer.
  uint16_t duplicates_ = 0;
  uint8_t window_probes_ = 0;
  uint8_t reordering_steps_ = 0;
  uint8_t recoveries_since_widening_ = 0;
  End end_ = End::open;
  Alarm alarm_ = Alarm::off;
  Recovery recovery_ = Recovery::none;
  Licence licence_ = Licence::none;
  bool sack_ = false;
  bool probe_was_repeat_ = false;
  bool can_undo_ = false;
};

}  // namespace keel::tcp
