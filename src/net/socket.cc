#include "net/socket.h"

#include <sys/socket.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <optional>

#include "base/lifetime.h"
#include "net/poller.h"

namespace keel {

using Watched = boost::asio::posix::stream_descriptor;

// An EventLoop has its own way to wait. Commands and tests use an io_context.
struct Socket::Watcher {
  struct InContext {
    ~InContext() { descriptor.release(); }

    Watched descriptor;
    Lifetime lifetime;
  };

  Watcher(const Executor& executor, int descriptor) : executor(executor) {
    if (Poller* poller = poller_of(executor)) {
      in_loop.emplace(*poller, descriptor);
    } else {
      in_context.reset(new InContext{Watched(executor, descriptor), {}});
    }
  }

  void wait(EPOLL_EVENTS event, std::function<void()> ready) {
    if (in_loop) return in_loop->wait(event, std::move(ready));
    in_context->descriptor.async_wait(
        event == EPOLLIN ? Watched::wait_read : Watched::wait_write,
        in_context->lifetime.guard([ready = std::move(ready)](auto /*error*/) { ready(); }));
  }

  const Executor executor;
  std::optional<Poller::Watch> in_loop;
  std::unique_ptr<InContext> in_context;
};

Socket::Socket(const Executor& executor, int descriptor) : descriptor_(descriptor) { attach(executor); }

Socket::~Socket() { detach(); }

Executor Socket::executor() const { return watcher_->executor; }

void Socket::set_option(int level, int name, int value) const {
  ::setsockopt(*descriptor_, level, name, &value, sizeof value);
}

void Socket::when_readable(std::function<void()> ready) { watcher_->wait(EPOLLIN, std::move(ready)); }

void Socket::when_writable(std::function<void()> ready) { watcher_->wait(EPOLLOUT, std::move(ready)); }

void Socket::detach() { watcher_.reset(); }

void Socket::attach(const Executor& executor) {
  detach();
  watcher_ = std::make_unique<Watcher>(executor, *descriptor_);
}

}  // namespace keel
