#include "net/tcp.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <deque>
#include <list>
#include <map>
#include <optional>

#include "base/lifetime.h"
#include "net/names.h"
#include "net/tcp_health.h"
#include "net/timer.h"

namespace keel {
namespace {

using boost::asio::ip::tcp;
using Endpoints = std::vector<tcp::endpoint>;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// The kernel repeats a lost SYN only after a second. So fresh attempts start this often, and the newest few
// stay open beside each address's first, which serves round trips longer than they live.
constexpr Duration kRedial = 50ms;
constexpr size_t kFreshAttempts = 3;

constexpr Duration kAcceptRetry = 50ms;
constexpr int kAcceptsPerTurn = 8;

// By itself the kernel repeats a message's lost last packet only after 200 ms, and all that follows waits.
// Linux has let a socket ask for less since 6.15. The round trip comes on top.
constexpr int kRtoMinOption = 45;  // TCP_RTO_MIN_US
constexpr Duration kResendAfter = 20ms;

std::unique_ptr<Socket> adopt(const Executor& executor, int descriptor) {
  auto socket = std::make_unique<Socket>(executor, descriptor);
  socket->set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  socket->set_option(IPPROTO_TCP, kRtoMinOption, kResendAfter / 1us);
  watch_peer(descriptor, Watch::loosely);
  return socket;
}

boost::asio::ip::address address_of(const Socket& socket, decltype(::getpeername) ask) {
  tcp::endpoint end;
  socklen_t size = end.capacity();
  ask(socket.descriptor(), end.data(), &size);
  return end.address();
}

class RacingDial final : public Dial {
 public:
  RacingDial(const Executor& executor, const Address& to, const std::string& source,
             Callback<std::unique_ptr<Socket>> done, std::function<bool()> may_open)
      : executor_(executor),
        to_(to),
        done_(std::move(done)),
        may_open_(std::move(may_open)),
        timer_(executor) {
    run_soon(executor, lifetime_.guard([this, source] {
      resolve({source, 0}, sources_, [this] { resolve(to_, targets_, [this] { attempt(); }); });
    }));
  }

  void demote() const override {
    if (reached_) NameLookup::demote(to_.host, *reached_);
  }

 private:
  struct Attempt {
    tcp::endpoint target;
    std::unique_ptr<Socket> socket;
  };

  void resolve(const Address& address, Endpoints& out, const std::function<void()>& next) {
    boost::system::error_code not_literal;
    const auto literal = boost::asio::ip::make_address(address.host, not_literal);
    if (!not_literal) out.emplace_back(literal, address.port);
    if (!not_literal || address.host.empty()) return next();
    lookups_.emplace_back(
        executor_, address.host,
        lifetime_.guard([this, &out, next, port = address.port](const Result<NameLookup::Addresses>& found) {
          if (!found) return give_up(found.error().message);
          for (const auto& each : *found) out.emplace_back(each, port);
          next();
        }));
  }

  // Tries the name's addresses in turn.
  void attempt() {
    if (targets_.empty()) return give_up("it has no address");
    if (may_open_ && !may_open_()) return give_up("too many connections are open");
    const size_t number = started_++;
    const tcp::endpoint target = targets_.front();
    std::ranges::rotate(targets_, targets_.begin() + 1);
    if (std::ranges::any_of(attempts_, [&](const auto& open) { return open.second.target == target; }))
      fresh_.push_back(number);
    if (fresh_.size() > kFreshAttempts) {
      attempts_.erase(fresh_.front());
      fresh_.pop_front();
    }
    const int descriptor = ::socket(target.protocol().family(), SOCK_STREAM | kSocketFlags, 0);
    if (descriptor < 0) return failed(target, errno);
    Socket& socket = *(attempts_[number] = {target, adopt(executor_, descriptor)}).socket;
    const auto source = std::ranges::find(sources_, target.protocol(), &tcp::endpoint::protocol);
    socket.set_option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if ((source != sources_.end() && ::bind(descriptor, source->data(), source->size()) != 0) ||
        (::connect(descriptor, target.data(), target.size()) != 0 && errno != EINPROGRESS)) {
      return failed(target, errno);
    }
    socket.when_writable([this, number] { settled(number); });
    timer_.after(kRedial, [this] { attempt(); });
  }

  void settled(size_t number) {
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(attempts_[number].socket->descriptor(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) return failed(attempts_[number].target, error);
    reached_ = attempts_[number].target.address();
    auto socket = std::move(attempts_[number].socket);
    socket->attach(executor_);  // Afresh, or asio would go on reporting that it is writable.
    finish(std::move(socket));
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): the original is erased.
  void failed(tcp::endpoint target, int error) {
    std::erase_if(attempts_, [&](const auto& open) { return open.second.target == target; });
    std::erase(targets_, target);
    if (targets_.empty()) return give_up(std::strerror(error));
    attempt();
  }

  void give_up(const std::string& reason) {
    finish(fail(Errc::unavailable, "cannot connect to {}: {}", to_, reason));
  }

  void finish(Result<std::unique_ptr<Socket>> result) {
    attempts_.clear();
    timer_.cancel();
    std::exchange(done_, {})(std::move(result));
  }

  const Executor executor_;
  const Address to_;
  Callback<std::unique_ptr<Socket>> done_;
  std::function<bool()> may_open_;  // If set, it is asked before each socket.
  std::list<NameLookup> lookups_;
  Endpoints sources_;
  Endpoints targets_;  // Those that have not failed. The next to try is first.
  std::map<size_t, Attempt> attempts_;
  std::deque<size_t> fresh_;  // The attempts that are not the first at their address.
  size_t started_ = 0;
  std::optional<boost::asio::ip::address> reached_;
  Timer timer_;
  Lifetime lifetime_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(const Executor& executor, std::unique_ptr<Socket> socket, Address address,
              std::function<void(std::unique_ptr<Socket>)> accepted)
      : executor_(executor),
        socket_(std::move(socket)),
        address_(std::move(address)),
        accepted_(std::move(accepted)),
        timer_(executor) {
    wait();
  }

  Address address() const override { return address_; }

 private:
  void wait() {
    socket_->when_readable([this] { accept(); });
  }

  void accept() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      const int descriptor = ::accept4(socket_->descriptor(), nullptr, nullptr, kSocketFlags);
      if (descriptor < 0 && errno == EAGAIN) break;
      // Out of descriptors, most likely. The socket stays readable, so waiting on it would spin.
      if (descriptor < 0) return timer_.after(kAcceptRetry, [this] { accept(); });
      accepted_(adopt(executor_, descriptor));
    }
    wait();
  }

  const Executor executor_;
  const std::unique_ptr<Socket> socket_;
  const Address address_;
  const std::function<void(std::unique_ptr<Socket>)> accepted_;
  Timer timer_;
};

}  // namespace

std::unique_ptr<Dial> Dial::start(const Executor& executor, const Address& to, const std::string& source,
                                  Callback<std::unique_ptr<Socket>> done, std::function<bool()> may_open) {
  return std::make_unique<RacingDial>(executor, to, source, std::move(done), std::move(may_open));
}

bool demote_peer(const Address& to, const Socket& socket) {
  return NameLookup::demote(to.host, address_of(socket, ::getpeername));
}

std::string peer_ip(const Socket& socket) { return address_of(socket, ::getpeername).to_string(); }

bool stays_at_its_source(const Socket& socket) {
  return address_of(socket, ::getpeername) == address_of(socket, ::getsockname);
}

Result<std::unique_ptr<Listener>> Listener::start(const Executor& executor, const Address& address,
                                                  std::function<void(std::unique_ptr<Socket>)> accepted) {
  const auto refused = [&](const std::string& reason) {
    return fail(Errc::io, "cannot listen on {}: {}", address, reason);
  };
  boost::system::error_code error;
  const auto found = tcp::resolver(executor).resolve(address.host, std::to_string(address.port),
                                                     tcp::resolver::numeric_service, error);
  if (error) return refused(error.message());
  tcp::endpoint endpoint = *found.begin();
  const int descriptor = ::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) return refused(std::strerror(errno));
  auto socket = std::make_unique<Socket>(executor, descriptor);
  socket->set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  socklen_t size = endpoint.size();
  if (::bind(descriptor, endpoint.data(), size) != 0 || ::listen(descriptor, SOMAXCONN) != 0 ||
      ::getsockname(descriptor, endpoint.data(), &size) != 0) {
    return refused(std::strerror(errno));
  }
  return std::make_unique<TcpListener>(executor, std::move(socket), Address{address.host, endpoint.port()},
                                       std::move(accepted));
}

}  // namespace keel
