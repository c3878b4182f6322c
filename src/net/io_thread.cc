#include "net/io_thread.h"

#include "net/timer.h"

namespace keel {
namespace {

// Asio opens a loop's descriptors for its first timer or socket, and throws if none are left by then.
// A loop in a team has its sockets from the start, or never has any and is quicker to wake without.
EventLoop& opened(EventLoop& loop, EventLoop::Works works) {
  if (works == EventLoop::Works::alone) const Timer first(loop.executor());
  return loop;
}

}  // namespace

IoThread::IoThread(const char* name, EventLoop::Works works)
    : loop_(works), thread_([&loop = opened(loop_, works)] { loop.run(); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

IoThread::~IoThread() { stop(); }

void IoThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace keel
