#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

namespace boost::asio::detail {
class epoll_reactor;
}

namespace keel {

// An io_context that a thread can wait for together with others. It never runs out of work, and it opens its
// descriptors at once, so that only its constructor can find none left.
class Reactor : public boost::asio::io_context {
 public:
  Reactor();

  using io_context::shutdown;

  // Readable when a socket or a timer has work for `poll`, and after `interrupt`.
  int descriptor() const;
  void interrupt();  // From any thread.

 private:
  boost::asio::detail::epoll_reactor& epoll_;
  boost::asio::executor_work_guard<executor_type> work_{get_executor()};
};

}  // namespace keel
