// What a connection does with a packet, in the order of RFC 9293, 3.10.7.
#include <utility>

#include "tcp/control_block.h"

namespace keel::tcp {
namespace {

constexpr uint16_t kDefaultMss = 536;
constexpr uint16_t kLeastMss = 64;  // A peer must not make each byte cost a packet.
constexpr uint8_t kLargestScale = 14;
constexpr Duration kChallengeGap = 100ms;

// For a router that does not say what would fit (RFC 1191, section 7).
size_t plateau_below(size_t mtu) {
  for (const size_t plateau : {1492, 1006})
    if (plateau < mtu) return plateau;
  return kLeastMtu;
}

}  // namespace

ControlBlock::Verdict ControlBlock::take(const Segment& segment, Listener* listener, Time now) {
  if (carry_out_abort()) return Verdict::done;
  if (state_ == State::syn_sent) return take_in_syn_sent(segment, now);
  if (segment.has(kRst)) {
    take_reset(segment, now);
    return Verdict::done;
  }
  if (segment.has(kSyn)) return take_syn_again(segment, listener, now);
  return take_ordinary(segment, widen(segment.sequence, receiver_.next()), listener, now);
}

// Bytes on a SYN are not acknowledged, so the peer sends them again.
void ControlBlock::take_syn(const Segment& syn, Time now) {
  stamps_.agree(syn, now);
  sack_ = syn.sack_permitted;
  peers_mss_ = std::max(syn.mss.value_or(kDefaultMss), kLeastMss);
  peers_scale_ = syn.window_scale;
  if (peers_scale_) peers_scale_ = std::min(*peers_scale_, kLargestScale);
  const uint8_t scale = peers_scale_ ? Receiver::scale_for(commons_.settings) : 0;
  receiver_.open(first_position(syn.sequence) + 1, scale, sack_, mss());
}

ControlBlock::Verdict ControlBlock::take_in_syn_sent(const Segment& segment, Time now) {
  if (segment.has(kAck) && segment.acknowledgment != on_wire(sender_.next()))
    return segment.has(kRst) ? Verdict::done : Verdict::answer_with_reset;
  if (segment.has(kRst)) {
    if (segment.has(kAck)) finish(Failure::refused);
  } else if (segment.has(kSyn)) {
    take_syn(segment, now);
    if (segment.has(kAck)) {
      establish(segment, now);
      receiver_.acknowledge_by(now);
    } else {
      enter(State::syn_received);  // Both ends are opening at once.
      syn_repeated_ |= !std::exchange(syn_to_send_, true);
    }
  }
  return Verdict::done;
}

ControlBlock::Verdict ControlBlock::take_syn_again(const Segment& segment, Listener* listener, Time now) {
  const Position sequence = widen(segment.sequence, receiver_.next());
  if (state_ == State::syn_received && sequence + 1 == receiver_.next()) {
    if (segment.has(kAck)) {
      // After a simultaneous open, this completes the handshake, and may be all that completes the peer's.
      receiver_.acknowledge_by(now);
      return take_ordinary(segment, sequence + 1, listener, now);
    }
    syn_repeated_ |= !std::exchange(syn_to_send_, true);
  } else if (is_incoming_handshake() && sequence >= receiver_.next() && sequence < receiver_.limit()) {
    finish(Failure::reset);
  } else {
    challenge(now);  // RFC 5961, section 4.
  }
  return Verdict::done;
}

// RFC 5961, section 3.
void ControlBlock::take_reset(const Segment& segment, Time now) {
  const Position sequence = widen(segment.sequence, receiver_.next());
  if (sequence >= receiver_.confirmed() && sequence <= receiver_.next()) {
    finish(opened_ ? Failure::reset : Failure::refused);
    // A peer that has closed or aborted its socket waits for no FIN. A reset with no ACK says only that
    // someone, perhaps a firewall, does not know the connection.
    if (loss_ == 0U && (receiver_.finished() || segment.has(kAck))) loss_.reset();
  } else if (sequence > receiver_.next() && sequence <= receiver_.limit()) {
    challenge(now);
  }
}

// They are spaced out, so that two confused ends cannot flood each other. None is dropped, since the answer
// to one may be the only sign that the peer is gone.
void ControlBlock::challenge(Time now) {
  if (challenged_at_ <= now) challenged_at_ = std::max(now, challenged_at_ + kChallengeGap);
  receiver_.acknowledge_by(challenged_at_);
}

// A segment that only touches the window has no new byte, but its ACK counts (RFC 9293, A.2).
bool ControlBlock::is_acceptable(const Segment& segment, Position sequence) const {
  const Position end = sequence + segment.payload.size() + (segment.has(kFin) ? 1 : 0);
  return end >= receiver_.confirmed() && sequence <= std::max(receiver_.limit(), receiver_.next());
}

// After a window has shrunk, its peer may know of no number that is acceptable. If that happens both ways,
// only the ACKs in such old segments can end it.
void ControlBlock::take_unacceptable(const Segment& segment, Position sequence, Time now) {
  const Position acknowledged = widen(segment.acknowledgment, sender_.unacknowledged());
  const bool is_recent =
      sequence < receiver_.next() && receiver_.next() - sequence <= commons_.settings.receive_buffer;
  if (is_recent && segment.has(kAck) && !stamps_.is_stale(segment, now) &&
      sender_.unacknowledged() < acknowledged && acknowledged <= sender_.next()) {
    end_quiet(now);
    take_ack(segment, sequence, acknowledged, now);
    follow_fins();
  }
  if (segment.length() == 0 && sequence + 1 == receiver_.next() && receiver_.unread() == 0)
    has_news_ |= !std::exchange(is_probed_, true);
  if (segment.length() == 0 || !opened_) return challenge(now);
  receiver_.refuse(sequence, segment.length());
}

void ControlBlock::take_ack(const Segment& segment, Position sequence, Position acknowledged, Time now) {
  has_news_ |= acknowledged > sender_.unacknowledged();
  // SND.WL1 stays behind any hole. The peer may never send so high a number again, until it learns of a
  // window.
  sender_.take({.sequence = std::min(sequence, receiver_.confirmed()),
                .acknowledged = acknowledged,
                .window = window_of(segment),
                .sacks = segment.sacks,
                .bare = segment.length() == 0,
                .sent_before = stamps_.echoed(segment, now)},
               now);
}

// A blind attacker's guess must not end the connection, so two of three things have to vouch for the segment.
// Otherwise it gets a challenge.
bool ControlBlock::shows_lost_past(const Segment& segment, Position sequence, Position acknowledged,
                                   Time now) const {
  const std::optional<Time> echoed = stamps_.echoed(segment, now);
  const bool is_next = sequence == receiver_.next();
  const bool is_near = acknowledged <= sender_.next() + commons_.settings.send_buffer + 1;
  const bool echoes = echoed && *echoed > began_ && *echoed < now + 1h;
  return is_next ? is_near || echoes : is_near && echoes;
}

size_t ControlBlock::window_of(const Segment& segment) const {
  return size_t{segment.window} << (segment.has(kSyn) ? 0 : peers_scale_.value_or(0));
}

// False while the listener has no place for it.
bool ControlBlock::find_user(Listener& listener) {
  User* user = nullptr;
  try {
    user = listener.accept(*this);
  } catch (const std::bad_alloc&) {
    ++commons_.totals.dropped_for_memory;
  }
  if (user != nullptr && hold_ == Hold::awaited) give_to(*user);
  return hold_ != Hold::awaited && !carry_out_abort();
}

void ControlBlock::establish(const Segment& segment, Time now) {
  const std::optional<Time> echoed = stamps_.echoed(segment, now);
  std::optional<Duration> round_trip;
  if (!syn_repeated_) {
    round_trip = now - began_;
  } else if (echoed && *echoed > began_ && *echoed <= now + 1ms) {
    round_trip = now - *echoed + 1ms;
  }
  sender_.open({.mss = mss(),
                .window = window_of(segment),
                .window_sequence = receiver_.next(),
                .sack = sack_,
                .round_trip = round_trip,
                .timed_out = quiet_periods_ > 0},
               now);
  opened_ = true;
  end_quiet(now);
  enter(sender_.ended() ? State::fin_wait_1 : State::established);
}

ControlBlock::Verdict ControlBlock::take_ordinary(const Segment& segment, Position sequence,
                                                  Listener* listener, Time now) {
  if (stamps_.is_stale(segment, now) || !is_acceptable(segment, sequence)) {
    take_unacceptable(segment, sequence, now);
    return Verdict::done;
  }
  if (!segment.has(kAck)) return Verdict::done;

  const Position acknowledged = widen(segment.acknowledgment, sender_.unacknowledged());
  if (state_ == State::syn_received) {
    if (acknowledged != sender_.next()) return Verdict::answer_with_reset;
    if (hold_ == Hold::awaited && !find_user(*listener)) return Verdict::done;
    establish(segment, now);
  }
  if (acknowledged > sender_.next() && shows_lost_past(segment, sequence, acknowledged, now)) {
    reset_to_send_ = segment.acknowledgment;  // The only number that the peer accepts.
    finish(Failure::went_back);
    return Verdict::done;
  }
  if (acknowledged > sender_.next() || acknowledged + sender_.largest_window() < sender_.unacknowledged()) {
    challenge(now);  // RFC 5961, section 5.
    return Verdict::done;
  }

  if (sequence <= receiver_.acknowledged()) stamps_.note(segment, now);
  if (state_ != State::time_wait || segment.has(kFin)) end_quiet(now);
  take_ack(segment, sequence, acknowledged, now);

  if (segment.urgent != 0 && !options_.urgent_inline) receiver_.leave_out(sequence + segment.urgent - 1);
  const bool has_new_bytes = !segment.payload.empty() && sequence + segment.payload.size() > receiver_.next();
  if (has_new_bytes && user_ == nullptr && !receiver_.finished()) {
    hold_ = Hold::aborted;  // Nobody will read them (RFC 9293, 3.6.1).
  } else if (!segment.payload.empty() || segment.has(kFin)) {
    receiver_.take(sequence, segment.payload, segment.has(kFin), user_, now);
    has_news_ |= receiver_.finished();  // The state may wait for `note_end_read`.
  }
  follow_fins();
  return Verdict::done;
}

void ControlBlock::follow_fins() {
  if (sender_.end_acknowledged()) {
    if (state_ == State::fin_wait_1) enter(State::fin_wait_2);
    if (state_ == State::closing) enter(State::time_wait);
    if (state_ == State::last_ack) finish(std::nullopt);
  }
  if (receiver_.has_confirmed_end()) {
    if (state_ == State::established) enter(State::close_wait);
    if (state_ == State::fin_wait_1) enter(State::closing);
    if (state_ == State::fin_wait_2) enter(State::time_wait);
  }
}

// RFC 6191.
bool ControlBlock::yields_to(const Segment& syn) const {
  if (state_ != State::time_wait) return false;
  const bool is_further = widen(syn.sequence, receiver_.next()) >= receiver_.next();
  if (!syn.timestamps) return is_further;
  return !stamps_.in_use() || stamps_.age_of(syn) < 0 || (stamps_.age_of(syn) == 0 && is_further);
}

// An error counts only if it is about a segment in flight, and none ends an open connection (RFC 5927).
void ControlBlock::take(const Unreachable& error, Time now) {
  if (carry_out_abort()) return;
  const Position sequence = widen(error.sequence, sender_.unacknowledged());
  if (error.code != Unreachable::kTooLarge) {
    if (state_ != State::syn_sent || sequence + 1 != sender_.next()) return;
    return finish(error.code == Unreachable::kPort ? Failure::refused : Failure::unreachable);
  }
  if (sequence < sender_.unacknowledged() || sequence >= sender_.next()) return;
  shrink_path(error.mtu == 0 ? plateau_below(path_mtu_) : std::max<size_t>(error.mtu, kLeastMtu), now);
}

void ControlBlock::shrink_path(size_t mtu, Time now) {
  if (mtu >= path_mtu_) return;
  path_mtu_ = mtu;
  path_shrank_at_ = now;
  sender_.set_mss(mss());
}

}  // namespace keel::tcp
