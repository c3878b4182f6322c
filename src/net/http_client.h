// HTTP over mutual TLS. The server's certificate must name the address that was called.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "net/address.h"
#include "net/executor.h"
#include "net/http.h"
#include "net/tls.h"

namespace keel {

struct HttpCall {
  std::string method = "GET";
  std::string target = "/";  // The path and query, already escaped.
  std::string body;
  std::string content_type = "application/json";
  HttpFields headers;
  Duration timeout = 10s;  // For the whole call; with `on_body`, for each silence.
  // Takes the body of a 2xx response piece by piece, in place of HttpResponse::body. Returning false ends
  // the call, successfully.
  std::function<bool(std::string_view)> on_body;
  // For a call that cannot be repeated. A server that has lost power resets the connections from before,
  // which would leave its outcome unknown.
  bool on_new_connection = false;
  // Keeps it off HTTP/2. A host can tell within kCloseWatch that the caller of a change has vanished, but
  // only on a connection that is otherwise silent.
  bool on_own_connection = false;
};

struct HttpClientOptions {
  std::string source;  // The host part of the local address to connect from; empty for any.
  // Calls share one connection to a server that has HTTP/2, and wait here for its streams. Those that are
  // large, have `on_body` or ask for a connection still get one of HTTP/1.1 to themselves.
  bool http2 = false;
  // The rest are for each address. The first three are for HTTP/1.1.
  size_t spare_connections = 2;  // Kept open beyond those in use, so that no call waits for a handshake.
  size_t least_connections = 0;  // Kept open in all, for a load that is known to be coming.
  size_t max_connections = 256;
  std::function<bool()> may_grow;   // If set, it is asked before each connection beyond the first.
  size_t max_waiting = 4096;        // Calls that wait for a connection. More get Errc::busy.
  size_t max_response = 320 * MiB;  // The largest archive of a VM's files.
  Duration rest_after_failure{};    // To connect. Calls fail at once meanwhile.
};

// Keeps a pool of connections to each address, and never repeats a request. Any status is a success.
// Errc::unknown means that the server may have got the request; after any other error it has not.
// No callback runs inside `send`, or after the client is destroyed, which a callback may do.
class HttpClient {
 public:
  using CallId = uint64_t;

  HttpClient(const Executor& executor, const Tls& tls, HttpClientOptions options = {});
  ~HttpClient();

  CallId send(const Address& to, HttpCall call, Callback<HttpResponse> done);
  // Its callback will not run. The request may still take effect.
  void cancel(CallId call);
  // Opens the connections that are kept, ahead of the first call.
  void warm(const Address& to);
  // How many more calls would leave at once. Nothing unless a connection of HTTP/2 is open.
  std::optional<size_t> credit(const Address& to);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The same for commands and tools, on the calling thread. For one thread at a time.
class BlockingHttpClient {
 public:
  explicit BlockingHttpClient(const Tls& tls, HttpClientOptions options = {.spare_connections = 0});
  ~BlockingHttpClient();

  Result<HttpResponse> send(const Address& to, HttpCall call);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keel
