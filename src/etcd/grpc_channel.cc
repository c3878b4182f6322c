#include "etcd/grpc_channel.h"

#include <nghttp2/nghttp2.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "net/tcp_health.h"

namespace keel {
namespace {

constexpr std::string_view kUnix = "unix:";
constexpr size_t kPrefix = 5;  // Before each message: a compression flag and a big-endian size.
constexpr size_t kMaxResponse = 64 * MiB;
constexpr int32_t kWindow = 16 * MiB;
// A server that has said nothing for this long gets a new connection, which bounds what is queued for it.
constexpr Duration kUnanswered = 3s;

// The statuses that say that the server will never carry the call out.
Errc error_for(int status) {
  switch (status) {
    case 3:  // INVALID_ARGUMENT
      return Errc::invalid;
    case 7:   // PERMISSION_DENIED
    case 16:  // UNAUTHENTICATED
      return Errc::forbidden;
    case 11:  // OUT_OF_RANGE
      return Errc::too_old;
    default:
      return Errc::unknown;
  }
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view text_of(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

}  // namespace

Address private_socket(const std::filesystem::path& path) { return {std::string(kUnix) + path.native()}; }

bool is_private_socket(const Address& address) {
  return address.port == 0 && address.host.starts_with(kUnix);
}

std::unique_ptr<Socket> connect_to_socket(const Executor& executor, const std::filesystem::path& path) {
  const int descriptor = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return nullptr;
  auto socket = std::make_unique<Socket>(executor, descriptor);
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(std::data(address.sun_path), sizeof address.sun_path - 1);
  if (::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return nullptr;
  return socket;
}

// nghttp2's callbacks. They find a call by its stream, since it may have been cancelled.
struct GrpcEvents {
  static GrpcChannel::Call* find(void* channel, int32_t stream) {
    auto& self = *static_cast<GrpcChannel*>(channel);
    const auto id = self.streams_.find(stream);
    return id == self.streams_.end() ? nullptr : &self.calls_.at(id->second);
  }

  static ssize_t give_data(nghttp2_session*, int32_t stream, uint8_t* out, size_t room, uint32_t* flags,
                           nghttp2_data_source*, void* channel) {
    GrpcChannel::Call* call = find(channel, stream);
    if (!call) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const size_t size = call->unsent.copy(reinterpret_cast<char*>(out), room);
    call->unsent.erase(0, size);
    if (call->unsent.empty()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF;
      if (call->sent) ++*call->sent;
    }
    return static_cast<ssize_t>(size);
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                       const uint8_t* value, size_t value_size, uint8_t, void* channel) {
    GrpcChannel::Call* call = find(channel, frame->hd.stream_id);
    if (!call) return 0;
    const std::string_view text = text_of(value, value_size);
    if (text_of(name, name_size) == "grpc-status") std::from_chars(text.begin(), text.end(), call->status);
    if (text_of(name, name_size) == "grpc-message") call->message = text;
    return 0;
  }

  static int on_data(nghttp2_session*, uint8_t, int32_t stream, const uint8_t* data, size_t size,
                     void* channel) {
    GrpcChannel::Call* call = find(channel, stream);
    if (!call) return 0;
    call->response += text_of(data, size);
    return call->response.size() > kMaxResponse ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
  }

  static int on_close(nghttp2_session*, int32_t stream, uint32_t, void* channel) {
    auto& self = *static_cast<GrpcChannel*>(channel);
    if (const auto id = self.streams_.extract(stream)) self.finish(id.mapped());
    return 0;
  }

  static nghttp2_session* new_session(GrpcChannel& channel) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session* session = nullptr;
    KEEL_ASSERT(nghttp2_session_callbacks_new(&callbacks) == 0);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    KEEL_ASSERT(nghttp2_session_client_new(&session, callbacks, &channel) == 0);
    nghttp2_session_callbacks_del(callbacks);
    const std::array<nghttp2_settings_entry, 2> settings{
        {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindow}}};
    nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
    nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWindow);
    return session;
  }
};

GrpcChannel::GrpcChannel(Executor executor, Tls tls, Address address, std::string source)
    : executor_(std::move(executor)),
      tls_(std::move(tls)),
      address_(std::move(address)),
      source_(std::move(source)),
      session_(nullptr, nghttp2_session_del) {}

void GrpcChannel::connect() {
  const bool unanswered = unanswered_since_ && steady_now() - *unanswered_since_ > kUnanswered;
  if (stream_ ? unanswered || tcp_health(stream_->socket().descriptor()).silent : plain_ && unanswered) {
    disconnect({Errc::unavailable, "it has gone silent"});
  }
  // After the server's GOAWAY, or two billion calls.
  if (session_ && !nghttp2_session_check_request_allowed(session_.get())) {
    disconnect({Errc::unavailable, "the connection takes no more calls"});
  }
  if (session_) return;
  session_.reset(GrpcEvents::new_session(*this));
  if (is_private_socket(address_))
    return run_soon(executor_, connection_.guard([this] { connect_privately(); }));
  dial_.emplace(executor_, tls_, address_, source_, TlsClient{.server = address_.host, .http2 = true},
                [this](Result<std::unique_ptr<TlsStream>> stream) {
                  if (!stream) return disconnect(stream.error());
                  stream_ = std::move(*stream);
                  write_soon();
                  read();
                });
}

void GrpcChannel::connect_privately() {
  plain_ = connect_to_socket(executor_, address_.host.substr(kUnix.size()));
  if (!plain_) return disconnect({Errc::unavailable, "nothing listens on its socket"});
  write_soon();
  read();
}

// 0 if nothing has come.
Result<size_t> GrpcChannel::receive(std::span<char> piece) {
  if (stream_) return stream_->read(piece);
  const ssize_t got = ::recv(plain_->descriptor(), piece.data(), piece.size(), 0);
  if (got == 0 || (got < 0 && errno != EAGAIN)) return fail(Errc::unavailable, "its socket has closed");
  return static_cast<size_t>(std::max<ssize_t>(got, 0));
}

// False if some is left.
Result<bool> GrpcChannel::flush() {
  if (stream_) return stream_->flush();
  const ssize_t sent = ::send(plain_->descriptor(), plain_output_.data(), plain_output_.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) return fail(Errc::unavailable, "its socket has closed");
  if (sent > 0) plain_output_.erase(0, sent);
  return plain_output_.empty();
}

GrpcChannel::CallId GrpcChannel::call(const GrpcCall& request, Callback<std::string> done) {
  connect();
  const std::string authority = is_private_socket(address_) ? "localhost" : to_string(address_);
  std::vector headers{header(":method", "POST"),       header(":scheme", "https"),
                      header(":path", request.method), header(":authority", authority),
                      header("te", "trailers"),        header("content-type", "application/grpc")};
  if (request.metadata) headers.push_back(header(request.metadata->first, request.metadata->second));
  const nghttp2_data_provider body{.read_callback = GrpcEvents::give_data};
  const int32_t stream =
      nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr);
  KEEL_ASSERT(stream > 0);

  const CallId id = ++last_call_;
  streams_[stream] = id;
  Call& call = calls_[id] = {std::move(done), request.sent, stream, std::string(kPrefix, 0)};
  boost::endian::store_big_u32(reinterpret_cast<uint8_t*>(&call.unsent[1]), request.message.size());
  call.unsent += request.message;
  if (!unanswered_since_) unanswered_since_ = steady_now();
  write_soon();
  return id;
}

void GrpcChannel::cancel(CallId id) {
  const auto call = calls_.extract(id);
  if (!call || call.mapped().stream == 0) return;
  streams_.erase(call.mapped().stream);
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, call.mapped().stream, NGHTTP2_CANCEL);
  write_soon();
}

void GrpcChannel::read() {
  std::array<char, 16 * KiB> piece;
  while (true) {
    const auto got = receive(piece);
    if (!got) return disconnect(got.error());
    if (*got == 0) break;
    unanswered_since_.reset();
    const ssize_t taken =
        nghttp2_session_mem_recv(session_.get(), reinterpret_cast<uint8_t*>(piece.data()), *got);
    if (taken < 0) return disconnect({Errc::invalid, nghttp2_strerror(static_cast<int>(taken))});
  }
  if (nghttp2_session_want_write(session_.get())) write_soon();
  socket().when_readable([this] { read(); });
}

void GrpcChannel::write_soon() {
  if ((!stream_ && !plain_) || std::exchange(writing_, true)) return;
  run_soon(executor_, connection_.guard([this] { write(); }));
}

void GrpcChannel::write() {
  const uint8_t* data = nullptr;
  ssize_t size = 0;
  while ((size = nghttp2_session_mem_send(session_.get(), &data)) > 0) {
    if (stream_) {
      stream_->write(text_of(data, size));
    } else {
      plain_output_ += text_of(data, size);
    }
  }
  if (size < 0) return disconnect({Errc::invalid, nghttp2_strerror(static_cast<int>(size))});
  const auto flushed = flush();
  if (!flushed) return disconnect(flushed.error());
  writing_ = !*flushed;
  if (writing_) socket().when_writable([this] { write(); });
}

void GrpcChannel::disconnect(const Error& error) {
  for (const auto& [stream, id] : std::exchange(streams_, {})) {
    calls_.at(id).message = error.message;
    finish(id);
  }
  session_.reset();
  stream_.reset();
  plain_.reset();
  plain_output_.clear();
  dial_.reset();
  unanswered_since_.reset();
  writing_ = false;
  connection_.renew();
}

void GrpcChannel::finish(CallId id) {
  calls_.at(id).stream = 0;
  run_soon(executor_, lifetime_.guard([this, id] {
    if (const auto call = calls_.extract(id)) call.mapped().done(outcome(call.mapped()));
  }));
}

Result<std::string> GrpcChannel::outcome(const Call& call) const {
  if (call.status != 0) {
    const Errc code = call.status < 0 && !call.unsent.empty() ? Errc::unavailable : error_for(call.status);
    return fail(code, "{}", call.message.empty() ? "the call was cut off" : call.message);
  }
  const auto* prefix = reinterpret_cast<const uint8_t*>(call.response.data());
  if (call.response.size() < kPrefix || prefix[0] != 0 ||
      boost::endian::load_big_u32(prefix + 1) != call.response.size() - kPrefix) {
    return fail(Errc::unknown, "{} does not answer in gRPC", address_);
  }
  return call.response.substr(kPrefix);
}

}  // namespace keel
