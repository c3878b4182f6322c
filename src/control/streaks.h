#pragma once

#include <map>
#include <utility>

#include "base/time.h"

namespace keel {

// How long something has been so, judged from repeated looks. A look that omits a key ends its streak.
template <class Key>
class Streaks {
 public:
  void begin_look(Time now) {
    now_ = now;
    before_ = std::exchange(since_, {});
  }

  // Notes that it is so now, and gives the streak's length.
  Duration note(const Key& key) {
    const auto found = before_.find(key);
    return now_ - since_.emplace(key, found == before_.end() ? now_ : found->second).first->second;
  }

  // Begins its streak earlier than this look, on the word of others.
  void backdate(const Key& key, Duration length) { since_[key] = now_ - length; }

  bool noted_last_time(const Key& key) const { return before_.contains(key); }

 private:
  Time now_;
  std::map<Key, Time> before_;
  std::map<Key, Time> since_;
};

}  // namespace keel
