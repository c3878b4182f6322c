#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/time.h"

namespace keel {

// On a busy host, lets checkpoints that hold no swap wait a moment for one that does. They then share its
// packets, wake-ups and syncs, which cost far more than their bytes. A quiet host sends everything at once.
class Convoy {
 public:
  void send(bool urgent, Time now, std::function<void()> depart) {
    const bool busy = now - std::exchange(last_at_, now) < kWait;
    if (urgent || !busy) {
      depart();
      return leave();
    }
    if (waiting_.empty()) since_ = now;
    waiting_.push_back(std::move(depart));
    poll(now);
  }

  // A busy host has a message every few microseconds, so this needs no timer of its own.
  void poll(Time now) {
    if (!waiting_.empty() && now - since_ >= kWait) leave();
  }

 private:
  static constexpr Duration kWait = 2ms;

  void leave() {
    for (const auto& depart : std::exchange(waiting_, {})) depart();
  }

  Time last_at_ = kLongAgo;
  Time since_;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace keel
