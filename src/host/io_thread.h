#pragma once

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "net/executor.h"

namespace keel::host {

// An io_context with one named thread. Objects that use it are made before `start`, and destroyed after
// `stop`.
class IoThread {
 public:
  ~IoThread() { stop(); }

  Executor executor() { return context_.get_executor(); }

  void start(const char* name) {
    thread_ = std::thread([this, name] {
      pthread_setname_np(pthread_self(), name);
      const auto busy = boost::asio::make_work_guard(context_);
      context_.run();
    });
  }

  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  boost::asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace keel::host
