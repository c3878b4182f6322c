// Bounds how long a link has held a Submit, without a round trip for each.
//
// A Submit names the latest AskAge that its sender had had from the receiver. So it left after that question
// did, and the receiver knows by its own clock when that was.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace keel {

class LinkTimes {
 public:
  // Requests count as older by up to this, so a key can seem to last that much longer.
  static constexpr Duration kLongestBound = 500ms;
  // Beyond this the receiver asks again, and goes on without waiting for the answer.
  static constexpr Duration kFresh = 100ms;

  // Before any question with this number is sent. Numbers rise within a life, and begin at random.
  void note(uint64_t question, Time now) {
    last_ = question;
    if (marks_.empty() || now - marks_.back().at >= kFresh / 4) marks_.push_back({question, now});
    while (now - marks_.front().at > kLongestBound) marks_.pop_front();
  }

  // Nothing for a question that is older, or of another life.
  std::optional<Duration> time_since(uint64_t question, Time now) const {
    if (question > last_) return std::nullopt;
    for (auto mark = marks_.rbegin(); mark != marks_.rend() && now - mark->at <= kLongestBound; ++mark) {
      if (mark->first <= question) return now - mark->at;
    }
    return std::nullopt;
  }

 private:
  struct Mark {
    uint64_t first = 0;  // No question from this one on was sent before `at`.
    Time at;
  };

  std::deque<Mark> marks_;
  uint64_t last_ = 0;
};

}  // namespace keel
