#include "outlet/https_pool.h"

#include "net/descriptors.h"
#include "net/tcp_health.h"

namespace keel {
namespace {

// More at once could overflow a small server's backlog, where each loss costs a second.
constexpr size_t kMostDials = 16;
constexpr size_t kReadPiece = 16 * KiB;
constexpr int kReadsPerTurn = 16;

}  // namespace

HttpsPool::HttpsPool(Executor executor, std::shared_ptr<const HttpsService> service, std::string source)
    : executor_(std::move(executor)),
      service_(std::move(service)),
      source_(std::move(source)),
      most_connections_(descriptor_limit() / 8),
      streams_(executor_, service_, source_, most_connections_ / 8,
               [this](std::deque<HttpsErrand> errands, std::unique_ptr<TlsStream> stream) {
                 std::ranges::move(errands, std::back_inserter(waiting_));
                 stream ? adopt(std::move(stream)) : dispatch();
               }) {}

void HttpsPool::send(CallRequest request, Permit permit, std::function<void(Attempt)> done) {
  HttpsErrand errand{std::move(request), std::move(permit), std::move(done)};
  if (streams_.takes(errand.request)) return streams_.send(std::move(errand));
  waiting_.push_back(std::move(errand));
  dispatch();
}

void HttpsPool::dispatch() {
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

void HttpsPool::turn_back(const std::string& why) {
  for (; waiting_.size() > dials_.size(); waiting_.pop_back()) waiting_.back().done({Delivery::unsent, why});
}

// Some servers end each handshake that offers a ticket, as OpenSSL does by default if it wants a certificate.
// So such a dial is repeated without one, unless it has used up its time.
void HttpsPool::dial() {
  const Address& address = service_->config.address;
  const auto place = dials_.emplace(dials_.end());
  const Time hasty_until = ticket_ ? steady_now() + TlsDial::kDeadline : kLongAgo;
  place->emplace(executor_, service_->tls, address, source_,
                 TlsClient{.server = address.host, .ticket = ticket_},
                 [this, place, hasty_until](Result<std::unique_ptr<TlsStream>> stream) {
                   dials_.erase(place);
                   if (stream) return adopt(std::move(*stream));
                   ticket_ = nullptr;
                   steady_now() < hasty_until ? dispatch() : turn_back(stream.error().message);
                 });
}

void HttpsPool::adopt(std::unique_ptr<TlsStream> stream) {
  const auto connection = idle_.emplace(idle_.end(), std::move(stream), executor_);
  reset_at_close(connection->stream->socket().descriptor(), true);
  service_->prepare(connection->stream->socket());
  await_input(connection);
  rest(connection, std::max<Duration>(service_->config.idle, 100ms));
}

void HttpsPool::rest(Place connection, Duration longest) {
  connection->usable_until = steady_now() + longest;
  connection->timer.at(connection->usable_until, [this, connection] { close(idle_, connection); });
  dispatch();
}

void HttpsPool::close(std::list<Connection>& list, Place connection) {
  reset_at_close(connection->stream->socket().descriptor(), false);
  connection->stream->end_output();
  list.erase(connection);
}

// The first read may only show what the stream knew already.
bool HttpsPool::is_quiet(Connection& connection) {
  std::array<char, 1> byte{};
  return connection.stream->read(byte) == 0U && connection.stream->read(byte) == 0U;
}

void HttpsPool::transmit(Place connection) {
  HttpsErrand errand = std::move(waiting_.front());
  waiting_.pop_front();
  const std::string head = service_->head_of(errand.request);
  if (!errand.permit.holds(steady_now())) return errand.done({Delivery::unsent});
  // If the write fails, so does the read, after any early answer that explains why.
  connection->has_written = false;
  connection->stream->write_until(errand.permit.cut_off);
  connection->writer.send(head, std::move(errand.request.body),
                          [connection](const Result<>& sent) { connection->has_written = sent.has_value(); });
  busy_.splice(busy_.end(), idle_, connection);
  connection->reader.emplace(errand.request.method == "HEAD", service_->has_credentials());
  connection->target = std::move(errand.request.target);
  connection->done = std::move(errand.done);
  connection->timer.after(service_->config.timeout, [this, connection] {
    Attempt attempt = connection->reader->end(false);
    attempt.why = service_->why_overdue(attempt.status);
    finish(connection, std::move(attempt));
  });
  if (errand.permit.cut_off > steady_now() + service_->config.timeout) return;
  connection->cut_off.at(errand.permit.cut_off, [this, connection] {
    if (connection->has_written && !tcp_health(connection->stream->socket().descriptor()).pending)
      return connection->stream->write_until(Time::max());
    finish(connection, HttpsService::cut_off(connection->reader->end(false).status));
  });
}

void HttpsPool::await_input(Place connection) {
  connection->stream->socket().when_readable([this, connection] { read(connection); });
}

void HttpsPool::read(Place connection) {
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
Attempt HttpsPool::after_break(Connection& connection, const Error& error) {
  if (error.code == Errc::unavailable) return connection.reader->end(connection.stream->has_ended_in_order());
  if (error.code == Errc::forbidden && !connection.gave_ticket) return {Delivery::unsent, error.message};
  return {Delivery::unknown, "the connection broke: " + error.message, connection.reader->end(false).status};
}

void HttpsPool::finish(Place connection, Attempt attempt) {
  service_->fit_for_program(attempt, connection->target);
  // An orderly close would go on sending the rest of a request that was answered early.
  const bool is_whole = !attempt.response.empty() && connection->has_written;
  const bool leaves = service_->should_leave(connection->stream->socket(), attempt.status);
  connection->cut_off.cancel();
  connection->stream->write_until(Time::max());
  std::exchange(connection->done, nullptr)(std::move(attempt));
  if (is_whole && !std::exchange(connection->gave_ticket, true)) ticket_ = connection->stream->ticket();
  if (leaves) idle_.clear();
  if (is_whole && !leaves && connection->reader->keeps_connection()) {
    connection->reader.reset();
    idle_.splice(idle_.end(), busy_, connection);
    await_input(connection);
    return rest(connection, service_->config.idle);
  }
  is_whole ? close(busy_, connection) : void(busy_.erase(connection));
  dispatch();
}

}  // namespace keel
