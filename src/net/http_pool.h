#pragma once

#include <list>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "net/http2_client.h"
#include "net/http_client.h"
#include "net/http_wire.h"
#include "net/tls_dial.h"

namespace keel {

// A client's connections and calls to one address. A callback may destroy it.
class HttpPool {
 public:
  using CallId = HttpClient::CallId;

  HttpPool(const Executor& executor, Tls tls, Address address, HttpClientOptions options);

  void send(CallId id, HttpCall request, Callback<HttpResponse> done);  // Ids must rise.
  void cancel(CallId id);
  void warm();
  std::optional<size_t> credit() const;

 private:
  struct Connection {
    explicit Connection(std::unique_ptr<TlsStream> opened) : stream(std::move(opened)) {}

    const std::unique_ptr<TlsStream> stream;
    HttpReader reader{*stream, HttpReader::Kind::response};
    HttpWriter writer{*stream};
    CallId call = 0;  // 0 while idle.
    bool ticket_taken = false;
    Time idle_since = steady_now();
    Lifetime lifetime;
  };
  using Place = std::list<Connection>::iterator;

  struct Call {
    explicit Call(const Executor& executor) : deadline(executor) {}

    HttpCall request;
    Callback<HttpResponse> done;
    Timer deadline;
    Time sent_at;
    std::optional<Place> connection;
    // These are for HTTP/2. The body is kept, since a server can refuse a stream unread.
    uint64_t shared = 0;  // The connection that it is on, or 0.
    Http2Id stream = 0;
    Bytes body;
    int refusals = 0;
  };

  void dispatch();
  void dispatch_shared();
  size_t connections_wanted() const;
  void dial();
  void cannot_connect(const Error& error);
  void share(std::unique_ptr<TlsStream> stream);
  void review(uint64_t shared);
  void transmit_shared(CallId id, uint64_t shared, Http2Client& connection);
  void ended(CallId id, Http2Outcome outcome);
  void dialled(Result<std::unique_ptr<TlsStream>> stream);
  void transmit(CallId id, Place connection);
  void read(Place connection);
  void pass_body(Place connection);
  void received(Place connection);
  void take_ticket(Connection& connection);
  void broken(Place connection, const Error& error);
  void set_deadline(CallId id);
  void fail_soon(CallId id, const Error& error);
  void finish(CallId id, Result<HttpResponse> result);
  void sweep();

  const Executor executor_;
  const Tls tls_;
  const Address address_;
  const std::string authority_;
  const HttpClientOptions options_;
  TlsTicket ticket_;
  std::map<uint64_t, TlsDial> dials_;
  uint64_t last_dial_ = 0;
  // Whether to open connections that no call waits for. A refusal ends that until the next call, so that
  // an unwelcome client does not spin.
  bool stocking_ = false;
  std::list<Connection> idle_;  // The most recently used is last.
  std::list<Connection> busy_;
  std::map<uint64_t, Http2Client> shared_;
  uint64_t last_shared_ = 0;
  uint64_t ticket_source_ = 0;
  bool offers_http2_;
  bool expects_http2_;  // Of the next connection: the last had it, or there has been none.
  std::map<CallId, Call> calls_;
  std::set<CallId> waiting_;
  Time heard_at_ = kLongAgo;
  Error failure_;  // To connect.
  Time failed_until_ = kLongAgo;
  Timer sweeper_;
  Lifetime lifetime_;
};

}  // namespace keel
