// HTTP/1.1 and HTTP/2 over TLS. Requests that it refuses by itself get {"error": CODE, "message": TEXT}.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "net/address.h"
#include "net/executor.h"
#include "net/http.h"
#include "net/tls.h"

namespace keel {

// The other end of a connection to a server with Tls::for_anyone.
struct Stranger {
  std::string address;
  // In DER, its own first. It has that one's key, and nothing else has been checked.
  std::vector<std::string> certificates;
  bool was_asked = false;  // For a certificate.
};

struct HttpRequest {
  std::string method;
  std::vector<std::string> path;  // Decoded: "/v1/a%2Fb" is {"v1", "a/b"}, and "/" is empty.
  HttpFields query;               // Decoded.
  HttpFields headers;             // Names are in lower case.
  std::string body;
  Identity caller;
  // A server with Tls::for_anyone gives these three in place of `caller`, `path`, `query` and `headers`.
  std::shared_ptr<const Stranger> stranger;
  std::string target;
  HttpFieldList fields;
  Duration unread_for{};  // From the arrival of its last byte until the server had read it.
  // For any thread: whether the caller's kernel has answered since `watch_caller`, by an acknowledgement or
  // a reset. Only a change by an operator or a host is tested, and only if a dead link can have delayed it.
  std::function<bool()> caller_is_heard = [] { return true; };
  // For any thread. It asks the kernel, so it is right even just after this process was frozen.
  std::function<bool()> caller_has_left = [] { return false; };
  // For any thread. Until the answer, a caller that is out of reach for kCloseWatch counts as having left.
  std::function<void()> watch_caller = [] {};
  // For any thread, and only for a stranger: drops what is unsent of the answer, with its stream or
  // connection.
  std::function<void()> cut_off = [] {};
  Executor executor;             // Its connection's.
  std::weak_ptr<void> place;     // What HttpServerOptions::admit gave.
  std::optional<Error> refusal;  // For the handler's use: its verdict, while that waits to be sent.
};

// Call it once, from any thread, while the executor's context exists. It does nothing if the client or the
// server has gone. Destroying every copy uncalled closes the connection, or resets the stream, without an
// answer.
using HttpRespond = std::function<void(HttpResponse)>;

struct HttpServerOptions {
  Address listen;  // Port 0 takes a free one.
  std::function<void(HttpRequest, HttpRespond)> handler;
  // The most that this request's body may hold, asked before the body is read. A longer one gets 413.
  std::function<size_t(const HttpRequest&)> body_limit = [](const HttpRequest&) { return 64 * KiB; };
  // If set, it may refuse a request, which gets 429. It is asked before a large body is read, and is told how
  // large that may be; of any other request it is told 0. What it gives is kept until the handler has
  // answered and the answer has left.
  std::function<Result<std::shared_ptr<void>>(const HttpRequest&, uint64_t large_body)> admit;
  std::function<void(HttpRequest, const Error&)> on_too_large;  // If set, it hears of each 413.
  // If set, it makes the answer to a request that the server refuses by itself. `head` is null if the
  // request's could not be read.
  std::function<HttpResponse(const HttpRequest* head, int status, std::string_view code,
                             const std::string& message)>
      word_refusal;
  // At the limit a new connection replaces the longest idle one, or is closed if none is idle. It bounds
  // the open requests of HTTP/2 too.
  size_t max_connections = 8192;
  // For a client that neither sends nor reads. A handler may take any time.
  Duration idle_timeout = 300s;
  // Other threads to share the connections, and so TLS and the three above. The handler stays on the
  // server's. Stop them before destroying the server, and keep them until its own context is gone.
  std::vector<Executor> connection_loops;
  // If set, it picks the requests for which the handler runs on those threads too. They are the many, and
  // are spared the system call for `unread_for`.
  std::function<bool(const HttpRequest&)> handled_in_place;
};

// Destroying it closes every connection, and no callback follows.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> start(const Executor& executor, const Tls& tls,
                                                   HttpServerOptions options);
  virtual ~HttpServer() = default;

  virtual Address address() const = 0;
};

}  // namespace keel
