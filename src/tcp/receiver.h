// The half of a connection that receives: it puts bytes in order, offers a window, and decides when to
// acknowledge.
#pragma once

#include "tcp/reassembly.h"

namespace keel::tcp {

class Receiver {
 public:
  explicit Receiver(Commons& commons) : commons_(commons), ahead_(commons) {}
  ~Receiver() { release(unread_); }

  // The scale that lets a window cover the largest buffer.
  static uint8_t scale_for(const Settings& settings);
  void open(Position first, uint8_t scale, bool sack, size_t mss);

  Position next() const { return next_; }                  // RCV.NXT
  Position limit() const { return limit_; }                // The furthest that any window has reached.
  Position acknowledged() const { return acknowledged_; }  // Last.ACK.sent
  // What an ACK says. With Settings::acknowledges_when_read, what lies between this and `next` is withheld.
  Position confirmed() const { return withholds() ? read_to_ : next_; }
  bool finished() const { return fin_ && next_ > *fin_; }
  bool has_confirmed_end() const { return finished() && confirmed() == next_; }
  bool owes_confirmation() const { return owes_confirmation_; }
  size_t unread() const { return unread_; }
  uint64_t received() const { return received_; }

  // For a segment with bytes or a FIN, of which any part may be old or beyond the window. `user` may become
  // null within its own `take`, and then gets no more.
  void take(Position begin, std::string_view bytes, bool fin, User* const& user, Time now);
  void leave_out(Position urgent) { urgent_ = std::max(urgent_, urgent); }  // As on Linux, only the latest.
  void refuse(Position begin, size_t length);  // For such a segment that failed its checks.
  void note_read(size_t count);
  void note_end_read();
  void discard_unread() { release(unread_); }
  void discard_ahead() { ahead_.clear(); }

  void acknowledge_by(Time time) { ack_at_ = std::min(ack_at_, time); }
  Time deadline() const { return ack_at_; }
  bool window_has_reopened() const;
  // Segments with bytes have no room for a report, and without SACK only a bare ACK counts as a duplicate.
  bool owes_report() const { return reports_owed_ > 0; }

  uint16_t first_window() const;  // For a SYN, whose window is never scaled.
  void acknowledge_in(Segment& segment);
  void repeat_in(Segment& segment) const;  // The same, with nothing counted as told.
  void report_in(Segment& segment);

 private:
  bool withholds() const { return commons_.settings.acknowledges_when_read; }
  void confirm(size_t count);
  void release(size_t count);
  size_t capacity() const;
  size_t space() const;
  size_t window_to_offer() const;
  size_t open_window() const { return edge_ - std::min(edge_, next_); }
  bool deliver(std::string_view bytes, User& user);
  bool deliver_ordinary(std::string_view bytes, User* const& user);
  void keep_ahead(Position begin, std::string_view bytes);
  void report_now();

  Commons& commons_;
  Position next_ = 0;
  Position acknowledged_ = 0;
  Position read_to_ = 0;
  Position edge_ = 0;  // Where the latest window ended.
  Position limit_ = 0;
  std::optional<Position> fin_;
  Position urgent_ = 0;
  size_t unread_ = 0;
  uint64_t received_ = 0;
  Time ack_at_ = kNoDeadline;
  uint16_t mss_ = 0;
  uint16_t full_size_ = 536;  // Of the peer's segments, as far as it has shown.
  uint8_t scale_ = 0;
  uint8_t reports_owed_ = 0;
  bool sack_ = false;
  bool owes_confirmation_ = false;
  // The peer has repeated what is withheld. Until all of that is read it is shown a shut window, so that it
  // waits without using up its tries.
  bool is_stalled_ = false;
  std::optional<SackBlock> duplicate_;  // To be reported once (RFC 2883).
  Reassembly ahead_;
};

}  // namespace keel::tcp
