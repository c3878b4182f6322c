#include "net/tls_stream.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <mutex>

#include "net/handshake_line.h"
#include "net/openssl.h"
#include "net/timer.h"

namespace keel {

struct ResumableSession {
  Owned<SSL_SESSION, SSL_SESSION_free> session;
  Owned<SSL_CTX, SSL_CTX_free> context;
};

namespace {

// Shorter pieces are copied to share a record, which is cheaper than a record of their own.
constexpr size_t kOwnRecord = 8 * KiB;
constexpr size_t kReadBuffer = 96 * KiB;
// AES-GCM is good for about 24 million records under one key, and OpenSSL does not count them. This is far
// lower, so that changing keys is an everyday event: every 512 MiB or less.
constexpr size_t kRecordsPerKey = 32768;
constexpr size_t kLargestSpare = 256 * KiB;

// A thread lends its streams the same two buffers, which so stay in its cache.
struct Spares {
  std::string plain;
  std::string encrypted;
};

Spares& spares() {
  thread_local Spares own;
  return own;
}

void borrow(std::string& buffer, std::string& spare) {
  if (buffer.empty() && buffer.capacity() < spare.capacity()) buffer.swap(spare);
}

void give_back(std::string& buffer, std::string& spare) {
  buffer.clear();
  if (buffer.capacity() <= kLargestSpare && buffer.capacity() > spare.capacity()) buffer.swap(spare);
  buffer.shrink_to_fit();
}

bool has_hung_up(const Socket& socket) {
  pollfd watched{.fd = socket.descriptor(), .events = POLLRDHUP};
  return ::poll(&watched, 1, 0) > 0;
}

// In TLS 1.3 a client learns this only when it first reads.
bool certificate_refused(unsigned long error) {
  const int alert = ERR_GET_REASON(error) - SSL_AD_REASON_OFFSET;
  return alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_BAD_CERTIFICATE ||
         alert == SSL_AD_CERTIFICATE_EXPIRED || alert == SSL_AD_CERTIFICATE_REQUIRED ||
         alert == SSL_AD_CERTIFICATE_REVOKED || alert == SSL_AD_CERTIFICATE_UNKNOWN ||
         alert == SSL_AD_UNSUPPORTED_CERTIFICATE;
}

}  // namespace

// OpenSSL's view of the socket.
struct TlsWire {
  static TlsStream& stream_of(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

  static int write(BIO* bio, const char* data, int size) {
    stream_of(bio).encrypted_.append(data, size);
    return size;
  }

  static int receive(TlsStream& stream, char* into, int size) {
    if (std::exchange(stream.drained_, false)) return -1;
    const ssize_t got = ::recv(stream.socket_->descriptor(), into, size, 0);
    stream.drained_ = got > 0 && got < size;
    if (got < 0 && errno != EAGAIN) stream.error_ = errno;
    return static_cast<int>(got);
  }

  static int receive_ahead(TlsStream& stream, char* into, int size) {
    if (stream.ahead_.empty()) {
      auto buffer = std::make_shared_for_overwrite<char[]>(kReadBuffer);
      const int got = receive(stream, buffer.get(), kReadBuffer);
      if (got <= 0) return got;
      stream.ahead_ = {buffer, {buffer.get(), static_cast<size_t>(got)}};
    }
    const size_t taken = stream.ahead_.view().copy(into, size);
    stream.ahead_ = taken < stream.ahead_.size() ? stream.ahead_.slice(taken) : Bytes();
    return static_cast<int>(taken);
  }

  static int read(BIO* bio, char* into, int size) {
    TlsStream& stream = stream_of(bio);
    BIO_clear_retry_flags(bio);
    const int got = stream.reads_ahead_ ? receive_ahead(stream, into, size) : receive(stream, into, size);
    if (got < 0 && stream.error_ == 0) BIO_set_retry_read(bio);
    return got;
  }

  static BIO* of(TlsStream& stream) {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "keel");
      BIO_meth_set_write(made, write);
      BIO_meth_set_read(made, read);
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
      return made;
    }();
    BIO* bio = BIO_new(method);
    BIO_set_data(bio, &stream);
    BIO_set_init(bio, 1);
    return bio;
  }
};

// Outlives its stream, so that a step that was queued for another thread can find the stream gone.
struct TlsStream::Handshake {
  Callback<> done;
  std::mutex mutex;  // Held while a step runs.
  bool abandoned = false;
  bool is_new_client = false;  // No step has been taken for it.
};

TlsStream::TlsStream(Tls tls, std::unique_ptr<Socket> socket)
    : tls_(std::move(tls)),
      socket_(std::move(socket)),
      session_(tls_.new_session()),
      handshake_(std::make_shared<Handshake>()) {
  BIO* wire = TlsWire::of(*this);
  SSL_set_bio(session_.get(), wire, wire);
}

TlsStream::~TlsStream() {
  if (!handshake_) return;
  const std::lock_guard lock(handshake_->mutex);
  handshake_->abandoned = true;
  handshake_->done = nullptr;
}

void TlsStream::connect(const TlsClient& client, Callback<> done) {
  SSL* session = session_.get();
  SSL_set_connect_state(session);
  if (!client.server.empty() &&
      !X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), client.server.c_str())) {
    SSL_set_hostflags(session, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
    KEEL_ASSERT(SSL_set1_host(session, client.server.c_str()));
    SSL_set_tlsext_host_name(session, client.server.c_str());
  }
  if (client.http2 || client.prefers_http2) {
    const std::string_view offer = client.http2 ? "\2h2" : "\2h2\10http/1.1";
    SSL_set_alpn_protos(session, reinterpret_cast<const unsigned char*>(offer.data()), offer.size());
  }
  // A ticket stands for the certificate that earned it, which a reload has replaced along with the context.
  if (client.ticket && client.ticket->context.get() == SSL_get_SSL_CTX(session)) {
    // OpenSSL spoils a ticket that it has used, and the caller may need it for several connections.
    const Owned<SSL_SESSION, SSL_SESSION_free> copy(SSL_SESSION_dup(client.ticket->session.get()));
    SSL_set_session(session, copy.get());
  }
  handshake_->done = std::move(done);
  handshake();
}

void TlsStream::accept(bool give_ticket, Callback<> done) {
  SSL_set_accept_state(session_.get());
  if (!give_ticket) SSL_set_num_tickets(session_.get(), 0);
  // A client that simply closes keeps its ticket. HTTP itself shows whether a request was cut short.
  if (give_ticket) SSL_set_options(session_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  handshake_->done = std::move(done);
  handshake_->is_new_client = give_ticket;  // Other hosts get none.
  stepped(Next::read);
}

// The context's callback for ALPN looks for the mark.
void TlsStream::allow_http2() { SSL_set_app_data(session_.get(), this); }

bool TlsStream::speaks_http2() const {
  const unsigned char* chosen = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session_.get(), &chosen, &size);
  return std::string_view(reinterpret_cast<const char*>(chosen), size) == "h2";
}

void TlsStream::handshake() {
  auto step = [this, shared = handshake_] {
    const std::lock_guard lock(shared->mutex);
    if (shared->abandoned) return;
    run_soon(socket_->executor(), [this, shared, next = step_handshake()] {
      if (!shared->abandoned) stepped(next);
    });
  };
  if (!handshake_->is_new_client) return run_handshake_step(tls_.handshake_threads(), std::move(step));
  const auto is_void = [this, shared = handshake_] {
    const std::lock_guard lock(shared->mutex);
    return shared->abandoned || has_hung_up(*socket_);
  };
  run_first_handshake_step(tls_.handshake_threads(), is_void, std::move(step));
}

Result<TlsStream::Next> TlsStream::step_handshake() {
  if (std::exchange(handshake_->is_new_client, false) && has_hung_up(*socket_))
    return fail(Errc::unavailable, "the client left before its TLS handshake");
  ERR_clear_error();
  const int status = SSL_do_handshake(session_.get());
  const bool broken = status != 1 && SSL_get_error(session_.get(), status) != SSL_ERROR_WANT_READ;
  const std::string reason = broken ? problem() : "";
  const auto flushed = flush();  // Even when broken: the alert tells the peer why.
  if (broken) return fail(Errc::unavailable, "TLS handshake failed: {}", reason);
  if (!flushed) return pass_on(flushed);
  if (!*flushed) return Next::write;
  if (status != 1) return Next::read;
  // A server renegotiates to get the certificate, which resuming with a ticket would skip.
  if (!SSL_is_server(session_.get())) SSL_set_options(session_.get(), SSL_OP_NO_TICKET);
  if (speaks_http2()) SSL_set_options(session_.get(), SSL_OP_NO_RENEGOTIATION);  // RFC 9113, section 9.2.1.
  if (tls_.is_for_anyone()) return Next::finish;  // Nobody has vouched for what its certificate says.
  if (const auto identity = read_identity(SSL_get0_peer_certificate(session_.get())))
    revocable_ = tls_.revocations().watch(*identity, socket_->descriptor());
  if (revocable_) watch_ = tls_.peers().watch(session_.get());
  // A server goes on, to tell its client why `peer` fails.
  if (!revocable_ && !SSL_is_server(session_.get()))
    return fail(Errc::unavailable, "{}", revocable_.error().message);
  return Next::finish;
}

void TlsStream::stepped(const Result<Next>& next) {
  if (next == Next::read) return socket_->when_readable([this] { handshake(); });
  if (next == Next::write) return socket_->when_writable([this] { handshake(); });
  // The other thread may not have left run_soon yet, and the callback may end the executor's context.
  const auto shared = std::exchange(handshake_, nullptr);
  std::unique_lock lock(shared->mutex);
  const auto done = std::exchange(shared->done, nullptr);
  lock.unlock();
  done(next.map([](Next) {}));
}

std::string TlsStream::problem() {
  std::string reason = openssl_error();
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    return fmt::format("the peer's certificate is refused: {}", X509_verify_cert_error_string(verdict));
  }
  return error_ != 0 ? std::strerror(error_) : reason;
}

Result<Identity> TlsStream::peer() const {
  KEEL_ASSERT(!tls_.is_for_anyone());
  if (!revocable_) return pass_on(revocable_);
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  // Resuming checks nothing, and earns a new ticket, so a certificate would otherwise never expire.
  if (certificate && X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) {
    return fail(Errc::forbidden, "the certificate has expired");
  }
  return read_identity(certificate);
}

std::vector<std::string> TlsStream::peer_certificates() const {
  const X509* own = SSL_get0_peer_certificate(session_.get());
  if (own == nullptr) return {};
  const auto der = [](const X509* each) {
    return written_by([=](BIO* to) { return i2d_X509_bio(to, each); });
  };
  std::vector<std::string> all{der(own)};
  const STACK_OF(X509)* others = SSL_get_peer_cert_chain(session_.get());
  for (int i = 0; i < sk_X509_num(others); ++i) all.push_back(der(sk_X509_value(others, i)));
  return all;
}

bool TlsStream::has_asked_for_certificate() const {
  return SSL_get_verify_mode(session_.get()) != SSL_VERIFY_NONE;
}

TlsTicket TlsStream::ticket() const {
  const SSL_SESSION* session = SSL_get0_session(session_.get());
  if (!session || !SSL_SESSION_is_resumable(session)) return {};
  SSL_CTX* context = SSL_get_SSL_CTX(session_.get());
  SSL_CTX_up_ref(context);
  auto ticket = std::make_shared<ResumableSession>();
  ticket->session.reset(SSL_SESSION_dup(session));
  ticket->context.reset(context);
  return ticket;
}

Result<size_t> TlsStream::read(std::span<char> into) {
  if (drained_ && is_quiet()) return 0;
  if (ERR_peek_error() != 0) ERR_clear_error();  // Other code left it. Looking costs less than clearing.
  size_t got = 0;
  const size_t unsent = encrypted_.size();
  const bool has_read = SSL_read_ex(session_.get(), into.data(), into.size(), &got) != 0;
  // The peer has asked for a certificate, or for a new handshake, and says no more until it has that.
  if (encrypted_.size() > unsent && (has_read || SSL_want_read(session_.get()))) {
    was_asked_again_ = true;
    std::ignore = flush();
  }
  if (has_read) return got;
  if (SSL_want_read(session_.get()) && BIO_should_retry(SSL_get_rbio(session_.get()))) return 0;
  // Once its error has left the queue, OpenSSL reports a fatal alert as it does close_notify.
  if (input_ == Input::open)
    input_ =
        SSL_get_error(session_.get(), 0) == SSL_ERROR_ZERO_RETURN ? Input::ended_in_order : Input::broken;
  // A peer that asked for it late may have read anything.
  if (!was_asked_again_ && certificate_refused(ERR_peek_error())) {
    return fail(Errc::forbidden, "it refused our certificate: {}", problem());
  }
  return fail(error_ != 0 ? Errc::io : Errc::unavailable, "{}", problem());
}

bool TlsStream::has_ended_in_order() const { return input_ == Input::ended_in_order; }

// OpenSSL 3.0 can read ahead itself, but then moves all the rest of its buffer before each record.
void TlsStream::expect_bulk() {
  reads_ahead_ = true;
  SSL_set_read_ahead(session_.get(), 0);
}

bool TlsStream::is_quiet() {
  if (error_ != 0 || !ahead_.empty() || SSL_has_pending(session_.get()) != 0) return false;
  if (std::exchange(drained_, false)) return true;
  char byte = 0;
  if (::recv(socket_->descriptor(), &byte, 1, MSG_PEEK) >= 0) return false;
  if (errno != EAGAIN) error_ = errno;  // The kernel tells of a reset only once.
  return error_ == 0;
}

void TlsStream::reserve(size_t size) {
  borrow(encrypted_, spares().encrypted);
  encrypted_.reserve(encrypted_.size() + size + size / 256 + 64);
}

void TlsStream::write(std::string_view bytes) {
  if (bytes.size() < kOwnRecord) {
    borrow(plain_, spares().plain);
    plain_ += bytes;
    return;
  }
  encrypt(plain_);
  plain_.clear();
  encrypt(bytes);
}

void TlsStream::encrypt(std::string_view bytes) {
  if (bytes.empty()) return;
  reserve(bytes.size());
  records_ += 1 + bytes.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  if (records_ > kRecordsPerKey && SSL_version(session_.get()) >= TLS1_3_VERSION &&
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED))
    records_ = 0;
  size_t taken = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &taken)) return;
  ERR_clear_error();
  error_ = EPROTO;
}

Result<bool> TlsStream::flush() {
  encrypt(plain_);
  give_back(plain_, spares().plain);
  if (last_write_ != Time::max() && sent_ < encrypted_.size() && steady_now() >= last_write_)
    error_ = ETIMEDOUT;
  if (error_ == 0 && sent_ < encrypted_.size()) {
    const ssize_t sent =
        ::send(socket_->descriptor(), encrypted_.data() + sent_, encrypted_.size() - sent_, MSG_NOSIGNAL);
    if (sent >= 0) sent_ += sent;
    if (sent < 0 && errno != EAGAIN) error_ = errno;
  }
  if (error_ != 0) return fail(Errc::io, "{}", std::strerror(error_));
  if (sent_ < encrypted_.size()) return false;
  sent_ = 0;
  give_back(encrypted_, spares().encrypted);
  return true;
}

void TlsStream::ping() {
  if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)) SSL_do_handshake(session_.get());
  ERR_clear_error();
  std::ignore = flush();
}

void TlsStream::end_output() {
  SSL_shutdown(session_.get());
  ERR_clear_error();
  if (flush()) ::shutdown(socket_->descriptor(), SHUT_WR);
}

}  // namespace keel
