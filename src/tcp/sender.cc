// What goes out, and when. sender_acks.cc has what comes back, and the timers.
#include "tcp/sender.h"

#include <utility>

#include "base/result.h"

namespace keel::tcp {
namespace {

// A commit's time varies by milliseconds, which must not look like a lost tail.
constexpr Duration kLeastProbeWait = 10ms;
constexpr int kBurstsInARoundTrip = 64;

}  // namespace

Sender::Sender(Commons& commons, Position first, size_t first_buffer)
    : commons_(commons),
      first_(first),
      first_buffer_(first_buffer),
      front_(first),
      buffer_(commons),
      board_(first, commons.settings.memory) {}

void Sender::open(const Terms& terms, Time now) {
  mss_ = terms.mss;
  sack_ = terms.sack;
  window_ = largest_window_ = usual_window_ = terms.window;
  window_sequence_ = terms.window_sequence;
  window_start_ = first_;
  last_sent_ = now;
  congestion_.open(mss_, terms.timed_out);
  if (terms.round_trip) round_trip_.measure(*terms.round_trip, commons_.settings);
  if (terms.timed_out && !round_trip_.known()) round_trip_.set_back_off(2);  // RFC 6298, 5.7.
}

Position Sender::next_acceptable(uint8_t peers_scale) const {
  const Position edge = window_start_ + window_;
  return next() < edge + (size_t{1} << peers_scale) ? next() : std::max(edge, unacknowledged());
}

size_t Sender::room() const {
  if (ended()) return 0;
  const size_t most =
      std::min(commons_.settings.send_buffer, std::max(first_buffer_, 2 * congestion_.window()));
  const size_t of_senders =
      commons_.totals.buffered - commons_.totals.unread;  // With their chunks' unused ends.
  return std::min(most - std::min(most, buffer_.size()), commons_.allowance(buffer_.size(), of_senders));
}

size_t Sender::write(std::string_view bytes) {
  const size_t count = buffer_.append(bytes.substr(0, room()));
  commons_.totals.unacknowledged += count;
  return count;
}

void Sender::end() {
  if (ended()) return;
  end_ = End::queued;
  ++commons_.totals.unacknowledged_fins;
  if (owes_end()) ++commons_.totals.fins_after_bytes;
}

void Sender::abandon() {
  commons_.totals.abandoned_bytes += buffer_.size();
  commons_.totals.unacknowledged -= buffer_.size();
  if (end_ == End::queued) --commons_.totals.unacknowledged_fins;
  if (owes_end()) --commons_.totals.fins_after_bytes;
  if (end_ != End::acknowledged) end_ = all_acknowledged() ? End::stopped : End::abandoned;
  buffer_.drop(buffer_.size());
}

void Sender::set_mss(size_t mss) {
  // The larger segments have been dropped, but not for congestion (RFC 1191, 6.4).
  if (mss < mss_) {
    board_.lose_all();
    congestion_.rescale(mss_, mss);
  }
  mss_ = mss;
  congestion_.allow(mss_);
}

void Sender::resume() {
  board_.lose_all();
  congestion_.allow(board_.outstanding());
  round_trip_.set_back_off(0);
  recovery_ = Recovery::none;
  can_undo_ = false;
  tries_ = duplicates_ = window_probes_ = 0;
  probe_end_ = 0;
  reorder_at_ = kNoDeadline;
  set_alarm(Alarm::off);
}

// Without SACK, each duplicate ACK shows that one segment has left the path.
size_t Sender::in_flight() const {
  return board_.in_flight() - std::min(board_.in_flight(), duplicates_ * mss_);
}

// As much of this as one segment and the peer's window hold. A FIN needs room in neither.
Scoreboard::Span Sender::fit(Position begin, Position end) const {
  const Position edge = window_start_ + window_;
  if (begin > edge) return {begin, begin};
  const Position bytes_end = std::min({end, last(), begin + mss_, edge});
  return {begin, bytes_end == last() ? end : bytes_end};
}

std::optional<Scoreboard::Span> Sender::choose_repeat() const {
  const Scoreboard::Span lost = board_.first_lost();
  const Scoreboard::Span span = fit(lost.begin, lost.end);
  const size_t bytes = std::min(span.size(), mss_);
  if (bytes == 0 || (licence_ == Licence::none && in_flight() + bytes > congestion_.window()))
    return std::nullopt;
  return span;
}

std::optional<Scoreboard::Span> Sender::choose_new(bool no_delay) const {
  if (unsent() == 0) return std::nullopt;
  const Scoreboard::Span span = fit(next(), next() + unsent());
  const size_t bytes = std::min(span.size(), mss_);
  if (bytes == 0) return std::nullopt;
  if (licence_ == Licence::tail_probe || licence_ == Licence::small_window) return span;
  if (in_flight() + bytes > congestion_.window()) return std::nullopt;
  // No silly windows (RFC 9293, 3.8.6.2.1). Nagle's rule is in Minshall's form: only another small segment
  // holds one back, so that the end of a long reply does not wait a round trip.
  const bool is_all = span.end >= last();
  const bool nagle_allows = no_delay || ended() || small_end_ <= unacknowledged();
  if (bytes == mss_ || (is_all ? nagle_allows : bytes >= usual_window_ / 2)) return span;
  return std::nullopt;
}

void Sender::fill(Slice& slice, Scoreboard::Span span) const {
  const size_t bytes = std::min(span.end, last()) - span.begin;
  slice.begin = span.begin;
  const size_t gathered = buffer_.gather(span.begin - front_, bytes, slice.payload);
  KEEL_ASSERT(gathered == bytes);
  slice.flags = (span.end > last() ? kFin : 0) | (bytes > 0 && span.end >= last() ? kPsh : 0);
}

bool Sender::next_slice(Slice& slice, bool no_delay, Time now) {
  if (board_.outstanding() == 0 && unsent() > 0 && now - last_sent_ > round_trip_.timeout(commons_.settings))
    congestion_.restart_after_idling(mss_);

  auto span = board_.lost() > 0 ? choose_repeat() : choose_new(no_delay);
  const bool probes =
      std::exchange(licence_, Licence::none) == Licence::tail_probe && board_.outstanding() > 0;
  if (probes && !span) {
    const Position bytes_end = std::min(next(), last());
    span = {std::max(unacknowledged(), bytes_end - mss_), next()};
  }
  if (!span) {
    arm(now);
    return false;
  }

  const bool repeats = span->begin < next();
  if (repeats) {
    board_.note_repeated(*span, now);
    ++commons_.totals.repeated_segments;
    if (can_undo_ && !first_repeat_) first_repeat_ = now;
  } else {
    board_.note_sent(span->size(), now, round_trip_.smooth() / kBurstsInARoundTrip);
    used_ = board_.outstanding();
    if (span->size() < mss_) small_end_ = span->end;
  }
  if (probes) {
    probe_end_ = next();
    probe_was_repeat_ = repeats;
  }
  if (alarm_ != Alarm::timeout) set_alarm(Alarm::off);
  last_sent_ = now;
  fill(slice, *span);
  return true;
}

void Sender::set_alarm(Alarm alarm, Time at) {
  alarm_ = alarm;
  alarm_at_ = at;
}

void Sender::arm(Time now) {
  if (alarm_ != Alarm::off) return;
  const Duration timeout = round_trip_.timeout(commons_.settings);
  if (board_.outstanding() == board_.lost()) {
    if (board_.lost() > 0 || unsent() > 0)
      set_alarm(Alarm::persist, now + round_trip_.timeout(commons_.settings, window_probes_));
    return;
  }
  // The ACK of a lone segment may be delayed for as long as the timeout allows, so a probe would gain
  // nothing.
  const Duration probe_wait = std::max(2 * round_trip_.smooth(), kLeastProbeWait);
  const bool probes = sack_ && round_trip_.known() && recovery_ == Recovery::none && probe_end_ == 0 &&
                      board_.in_flight() == board_.outstanding() && board_.outstanding() > mss_ &&
                      probe_wait < timeout;
  set_alarm(probes ? Alarm::tail_probe : Alarm::timeout, now + (probes ? probe_wait : timeout));
}

}  // namespace keel::tcp
