#include "net/http_server.h"

#include <algorithm>
#include <unordered_map>

#include "net/http_session.h"
#include "net/tcp.h"
#include "net/timer.h"

namespace keel {
namespace {

class Server final : public HttpServer {
 public:
  Server(const Executor& executor, Tls tls, HttpServerOptions options)
      : executor_(executor), tls_(std::move(tls)), options_(std::move(options)), sweeper_(executor) {}

  Result<> listen() {
    sweep();
    return Listener::start(executor_, options_.listen, [this](auto socket) { admit(std::move(socket)); })
        .map([this](auto listener) { listener_ = std::move(listener); });
  }

  Address address() const override { return listener_->address(); }

 private:
  void admit(std::unique_ptr<Socket> socket) {
    if (sessions_.size() >= options_.max_connections && !close_longest_idle()) return;
    const uint64_t id = ++last_id_;
    sessions_.try_emplace(id, executor_, tls_, std::move(socket), options_,
                          [this, id] { sessions_.erase(id); });
  }

  bool close_longest_idle() {
    const auto longest = std::ranges::min_element(
        sessions_, {}, [](auto& entry) { return entry.second.idle_since().value_or(Time::max()); });
    if (longest == sessions_.end() || !longest->second.idle_since()) return false;
    sessions_.erase(longest);
    return true;
  }

  void sweep() {
    const Time limit = steady_now() - options_.idle_timeout;
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      entry = entry->second.idle_since().value_or(limit) < limit ? sessions_.erase(entry) : std::next(entry);
    }
    sweeper_.after(options_.idle_timeout / 4, [this] { sweep(); });
  }

  const Executor executor_;
  const Tls tls_;
  const HttpServerOptions options_;
  std::unordered_map<uint64_t, HttpSession> sessions_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
  Timer sweeper_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const Executor& executor, const Tls& tls,
                                                      HttpServerOptions options) {
  auto server = std::make_unique<Server>(executor, tls, std::move(options));
  if (const auto listening = server->listen(); !listening) return pass_on(listening);
  return server;
}

}  // namespace keel
