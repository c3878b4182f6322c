// Unary gRPC calls to one server, on nghttp2. The gRPC library cannot choose a source address, and brings
// threads and timers of its own.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <span>

#include "base/lifetime.h"
#include "net/tls_dial.h"

struct nghttp2_session;

namespace keel {

struct GrpcCall {
  std::string_view method;  // Such as "/etcdserverpb.KV/Txn".
  std::string_view message;
  std::optional<std::pair<std::string_view, std::string_view>> metadata;
  std::atomic<uint64_t>* sent = nullptr;  // Counts the call when it leaves.
};

// The address of a server's private Unix socket, where it speaks without TLS.
Address private_socket(const std::filesystem::path& path);
bool is_private_socket(const Address& address);
// Nothing if nobody listens there.
std::unique_ptr<Socket> connect_to_socket(const Executor& executor, const std::filesystem::path& path);

// Connects when called, and again after a failure. Calls have no deadline: cancel them. Errc::unavailable
// means that the call was not sent, and Errc::unknown that it may take effect; any other error is the
// server's final refusal. A callback may destroy the channel, and never runs inside `call`.
class GrpcChannel {
 public:
  using CallId = uint64_t;

  GrpcChannel(Executor executor, Tls tls, Address address, std::string source);

  CallId call(const GrpcCall& request, Callback<std::string> done);
  void cancel(CallId id);
  void connect();  // Ahead of the first call.

  const Address& address() const { return address_; }

 private:
  friend struct GrpcEvents;

  struct Call {
    Callback<std::string> done;
    std::atomic<uint64_t>* sent = nullptr;
    int32_t stream = 0;  // 0 once it has ended.
    std::string unsent;
    std::string response;
    int status = -1;  // Until the server gives one.
    std::string message;
  };

  void connect_privately();
  Socket& socket() const { return plain_ ? *plain_ : stream_->socket(); }
  Result<size_t> receive(std::span<char> piece);
  Result<bool> flush();
  void read();
  void write();
  void write_soon();
  void disconnect(const Error& error);
  void finish(CallId id);
  Result<std::string> outcome(const Call& call) const;

  const Executor executor_;
  const Tls tls_;
  const Address address_;
  const std::string source_;
  std::map<CallId, Call> calls_;
  std::map<int32_t, CallId> streams_;
  CallId last_call_ = 0;
  std::optional<TlsDial> dial_;
  std::unique_ptr<TlsStream> stream_;
  std::unique_ptr<Socket> plain_;  // In its place, for a private socket.
  std::string plain_output_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
  std::optional<Time> unanswered_since_;
  bool writing_ = false;
  Lifetime connection_;
  Lifetime lifetime_;
};

}  // namespace keel
