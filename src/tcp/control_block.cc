// The user's calls, the timers, and what is sent. control_block_input.cc has what arrives.
#include "tcp/control_block.h"

#include <utility>

#include "base/result.h"

namespace keel::tcp {
namespace {

constexpr int kSynAckTries = 5;
// The last states are timed in periods, of which a pause uses up only one. TIME_WAIT has its full four
// minutes, as a peer that has backed off may repeat its last bytes only once a minute. FIN_WAIT_2 with no
// user has Linux's one.
constexpr int kLingerPeriods = 4;
constexpr Duration kTimeWaitPeriod = 60s;
constexpr Duration kFinWaitPeriod = 15s;
// With no progress. The peer may be waiting to write, and only the reset can tell it that nobody reads.
constexpr Duration kAbortWaits = 3s;
// A path may drop large packets and send no ICMP. So after so many timeouts in a row, it is tried with less.
constexpr std::array<std::pair<int, size_t>, 2> kBlackHoleSteps{{{4, 1280}, {6, kLeastMtu}}};
constexpr Duration kPathMtuLife = 10min;  // RFC 1191, 6.3.

}  // namespace

ControlBlock::ControlBlock(Commons& commons, BlockList<Stirred>& stirred, const Origin& origin, Time now)
    : commons_(commons),
      stirred_(stirred),
      ends_(origin.ends),
      began_(now),
      quiet_since_(now),
      path_mtu_(commons.settings.mtu_to(origin.ends.remote.address)),
      stamps_(origin.stamp_offset),
      receiver_(commons),
      sender_(
          commons, first_position(origin.initial_sequence) + 1,
          commons.settings.is_unrouted(origin.ends.remote.address) ? kFirstUnroutedBuffer : kFirstBuffer) {}

void ControlBlock::give_to(User& user) {
  user_ = &user;
  hold_ = Hold::held;
}

void ControlBlock::answer(const Segment& syn, Time now) {
  incoming_ = true;
  take_syn(syn, now);
  enter(State::syn_received);
}

void ControlBlock::stir() {
  if (!Hook<Stirred>::is_linked()) stirred_.push_back(*this);
}

void ControlBlock::enter(State state) {
  state_ = state;
  has_news_ = true;
}

void ControlBlock::tell_user() {
  if (std::exchange(has_news_, false) && user_ != nullptr) user_->changed();
}

size_t ControlBlock::write(std::string_view bytes) {
  const size_t count = sender_.write(bytes);
  if (count > 0) stir();
  return count;
}

void ControlBlock::note_read(size_t count) {
  receiver_.note_read(count);
  if (state_ != State::closed && (receiver_.owes_confirmation() || receiver_.window_has_reopened())) stir();
}

void ControlBlock::note_end_read() {
  receiver_.note_end_read();
  if (state_ == State::closed) return;
  follow_fins();
  stir();
}

void ControlBlock::shut_down() {
  sender_.end();
  if (state_ == State::established) enter(State::fin_wait_1);
  if (state_ == State::close_wait) enter(State::last_ack);
  stir();
}

void ControlBlock::set_options(const Options& options) {
  options_ = options;
  stir();
}

// A plain end would tell the peer that its bytes were read (RFC 9293, 3.6.1).
void ControlBlock::close() {
  if (receiver_.unread() > 0 || (state_ == State::syn_sent && sender_.queued() == 0)) return abort();
  KEEL_ASSERT(hold_ == Hold::awaited || hold_ == Hold::held);
  hold_ = Hold::closed;
  user_ = nullptr;
  shut_down();
}

void ControlBlock::abort() {
  KEEL_ASSERT(hold_ == Hold::awaited || hold_ == Hold::held);
  hold_ = Hold::aborted;
  user_ = nullptr;
  patience_.reset();
  stir();
}

// True if the connection is closed, for this or any other reason. Linux has sent a write by the time of the
// next call. Here it may wait for a flush and a commit, and be lost in a failover, so the reset waits for its
// ACK. But programs also abort to cancel a request that is stuck, and then make it again. So what was stuck
// is dropped at once, and no timer repeats anything.
bool ControlBlock::carry_out_abort() {
  if (hold_ == Hold::aborted) {
    receiver_.discard_unread();
    const bool was_stuck = sender_.timeouts() > 0 || sender_.answered_window_probes() > 0;
    const bool owes_more =
        opened_ && !was_stuck && (!sender_.all_acknowledged() || receiver_.owes_confirmation());
    if (!owes_more && state_ != State::time_wait) fail_with_reset(Failure::aborted);
  }
  return state_ == State::closed;
}

bool ControlBlock::has_probed_enough() const {
  return options_.window_probes && sender_.answered_window_probes() >= *options_.window_probes;
}

void ControlBlock::finish(std::optional<Failure> failure) {
  KEEL_ASSERT(state_ != State::closed);
  if (state_ != State::time_wait) failure_ = failure;
  if (sender_.queued() > 0 || sender_.owes_end()) loss_ = sender_.queued();
  sender_.abandon();
  receiver_.discard_ahead();
  enter(State::closed);
}

void ControlBlock::fail_with_reset(Failure failure) {
  if (state_ == State::closed) return;
  if (state_ != State::syn_sent && state_ != State::time_wait)
    reset_to_send_ = on_wire(sender_.next_acceptable(peers_scale_.value_or(0)));
  finish(failure);
}

void ControlBlock::evict() {
  KEEL_ASSERT(state_ == State::time_wait || is_incoming_handshake());
  finish(Failure::aborted);
}

void ControlBlock::resume(Time now) {
  if (state_ == State::closed) return;
  if (is_opening()) {
    syn_repeated_ |= !std::exchange(syn_to_send_, true);
  } else {
    sender_.resume();
    receiver_.acknowledge_by(now);
  }
  excuse_silence(now);
}

void ControlBlock::excuse_silence(Time now) {
  patience_.reset();
  if (state_ != State::time_wait) end_quiet(now);
}

Status ControlBlock::status() const {
  return {.ends = ends_,
          .state = state_,
          .incoming = incoming_,
          .began = began_,
          .unacknowledged = sender_.queued(),
          .unread = receiver_.unread(),
          .acknowledged = sender_.acknowledged_bytes(),
          .received = receiver_.received(),
          .next_sequence = on_wire(sender_.next()),
          .round_trip = sender_.round_trip(),
          .mss = opened_ ? mss() : 0,
          .congestion_window = sender_.congestion_window()};
}

// Timestamps keep the old connection's segments out of the new one, once they have had time to advance.
bool ControlBlock::yields_to_outgoing(Time now) const {
  return state_ == State::time_wait && stamps_.in_use() && (quiet_periods_ > 0 || now - quiet_since_ >= 1s);
}

// Above every number that the peer may have seen, as RFC 1122, 4.2.2.13 demands.
uint32_t ControlBlock::successors_sequence() const { return on_wire(sender_.next() + UINT16_MAX); }

size_t ControlBlock::mss() const {
  return std::min<size_t>(peers_mss_, path_mtu_ - kPlainHeaders) -
         (stamps_.in_use() ? Stamps::kOptionBytes : 0);
}

bool ControlBlock::is_lingering() const {
  return state_ == State::time_wait || (state_ == State::fin_wait_2 && hold_ == Hold::closed);
}

void ControlBlock::end_quiet(Time now) {
  quiet_since_ = now;
  quiet_periods_ = 0;
}

Time ControlBlock::quiet_deadline() const {
  if (is_opening()) return quiet_since_ + RoundTrip().timeout(commons_.settings, quiet_periods_);
  if (is_lingering()) return quiet_since_ + (state_ == State::time_wait ? kTimeWaitPeriod : kFinWaitPeriod);
  if (!options_.keep_alive || !sender_.all_acknowledged()) return kNoDeadline;
  return quiet_since_ + (quiet_periods_ == 0 ? options_.keep_alive->idle : options_.keep_alive->interval);
}

Time ControlBlock::deadline() const {
  if (state_ == State::closed) return kNoDeadline;
  const Time repeats_at = hold_ == Hold::aborted ? kNoDeadline : sender_.deadline();
  return std::min({quiet_deadline(), repeats_at, receiver_.deadline(), patience_.deadline()});
}

bool ControlBlock::is_out_of_patience(Time now) {
  if (hold_ == Hold::aborted && !sender_.all_acknowledged())
    return patience_.runs_out(kAbortWaits - Patience::kAllowance, sender_.unacknowledged(), now);
  const bool is_probing = quiet_periods_ > 0 && !is_lingering();
  if (options_.user_timeout && (!opened_ || !sender_.all_acknowledged() || is_probing))
    return patience_.runs_out(*options_.user_timeout, opened_ ? sender_.unacknowledged() : 0, now);
  patience_.reset();
  return false;
}

void ControlBlock::run_timers(Time now) {
  if (carry_out_abort()) return;
  if (is_out_of_patience(now)) return fail_with_reset(Failure::timed_out);
  if (hold_ != Hold::aborted && now >= sender_.deadline()) {
    const Sender::Outcome outcome = sender_.run_timers(now, !options_.user_timeout);
    const bool probes = outcome == Sender::Outcome::probes_window;
    if (outcome == Sender::Outcome::gives_up || (probes && has_probed_enough()))
      return fail_with_reset(Failure::timed_out);
    probe_to_send_ |= probes;
    for (const auto& [timeouts, mtu] : kBlackHoleSteps) {
      if (sender_.timeouts() == timeouts &&
          sender_.next() - sender_.unacknowledged() + kPlainHeaders + Stamps::kOptionBytes > mtu &&
          !commons_.settings.is_unrouted(ends_.remote.address))
        shrink_path(mtu, now);
    }
  }
  if (now < quiet_deadline()) return;
  quiet_since_ = now;
  ++quiet_periods_;
  if (is_opening()) {
    // A peer that has had the answer to its SYN counts itself as connected, and so needs a reset.
    if (quiet_periods_ > (incoming_ ? kSynAckTries : commons_.settings.connect_tries))
      return fail_with_reset(Failure::timed_out);
    syn_repeated_ |= !std::exchange(syn_to_send_, true);
  } else if (is_lingering()) {
    if (quiet_periods_ >= kLingerPeriods) finish(std::nullopt);
  } else if (options_.user_timeout ? is_out_of_patience(now) : quiet_periods_ > options_.keep_alive->tries) {
    fail_with_reset(Failure::timed_out);
  } else {
    probe_to_send_ = true;
  }
}

Segment ControlBlock::blank_segment(Time now) const {
  return {.source = ends_.local, .destination = ends_.remote, .timestamps = stamps_.for_sending(now)};
}

Packet ControlBlock::syn_packet(Time now) {
  Segment segment = blank_segment(now);
  segment.sequence = on_wire(sender_.next() - 1);
  segment.flags = kSyn;
  if (state_ == State::syn_received) {
    segment.flags |= kAck;
    segment.acknowledgment = on_wire(receiver_.next());
  }
  segment.window = receiver_.first_window();
  segment.mss = commons_.settings.mtu_to(ends_.remote.address) - kPlainHeaders;
  if (peers_scale_) segment.window_scale = Receiver::scale_for(commons_.settings);
  segment.sack_permitted = sack_;
  return Packet(segment);
}

std::optional<Packet> ControlBlock::next_packet(Time now) {
  if (carry_out_abort()) {
    if (!reset_to_send_) return std::nullopt;
    return Packet(Segment{.source = ends_.local,
                          .destination = ends_.remote,
                          .sequence = *std::exchange(reset_to_send_, std::nullopt),
                          .acknowledgment = options_.resets_bare ? 0 : on_wire(receiver_.confirmed()),
                          .flags = static_cast<uint8_t>(options_.resets_bare ? kRst : kRst | kAck)});
  }
  if (is_opening() && std::exchange(syn_to_send_, false)) return syn_packet(now);
  if (const size_t mtu = commons_.settings.mtu_to(ends_.remote.address);
      path_mtu_ < mtu && now - path_shrank_at_ >= kPathMtuLife) {
    path_mtu_ = mtu;
    sender_.set_mss(mss());
  }

  Segment segment = blank_segment(now);
  Sender::Slice slice;
  const bool no_delay = options_.no_delay || hold_ == Hold::aborted;
  if (opened_ && !receiver_.owes_report() && sender_.next_slice(slice, no_delay, now)) {
    segment.sequence = on_wire(slice.begin);
    segment.flags = slice.flags;
  } else if (now >= receiver_.deadline() || (opened_ && receiver_.window_has_reopened())) {
    segment.sequence = on_wire(sender_.next_acceptable(peers_scale_.value_or(0)));
    receiver_.report_in(segment);
  } else if (std::exchange(probe_to_send_, false)) {
    // It has an old number, so that the peer must answer. The peer ignores the rest, so it settles no ACK.
    segment.sequence = on_wire(sender_.unacknowledged() - 1);
    receiver_.repeat_in(segment);
    return Packet(segment);
  } else {
    return std::nullopt;
  }
  receiver_.acknowledge_in(segment);
  return std::optional<Packet>(std::in_place, segment, slice.payload);
}

}  // namespace keel::tcp
