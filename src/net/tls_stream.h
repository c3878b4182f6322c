// OpenSSL straight on a non-blocking socket. Unlike asio's ssl::stream it sends many records in one system
// call, holds no buffer while idle, and can move between threads.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/time.h"
#include "net/socket.h"
#include "net/tls.h"

struct ssl_session_st;

namespace keel {

// Lets a later connection to the same server skip the certificates.
using TlsTicket = std::shared_ptr<const struct ResumableSession>;

struct TlsClient {
  std::string server;  // The address that its certificate must name; empty if the caller checks `peer`.
  bool http2 = false;  // It speaks nothing else.
  bool prefers_http2 = false;  // It speaks HTTP/1.1 too.
  TlsTicket ticket;
};

// For one thread at a time. Destroying it closes the connection and no callback follows; a callback may.
class TlsStream {
 public:
  TlsStream(Tls tls, std::unique_ptr<Socket> socket);
  ~TlsStream();

  // The handshake, which computes on other threads and has no deadline of its own. `done` runs on the
  // socket's executor, and nothing else may be called before it.
  void connect(const TlsClient& client, Callback<> done);
  void accept(bool give_ticket, Callback<> done);
  void allow_http2();  // Before `accept`, for a server of both versions.
  bool speaks_http2() const;

  Result<Identity> peer() const;
  std::vector<std::string> peer_certificates() const;  // Of a client, in DER, its own first.
  bool has_asked_for_certificate() const;
  TlsTicket ticket() const;  // Empty until one has been read.
  Socket& socket() const { return *socket_; }

  // Gives 0 when nothing has arrived, and only then will the socket become readable for what follows.
  // Errors: Errc::unavailable if the peer closed, io if it reset, forbidden if it refused our certificate
  // in the handshake.
  Result<size_t> read(std::span<char> into);
  // After Errc::unavailable: whether the peer said that it had sent all, with close_notify.
  bool has_ended_in_order() const;
  // True in place of a `read` that gives 0, and far cheaper.
  bool is_quiet();
  void expect_bulk();  // Before the handshake. It then takes several records from the kernel at a time.

  // `write` only gathers. `flush` says whether the kernel took it all; if not, repeat it when writable.
  void write(std::string_view bytes);
  void reserve(size_t size);  // Makes room at once for writes of this much.
  Result<bool> flush();
  // From then on `flush` fails rather than send a byte. No timer can do that, since a process that was frozen
  // may write before its timers run.
  void write_until(Time last) { last_write_ = last; }
  void ping();        // Sends what the peer's TLS consumes unseen, for its kernel to acknowledge.
  void end_output();  // After the last flush: tells the peer that nothing was cut off.

 private:
  friend struct TlsWire;

  struct Handshake;
  enum class Next : uint8_t { read, write, finish };
  enum class Input : uint8_t { open, ended_in_order, broken };

  void handshake();
  Result<Next> step_handshake();
  void stepped(const Result<Next>& next);
  void encrypt(std::string_view bytes);
  std::string problem();

  const Tls tls_;
  const std::unique_ptr<Socket> socket_;
  const Tls::Session session_;
  std::shared_ptr<Handshake> handshake_;
  PeerExpiries::Watch watch_;
  Result<Revocations::Watch> revocable_;
  std::string plain_;
  std::string encrypted_;
  Bytes ahead_;  // Received, and not yet given to OpenSSL.
  bool reads_ahead_ = false;
  size_t sent_ = 0;       // Of `encrypted_`.
  bool drained_ = false;  // The last receive emptied the socket, so the next would be wasted.
  size_t records_ = 0;    // Written under the present key.
  bool was_asked_again_ = false;
  Input input_ = Input::open;
  int error_ = 0;
  Time last_write_ = Time::max();
};

}  // namespace keel
