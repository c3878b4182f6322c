#include "net/socket.h"

#include <sys/socket.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/lifetime.h"

namespace keel {

using Watched = boost::asio::posix::stream_descriptor;

struct Socket::Watcher {
  Watched descriptor;
  Lifetime lifetime;

  void wait(Watched::wait_type type, std::function<void()> ready) {
    descriptor.async_wait(type, lifetime.guard([ready = std::move(ready)](auto /*error*/) { ready(); }));
  }
};

Socket::Socket(const Executor& executor, int descriptor) : descriptor_(descriptor) { attach(executor); }

Socket::~Socket() { detach(); }

Executor Socket::executor() const { return watcher_->descriptor.get_executor(); }

void Socket::set_option(int level, int name, int value) const {
  ::setsockopt(*descriptor_, level, name, &value, sizeof value);
}

void Socket::when_readable(std::function<void()> ready) {
  watcher_->wait(Watched::wait_read, std::move(ready));
}

void Socket::when_writable(std::function<void()> ready) {
  watcher_->wait(Watched::wait_write, std::move(ready));
}

void Socket::detach() {
  if (watcher_) watcher_->descriptor.release();
  watcher_.reset();
}

void Socket::attach(const Executor& executor) {
  detach();
  watcher_.reset(new Watcher{Watched(executor, *descriptor_), {}});
}

}  // namespace keel
