#include "net/http_server.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <unordered_map>

#include "net/handshake_ration.h"
#include "net/http_session.h"
#include "net/tcp.h"
#include "net/timer.h"

namespace keel {
namespace {

// The connections of one thread.
class Sessions {
 public:
  Sessions(const Executor& executor, Tls tls, HttpServerOptions options, std::shared_ptr<StreamBudget> budget)
      : executor_(executor),
        tls_(std::move(tls)),
        options_(std::move(options)),
        commons_{std::move(budget), StallWatch(executor)},
        sweeper_(executor) {
    run_soon(executor_, lifetime_.guard([this] { sweep(); }));
  }

  // These two are for the listener's thread. The lowest in rank takes the next connection.
  std::pair<size_t, size_t> rank() const { return {held_, last_taken_}; }
  void take(std::unique_ptr<Socket> socket, std::shared_ptr<void> share, size_t serial) {
    ++held_;
    last_taken_ = serial;
    socket->detach();
    boost::asio::dispatch(executor_,
                          [admit = admit_, socket = std::move(socket), share = std::move(share)]() mutable {
                            admit(std::move(socket), share);
                          });
  }

 private:
  void admit(std::unique_ptr<Socket> socket, const std::shared_ptr<void>& share) {
    if (sessions_.size() >= options_.max_connections && !close_longest_idle()) return void(--held_);
    socket->attach(executor_);
    const uint64_t id = ++last_id_;
    // The session keeps this callback, and so the share.
    sessions_.try_emplace(id, executor_, tls_, std::move(socket), options_, commons_,
                          [this, id, share] { held_ -= sessions_.erase(id); });
  }

  bool close_longest_idle() {
    const auto longest = std::ranges::min_element(
        sessions_, {}, [](auto& entry) { return entry.second.idle_since().value_or(Time::max()); });
    if (longest == sessions_.end() || !longest->second.idle_since()) return false;
    sessions_.erase(longest);
    --held_;
    return true;
  }

  void sweep() {
    const Time limit = steady_now() - options_.idle_timeout;
    const size_t before = sessions_.size();
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      entry->second.drop_streams_idle_since(limit);
      entry = entry->second.idle_since().value_or(limit) < limit ? sessions_.erase(entry) : std::next(entry);
    }
    held_ -= before - sessions_.size();
    sweeper_.after(options_.idle_timeout / 4, [this] { sweep(); });
  }

  const Executor executor_;
  const Tls tls_;
  const HttpServerOptions options_;
  Http2Commons commons_;
  std::unordered_map<uint64_t, HttpSession> sessions_;
  uint64_t last_id_ = 0;
  std::atomic<size_t> held_ = 0;  // With those on their way here.
  size_t last_taken_ = 0;
  Timer sweeper_;
  Lifetime lifetime_;
  const HandshakeRation::Admit admit_ = lifetime_.guard(std::bind_front(&Sessions::admit, this));
};

class Server final : public HttpServer {
 public:
  Server(const Executor& executor, const Tls& tls, HttpServerOptions options) {
    if (options.connection_loops.empty()) {
      options.connection_loops = {executor};
    } else {
      options.handler = [executor, in_place = options.handled_in_place,
                         handle = lifetime_.guard(options.handler)](auto request, auto respond) mutable {
        if (in_place && in_place(request)) return handle(std::move(request), std::move(respond));
        boost::asio::post(executor, [handle, request = std::move(request), respond]() mutable {
          handle(std::move(request), std::move(respond));
        });
      };
    }
    const auto budget = std::make_shared<StreamBudget>(options.max_connections);
    options.max_connections /= options.connection_loops.size();
    for (const Executor& loop : options.connection_loops) loops_.emplace_back(loop, tls, options, budget);
  }

  Result<> listen(const Executor& executor, const Address& address) {
    // So none reaches its share of the limit before all have.
    ration_.emplace(executor, [this](auto socket, auto share) {
      std::ranges::min_element(loops_, {}, &Sessions::rank)
          ->take(std::move(socket), std::move(share), ++accepted_);
    });
    const auto deal = [this](auto socket) { ration_->take(std::move(socket)); };
    return Listener::start(executor, address, deal).map([this](auto made) { listener_ = std::move(made); });
  }

  Address address() const override { return listener_->address(); }

 private:
  std::deque<Sessions> loops_;
  size_t accepted_ = 0;
  std::optional<HandshakeRation> ration_;
  std::unique_ptr<Listener> listener_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Executor& executor, const Tls& tls,
                                                      HttpServerOptions options) {
  const Address address = options.listen;
  auto server = std::make_unique<Server>(executor, tls, std::move(options));
  if (const auto listening = server->listen(executor, address); !listening) return pass_on(listening);
  return server;
}

}  // namespace keel
