#pragma once

#include <algorithm>
#include <optional>

#include "protocol/flow/quickest.h"

namespace keel::flow {

// How many bytes may be under way to one host: as many as were last seen to arrive in time.
//
// An answer's time has two parts. Nothing can pass a queue on the wire, so that must stay very short. Outputs
// pass other VMs at the store, whose queue may be long enough to keep a disk busy.
class Window {
 public:
  struct Answer {
    uint64_t load = 0;  // The message, with all that it waited for.
    Duration took{};
    std::optional<Duration> stored;  // The store's part of `took`. If that is unknown, all is taken for it.
    size_t waiting = 0;              // The senders that wait for a turn.
  };

  // Every answer takes this long at least, as a heartbeat does.
  void set_distance(Duration distance);
  // Of a heartbeat. The first bulk on a path may meet, or make, a queue that would pass for its round trip.
  void note_round_trip(Duration took);
  void note_wake_up(Duration late);  // A timer of this host has fired so late.
  void observe(const Answer& answer, Time now);

  uint64_t bytes(Time now) const;
  // The size of epoch that keeps the window full, with little for an output to wait behind. Only a small
  // window makes it less than `cheap`.
  uint64_t epoch_bytes(Time now, uint64_t cheap = kCheapEpoch) const;
  uint64_t bytes_in(Duration span) const;  // At the speed of the latest answers.
  Duration patience() const { return wire_aim() + store_aim(kStoreQueue); }
  Duration distance() const { return distance_; }

 private:
  // Every answer since `since` has been late on the wire.
  struct Queue {
    Time since;
    Duration least;
  };

  Duration round_trip() const { return std::max(round_trip_.value_or(Duration{}), distance_); }
  Duration wire_aim() const;
  Duration wire_aim_beside(Duration stored) const;
  Duration store_aim(Duration queue) const;
  void note_wire(Duration wire, Duration stored, Time now);
  void note_store(Duration stored, uint64_t load, Time now);

  uint64_t bytes_ = 0;
  Time sized_at_ = kLongAgo;
  Duration distance_{};
  Duration wake_up_{};                  // The recent mean.
  std::optional<Duration> round_trip_;  // With no queue.
  std::optional<Queue> queue_;
  Quickest quickest_sync_;
  Duration usual_sync_ = kStoreQueue;  // What the store has lately needed with little under way.
  // Sums over the latest answers, whose ratio is the speed.
  double loads_ = 0;
  double took_ms_ = 0;
};

}  // namespace keel::flow
