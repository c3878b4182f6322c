#include "net/http_session.h"

#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/url/parse.hpp>
#include <mutex>
#include <nlohmann/json.hpp>

#include "net/tcp.h"
#include "net/tcp_health.h"
#include "net/timer.h"

namespace keel {
namespace {

// Steps that one connection may take before the others get their turn.
constexpr int kStepsPerTurn = 16;
constexpr Duration kLeastRetransmission = 200ms;
// Up to this, a request is read whole before it is admitted, so that its connection outlasts a refusal.
constexpr size_t kSmallBody = 64 * KiB;
// Holds a program's 64 KiB of arguments, even if each byte is escaped for JSON and then for the URL.
constexpr size_t kOperatorsQuery = 768 * KiB;

// Calls `task` on the executor's thread, unless it was told that an answer came.
struct UnlessAnswered {
  Executor executor;
  std::function<void()> task;
  std::atomic<bool> answered = false;

  ~UnlessAnswered() {
    if (!answered) run_soon(executor, std::move(task));
  }
};

std::string head_of(const HttpResponse& response, bool chunked, bool keep_alive) {
  namespace http = boost::beast::http;
  if (!response.head.empty()) return response.head + (keep_alive ? "\r\n" : "Connection: close\r\n\r\n");
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\n", response.status, reason);
  for (const auto& [name, value] : response.headers) add_header(head, name, value);
  if (response.stream || !response.body.empty()) add_header(head, "content-type", response.content_type);
  if (response.stream && chunked) add_header(head, "transfer-encoding", "chunked");
  if (!response.stream && response.status != 204) {
    add_header(head, "content-length", std::to_string(response.body.size()));
  }
  if (!keep_alive) add_header(head, "connection", "close");
  return head += "\r\n";
}

}  // namespace

// The connection as other threads see it. It can outlive the session.
struct HttpSession::Line {
  int descriptor;  // -1 once the session has ended.
  std::mutex mutex;
  Watch watching = Watch::loosely;
  std::atomic<int> unsent_probes = 0;

  bool acknowledged() {
    const std::scoped_lock lock(mutex);
    return unsent_probes == 0 && !tcp_health(descriptor).pending;
  }

  void watch(Watch wanted) {
    const std::scoped_lock lock(mutex);
    if (std::exchange(watching, wanted) != wanted) watch_peer(descriptor, wanted);
  }

  bool closed() {
    const std::scoped_lock lock(mutex);
    pollfd watched{.fd = descriptor, .events = POLLRDHUP};
    return descriptor < 0 || ::poll(&watched, 1, 0) > 0;
  }
};

HttpSession::HttpSession(const Executor& executor, const Tls& tls, std::unique_ptr<Socket> socket,
                         const HttpServerOptions& options, std::function<void()> close)
    : executor_(executor),
      options_(options),
      close_(std::move(close)),
      stream_(std::make_unique<TlsStream>(tls, std::move(socket))),
      line_(new Line{stream_->socket().descriptor()}),
      active_at_(steady_now()) {
  stream_->accept(true, [this, for_anyone = tls.is_for_anyone()](const Result<>& greeted) {
    if (!greeted) return this->close();
    if (for_anyone) {
      stranger_ =
          std::make_shared<Stranger>(Stranger{peer_ip(stream_->socket()), stream_->peer_certificates()});
      reader_.keep_fields();
    }
    caller_ = for_anyone ? Identity{.role = Role::client} : stream_->peer();
    if (caller_ && (caller_->role == Role::operator_ || caller_->role == Role::host))
      reader_.allow_longer_line(kOperatorsQuery);
    phase_ = Phase::reading;
    read();
  });
}

HttpSession::~HttpSession() {
  const std::scoped_lock lock(line_->mutex);
  line_->descriptor = -1;
}

std::optional<Time> HttpSession::idle_since() {
  if (std::exchange(written_, writer_.progress()) != writer_.progress()) active_at_ = steady_now();
  if (phase_ == Phase::answering && !writer_.busy()) return std::nullopt;
  return active_at_;
}

void HttpSession::close() { std::function<void()>{close_}(); }

// A callback for any thread. Its first call reaches `take`, and no call at all closes the connection.
template <class T>
std::function<void(T)> HttpSession::reply_to(std::function<void(T)> take) {
  const std::shared_ptr<UnlessAnswered> watch(
      new UnlessAnswered{executor_, lifetime_.guard([this] { close(); })});
  return [watch, take = lifetime_.guard(std::move(take))](T answer) {
    if (watch->answered.exchange(true)) return;
    boost::asio::post(watch->executor,
                      [take = take, answer = std::move(answer)]() mutable { take(std::move(answer)); });
  };
}

void HttpSession::read_later() {
  if (std::exchange(read_pending_, true)) return;
  stream_->socket().when_readable([this] {
    read_pending_ = false;
    read();
  });
}

void HttpSession::read() {
  if (phase_ == Phase::answering) {
    const auto quiet = reader_.watch();
    if (!quiet) return close();
    if (*quiet) read_later();
    return;
  }
  if (phase_ == Phase::discarding) {
    const ssize_t got = ::recv(stream_->socket().descriptor(), nullptr, MiB, MSG_TRUNC);
    return got > 0 || (got < 0 && errno == EAGAIN) ? read_later() : close();
  }
  active_at_ = steady_now();
  for (int steps = 0; steps < kStepsPerTurn; ++steps) {
    const auto step = reader_.step();
    std::optional<Refusal> refusal;
    if (step == HttpReader::Step::wait) return read_later();
    if (step == HttpReader::Step::end) return handle();
    if (step) {
      refusal = step == HttpReader::Step::head ? take_head() : check_size(reader_.message().body.size());
    } else if (step.error().code == Errc::invalid) {
      refusal = Refusal{400, "invalid", step.error().message};
    } else if (step.error().code == Errc::too_large) {
      refusal = Refusal{431, "too_large", step.error().message};
    } else {
      return close();
    }
    if (refusal) return refuse(*refusal);
  }
  run_soon(executor_, lifetime_.guard([this] { read(); }));
}

std::optional<HttpSession::Refusal> HttpSession::take_head() {
  HttpMessage& message = reader_.message();
  chunked_ = message.version >= 11;
  keep_alive_ = message.keep_alive && chunked_;
  head_only_ = message.method == "HEAD";
  if (!caller_) return Refusal{403, "forbidden", caller_.error().message};
  request_ = {.method = std::move(message.method),
              .headers = std::move(message.headers),
              .caller = *caller_,
              .stranger = stranger_,
              .fields = std::move(message.fields)};
  if (stranger_) request_.target = message.target;
  if (auto refusal = stranger_ ? std::nullopt : decode_target(message.target)) return refusal;
  body_limit_ = options_.body_limit(request_);
  if (auto refusal = check_size(message.length.value_or(0))) return refusal;
  const uint64_t most =
      message.length.value_or(request_.headers.contains("transfer-encoding") ? body_limit_ : 0);
  if (auto refusal = most > kSmallBody ? admit(most) : std::nullopt) return refusal;
  message.body.reserve(message.length.value_or(0));
  if (chunked_ && request_.headers.contains("expect")) {
    writer_.send("HTTP/1.1 100 Continue\r\n\r\n", "", [](const Result<>&) {});
  }
  return std::nullopt;
}

std::optional<HttpSession::Refusal> HttpSession::decode_target(const std::string& target) {
  // A server must also take the absolute form, "https://host/path", which a proxy may pass on.
  const auto url = target.starts_with('/') ? boost::urls::parse_origin_form(target)
                                           : boost::urls::parse_absolute_uri(target);
  if (!url || (url->has_scheme() && !url->has_authority()))
    return Refusal{400, "invalid", "the path or query is malformed: percent-encode it"};
  for (auto segment : url->segments()) request_.path.push_back(std::move(segment));
  for (auto parameter : url->params()) request_.query[parameter.key] = std::move(parameter.value);
  return std::nullopt;
}

std::optional<HttpSession::Refusal> HttpSession::check_size(uint64_t size) {
  if (size <= body_limit_) return std::nullopt;
  const Error error{Errc::too_large,
                    fmt::format("this request's body may hold {} bytes at most", body_limit_)};
  if (options_.on_too_large) options_.on_too_large(request_, error);
  return Refusal{413, "too_large", error.message};
}

std::optional<HttpSession::Refusal> HttpSession::admit(uint64_t large_body) {
  if (!options_.admit || place_) return std::nullopt;
  Result<std::shared_ptr<void>> place = options_.admit(request_, large_body);
  if (!place) return Refusal{429, "busy", place.error().message};
  place_ = std::move(*place);
  return std::nullopt;
}

void HttpSession::handle() {
  if (const auto refusal = admit(0)) return refuse(*refusal, true);
  request_.body = std::move(reader_.message().body);
  request_.executor = executor_;
  request_.place = place_.value_or(nullptr);
  if (!options_.handled_in_place || !options_.handled_in_place(request_))
    request_.unread_for = since_last_arrival(stream_->socket().descriptor());
  request_.caller_has_left = [line = line_] { return line->closed(); };
  request_.watch_caller = [line = line_] { line->watch(Watch::closely); };
  const Role role = request_.caller.role;
  if (steady_now() >= answered_at_ + kLeastRetransmission && request_.method != "GET" &&
      (role == Role::operator_ || role == Role::host)) {
    auto probe = lifetime_.guard([this] {
      if (phase_ == Phase::answering && !writer_.busy()) stream_->ping();
      --line_->unsent_probes;
    });
    request_.watch_caller = [line = line_, executor = executor_, probe] {
      line->watch(Watch::closely);
      ++line->unsent_probes;
      run_soon(executor, probe);
    };
    request_.caller_is_heard = [line = line_] { return line->acknowledged() || line->closed(); };
  }
  phase_ = Phase::answering;
  auto watch = lifetime_.guard([this] {
    if (phase_ == Phase::answering) read();
  });
  auto respond = reply_to<HttpResponse>([this](HttpResponse response) { answer(std::move(response)); });
  // The work goes on if the caller leaves, so the place stays taken.
  options_.handler(std::move(request_), [respond = std::move(respond), place = place_](
                                            HttpResponse response) { respond(std::move(response)); });
  watch();
}

void HttpSession::refuse(const Refusal& refusal, bool read_whole) {
  phase_ = Phase::answering;
  keep_alive_ = keep_alive_ && read_whole;
  if (options_.word_refusal) {
    const HttpRequest* head = request_.method.empty() ? nullptr : &request_;
    return answer(options_.word_refusal(head, refusal.status, refusal.code, refusal.message));
  }
  const nlohmann::json body{{"error", refusal.code}, {"message", refusal.message}};
  answer({.status = refusal.status, .body = body.dump() + "\n"});
}

void HttpSession::answer(HttpResponse response) {
  request_.method.clear();  // Until the next head has been read.
  line_->watch(Watch::loosely);
  if (response.take_over) return hand_over(response);
  answered_at_ = steady_now();
  const std::string head = head_of(response, chunked_, keep_alive_);
  if (!head_only_) source_ = std::move(response.stream);
  const bool bare = head_only_ || source_ || response.status == 204;
  writer_.send(head, bare ? "" : std::move(response.body), [this](const Result<>& sent) {
    if (!sent) return close();
    source_ ? stream_next() : answered();
  });
}

// The session ends first, so that no other thread asks about a descriptor that the taker has closed.
void HttpSession::hand_over(const HttpResponse& response) {
  std::unique_ptr<TlsStream> stream = std::move(stream_);
  stream->socket().detach();
  close();
  response.take_over(std::move(stream));
}

// Always on a new turn, so that a source which answers at once neither recurses nor holds the thread.
void HttpSession::stream_next() {
  const auto take = [this](Result<std::string> piece) {
    if (!piece) return close();
    const bool last = piece->empty();
    const std::string head = chunked_ ? fmt::format("{:x}\r\n", piece->size()) : "";
    if (chunked_) *piece += "\r\n";
    writer_.send(head, std::move(*piece), [this, last](const Result<>& sent) {
      if (!sent) return close();
      last ? answered() : stream_next();
    });
  };
  run_soon(executor_, lifetime_.guard([this, take] {
    // The source must outlive its own call, even if that ends the session.
    HttpBodySource source = std::exchange(source_, {});
    auto keep = lifetime_.guard([this, &source] {
      if (phase_ == Phase::answering) source_ = std::move(source);
    });
    source(reply_to<Result<std::string>>(take));
    keep();
  }));
}

void HttpSession::answered() {
  place_.reset();
  source_ = {};
  active_at_ = steady_now();
  // Closing with a refused body unread would reset the connection, and the client might lose the answer.
  if (!keep_alive_) stream_->end_output();
  phase_ = keep_alive_ ? Phase::reading : Phase::discarding;
  if (!read_pending_) run_soon(executor_, lifetime_.guard([this] { read(); }));
}

}  // namespace keel
