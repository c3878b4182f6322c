#include "outlet/https_outlet.h"

#include <sys/socket.h>

#include <deque>
#include <list>

#include "base/lifetime.h"
#include "net/descriptors.h"
#include "net/http_wire.h"
#include "net/tls_dial.h"
#include "outlet/response_reader.h"

namespace keel {
namespace {

// More at once could overflow a small server's backlog, where each loss costs a second.
constexpr size_t kMostDials = 16;
constexpr size_t kReadPiece = 16 * KiB;
constexpr int kReadsPerTurn = 16;

// After an orderly close, even by a process's death, the kernel would go on sending a request until a dead
// link returns.
void reset_at_close(const Socket& socket, bool reset) {
  const linger option{.l_onoff = reset ? 1 : 0, .l_linger = 0};
  ::setsockopt(socket.descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

}  // namespace

class HttpsOutlet::Pool {
 public:
  struct Errand {
    CallRequest request;
    Permit permit;
    std::function<void(Attempt)> done;  // It only posts.
  };

  Pool(Executor executor, std::shared_ptr<const HttpsService> service, std::string source)
      : executor_(std::move(executor)), service_(std::move(service)), source_(std::move(source)) {}

  const HttpsService* service() const { return service_.get(); }
  bool is_unused() const { return waiting_.empty() && busy_.empty(); }

  void send(Errand errand) {
    waiting_.push_back(std::move(errand));
    dispatch();
  }

 private:
  struct Connection {
    Connection(std::unique_ptr<TlsStream> opened, const Executor& executor)
        : stream(std::move(opened)), timer(executor) {}

    const std::unique_ptr<TlsStream> stream;
    HttpWriter writer{*stream};
    Timer timer;
    Time usable_until = Time::max();
    bool gave_ticket = false;
    std::optional<ResponseReader> reader;  // These three are set while it is busy.
    std::string target;
    std::function<void(Attempt)> done;
    Lifetime life;
  };
  using Place = std::list<Connection>::iterator;

  void dispatch() {
    while (!waiting_.empty() && !idle_.empty()) {
      const auto connection = std::prev(idle_.end());
      // A request that met the service's close would be in doubt.
      steady_now() < connection->usable_until&& is_quiet(*connection) ? transmit(connection)
                                                                      : void(idle_.erase(connection));
    }
    while (dials_.size() < std::min(waiting_.size(), kMostDials) &&
           busy_.size() + dials_.size() < most_connections_)
      dial();
    if (dials_.empty()) turn_back(fmt::format("this host has {} calls open there", busy_.size()));
  }

  void turn_back(const std::string& why) {
    for (; waiting_.size() > dials_.size(); waiting_.pop_back())
      waiting_.back().done({Delivery::unsent, why});
  }

  void dial() {
    const Address& address = service_->config.address;
    const auto place = dials_.emplace(dials_.end());
    place->emplace(executor_, service_->tls, address, source_,
                   TlsClient{.server = address.host, .ticket = ticket_},
                   [this, place](Result<std::unique_ptr<TlsStream>> stream) {
                     dials_.erase(place);
                     if (!stream) return turn_back(stream.error().message);
                     const auto connection = idle_.emplace(idle_.end(), std::move(*stream), executor_);
                     reset_at_close(connection->stream->socket(), true);
                     await_input(connection);
                     rest(connection, std::max<Duration>(service_->config.idle, 100ms));
                   });
  }

  void rest(Place connection, Duration longest) {
    connection->usable_until = steady_now() + longest;
    connection->timer.at(connection->usable_until, [this, connection] { close(idle_, connection); });
    dispatch();
  }

  static void close(std::list<Connection>& list, Place connection) {
    reset_at_close(connection->stream->socket(), false);
    connection->stream->end_output();
    list.erase(connection);
  }

  // The first read may only show what the stream knew already.
  static bool is_quiet(Connection& connection) {
    std::array<char, 1> byte{};
    return connection.stream->read(byte) == 0U && connection.stream->read(byte) == 0U;
  }

  void transmit(Place connection) {
    Errand errand = std::move(waiting_.front());
    waiting_.pop_front();
    const std::string head = service_->head_of(errand.request);
    if (!errand.permit.holds(steady_now())) return errand.done({Delivery::unsent});
    // If the write fails, so does the read, after any early answer that explains why.
    connection->writer.send(head, std::move(errand.request.body), [](const Result<>&) {});
    busy_.splice(busy_.end(), idle_, connection);
    connection->reader.emplace(errand.request.method == "HEAD", !service_->credentials.empty());
    connection->target = std::move(errand.request.target);
    connection->done = std::move(errand.done);
    const Duration timeout = service_->config.timeout;
    connection->timer.after(timeout, [this, connection, timeout] {
      Attempt attempt = connection->reader->end(false);
      attempt.why =
          fmt::format("the service did not {} within {:g} s",
                      attempt.status == 0 ? "answer" : "finish its response", to_ms(timeout) / 1000);
      finish(connection, std::move(attempt));
    });
  }

  void await_input(Place connection) {
    connection->stream->socket().when_readable([this, connection] { read(connection); });
  }

  void read(Place connection) {
    if (!connection->reader)
      return is_quiet(*connection) ? await_input(connection) : void(idle_.erase(connection));
    for (int reads = 0; reads < kReadsPerTurn; ++reads) {
      std::array<char, kReadPiece> piece;
      const Result<size_t> got = connection->stream->read(piece);
      if (got == 0U) return await_input(connection);
      Attempt attempt =
          got ? connection->reader->add({piece.data(), *got}) : after_break(*connection, got.error());
      if (attempt.delivery != Delivery::pending) return finish(connection, std::move(attempt));
    }
    run_soon(executor_, connection->life.guard([this, connection] { read(connection); }));
  }

  // A server that refuses the certificate has read no request, though in TLS 1.3 it says so only now.
  static Attempt after_break(Connection& connection, const Error& error) {
    if (error.code == Errc::unavailable)
      return connection.reader->end(connection.stream->has_ended_in_order());
    if (error.code == Errc::forbidden && !connection.gave_ticket) return {Delivery::unsent, error.message};
    return {Delivery::unknown, "the connection broke: " + error.message,
            connection.reader->end(false).status};
  }

  void finish(Place connection, Attempt attempt) {
    const bool redirects = attempt.status / 100 == 3;
    if ((redirects || !service_->credentials.empty()) && !attempt.response.empty()) {
      std::string text(attempt.response.view());
      if (redirects) service_->lead_back(text, connection->target);
      service_->hide_credentials(text);
      attempt.response = Bytes(std::move(text));
    }
    const bool is_whole = !attempt.response.empty() && !connection->writer.busy();
    std::exchange(connection->done, nullptr)(std::move(attempt));
    if (is_whole && !std::exchange(connection->gave_ticket, true)) ticket_ = connection->stream->ticket();
    if (is_whole && connection->reader->keeps_connection()) {
      connection->reader.reset();
      idle_.splice(idle_.end(), busy_, connection);
      await_input(connection);
      return rest(connection, service_->config.idle);
    }
    is_whole ? close(busy_, connection) : void(busy_.erase(connection));
    dispatch();
  }

  const Executor executor_;
  const std::shared_ptr<const HttpsService> service_;
  const std::string source_;
  const size_t most_connections_ = descriptor_limit() / 8;
  TlsTicket ticket_;
  std::deque<Errand> waiting_;  // Only while there are dials.
  std::list<std::optional<TlsDial>> dials_;
  std::list<Connection> idle_;  // The most recently used is last.
  std::list<Connection> busy_;
};

HttpsOutlet::HttpsOutlet(Executor home, Executor away, std::string source)
    : home_(std::move(home)), away_(std::move(away)), source_(std::move(source)) {}

HttpsOutlet::~HttpsOutlet() = default;

void HttpsOutlet::send(CallRequest request, Permit permit, std::function<void(Attempt)> done) {
  const auto at_home = [this, done = std::move(done)](Attempt attempt) {
    run_soon(home_, [done, attempt = std::move(attempt)] { done(attempt); });
  };
  run_soon(away_, [this, service = service_,
                   errand = Pool::Errand{std::move(request), std::move(permit), at_home}]() mutable {
    std::erase_if(pools_,
                  [&](const auto& pool) { return pool->service() != service.get() && pool->is_unused(); });
    if (pools_.empty() || pools_.back()->service() != service.get())
      pools_.push_back(std::make_unique<Pool>(away_, service, source_));
    pools_.back()->send(std::move(errand));
  });
}

// An attempt whose permit has run out gets as far as a connection.
void HttpsOutlet::ping(Callback<> done) {
  send({}, {std::make_shared<std::atomic<Time>>(kLongAgo)}, [done = std::move(done)](const Attempt& attempt) {
    done(attempt.why.empty() ? Result<>() : fail(Errc::unavailable, "{}", attempt.why));
  });
}

}  // namespace keel
