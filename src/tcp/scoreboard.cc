#include "tcp/scoreboard.h"

#include <tuple>

#include "base/result.h"

namespace keel::tcp {
namespace {

constexpr size_t kFewestRanges = 4;  // So that it can always go on, with no more memory.
constexpr size_t kMostRanges = 1024;

}  // namespace

Scoreboard::Scoreboard(Position first, std::pmr::memory_resource* memory) : ranges_(memory), end_(first) {
  ranges_.reserve(kFewestRanges);
}

size_t Scoreboard::index_of(Position position) const {
  return std::ranges::upper_bound(ranges_, position, {}, &Range::begin) - ranges_.begin() - 1;
}

bool Scoreboard::reserve(size_t more) {
  if (ranges_.size() + more <= ranges_.capacity()) return true;
  if (ranges_.capacity() >= kMostRanges) return false;
  try {
    ranges_.reserve(2 * ranges_.capacity());
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

// If need be, it keeps only what it knows of the first bytes, and takes the rest as just sent again.
void Scoreboard::make_room(size_t more) {
  if (reserve(more)) return;
  const size_t kept = ranges_.size() / 2 - 1;
  for (size_t index = kept; index < ranges_.size(); ++index) set_fate(index, Fate::in_flight);
  ranges_.resize(kept + 1);
  ranges_.back().sent = latest_sent_;
  ranges_.back().repeated = true;
}

// Gives the index of the range that then begins there. There must be room for one more.
size_t Scoreboard::split_at(Position position) {
  if (position == end_) return ranges_.size();
  const size_t index = index_of(position);
  if (ranges_[index].begin == position) return index;
  Range rest = ranges_[index];
  rest.begin = position;
  KEEL_ASSERT(ranges_.size() < ranges_.capacity());
  ranges_.insert(ranges_.begin() + static_cast<ptrdiff_t>(index) + 1, rest);
  return index + 1;
}

void Scoreboard::set_fate(size_t index, Fate fate) {
  Range& range = ranges_[index];
  const size_t size = end_of(index) - range.begin;
  if (range.fate != Fate::in_flight) (range.fate == Fate::sacked ? sacked_ : lost_) -= size;
  range.fate = fate;
  if (range.fate != Fate::in_flight) (range.fate == Fate::sacked ? sacked_ : lost_) += size;
}

// Joins what need not be told apart, from the range before `first` to that at `last`.
void Scoreboard::merge(size_t first, size_t last) {
  const auto from = ranges_.begin() + static_cast<ptrdiff_t>(first == 0 ? 0 : first - 1);
  const auto to = ranges_.begin() + static_cast<ptrdiff_t>(std::min(last + 1, ranges_.size()));
  const auto alike = [](const Range& one, const Range& other) {
    return one.fate == other.fate &&
           (one.fate == Fate::sacked || (one.sent == other.sent && one.repeated == other.repeated));
  };
  ranges_.erase(std::unique(from, to, alike), to);
}

Time Scoreboard::next_sending_time(Time now) { return latest_sent_ = std::max(now, latest_sent_ + 1ns); }

Scoreboard::Span Scoreboard::first_lost() const {
  const auto is_lost = [](const Range& range) { return range.fate == Fate::lost; };
  const auto first = std::ranges::find_if(ranges_, is_lost);
  KEEL_ASSERT(first != ranges_.end());
  const auto after = std::find_if_not(first, ranges_.end(), is_lost);
  return {first->begin, after == ranges_.end() ? end_ : after->begin};
}

void Scoreboard::note_sent(size_t count, Time now, Duration grain) {
  const bool goes_on = !ranges_.empty() && ranges_.back().fate == Fate::in_flight &&
                       !ranges_.back().repeated && ranges_.back().sent == latest_sent_ &&
                       now <= latest_sent_ + grain;
  if (!goes_on) {
    make_room(1);
    ranges_.push_back({.begin = end_, .sent = next_sending_time(now)});
  }
  end_ += count;
}

void Scoreboard::note_repeated(Span span, Time now) {
  KEEL_ASSERT(begin() <= span.begin && span.begin < span.end && span.end <= end_);
  make_room(2);
  const size_t first = split_at(span.begin);
  const size_t last = split_at(span.end);
  const bool goes_on = first > 0 && ranges_[first - 1].sent == latest_sent_ && now <= latest_sent_;
  const Time sent = goes_on ? latest_sent_ : next_sending_time(now);
  for (size_t index = first; index < last; ++index) {
    if (ranges_[index].fate == Fate::sacked) continue;
    set_fate(index, Fate::in_flight);
    ranges_[index].sent = sent;
    ranges_[index].repeated = true;
  }
  merge(first, last);
}

// Steps 2 and 3 of RFC 8985, 6.2.
void Scoreboard::note_delivered(const Range& range, Position end, const Evidence& evidence, News& news) {
  news.delivered += end - range.begin;
  reordering_ |= end < furthest_arrived_ && !range.repeated;
  furthest_arrived_ = std::max(furthest_arrived_, end);

  const Duration took = evidence.now - range.sent;
  const bool may_be_an_earlier_copy =
      took < evidence.least_round_trip || (evidence.sent_before && *evidence.sent_before <= range.sent);
  if (range.repeated && may_be_an_earlier_copy) return;
  // Karn's rule: only a timestamp can vouch for a sample from bytes that were repeated.
  if (!range.repeated || evidence.sent_before)
    news.latest_sent = std::max(news.latest_sent.value_or(kLongAgo), range.sent);
  if (std::tie(range.sent, end) > std::tie(arrived_sent_, arrived_end_)) {
    arrived_sent_ = range.sent;
    arrived_end_ = end;
    arrived_took_ = took;
  }
}

void Scoreboard::acknowledge(Position end, const Evidence& evidence, News& news) {
  KEEL_ASSERT(end <= end_);
  size_t spent = 0;
  for (; spent < ranges_.size() && ranges_[spent].begin < end; ++spent) {
    Range& range = ranges_[spent];
    const Position covered = std::min(end, end_of(spent));
    if (range.fate != Fate::sacked) note_delivered(range, covered, evidence, news);
    if (range.fate != Fate::in_flight)
      (range.fate == Fate::sacked ? sacked_ : lost_) -= covered - range.begin;
    range.begin = covered;
    if (covered < end_of(spent)) break;
  }
  ranges_.erase(ranges_.begin(), ranges_.begin() + static_cast<ptrdiff_t>(spent));
}

void Scoreboard::sack(Span span, const Evidence& evidence, News& news) {
  KEEL_ASSERT(begin() <= span.begin && span.begin < span.end && span.end <= end_);
  const size_t holder = index_of(span.begin);
  if ((ranges_[holder].fate == Fate::sacked && span.end <= end_of(holder)) || !reserve(2)) return;
  const size_t first = split_at(span.begin);
  const size_t last = split_at(span.end);
  for (size_t index = first; index < last; ++index) {
    if (ranges_[index].fate != Fate::sacked) note_delivered(ranges_[index], end_of(index), evidence, news);
    set_fate(index, Fate::sacked);
  }
  merge(first, last);
}

// Step 5 of RFC 8985, 6.2.
Time Scoreboard::detect_losses(Duration reordering_window, Time now) {
  std::optional<Time> again;
  for (size_t index = 0; index < ranges_.size(); ++index) {
    const Range& range = ranges_[index];
    if (std::tie(range.sent, range.begin) >= std::tie(arrived_sent_, arrived_end_)) {
      if (!range.repeated && range.fate == Fate::in_flight) break;  // All that follow were sent later still.
      continue;
    }
    if (range.fate != Fate::in_flight) continue;
    const Time due = range.sent + arrived_took_ + reordering_window;
    if (due <= now) {
      set_fate(index, Fate::lost);
    } else {
      again = std::max(again.value_or(due), due);
    }
  }
  return again.value_or(kNoDeadline);
}

void Scoreboard::lose(Span span) {
  KEEL_ASSERT(begin() <= span.begin && span.begin < span.end && span.end <= end_);
  make_room(2);
  const size_t first = split_at(span.begin);
  const size_t last = split_at(span.end);
  for (size_t index = first; index < last; ++index) {
    if (ranges_[index].fate == Fate::in_flight) set_fate(index, Fate::lost);
  }
}

void Scoreboard::lose_all() {
  if (ranges_.empty()) return;
  ranges_.resize(1);
  ranges_.front() = {.begin = begin(), .sent = latest_sent_, .fate = Fate::lost, .repeated = true};
  sacked_ = 0;
  lost_ = outstanding();
}

void Scoreboard::unlose_all() {
  for (size_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].fate == Fate::lost) set_fate(index, Fate::in_flight);
  }
}

}  // namespace keel::tcp
