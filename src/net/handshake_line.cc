#include "net/handshake_line.h"

#include <boost/asio/execution/context.hpp>
#include <boost/asio/execution_context.hpp>
#include <deque>
#include <mutex>

#include "net/timer.h"

namespace keel {
namespace {

namespace asio = boost::asio;
using Step = std::function<void()>;

// One for each pool. Each step that is added is followed by one call of `run_next`.
class Line final : public asio::execution_context::service {
 public:
  static inline const asio::execution_context::id id;

  explicit Line(asio::execution_context& pool) : service(pool) {}

  static Line& of(const Executor& threads) {
    return asio::use_service<Line>(asio::query(threads, asio::execution::context));
  }

  void add(Step step) {
    const std::lock_guard lock(mutex_);
    begun_.push_back(std::move(step));
  }

  void add_first(std::function<bool()> is_void, Step step) {
    const std::lock_guard lock(mutex_);
    callers_.push_back({std::move(is_void), std::move(step)});
  }

  void run_next() { take()(); }

 private:
  struct Caller {
    std::function<bool()> is_void;
    Step step;
  };

  Step take() {
    const std::lock_guard lock(mutex_);
    Step step;
    if (!begun_.empty()) {
      step = std::move(begun_.front());
      begun_.pop_front();
    } else if (callers_.front().is_void()) {
      step = std::move(callers_.front().step);
      callers_.pop_front();
    } else {
      step = std::move(callers_.back().step);
      callers_.pop_back();
    }
    return step;
  }

  void shutdown() override {}

  std::mutex mutex_;
  std::deque<Step> begun_;
  std::deque<Caller> callers_;
};

}  // namespace

void run_handshake_step(const Executor& threads, Step step) {
  Line& line = Line::of(threads);
  line.add(std::move(step));
  run_soon(threads, [&line] { line.run_next(); });
}

void run_first_handshake_step(const Executor& threads, std::function<bool()> is_void, Step step) {
  Line& line = Line::of(threads);
  line.add_first(std::move(is_void), std::move(step));
  run_soon(threads, [&line] { line.run_next(); });
}

}  // namespace keel
