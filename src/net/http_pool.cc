#include "net/http_pool.h"

#include <sys/socket.h>

#include <algorithm>

namespace keel {
namespace {

// Handshakes cost both ends far more than requests do, and a busy connection is usually free first.
constexpr size_t kMaxDials = 8;
// Well below a server's own limit, so that a request never meets a connection that is just being closed.
constexpr Duration kMaxIdle = 200s;
constexpr int kStepsPerTurn = 16;

bool printable(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) { return c > ' ' && c < 0x7f; });
}

std::string head_of(const HttpCall& request, const Address& address) {
  std::string head = fmt::format("{} {} HTTP/1.1\r\nhost: {}\r\n", request.method, request.target, address);
  for (const auto& [name, value] : request.headers) add_header(head, name, value);
  if (!request.body.empty()) add_header(head, "content-type", request.content_type);
  if (!request.body.empty() || request.method != "GET") {
    add_header(head, "content-length", std::to_string(request.body.size()));
  }
  return head += "\r\n";
}

}  // namespace

HttpPool::HttpPool(const Executor& executor, Tls tls, Address address, HttpClientOptions options)
    : executor_(executor),
      tls_(std::move(tls)),
      address_(std::move(address)),
      options_(std::move(options)),
      sweeper_(executor) {
  sweep();
}

void HttpPool::send(CallId id, HttpCall request, Callback<HttpResponse> done) {
  Call& call = calls_.try_emplace(id, executor_).first->second;
  call.request = std::move(request);
  call.done = std::move(done);
  if (!printable(call.request.method) || !printable(call.request.target)) {
    return fail_soon(id, {Errc::invalid, fmt::format("{:?} is not escaped", call.request.target)});
  }
  if (waiting_.size() >= options_.max_waiting) {
    return fail_soon(id, {Errc::busy, fmt::format("too many requests are waiting for {}", address_)});
  }
  if (call.request.on_new_connection) idle_.clear();
  waiting_.insert(id);
  warm();
  set_deadline(id);
}

void HttpPool::cancel(CallId id) {
  const auto call = calls_.extract(id);
  waiting_.erase(id);
  if (call && call.mapped().connection) {
    const Place connection = *call.mapped().connection;
    // After an orderly close the kernel would go on sending the request, until a dead link returns.
    const linger reset{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(connection->stream->socket().descriptor(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    busy_.erase(connection);
  }
  dispatch();
}

void HttpPool::warm() {
  stocking_ = true;
  dispatch();
}

void HttpPool::dispatch() {
  while (!waiting_.empty() && !idle_.empty()) {
    // The server may have closed it since the event loop last looked, and the outcome would be unknown.
    if (idle_.back().reader.watch() != true) {
      idle_.pop_back();
      continue;
    }
    transmit(waiting_.extract(waiting_.begin()).value(), std::prev(idle_.end()));
  }
  const size_t open = idle_.size() + busy_.size();
  const size_t needed = busy_.size() + waiting_.size();
  const size_t wanted =
      stocking_ ? std::max(needed + options_.spare_connections, options_.least_connections) : needed;
  while (open + dials_.size() < std::min(wanted, options_.max_connections) &&
         dials_.size() < std::min(kMaxDials, open + 2)) {
    if (open + dials_.size() > 0 && options_.may_grow && !options_.may_grow()) break;
    dial();
  }
}

void HttpPool::dial() {
  const uint64_t id = ++last_dial_;
  const bool first = idle_.empty() && busy_.empty() && dials_.empty();
  dials_.try_emplace(
      id, executor_, tls_, address_, options_.source, TlsClient{.server = address_.host, .ticket = ticket_},
      [this, id](auto stream) {
        dials_.erase(id);
        dialled(std::move(stream));
      },
      first ? std::function<bool()>() : options_.may_grow);
}

void HttpPool::dialled(Result<std::unique_ptr<TlsStream>> stream) {
  if (!stream) {
    stocking_ = false;
    if (!busy_.empty() || !dials_.empty()) return;  // One of those may yet serve the waiting calls.
    for (const CallId id : std::exchange(waiting_, {})) fail_soon(id, stream.error());
    return;
  }
  const auto connection = idle_.emplace(idle_.end(), std::move(*stream));
  connection->stream->socket().when_readable([this, connection] { read(connection); });
  dispatch();
}

void HttpPool::transmit(CallId id, Place connection) {
  Call& call = calls_.at(id);
  busy_.splice(busy_.end(), idle_, connection);
  connection->call = id;
  call.connection = connection;
  call.sent_at = steady_now();
  const std::string head = head_of(call.request, address_);
  // If the write fails, so does the read, after any early answer that explains why.
  connection->writer.send(head, std::move(call.request.body), [](const Result<>&) {});
}

void HttpPool::read(Place connection) {
  const auto wait = [&] {
    connection->stream->socket().when_readable([this, connection] { read(connection); });
  };
  if (connection->call == 0) {
    if (connection->reader.watch() != true) {
      stocking_ = false;
      return void(idle_.erase(connection));
    }
    if (!connection->ticket_taken) take_ticket(*connection);
    return wait();
  }
  for (int steps = 0; steps < kStepsPerTurn; ++steps) {
    const auto step = connection->reader.step();
    if (!step) return broken(connection, step.error());
    if (step == HttpReader::Step::wait) return wait();
    heard_at_ = steady_now();
    const HttpMessage& message = connection->reader.message();
    if (step == HttpReader::Step::end && message.status >= 200) return received(connection);
    if (calls_.at(connection->call).request.on_body && message.status / 100 == 2)
      return pass_body(connection);
    if (message.body.size() > options_.max_response) {
      return broken(connection, {Errc::too_large, "the response is too long"});
    }
  }
  run_soon(executor_, connection->lifetime.guard([this, connection] { read(connection); }));
}

void HttpPool::pass_body(Place connection) {
  const CallId id = connection->call;
  const std::string piece = std::exchange(connection->reader.message().body, {});
  // The callback must outlive its own call, even if that cancels this one.
  auto on_body = std::exchange(calls_.at(id).request.on_body, {});
  auto go_on = connection->lifetime.guard([&](bool wanted) {
    calls_.at(id).request.on_body = std::move(on_body);
    if (!wanted) {
      connection->reader.message().keep_alive = false;
      return received(connection);
    }
    set_deadline(id);
    run_soon(executor_, connection->lifetime.guard([this, connection] { read(connection); }));
  });
  go_on(piece.empty() || on_body(piece));
}

void HttpPool::received(Place connection) {
  HttpMessage& message = connection->reader.message();
  HttpResponse response{message.status, std::move(message.body), "", std::move(message.headers)};
  if (const auto type = response.headers.find("content-type"); type != response.headers.end()) {
    response.content_type = type->second;
  }
  const CallId id = connection->call;
  if (!connection->ticket_taken) take_ticket(*connection);
  // The name may have a better address, or be given one, which only a new connection would find.
  const bool unserved = response.status >= 502 && response.status <= 504;
  if (unserved && demote_peer(address_, connection->stream->socket())) message.keep_alive = false;
  if (message.keep_alive && !connection->writer.busy()) {
    calls_.at(id).connection.reset();
    connection->call = 0;
    connection->idle_since = heard_at_;
    idle_.splice(idle_.end(), busy_, connection);
    read(connection);
  }
  finish(id, std::move(response));
}

void HttpPool::take_ticket(Connection& connection) {
  ticket_ = connection.stream->ticket();
  connection.ticket_taken = true;
}

void HttpPool::broken(Place connection, const Error& error) {
  // A reset means that the server has forgotten us, as after a silent crash. The rest would fail in turn.
  if (error.code == Errc::io) idle_.clear();
  const Errc code = error.code == Errc::forbidden ? Errc::forbidden : Errc::unknown;
  finish(connection->call, fail(code, "no answer from {}: {}", address_, error.message));
}

void HttpPool::set_deadline(CallId id) {
  Call& call = calls_.at(id);
  call.deadline.after(call.request.timeout, [this, id, &call] {
    const double limit = to_ms(call.request.timeout);
    if (!call.connection) {
      return finish(id, fail(Errc::unavailable, "no connection to {} within {} ms", address_, limit));
    }
    if (heard_at_ < call.sent_at) idle_.clear();
    finish(id, fail(Errc::unknown, "no answer from {} within {} ms", address_, limit));
  });
}

void HttpPool::fail_soon(CallId id, const Error& error) {
  calls_.at(id).deadline.after({}, [this, id, error] { finish(id, tl::unexpected(error)); });
}

void HttpPool::finish(CallId id, Result<HttpResponse> result) {
  const auto done = std::move(calls_.at(id).done);
  cancel(id);
  done(std::move(result));
}

void HttpPool::sweep() {
  const Time limit = steady_now() - kMaxIdle;
  if (idle_.remove_if([&](const Connection& connection) { return connection.idle_since < limit; })) warm();
  sweeper_.after(kMaxIdle / 8, [this] { sweep(); });
}

}  // namespace keel
