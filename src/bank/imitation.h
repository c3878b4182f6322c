#pragma once

#include <random>

#include "bank/client.h"
#include "net/timer.h"

namespace keel::bank {

// The ways in which a real bank is slow or unreliable, for rehearsals. On the executor's thread.
class Imitation {
 public:
  explicit Imitation(const Executor& executor) : stall_end_(executor) {}

  void behave(const Behaviour& behaviour);
  void stall(Duration length);

  // Runs `request` now, or after the stall. Errc::busy if too many are held.
  Result<> admit(std::function<void()> request);
  // How late the answer to the next batch is. Nothing if it is lost.
  std::optional<Duration> draw_delay();
  Duration draw_lateness();  // Of an answer that is not lost.

 private:
  void release();

  Behaviour behaviour_;
  std::mt19937_64 random_;
  Timer stall_end_;
  bool stalled_ = false;
  std::vector<std::function<void()>> held_;
};

}  // namespace keel::bank
