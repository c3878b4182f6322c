// The bench reads one clock, this machine's monotonic one, and converts every other reading to it.
#pragma once

#include <chrono>
#include <map>

#include "bench/workload.h"
#include "net/timer.h"

namespace keel::bench {

inline int64_t wall_now_ns() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }
inline Seconds to_seconds(Duration length) { return std::chrono::duration<double>(length).count(); }
inline Duration to_duration(Seconds length) { return Duration(std::llround(length * 1e9)); }

// Reads 0 at `origin`, the end of warm-up.
struct RunClock {
  Time origin;

  Seconds of(Time time) const { return to_seconds(time - origin); }
  Seconds now() const { return of(steady_now()); }
  Time at(Seconds time) const { return origin + to_duration(time); }
};

// Another machine's wall clock, which may drift, or jump at a reboot. For each few seconds of it this
// keeps the quickest exchange, whose error is at most half its round trip.
class ForeignClock {
 public:
  void sample(Time asked, int64_t theirs_ns, Time answered) {
    const Sample sample{answered - asked, asked + (answered - asked) / 2 - Duration(theirs_ns)};
    Sample& best = samples_.try_emplace(theirs_ns / kStretchNs, sample).first->second;
    if (sample.round_trip < best.round_trip) best = sample;
  }

  // For a wall clock that is this machine's.
  void sample_own() {
    const Time before = steady_now();
    const int64_t wall = wall_now_ns();
    sample(before, wall, steady_now());
  }

  bool known() const { return !samples_.empty(); }

  // Needs a sample.
  Time convert(int64_t theirs_ns) const {
    auto nearest = samples_.lower_bound(theirs_ns / kStretchNs);
    if (nearest == samples_.end()) --nearest;
    return nearest->second.epoch + Duration(theirs_ns);
  }

  // For the lines of one log. Better samples shift the conversion, which must not reorder those.
  Time convert_next(int64_t theirs_ns) { return latest_ = std::max(latest_, convert(theirs_ns)); }

 private:
  static constexpr int64_t kStretchNs = 3'000'000'000;

  struct Sample {
    Duration round_trip;
    Time epoch;  // When their clock would have read 0.
  };

  std::map<int64_t, Sample> samples_;
  Time latest_ = Time::min();
};

}  // namespace keel::bench
