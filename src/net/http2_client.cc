#include "net/http2_client.h"

#include <poll.h>

#include <charconv>

#include "net/tcp_health.h"
#include "net/tls_dial.h"

namespace keel {
namespace {

// A connection that was heard from within this is not worth a system call.
constexpr Duration kSurelyAlive = 100ms;
constexpr size_t kAroundField = 4;  // What HTTP/1.1 would add to it.

using Kind = Http2Outcome::Kind;

}  // namespace

Http2Client::Http2Client(std::unique_ptr<TlsStream> stream, size_t max_head, size_t max_body,
                         std::function<void()> changed)
    : stream_(std::move(stream)),
      max_head_(max_head),
      max_body_(max_body),
      changed_(std::move(changed)),
      link_(*stream_, Http2Link::End::client, *this),
      deadline_(stream_->socket().executor()) {
  reset_at_close(stream_->socket().descriptor(), true);
  deadline_.after(TlsDial::kDeadline, [this] { on_broken({Errc::unavailable, "it does not answer"}); });
}

Http2Client::~Http2Client() {
  if (state_ == State::closed || !streams_.empty() || tcp_health(stream_->socket().descriptor()).pending)
    return;
  reset_at_close(stream_->socket().descriptor(), false);
  link_.say_goodbye();
}

size_t Http2Client::free_streams() const {
  if (state_ != State::open || !link_.takes_requests() || link_.is_backed_up()) return 0;
  const size_t limit = link_.peers_stream_limit();
  return limit - std::min(limit, streams_.size());
}

bool Http2Client::has_delivered(Http2Id id) const {
  return link_.has_written(id) && !tcp_health(stream_->socket().descriptor()).pending;
}

void Http2Client::check_socket() {
  if (state_ != State::open) return;
  const int descriptor = stream_->socket().descriptor();
  pollfd watched{.fd = descriptor, .events = POLLRDHUP};
  const bool is_unheard = steady_now() - link_.heard_at() > kSurelyAlive;
  if (!link_.takes_requests() || ((streams_.empty() || is_unheard) && ::poll(&watched, 1, 0) > 0) ||
      (is_unheard && tcp_health(descriptor).silent))
    retire();
}

void Http2Client::retire() { state_ = std::max(state_, State::closing); }

void Http2Client::abort(const Error& why) {
  retire();
  deadline_.after({}, [this, why] { on_broken(why); });
}

Http2Id Http2Client::send(const Http2Head& head, Bytes body, Done done) {
  KEEL_ASSERT(free_streams() > 0);
  const Http2Id id = link_.request(head, std::move(body));
  ++awaited_;
  streams_[id].done = std::move(done);
  return id;
}

int Http2Client::cancel(Http2Id id) {
  Stream* const stream = awaited(id);
  if (stream == nullptr) return 0;
  --awaited_;
  stream->done = nullptr;
  link_.reset(id, Http2Code::cancel);
  return stream->outcome.status;
}

void Http2Client::ping(std::function<void()> answered) {
  link_.ping([this, answered = std::move(answered)] { answered_pings_.push_back(answered); });
}

Http2Client::Stream* Http2Client::awaited(Http2Id id) {
  const auto found = streams_.find(id);
  return found != streams_.end() && found->second.done ? &found->second : nullptr;
}

void Http2Client::end(Stream& stream, Kind kind, Error error) {
  --awaited_;
  stream.outcome.kind = kind;
  stream.outcome.error = std::move(error);
  ended_.emplace_back(std::exchange(stream.done, nullptr), std::move(stream.outcome));
}

void Http2Client::on_field(Http2Id id, std::string_view name, std::string_view value) {
  Stream* const stream = awaited(id);
  if (stream == nullptr || stream->has_head) return;  // Trailers are dropped.
  stream->head_bytes += name.size() + value.size() + kAroundField;
  if (stream->head_bytes > max_head_) {
    end(*stream, Kind::broken, {Errc::too_large, "the response's head is too long"});
    return link_.reset(id, Http2Code::cancel);
  }
  if (name != ":status") return void(stream->outcome.fields.emplace_back(name, value));
  int status = 0;
  std::from_chars(value.data(), value.data() + value.size(), status);
  if (status >= 200) stream->outcome.status = status;
}

void Http2Client::on_head(Http2Id id, bool) {
  Stream* const stream = awaited(id);
  if (stream == nullptr) return;
  stream->has_head = stream->outcome.status != 0;
  if (!stream->has_head) stream->outcome.fields.clear();
}

void Http2Client::on_data(Http2Id id, std::string_view piece) {
  Stream* const stream = awaited(id);
  if (stream == nullptr) return;
  if (stream->outcome.body.size() + piece.size() <= max_body_) return void(stream->outcome.body += piece);
  end(*stream, Kind::too_large, {Errc::too_large, "the response is too long"});
  link_.reset(id, Http2Code::cancel);
}

void Http2Client::on_end(Http2Id id) {
  Stream* const stream = awaited(id);
  if (stream == nullptr || !stream->has_head) return;
  end(*stream, Kind::whole);
  answered_early_.push_back(id);
}

void Http2Client::on_reset(Http2Id id) {
  if (Stream* const stream = awaited(id)) stream->was_reset = true;
}

// The library gives the code `refused` for both proofs that a request has not run. A server's own reset is no
// proof, whatever RFC 9113 says: HAProxy sends that code when the server behind it dies after the work.
void Http2Client::on_close(Http2Id id, Http2Code code) {
  if (code == Http2Code::needs_http1) server_needs_http1_ = true;
  if (Stream* const stream = awaited(id)) {
    if (stream->was_reset) {
      end(*stream, Kind::broken,
          {Errc::unavailable,
           code == Http2Code::needs_http1
               ? "it asked for HTTP/1.1"
               : fmt::format("the stream was reset with the code {}", fmt::underlying(code))});
    } else if (code == Http2Code::refused && stream->head_bytes == 0) {
      end(*stream, Kind::unsent, {Errc::unavailable, "it took no more requests on that connection"});
    } else {
      server_needs_http1_ = server_needs_http1_ || code != Http2Code::refused;
      end(*stream, Kind::broken, {Errc::unavailable, "its response is not valid HTTP/2"});
    }
  }
  streams_.erase(id);
}

void Http2Client::on_settings() {
  if (state_ != State::opening) return;
  state_ = State::open;
  deadline_.cancel();
}

void Http2Client::on_goaway(Http2Code code) {
  if (code == Http2Code::needs_http1) server_needs_http1_ = true;
  retire();
}

void Http2Client::settle() {
  for (const Http2Id id : answered_early_) {
    if (streams_.contains(id)) link_.reset(id, Http2Code::cancel);
  }
  answered_early_.clear();
  // Any of these may destroy this object.
  auto ended = std::exchange(ended_, {});
  const auto pings = std::exchange(answered_pings_, {});
  const auto changed = changed_;
  if (state_ == State::closed) changed();  // So the socket is gone before any request counts as ended.
  for (auto& [done, outcome] : ended) done(std::move(outcome));
  for (const auto& answered : pings) answered();
  changed();
}

void Http2Client::on_broken(const Error& error) {
  if (state_ == State::opening) failure_to_open_ = error;
  state_ = State::closed;
  deadline_.cancel();
  for (auto& [id, stream] : streams_) {
    if (stream.done) end(stream, Kind::broken, error);
  }
  streams_.clear();
  settle();
}

}  // namespace keel
