#include "host/api/deadline.h"

#include <boost/asio/steady_timer.hpp>

namespace keel::host {

void run_after(const Executor& executor, Duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(executor, delay);
  timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
}

}  // namespace keel::host
