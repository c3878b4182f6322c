#include "net/poller.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <boost/system/system_error.hpp>

#include "base/result.h"

namespace keel {
namespace {

// The poller's own descriptors, and those that it has adopted, are their own ids.
constexpr uint64_t kLastDescriptor = INT32_MAX;

Descriptor opened(int descriptor) {
  if (descriptor < 0)
    throw boost::system::system_error(errno, boost::system::system_category(), "event loop");
  return Descriptor(descriptor);
}

}  // namespace

Poller::Watch::~Watch() {
  if (id_ == 0) return;
  const std::lock_guard lock(poller_.mutex_);
  ask_for(0);
  poller_.watches_.erase(id_);
}

void Poller::Watch::wait(EPOLL_EVENTS event, Handler ready) {
  const std::lock_guard lock(poller_.mutex_);
  if (id_ == 0) poller_.watches_[id_ = ++poller_.last_id_] = this;
  handler_of(event).swap(ready);
  ask_for(asked_ | event);
}

// An empty set would still report errors, again and again.
void Poller::Watch::ask_for(uint32_t events) {
  const uint32_t before = std::exchange(asked_, events);
  if (before == events) return;
  const int operation = before == 0 ? EPOLL_CTL_ADD : events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  poller_.control(operation, descriptor_, events, id_);
}

// Here and below, a handler is destroyed only after the lock is released: it may own a watch or an alarm.
void Poller::Alarm::set(Time time, Handler ring) {
  const std::lock_guard lock(poller_.mutex_);
  if (is_linked()) poller_.alarms_.erase(poller_.alarms_.iterator_to(*this));
  may_be_set_ = true;
  time_ = std::max(time, poller_.ringing_until_ + 1ns);
  ring_.swap(ring);
  poller_.alarms_.insert(*this);
  if (time_ < poller_.armed_for_) poller_.arm(time_);
}

void Poller::Alarm::cancel() {
  if (!std::exchange(may_be_set_, false)) return;
  Handler dropped;
  const std::lock_guard lock(poller_.mutex_);
  if (is_linked()) poller_.alarms_.erase(poller_.alarms_.iterator_to(*this));
  ring_.swap(dropped);
}

Poller::Bell::Bell() : descriptor_(opened(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {}

void Poller::Bell::ring() const { ::eventfd_write(*descriptor_, 1); }

Poller::Poller(const Bell& bell)
    : epoll_(opened(::epoll_create1(EPOLL_CLOEXEC))),
      timer_(opened(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC))),
      last_id_(kLastDescriptor) {
  // Each write to it is an edge, so it need never be read.
  control(EPOLL_CTL_ADD, *bell.descriptor_, EPOLLIN | EPOLLET, *bell.descriptor_);
  control(EPOLL_CTL_ADD, *timer_, EPOLLIN, *timer_);
}

void Poller::control(int operation, int descriptor, uint32_t events, uint64_t id) const {
  epoll_event event{.events = events, .data = {.u64 = id}};
  KEEL_ASSERT(::epoll_ctl(*epoll_, operation, descriptor, &event) == 0);
}

void Poller::adopt(Poller& other) {
  adopted_.push_back(&other);
  control(EPOLL_CTL_ADD, *other.epoll_, EPOLLIN, *other.epoll_);
}

void Poller::release(Poller& other) {
  if (std::erase(adopted_, &other) > 0) control(EPOLL_CTL_DEL, *other.epoll_, 0, 0);
}

void Poller::collect(int timeout_ms) {
  const int count = ::epoll_wait(*epoll_, buffer_.data(), static_cast<int>(buffer_.size()), timeout_ms);
  events_ = std::span(buffer_).first(std::max(count, 0));
  for (const epoll_event& event : events_) {
    for (Poller* other : adopted_) {
      if (std::cmp_equal(+event.data.u64, *other->epoll_)) other->collect(0);
    }
  }
}

// Alarms come last, so that after a pause no deadline passes for an answer that has arrived.
Poller::Handler Poller::next() {
  const std::lock_guard lock(mutex_);
  for (; !events_.empty(); events_ = events_.subspan(1)) {
    if (Handler handler = next_for(events_.front())) return handler;
  }
  return alarms_due_ ? next_alarm() : nullptr;
}

Poller::Handler Poller::next_for(epoll_event& event) {
  const uint64_t id = event.data.u64;
  if (std::cmp_equal(id, *timer_)) {
    alarms_due_ = true;
    ringing_until_ = Time::clock::now();
  }
  const auto found = event.events == 0 ? watches_.end() : watches_.find(id);
  if (found == watches_.end()) return nullptr;
  Watch& watch = *found->second;
  if ((event.events & (EPOLLERR | EPOLLHUP)) != 0) event.events = EPOLLIN | EPOLLOUT;
  for (const uint32_t each : {EPOLLOUT, EPOLLIN}) {
    if ((event.events & each) == 0) continue;
    event.events &= ~each;
    if (watch.handler_of(each)) return std::exchange(watch.handler_of(each), nullptr);
    watch.ask_for(watch.asked_ & ~each);
  }
  return nullptr;
}

Poller::Handler Poller::next_alarm() {
  const Time first = alarms_.empty() ? Time::max() : alarms_.begin()->time_;
  if (first > ringing_until_) {
    alarms_due_ = false;
    arm(first);
    return nullptr;
  }
  Handler ring = std::exchange(alarms_.begin()->ring_, nullptr);
  alarms_.erase(alarms_.begin());
  return ring;
}

// It is not readable then until that time.
void Poller::arm(Time time) {
  armed_for_ = time;
  const Duration since = time.time_since_epoch();
  const itimerspec when{.it_value = {.tv_sec = since / 1s, .tv_nsec = since % 1s / 1ns}};
  KEEL_ASSERT(::timerfd_settime(*timer_, TFD_TIMER_ABSTIME, &when, nullptr) == 0);
}

bool Poller::drop_handlers() {
  std::vector<Handler> dropped;
  const auto drop = [&dropped](Handler& handler) {
    if (handler) dropped.push_back(std::exchange(handler, nullptr));
  };
  const std::lock_guard lock(mutex_);
  for (const auto& [id, watch] : watches_) {
    drop(watch->readable_);
    drop(watch->writable_);
  }
  alarms_.clear_and_dispose([&](Alarm* alarm) { drop(alarm->ring_); });
  return !dropped.empty();
}

}  // namespace keel
