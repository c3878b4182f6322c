#include "net/event_loop.h"

#include <sched.h>
#include <sys/syscall.h>

#include "net/timer.h"

namespace keel {

[[gnu::constructor]] static void slice() {
  struct { uint32_t size = 48, policy = 0; uint64_t flags = 0; int32_t nice = 0; uint32_t prio = 0; uint64_t runtime = 200000, d = 0, p = 0; } attr;
  if (getenv("PRIO")) syscall(SYS_sched_setattr, 0, &attr, 0);
}

void run_eagerly(boost::asio::io_context& context) {
  static const Duration kPoll = std::chrono::microseconds(getenv("SPIN") ? atoi(getenv("SPIN")) : 0);
  Duration usual_gap = 1s;
  while (!context.stopped()) {
    context.poll();
    const Time idle_from = steady_now();
    bool ran = false;
    while (usual_gap < kPoll && !ran && steady_now() - idle_from < 2 * kPoll) {
      sched_yield();
      ran = context.poll_one() > 0;
    }
    if (!ran) context.run_one();
    usual_gap += (std::min<Duration>(steady_now() - idle_from, 10ms) - usual_gap) / 16;
  }
}

}  // namespace keel
