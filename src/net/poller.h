// An event loop's sockets and timers. Asio's reactor makes a system call for each wait, and another after
// each turn. This makes none for a socket that is waited for again, or a timer that is not the next to ring.
// See journal/decisions/cost/a-poller-for-the-loops.md.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/time.h"
#include "net/executor.h"
#include "os/descriptor.h"

namespace keel {

class Poller {
 public:
  using Handler = std::function<void()>;

  // The waits for one descriptor, which outlives it.
  class Watch {
   public:
    Watch(Poller& poller, int descriptor) : poller_(poller), descriptor_(descriptor) {}
    Watch(const Watch&) = delete;
    ~Watch();

    void wait(EPOLL_EVENTS event, Handler ready);  // For EPOLLIN or EPOLLOUT, and one wait for each.

   private:
    friend class Poller;

    Handler& handler_of(uint32_t event) { return event == EPOLLIN ? readable_ : writable_; }
    void ask_for(uint32_t events);

    Poller& poller_;
    const int descriptor_;
    uint64_t id_ = 0;
    // What the kernel reports. An event stays here after its wait, until it comes with none.
    uint32_t asked_ = 0;
    Handler readable_;
    Handler writable_;
  };

  // One pending call.
  class Alarm : public boost::intrusive::set_base_hook<> {
   public:
    explicit Alarm(Poller& poller) : poller_(poller) {}
    Alarm(const Alarm&) = delete;
    ~Alarm() { cancel(); }

    void set(Time time, Handler ring);
    void cancel();

    bool operator<(const Alarm& other) const { return time_ < other.time_; }

   private:
    friend class Poller;

    Poller& poller_;
    bool may_be_set_ = false;
    Time time_;
    Handler ring_;
  };

  // Ends a `collect`, or the next. For any thread, and it may outlive its poller.
  class Bell {
   public:
    Bell();
    void ring() const;

   private:
    friend class Poller;
    Descriptor descriptor_;
  };

  explicit Poller(const Bell& bell);  // Like Bell's, it throws if no descriptor is left.

  // The rest is for one thread at a time. `collect` also serves the pollers that it has adopted.
  void collect(int timeout_ms);
  void adopt(Poller& other);
  void release(Poller& other);

  bool has_events() const { return !events_.empty() || alarms_due_; }
  Handler next();  // For what was collected. Empty at the end of that.

  // Destroys the handlers that wait, and says whether there were any.
  bool drop_handlers();

 private:
  Handler next_for(epoll_event& event);
  Handler next_alarm();
  void arm(Time time);
  void control(int operation, int descriptor, uint32_t events, uint64_t id) const;

  const Descriptor epoll_;
  const Descriptor timer_;
  std::vector<Poller*> adopted_;
  std::array<epoll_event, 128> buffer_{};
  std::span<epoll_event> events_;
  bool alarms_due_ = false;

  // Objects are often set up by another thread than their loop's, which is running by then.
  std::mutex mutex_;
  // An event names an id, since a handler may destroy the watch of an event that is already collected.
  boost::unordered_flat_map<uint64_t, Watch*> watches_;
  uint64_t last_id_;
  boost::intrusive::multiset<Alarm> alarms_;
  Time armed_for_ = Time::max();
  Time ringing_until_{};  // No alarm is set for then or earlier, so that a round of them ends.
};

// Null unless the executor is an EventLoop's.
Poller* poller_of(const Executor& executor);

}  // namespace keel
