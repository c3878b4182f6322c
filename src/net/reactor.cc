#include "net/reactor.h"

#include <boost/asio/detail/epoll_reactor.hpp>

namespace keel {
namespace {

using Epoll = boost::asio::detail::epoll_reactor;

// Asio has no accessor for this. An explicit instantiation may name a private member, and stops compiling if
// that is ever renamed.
int descriptor_of(const Epoll& epoll);

template <int Epoll::*kDescriptor>
struct Access {
  friend int descriptor_of(const Epoll& epoll) { return epoll.*kDescriptor; }
};
template struct Access<&Epoll::epoll_fd_>;

}  // namespace

Reactor::Reactor() : io_context(1), epoll_(boost::asio::use_service<Epoll>(*this)) { epoll_.init_task(); }

int Reactor::descriptor() const { return descriptor_of(epoll_); }

void Reactor::interrupt() { epoll_.interrupt(); }

}  // namespace keel
