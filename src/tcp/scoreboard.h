// What has become of each byte that is sent and not yet acknowledged, and which of them are lost, by RACK's
// rule (RFC 8985): those sent before a byte that has arrived, and overdue by more than reordering explains.
//
// It keeps ranges and not segments, so a burst takes one entry. It may forget detail when it has too many or
// memory runs out, which only delays a repeat.
#pragma once

#include <vector>

#include "tcp/commons.h"
#include "tcp/position.h"

namespace keel::tcp {

class Scoreboard {
 public:
  struct Span {
    Position begin = 0;
    Position end = 0;
    size_t size() const { return end - begin; }
  };

  // What an ACK shows of when it was caused.
  struct Evidence {
    Time now;
    std::optional<Time> sent_before;  // By its echoed timestamp.
    Duration least_round_trip{};
  };

  // What one ACK has told.
  struct News {
    size_t delivered = 0;
    std::optional<Time> latest_sent;  // Of the bytes that can give a sample of the round trip.
  };

  Scoreboard(Position first, std::pmr::memory_resource* memory);

  Position begin() const { return ranges_.empty() ? end_ : ranges_.front().begin; }  // SND.UNA
  Position end() const { return end_; }                                              // SND.NXT
  size_t outstanding() const { return end_ - begin(); }
  size_t in_flight() const { return outstanding() - sacked_ - lost_; }
  size_t sacked() const { return sacked_; }
  size_t lost() const { return lost_; }
  bool has_seen_reordering() const { return reordering_; }
  Span first_lost() const;  // There must be one.

  // Bursts that are less than `grain` apart count as one.
  void note_sent(size_t count, Time now, Duration grain);
  void note_repeated(Span span, Time now);

  void acknowledge(Position end, const Evidence& evidence, News& news);
  void sack(Span span, const Evidence& evidence, News& news);
  // Marks what is overdue as lost, and says when to look again.
  Time detect_losses(Duration reordering_window, Time now);

  void lose(Span span);
  void lose_all();  // Even what is sacked, since a peer may drop that again (RFC 2018, section 8).
  void unlose_all();

 private:
  enum class Fate : uint8_t { in_flight, sacked, lost };

  // It ends where the next begins.
  struct Range {
    Position begin = 0;
    Time sent;
    Fate fate = Fate::in_flight;
    bool repeated = false;
  };

  Position end_of(size_t index) const { return index + 1 < ranges_.size() ? ranges_[index + 1].begin : end_; }
  size_t index_of(Position position) const;
  bool reserve(size_t more);
  void make_room(size_t more);
  size_t split_at(Position position);
  void set_fate(size_t index, Fate fate);
  void note_delivered(const Range& range, Position end, const Evidence& evidence, News& news);
  void merge(size_t first, size_t last);
  Time next_sending_time(Time now);

  std::pmr::vector<Range> ranges_;
  Position end_;
  size_t sacked_ = 0;
  size_t lost_ = 0;
  Time latest_sent_ = kLongAgo;  // No two bursts get the same time, so times also give their order.

  // Of the bytes that have arrived, those that were sent last (RACK.xmit_ts, RACK.end_seq and RACK.rtt).
  Time arrived_sent_ = kLongAgo;
  Position arrived_end_ = 0;
  Duration arrived_took_{};
  Position furthest_arrived_ = 0;  // RACK.fack
  bool reordering_ = false;
};

}  // namespace keel::tcp
