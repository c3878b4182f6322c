// The one loop in which a command waits for something to change.
#pragma once

#include <thread>

#include "cli/cli.h"

namespace keel::cli {

struct Polling {
  Duration pause;
  Duration longest_pause = pause;  // Up to this, the pause is a quarter of the wait so far.
  Duration patience = Duration::max();
};

// Asks at least once. False if the patience runs out first, or Ctrl-C comes.
inline bool poll_until(const Polling& polling, const std::function<bool()>& is_over) {
  const Time began = std::chrono::steady_clock::now();
  while (!is_over()) {
    const Duration waited = std::chrono::steady_clock::now() - began;
    if (waited >= polling.patience || interrupted()) return false;
    std::this_thread::sleep_for(std::clamp(waited / 4, polling.pause, polling.longest_pause));
    if (interrupted()) return false;
  }
  return true;
}

}  // namespace keel::cli
