#include "net/io_thread.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "net/event_loop.h"

namespace keel {

struct IoThread::State {
  boost::asio::io_context context{1};
  std::thread thread;
};

IoThread::IoThread(const char* name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([&context = state_->context] {
    const auto work = boost::asio::make_work_guard(context);
    run_event_loop(context);
  });
  ::pthread_setname_np(state_->thread.native_handle(), name);
}

IoThread::~IoThread() { stop(); }

Executor IoThread::executor() const { return state_->context.get_executor(); }

void IoThread::stop() {
  state_->context.stop();
  if (state_->thread.joinable()) state_->thread.join();
}

}  // namespace keel
