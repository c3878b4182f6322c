#include "net/http_pool.h"

#include <algorithm>

#include "net/tcp_health.h"

namespace keel {
namespace {

// Handshakes cost both ends far more than requests do, and a busy connection is usually free first.
constexpr size_t kMaxDials = 8;
// Well below a server's own limit, so that a request never meets a connection that is just being closed.
constexpr Duration kMaxIdle = 200s;
constexpr int kStepsPerTurn = 16;
// A server's limit on streams is a credit, which another connection would only get round. But one that allows
// few streams gets as many calls at once as it would have had over HTTP/1.1.
constexpr size_t kLeastStreams = 256;
constexpr int kMostRefusals = 3;
constexpr size_t kMaxHead = 16 * KiB;

using State = Http2Client::State;

HttpResponse response_with(int status, std::string body, HttpFields headers) {
  HttpResponse response{status, std::move(body), "", std::move(headers)};
  if (const auto type = response.headers.find("content-type"); type != response.headers.end()) {
    response.content_type = type->second;
  }
  return response;
}

// The name may have a better address, or be given one, which only a new connection would find.
bool should_leave(int status, const Address& address, const Socket& socket) {
  return status >= 502 && status <= 504 && demote_peer(address, socket);
}

bool printable(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) { return c > ' ' && c < 0x7f; });
}

std::string head_of(const HttpCall& request, std::string_view authority) {
  std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.target);
  if (!request.headers.contains("host")) add_header(head, "host", authority);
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
      authority_(fmt::format("{}", address_)),
      options_(std::move(options)),
      offers_http2_(options_.http2),
      expects_http2_(options_.http2),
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
  if (steady_now() < failed_until_) return fail_soon(id, failure_);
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
    reset_at_close(connection->stream->socket().descriptor(), true);
    busy_.erase(connection);
  }
  if (const auto shared = shared_.find(call ? call.mapped().shared : 0); shared != shared_.end()) {
    shared->second.cancel(call.mapped().stream);
    shared->second.check_socket();  // If its link is dead, it is reset when its last call has ended.
    return review(shared->first);
  }
  dispatch();
}

void HttpPool::warm() {
  stocking_ = true;
  dispatch();
}

std::optional<size_t> HttpPool::credit() const {
  std::optional<size_t> free;
  for (const auto& [id, connection] : shared_) {
    if (connection.state() == State::open) free = free.value_or(0) + connection.free_streams();
  }
  return free;
}

void HttpPool::dispatch() {
  dispatch_shared();
  while (!waiting_.empty() && !idle_.empty()) {
    // The server may have closed it since the event loop last looked, and the outcome would be unknown.
    if (idle_.back().reader.watch() != true) {
      idle_.pop_back();
      continue;
    }
    transmit(waiting_.extract(waiting_.begin()).value(), std::prev(idle_.end()));
  }
  const size_t open = idle_.size() + busy_.size();
  while (open + dials_.size() < connections_wanted() && dials_.size() < std::min(kMaxDials, open + 2)) {
    if (open + dials_.size() > 0 && options_.may_grow && !options_.may_grow()) break;
    dial();
  }
}

// In all, but for those of HTTP/2 that are open already.
size_t HttpPool::connections_wanted() const {
  if (!expects_http2_) {
    const size_t needed = busy_.size() + waiting_.size();
    const size_t stock = std::max(needed + options_.spare_connections, options_.least_connections);
    return std::min(stocking_ ? stock : needed, options_.max_connections);
  }
  size_t streams = 0;
  bool is_served = false;
  for (const auto& [id, connection] : shared_) {
    if (connection.state() == State::opening) return 0;
    if (connection.state() != State::open) continue;
    is_served = true;
    streams += std::max<size_t>(connection.open_streams(), 1);
  }
  const bool needs_one = waiting_.empty() ? stocking_ && !is_served : streams < kLeastStreams;
  return needs_one ? idle_.size() + busy_.size() + 1 : 0;
}

void HttpPool::dial() {
  const uint64_t id = ++last_dial_;
  const bool first = idle_.empty() && busy_.empty() && dials_.empty();
  dials_.try_emplace(
      id, executor_, tls_, address_, options_.source,
      TlsClient{.server = address_.host, .prefers_http2 = offers_http2_, .ticket = ticket_},
      [this, id](auto stream) {
        dials_.erase(id);
        dialled(std::move(stream));
      },
      first ? std::function<bool()>() : options_.may_grow);
}

void HttpPool::cannot_connect(const Error& error) {
  stocking_ = false;
  if (!busy_.empty() || !dials_.empty() || credit()) return;  // One of those may yet serve the waiting calls.
  failure_ = error;
  if (idle_.empty()) failed_until_ = steady_now() + options_.rest_after_failure;
  for (const CallId id : std::exchange(waiting_, {})) fail_soon(id, error);
}

void HttpPool::dialled(Result<std::unique_ptr<TlsStream>> stream) {
  if (!stream) return cannot_connect(stream.error());
  expects_http2_ = (*stream)->speaks_http2();
  if (expects_http2_) return share(std::move(*stream));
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
  if (!call.body.empty()) call.request.body = call.body.view();
  const std::string head = head_of(call.request, authority_);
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
  HttpResponse response = response_with(message.status, std::move(message.body), std::move(message.headers));
  const CallId id = connection->call;
  if (!connection->ticket_taken) take_ticket(*connection);
  if (should_leave(response.status, address_, connection->stream->socket())) message.keep_alive = false;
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

void HttpPool::share(std::unique_ptr<TlsStream> stream) {
  const uint64_t id = ++last_shared_;
  shared_.try_emplace(id, std::move(stream), kMaxHead, options_.max_response,
                      lifetime_.guard([this, id] { review(id); }));
}

void HttpPool::review(uint64_t shared) {
  const auto found = shared_.find(shared);
  if (found == shared_.end()) return;
  Http2Client& connection = found->second;
  if (connection.server_needs_http1()) {
    offers_http2_ = expects_http2_ = false;
    connection.retire();
  }
  if (const std::optional<Error> failure = connection.failure_to_open()) {
    shared_.erase(found);
    const Errc code = failure->code == Errc::forbidden ? Errc::forbidden : Errc::unavailable;
    return cannot_connect({code, fmt::format("cannot connect to {}: {}", address_, failure->message)});
  }
  if (connection.state() == State::open && ticket_source_ < shared) {
    ticket_source_ = shared;
    ticket_ = connection.stream().ticket();
  }
  if (connection.is_done()) {
    stocking_ = false;
    shared_.erase(found);
  }
  dispatch();
}

void HttpPool::dispatch_shared() {
  if (waiting_.empty()) return;
  for (auto& [id, connection] : shared_) {
    connection.check_socket();
    while (!waiting_.empty() && connection.free_streams() > 0)
      transmit_shared(waiting_.extract(waiting_.begin()).value(), id, connection);
  }
}

void HttpPool::transmit_shared(CallId id, uint64_t shared, Http2Client& connection) {
  Call& call = calls_.at(id);
  HttpCall& request = call.request;
  if (!request.body.empty()) call.body = Bytes(std::exchange(request.body, {}));
  const std::string length = std::to_string(call.body.size());
  Http2Head head{{":method", request.method},
                 {":scheme", "https"},
                 {":authority", authority_},
                 {":path", request.target}};
  for (auto& [name, value] : request.headers) {
    make_printable(value);
    name == "host" ? void(head[2].second = value) : void(head.emplace_back(name, value));
  }
  if (!call.body.empty())
    head.insert(head.end(), {{"content-type", request.content_type}, {"content-length", length}});
  call.shared = shared;
  call.sent_at = steady_now();
  call.stream = connection.send(
      head, call.body, lifetime_.guard([this, id](Http2Outcome outcome) { ended(id, std::move(outcome)); }));
}

void HttpPool::ended(CallId id, Http2Outcome outcome) {
  using Kind = Http2Outcome::Kind;
  const auto call = calls_.find(id);
  if (call == calls_.end()) return;
  const auto shared = shared_.find(std::exchange(call->second.shared, 0));
  if (outcome.kind == Kind::unsent && ++call->second.refusals <= kMostRefusals) {
    waiting_.insert(id);
    return dispatch();
  }
  if (outcome.kind != Kind::whole) {
    return finish(id, fail(outcome.kind == Kind::unsent ? Errc::unavailable : Errc::unknown,
                           "no answer from {}: {}", address_, outcome.error.message));
  }
  if (shared != shared_.end() && should_leave(outcome.status, address_, shared->second.stream().socket()))
    shared->second.retire();
  finish(id, response_with(outcome.status, std::move(outcome.body), joined(std::move(outcome.fields))));
}

void HttpPool::set_deadline(CallId id) {
  Call& call = calls_.at(id);
  call.deadline.after(call.request.timeout, [this, id, &call] {
    const double limit = to_ms(call.request.timeout);
    if (!call.connection && call.shared == 0) {
      return finish(id, fail(Errc::unavailable, "no connection to {} within {} ms", address_, limit));
    }
    if (heard_at_ < call.sent_at) idle_.clear();
    if (const auto shared = shared_.find(call.shared);
        shared != shared_.end() && shared->second.heard_at() < call.sent_at)
      shared->second.retire();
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
  const size_t closed = idle_.remove_if([&](const Connection& connection) {
    return connection.idle_since < limit;
  }) + std::erase_if(shared_, [&](const auto& entry) {
                          return entry.second.open_streams() == 0 && entry.second.heard_at() < limit;
                        });
  if (closed > 0) warm();
  sweeper_.after(kMaxIdle / 8, [this] { sweep(); });
}

}  // namespace keel
