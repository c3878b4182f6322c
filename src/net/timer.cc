#include "net/timer.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/lifetime.h"

namespace keel {

void run_soon(const Executor& executor, std::function<void()> task) {
  boost::asio::post(executor, std::move(task));
}

struct Timer::State {
  boost::asio::steady_timer timer;
  Lifetime lifetime;
};

Timer::Timer(const Executor& executor) : state_(new State{boost::asio::steady_timer(executor), {}}) {}

Timer::~Timer() = default;

void Timer::at(Time time, std::function<void()> task) {
  state_->lifetime.renew();
  state_->timer.expires_at(time);
  state_->timer.async_wait(state_->lifetime.guard([task = std::move(task)](auto /*error*/) { task(); }));
}

void Timer::cancel() {
  state_->lifetime.renew();
  state_->timer.cancel();
}

}  // namespace keel
