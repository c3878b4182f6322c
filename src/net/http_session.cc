#include "net/http_session.h"

#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <boost/beast/http/status.hpp>

#include "net/tcp.h"

namespace keel {
namespace {

// Steps that one connection may take before the others get their turn.
constexpr int kStepsPerTurn = 16;
constexpr Duration kLeastRetransmission = 200ms;
// Holds a program's 64 KiB of arguments, even if each byte is escaped for JSON and then for the URL.
constexpr size_t kOperatorsQuery = 768 * KiB;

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

HttpSession::HttpSession(const Executor& executor, const Tls& tls, std::unique_ptr<Socket> socket,
                         const HttpServerOptions& options, Http2Commons& commons, std::function<void()> close)
    : executor_(executor),
      options_(options),
      close_(std::move(close)),
      stream_(std::make_unique<TlsStream>(tls, std::move(socket))),
      line_(std::make_shared<CallerLine>(stream_->socket().descriptor())),
      active_at_(steady_now()) {
  stream_->allow_http2();
  stream_->accept(true, [this, &commons, for_anyone = tls.is_for_anyone()](const Result<>& greeted) {
    if (!greeted) return this->close();
    if (for_anyone) {
      caller_.stranger = std::make_shared<Stranger>(Stranger{
          peer_ip(stream_->socket()), stream_->peer_certificates(), stream_->has_asked_for_certificate()});
      reader_.keep_fields();
    }
    caller_.identity = for_anyone ? Identity{.role = Role::client} : stream_->peer();
    if (stream_->speaks_http2()) {
      http2_ = std::make_unique<Http2Session>(*stream_, options_, commons, caller_, line_, close_);
      return;
    }
    if (caller_.may_change_cluster()) reader_.allow_longer_line(kOperatorsQuery);
    phase_ = Phase::reading;
    read();
  });
}

HttpSession::~HttpSession() { line_->end(); }

void HttpSession::drop_streams_idle_since(Time limit) {
  if (http2_) http2_->drop_streams_idle_since(limit);
}

std::optional<Time> HttpSession::idle_since() {
  if (http2_) return http2_->idle_since();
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
    HttpIntake::Verdict refusal;
    if (step == HttpReader::Step::wait) return read_later();
    if (step == HttpReader::Step::end) return handle();
    if (step) {
      refusal =
          step == HttpReader::Step::head ? take_head() : intake_.check_size(reader_.message().body.size());
    } else if (step.error().code == Errc::invalid) {
      refusal = HttpRefusal{400, "invalid", step.error().message};
    } else if (step.error().code == Errc::too_large) {
      refusal = HttpRefusal{431, "too_large", step.error().message};
    } else {
      return close();
    }
    if (refusal) return refuse(*refusal);
  }
  run_soon(executor_, lifetime_.guard([this] { read(); }));
}

HttpIntake::Verdict HttpSession::take_head() {
  HttpMessage& message = reader_.message();
  chunked_ = message.version >= 11;
  keep_alive_ = message.keep_alive && chunked_;
  head_only_ = message.method == "HEAD";
  HttpRequest head{.method = std::move(message.method),
                   .headers = std::move(message.headers),
                   .fields = std::move(message.fields)};
  const uint64_t length = message.length.value_or(0);
  if (auto refusal = intake_.take_head(caller_, std::move(head), message.target, length)) return refusal;
  message.body.reserve(length);
  if (chunked_ && intake_.head().headers.contains("expect")) {
    writer_.send("HTTP/1.1 100 Continue\r\n\r\n", "", [](const Result<>&) {});
  }
  return std::nullopt;
}

void HttpSession::handle() {
  if (const auto refusal = intake_.admit()) return refuse(*refusal, true);
  const bool is_in_place = intake_.is_handled_in_place();
  HttpRequest request = intake_.finish(std::move(reader_.message().body), executor_);
  if (!is_in_place) request.unread_for = since_last_arrival(stream_->socket().descriptor());
  request.caller_has_left = [line = line_] { return line->closed(); };
  request.watch_caller = [line = line_] { line->watch(Watch::closely); };
  if (steady_now() >= answered_at_ + kLeastRetransmission && request.method != "GET" &&
      caller_.may_change_cluster()) {
    auto probe = lifetime_.guard([this] {
      if (phase_ == Phase::answering && !writer_.busy()) stream_->ping();
      --line_->unsent_probes;
    });
    request.watch_caller = [line = line_, executor = executor_, probe] {
      line->watch(Watch::closely);
      ++line->unsent_probes;
      run_soon(executor, probe);
    };
    request.caller_is_heard = [line = line_] { return line->acknowledged() || line->closed(); };
  }
  if (caller_.stranger) {
    auto cut = lifetime_.guard([this, place = request.place] {
      if (!place.expired()) close();  // Otherwise it has gone on to another request.
    });
    request.cut_off = [executor = executor_, cut] { run_soon(executor, cut); };
  }
  phase_ = Phase::answering;
  auto watch = lifetime_.guard([this] {
    if (phase_ == Phase::answering) read();
  });
  auto respond = reply_to<HttpResponse>([this](HttpResponse response) { answer(std::move(response)); });
  intake_.hand_over(std::move(request), std::move(respond));
  watch();
}

void HttpSession::refuse(const HttpRefusal& refusal, bool read_whole) {
  phase_ = Phase::answering;
  keep_alive_ = keep_alive_ && read_whole;
  answer(intake_.answer_to(refusal));
}

void HttpSession::answer(HttpResponse response) {
  line_->watch(Watch::loosely);
  if (response.take_over) return hand_over(response);
  answered_at_ = steady_now();
  keep_alive_ = keep_alive_ && !response.is_last;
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
  intake_ = HttpIntake(options_);
  source_ = {};
  active_at_ = steady_now();
  // Closing with a refused body unread would reset the connection, and the client might lose the answer.
  if (!keep_alive_) stream_->end_output();
  phase_ = keep_alive_ ? Phase::reading : Phase::discarding;
  if (!read_pending_) run_soon(executor_, lifetime_.guard([this] { read(); }));
}

}  // namespace keel
