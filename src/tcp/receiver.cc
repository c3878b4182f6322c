#include "tcp/receiver.h"

#include <utility>

#include "base/result.h"

namespace keel::tcp {
namespace {

constexpr size_t kLargestWindow = UINT16_MAX;
constexpr uint8_t kLargestScale = 14;
constexpr uint8_t kMostDuplicateAcks = 16;

}  // namespace

uint8_t Receiver::scale_for(const Settings& settings) {
  uint8_t scale = 0;
  while (scale < kLargestScale && kLargestWindow << scale < settings.receive_buffer) ++scale;
  return scale;
}

void Receiver::open(Position first, uint8_t scale, bool sack, size_t mss) {
  next_ = acknowledged_ = read_to_ = first;
  edge_ = limit_ = first + first_window();
  scale_ = scale;
  sack_ = sack;
  mss_ = mss;
}

uint16_t Receiver::first_window() const { return std::min(capacity(), kLargestWindow); }

// It grows by what is read, which keeps pace with the peer's slow start, and gives little to a user that is
// stuck.
size_t Receiver::capacity() const {
  return std::min(commons_.settings.receive_buffer, kFirstBuffer + (received_ - unread_));
}

// Windows promise more in all than the budget has, as most are never filled. They shrink as it runs out.
size_t Receiver::space() const {
  const size_t share = std::max(commons_.spare(unread_, commons_.totals.unread) / 2,
                                Commons::kFloor - std::min(Commons::kFloor, unread_));
  return std::min({capacity() - std::min(capacity(), unread_), share, kLargestWindow << scale_});
}

// The edge moves only by a useful step (RFC 9293, 3.8.6.2.2), or when nothing is left to read.
size_t Receiver::window_to_offer() const {
  const size_t step = unread_ == 0 ? 0 : std::min<size_t>(capacity() / 2, mss_);
  const size_t rounded = space() >> scale_ << scale_;
  return rounded >= open_window() + step ? rounded : open_window();
}

// An update is worth a packet of its own only if the peer may be short of window.
bool Receiver::window_has_reopened() const {
  if (fin_ || is_stalled_ || (received_ < first_window() / 2 && open_window() > 0)) return false;
  return window_to_offer() >= open_window() + std::max(open_window(), size_t{1} << scale_);
}

void Receiver::note_read(size_t count) {
  release(count);
  if (withholds() && count > 0) confirm(count);
}

void Receiver::note_end_read() {
  KEEL_ASSERT(finished() && unread_ == 0);
  if (confirmed() < next_) confirm(1);
}

void Receiver::confirm(size_t count) {
  read_to_ += count;
  is_stalled_ = is_stalled_ && read_to_ < next_;
  owes_confirmation_ = true;
  acknowledge_by(kLongAgo);
}

void Receiver::release(size_t count) {
  KEEL_ASSERT(count <= unread_);
  unread_ -= count;
  commons_.totals.unread -= count;
  commons_.totals.buffered -= count;
}

// False unless the user has them all. They count as unread beforehand, since it may read them at once.
bool Receiver::deliver(std::string_view bytes, User& user) {
  received_ += bytes.size();
  unread_ += bytes.size();
  commons_.totals.unread += bytes.size();
  commons_.totals.buffered += bytes.size();
  bool taken = false;
  try {
    taken = user.take(bytes);
  } catch (const std::bad_alloc&) {
    // The peer sends them again.
  }
  if (taken) {
    next_ += bytes.size();
  } else {
    release(bytes.size());
    received_ -= bytes.size();
  }
  return taken;
}

// The urgent byte is acknowledged, but counts neither as received nor as unread.
bool Receiver::deliver_ordinary(std::string_view bytes, User* const& user) {
  if (urgent_ < next_ || urgent_ - next_ >= bytes.size()) return deliver(bytes, *user);
  const size_t before = urgent_ - next_;
  if (before > 0 && !deliver(bytes.substr(0, before), *user)) return false;
  ++next_;
  return before + 1 == bytes.size() || (user != nullptr && deliver(bytes.substr(before + 1), *user));
}

void Receiver::keep_ahead(Position begin, std::string_view bytes) {
  if (ahead_.holds(begin, begin + bytes.size())) duplicate_ = {on_wire(begin), on_wire(begin + bytes.size())};
  // Scattered single bytes take far more memory than their window.
  const bool affordable = bytes.size() <= commons_.spare() && ahead_.footprint() <= 2 * capacity();
  if (!affordable || !ahead_.insert(begin, bytes)) ++commons_.totals.dropped_for_memory;
}

void Receiver::report_now() {
  reports_owed_ = sack_ ? 1 : std::min<uint8_t>(reports_owed_ + 1, kMostDuplicateAcks);
  acknowledge_by(kLongAgo);
}

void Receiver::refuse(Position begin, size_t length) {
  if (begin + length <= next_) duplicate_ = {on_wire(begin), on_wire(begin + length)};
  report_now();
}

void Receiver::take(Position begin, std::string_view bytes, bool fin, User* const& user, Time now) {
  const Position end = begin + bytes.size();
  is_stalled_ |= confirmed() < next_ && begin <= confirmed() && confirmed() < end + (fin ? 1 : 0);
  if (finished()) return refuse(begin, bytes.size() + (fin ? 1 : 0));
  // A FIN needs no room, so it may lie at the window's very edge.
  if (fin && !fin_ && end >= next_ && end <= limit_) fin_ = end;
  const Position from = std::clamp(next_, begin, end);
  const Position to = std::clamp(std::min(limit_, fin_.value_or(limit_)), from, end);
  const bool is_plain = begin == next_ && to == end && !fin && ahead_.empty();
  if (from > begin) duplicate_ = {on_wire(begin), on_wire(from)};
  bytes = bytes.substr(from - begin, to - from);

  if (from > next_) {
    if (!bytes.empty()) keep_ahead(from, bytes);
    return report_now();
  }
  // Bytes that fill a hole are let in whatever the budget says, since those behind them are paid for already.
  const size_t allowed = ahead_.empty() ? commons_.allowance(unread_, commons_.totals.unread) : bytes.size();
  bool has_all = allowed >= bytes.size();
  bytes = bytes.substr(0, allowed);
  while (!bytes.empty() && user != nullptr) {
    if (!deliver_ordinary(bytes, user)) {
      has_all = false;
      break;
    }
    bytes = ahead_.advance_to(next_).substr(0, fin_.value_or(limit_) - next_);
  }
  if (!has_all) {
    // Taking the window back makes the peer wait and probe, where more repeats would use up its tries.
    ++commons_.totals.dropped_for_memory;
    ahead_.clear();
    edge_ = next_;
  }
  if (fin_ == next_) {
    ++next_;
    ahead_.clear();
  }

  full_size_ = std::max<size_t>(full_size_, to - from);
  if (!sack_) reports_owed_ = 0;
  if (sack_ && (duplicate_ || !ahead_.empty())) report_now();
  if (withholds() && is_plain && has_all) return;  // There is nothing to tell yet.
  const bool can_wait = is_plain && has_all && !finished() && next_ - acknowledged_ < 2 * size_t{full_size_};
  acknowledge_by(can_wait ? now + commons_.settings.ack_delay : kLongAgo);
}

void Receiver::acknowledge_in(Segment& segment) {
  // A window that is not a whole number of units is rounded down. `limit_` still honours the rest, as
  // RFC 7323, 2.4 demands.
  edge_ = next_ + window_to_offer();
  limit_ = std::max(limit_, edge_);
  acknowledged_ = next_;
  owes_confirmation_ = false;
  ack_at_ = owes_report() ? kLongAgo : kNoDeadline;
  repeat_in(segment);
}

void Receiver::repeat_in(Segment& segment) const {
  segment.flags |= kAck;
  segment.acknowledgment = on_wire(confirmed());
  segment.window =
      is_stalled_ ? 0 : std::min((next_ - confirmed() + open_window()) >> scale_, kLargestWindow);
}

void Receiver::report_in(Segment& segment) {
  if (owes_report()) --reports_owed_;
  const auto duplicate = std::exchange(duplicate_, std::nullopt);
  if (!sack_) return;
  // The peer would take a report of withheld bytes for a sign that those before them are lost.
  const Position end = duplicate ? widen(duplicate->end, next_) : 0;
  if (duplicate && (end <= confirmed() || end > next_)) segment.sacks.push_back(*duplicate);
  ahead_.report(segment.sacks, segment.timestamps ? 3 : 4);
}

}  // namespace keel::tcp
