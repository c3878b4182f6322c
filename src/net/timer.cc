#include "net/timer.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "base/lifetime.h"
#include "net/poller.h"

namespace keel {

void run_soon(const Executor& executor, std::function<void()> task) {
  boost::asio::post(executor, std::move(task));
}

// An EventLoop has its own timers. Commands and tests use an io_context.
struct Timer::State {
  struct InContext {
    boost::asio::steady_timer timer;
    Lifetime lifetime;
  };

  std::optional<Poller::Alarm> in_loop;
  std::unique_ptr<InContext> in_context;
};

Timer::Timer(const Executor& executor) : state_(std::make_unique<State>()) {
  if (Poller* poller = poller_of(executor)) {
    state_->in_loop.emplace(*poller);
  } else {
    state_->in_context.reset(new State::InContext{boost::asio::steady_timer(executor), {}});
  }
}

Timer::~Timer() = default;

void Timer::at(Time time, std::function<void()> task) {
  if (state_->in_loop) return state_->in_loop->set(time, std::move(task));
  auto& [timer, lifetime] = *state_->in_context;
  lifetime.renew();
  timer.expires_at(time);
  timer.async_wait(lifetime.guard([task = std::move(task)](auto /*error*/) { task(); }));
}

void Timer::cancel() {
  if (state_->in_loop) return state_->in_loop->cancel();
  state_->in_context->lifetime.renew();
  state_->in_context->timer.cancel();
}

}  // namespace keel
