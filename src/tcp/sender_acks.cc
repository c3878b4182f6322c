// What the sender learns from ACKs, and from their absence.
#include <utility>

#include "tcp/sender.h"

namespace keel::tcp {
namespace {

constexpr size_t kDuplicatesForLoss = 3;
constexpr uint8_t kRecoveriesUntilNarrowing = 16;
constexpr uint8_t kMostSteps = 64;

}  // namespace

void Sender::take(const Ack& ack, Time now) {
  const size_t advance = ack.acknowledged - std::min(ack.acknowledged, unacknowledged());
  const bool is_current = ack.acknowledged >= unacknowledged();
  const bool is_duplicate =
      is_current && advance == 0 && ack.bare && ack.window == window_ && board_.in_flight() > 0;

  const Scoreboard::Evidence evidence{now, ack.sent_before, round_trip_.least()};
  Scoreboard::News news;
  if (advance > 0) {
    board_.acknowledge(ack.acknowledged, evidence, news);
    release(ack.acknowledged);
    tries_ = window_probes_ = 0;
    set_alarm(Alarm::off);
  }
  const bool reports_duplicate = sack_ && take_sacks(ack, evidence, news);
  if (news.latest_sent) round_trip_.measure(now - *news.latest_sent, commons_.settings);
  if (advance > 0) round_trip_.note_progress();
  if (is_current) take_window(ack);

  if (advance > 0 && recovery_ != Recovery::fast) congestion_.grow(news.delivered, used_, mss_);
  if (advance > 0 && recovery_ != Recovery::none) follow_recovery(ack);
  if (probe_end_ != 0 && unacknowledged() >= probe_end_)
    judge_tail_probe(reports_duplicate || (advance == 0 && ack.bare && ack.sacks.empty()));
  if (sack_) {
    detect_losses(now);
  } else {
    count_duplicates(is_duplicate, advance);
  }
}

void Sender::release(Position acknowledged) {
  if (acknowledged > last()) {
    if (owes_end()) --commons_.totals.fins_after_bytes;
    end_ = End::acknowledged;
    --commons_.totals.unacknowledged_fins;
  }
  const size_t count = std::min(acknowledged, last()) - front_;
  buffer_.drop(count);
  front_ += count;
  commons_.totals.unacknowledged -= count;
}

void Sender::take_window(const Ack& ack) {
  // A repeated segment has an old sequence number, but if it acknowledges more, its window is the newer too.
  if (ack.sequence < window_sequence_ && ack.acknowledged == window_start_) return;
  const bool has_grown = ack.acknowledged + ack.window > window_start_ + window_;
  window_sequence_ = ack.sequence;
  window_start_ = ack.acknowledged;
  window_ = ack.window;
  largest_window_ = std::max(largest_window_, window_);
  usual_window_ = std::max(usual_window_, window_);

  // A peer that shuts its window on bytes in flight has dropped them. It takes a lone FIN all the same.
  if (window_ == 0 && board_.outstanding() > board_.lost() && buffer_.size() > 0) {
    board_.lose_all();
    duplicates_ = 0;
    set_alarm(Alarm::off);
  }
  // A peer that answers may keep its window shut for ever (RFC 9293, 3.8.6.1).
  if (window_ == 0 || alarm_ == Alarm::persist) tries_ = 0;
  if (has_grown && alarm_ == Alarm::persist) {
    window_probes_ = 0;
    set_alarm(Alarm::off);
  }
}

// True if the first block reports bytes that came twice (RFC 2883).
bool Sender::take_sacks(const Ack& ack, const Scoreboard::Evidence& evidence, Scoreboard::News& news) {
  if (ack.sacks.empty()) return false;
  boost::container::static_vector<Scoreboard::Span, SackBlocks::static_capacity> spans;
  for (const SackBlock& block : ack.sacks) {
    const Scoreboard::Span span{widen(block.begin, ack.acknowledged), widen(block.end, ack.acknowledged)};
    // In order, or a later block would make an earlier one look reordered.
    spans.insert(std::ranges::upper_bound(spans, span.begin, {}, &Scoreboard::Span::begin), span);
  }
  for (const Scoreboard::Span& span : spans) {
    if (unacknowledged() < span.begin && span.begin < span.end && span.end <= next())
      board_.sack(span, evidence, news);
  }

  const auto at = [&ack](uint32_t number) { return widen(number, ack.acknowledged); };
  const SackBlock first = ack.sacks[0];
  const bool reports_duplicate = at(first.end) <= ack.acknowledged ||
                                 (ack.sacks.size() > 1 && at(ack.sacks[1].begin) <= at(first.begin) &&
                                  at(first.end) <= at(ack.sacks[1].end));
  // A needless repeat, other than a probe, shows that reordering needs more time (RFC 8985, 6.2, step 4).
  if (reports_duplicate && at(first.end) != probe_end_ && unacknowledged() >= widened_until_) {
    widened_until_ = next();
    reordering_steps_ = std::min<uint8_t>(reordering_steps_ + 1, kMostSteps);
    recoveries_since_widening_ = 0;
  }
  return reports_duplicate;
}

Duration Sender::reordering_window() const {
  const bool is_orderly = !board_.has_seen_reordering() && reordering_steps_ == 0;
  if (is_orderly && (recovery_ != Recovery::none || board_.sacked() >= kDuplicatesForLoss * mss_)) return 0ns;
  return std::min((reordering_steps_ + 1) * round_trip_.least() / 4, round_trip_.smooth());
}

void Sender::detect_losses(Time now) {
  const size_t lost_before = board_.lost();
  reorder_at_ = board_.detect_losses(reordering_window(), now);
  if (board_.lost() > lost_before && recovery_ == Recovery::none) begin_recovery(Recovery::fast);
}

// NewReno (RFC 6582), for a peer that has no SACK.
void Sender::count_duplicates(bool is_duplicate, size_t advance) {
  if (advance > 0) {
    const size_t segments = std::max<size_t>(advance / mss_, 1);
    duplicates_ = recovery_ == Recovery::fast ? duplicates_ - std::min<size_t>(duplicates_, segments - 1) : 0;
  } else if (is_duplicate && recovery_ != Recovery::after_timeout) {
    duplicates_ =
        std::min<size_t>({duplicates_ + 1U, board_.outstanding() / mss_ + kDuplicatesForLoss, UINT16_MAX});
  }
  const bool begins = recovery_ == Recovery::none && duplicates_ >= kDuplicatesForLoss;
  if (begins) begin_recovery(Recovery::fast);
  if (begins || (advance > 0 && recovery_ == Recovery::fast)) {
    board_.lose({unacknowledged(), std::min(unacknowledged() + mss_, next())});
    licence_ = Licence::first_repeat;
  }
}

// A repeated probe that was not a duplicate has mended a loss, which still counts (RFC 8985, 7.4.2).
void Sender::judge_tail_probe(bool came_twice) {
  const bool was_needless = !probe_was_repeat_ || came_twice;
  if (!was_needless && unacknowledged() == probe_end_) return;  // A report may yet come.
  if (!was_needless) congestion_.halve(congestion_.window(), mss_);
  probe_end_ = 0;
}

void Sender::begin_recovery(Recovery kind) {
  if (recovery_ == Recovery::none) {
    congestion_.halve(board_.outstanding(), mss_);
    can_undo_ = true;
    first_repeat_.reset();
  }
  recovery_ = kind;
  recovery_end_ = next();
  probe_end_ = 0;
  licence_ = Licence::first_repeat;
  set_alarm(Alarm::off);
  if (++recoveries_since_widening_ >= kRecoveriesUntilNarrowing)
    reordering_steps_ = recoveries_since_widening_ = 0;
}

// For an ACK that advances.
void Sender::follow_recovery(const Ack& ack) {
  // It answers a segment from before the first repeat, so the peer or a commit was only slow (RFC 3522).
  const bool was_needless = std::exchange(can_undo_, false) &&
                            (!first_repeat_ || (ack.sent_before && *ack.sent_before <= *first_repeat_));
  if (was_needless) {
    congestion_.undo();
    board_.unlose_all();
    round_trip_.set_back_off(0);
  }
  if (was_needless || unacknowledged() >= recovery_end_) recovery_ = Recovery::none;
}

Sender::Outcome Sender::run_timers(Time now, bool limits_tries) {
  if (now >= reorder_at_) detect_losses(now);
  if (now < alarm_at_) return Outcome::goes_on;
  const Alarm alarm = alarm_;
  set_alarm(Alarm::off);
  if (alarm == Alarm::tail_probe) {
    licence_ = Licence::tail_probe;
    return Outcome::goes_on;
  }
  if (++tries_ > commons_.settings.tries && limits_tries) return Outcome::gives_up;
  if (alarm == Alarm::persist) {
    window_probes_ = std::min<uint8_t>(window_probes_ + 1, kMostSteps);
    licence_ = Licence::small_window;
    if (window_ > 0) usual_window_ = window_;
    return window_ == 0 ? Outcome::probes_window : Outcome::goes_on;
  }
  ++commons_.totals.timeouts;
  begin_recovery(Recovery::after_timeout);
  congestion_.collapse(mss_);
  round_trip_.back_off();
  board_.lose_all();
  duplicates_ = 0;
  reorder_at_ = kNoDeadline;
  return Outcome::goes_on;
}

}  // namespace keel::tcp
