// The way from this host to one host's disk, which may be its own. All the VMs and copies that use it share
// one window of bytes sent and not yet durable. What does not fit waits here, where others can pass it, and
// not in the queue of a link or a disk, where they cannot.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "protocol/flow/window.h"

namespace keel::flow {

class Path {
 public:
  // One VM's log, or one copy. When the window is full, the one that has sent least goes next.
  class Sender {
   public:
    // `on_turn` runs when `may_send` would say yes after it has said no.
    Sender(Path& path, std::function<void()> on_turn) : path_(path), on_turn_(std::move(on_turn)) {}
    Sender(const Sender&) = delete;
    Sender& operator=(const Sender&) = delete;
    ~Sender() { forget(); }

    // Whether it may send one message now. `ready` is all that it has to send.
    bool may_send(uint64_t ready, Time now);
    // Whether it may send an output ahead of all that waits. It may until it is a few epochs ahead of the
    // least served, so outputs get no VM more than its share.
    bool may_hurry(Time now) const;
    // How much it should have under way. An output can pass other VMs' bytes, but must wait for all of its
    // own, so that is a single epoch while others keep the path busy. See Window::epoch_bytes for `cheap`.
    uint64_t share(Time now, uint64_t cheap = kCheapEpoch) const;
    // Numbers rise until `forget`. The bytes count against its turns divided by `weight`.
    void sent(uint64_t number, uint64_t bytes, Time now, uint64_t weight = 1);
    // All up to this number is durable. Other senders may get their turns inside the call.
    // `stored` is how long the receiver's store took over the last of it.
    void confirmed(uint64_t number, Time now, std::optional<Duration> stored = {});
    // It expects no answer to what it has sent, and gives up its place.
    void forget();

    bool waiting() const { return place_.has_value(); }
    const Path& path() const { return path_; }

   private:
    friend Path;
    using Line = std::multimap<uint64_t, Sender*>;

    void leave_line();

    Path& path_;
    std::function<void()> on_turn_;
    uint64_t bytes_ = 0;  // Under way.
    uint64_t confirmed_ = 0;
    uint64_t served_ = 0;  // Bytes sent. One that has been idle counts as level with the least served.
    std::optional<Line::iterator> place_;
  };

  void tick(Time now);
  void note_round_trip(Duration least);  // Of a message that waits for no disk.

  uint64_t take_confirmed() { return std::exchange(confirmed_bytes_, 0); }  // Bytes, since the last call.

  const Window& window() const { return window_; }
  Duration distance() const { return window_.distance(); }  // 0 for a host that is near.
  // How long the latest answer took, or the oldest message has waited for one if that is longer.
  Duration delay(Time now) const;
  // How long these bytes would take, at the speed of the latest answer that showed one.
  Duration time_for(uint64_t bytes) const { return std::chrono::ceil<Duration>(each_byte_ * bytes); }
  // What each sender could get through in this time, if it had to take turns with those that wait now.
  uint64_t fair_bytes_in(Duration span) const { return window_.bytes_in(span) / (line_.size() + 1); }
  // Nothing at all has been confirmed for too long. A path that is only slow is not stalled.
  bool stalled(Time now) const { return owed_since_ && now - *owed_since_ > kStalled; }

 private:
  struct Flight {
    Sender* sender;
    uint64_t number;
    uint64_t bytes;
    uint64_t load;  // With all that was under way before it.
    Time sent_at;
  };
  using Flights = std::list<Flight>;

  bool overdue(Time now) const;
  bool has_room(Time now) const;
  void observe(const Flight& flight, Time now, std::optional<Duration> stored = {});
  Flights::iterator erase(Flights::iterator flight);
  void give_turns(Time now);

  Window window_;
  Flights flights_;  // Oldest first.
  uint64_t bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;
  Duration latest_{};
  std::optional<Time> ticked_at_;
  Duration last_round_trip_ = Duration::max();
  std::chrono::duration<double> each_byte_{};
  std::optional<Time> owed_since_;
  Sender::Line line_;       // By `served_`.
  uint64_t level_ = 0;      // `served_` of the last to get a turn.
  Sender* turn_ = nullptr;  // Only during its `on_turn_`.
};

}  // namespace keel::flow
