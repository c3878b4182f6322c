#include "net/io_thread.h"

namespace keel {

IoThread::IoThread(const char* name, EventLoop::Works works)
    : loop_(works), thread_([this] { loop_.run(); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

IoThread::~IoThread() { stop(); }

void IoThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace keel
