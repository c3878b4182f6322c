// The connections to one HTTPS service. A call that cannot share one of HTTP/2 has one to itself, which is
// kept for later calls.
#pragma once

#include <deque>
#include <list>

#include "base/lifetime.h"
#include "net/http_wire.h"
#include "net/tls_dial.h"
#include "outlet/https_streams.h"
#include "outlet/response_reader.h"

namespace keel {

class HttpsPool {
 public:
  HttpsPool(Executor executor, std::shared_ptr<const HttpsService> service, std::string source);

  // One attempt, as in CallOutlet. `done` may only post, since it can run in the midst of a change here.
  void send(CallRequest request, Permit permit, std::function<void(Attempt)> done);

 private:
  struct Connection {
    Connection(std::unique_ptr<TlsStream> opened, const Executor& executor)
        : stream(std::move(opened)), timer(executor), cut_off(executor) {}

    const std::unique_ptr<TlsStream> stream;
    HttpWriter writer{*stream};
    Timer timer;
    Timer cut_off;
    bool has_written = false;  // The kernel has taken all of the latest request.
    Time usable_until = Time::max();
    bool gave_ticket = false;
    std::optional<ResponseReader> reader;  // These three are set while it is busy.
    std::string target;
    std::function<void(Attempt)> done;
    Lifetime life;
  };
  using Place = std::list<Connection>::iterator;

  void dispatch();
  void turn_back(const std::string& why);
  void dial();
  void adopt(std::unique_ptr<TlsStream> stream);
  void rest(Place connection, Duration longest);
  static void close(std::list<Connection>& list, Place connection);
  static bool is_quiet(Connection& connection);
  void transmit(Place connection);
  void await_input(Place connection);
  void read(Place connection);
  static Attempt after_break(Connection& connection, const Error& error);
  void finish(Place connection, Attempt attempt);

  const Executor executor_;
  const std::shared_ptr<const HttpsService> service_;
  const std::string source_;
  const size_t most_connections_;
  TlsTicket ticket_;
  std::deque<HttpsErrand> waiting_;  // Only while there are dials.
  std::list<std::optional<TlsDial>> dials_;
  std::list<Connection> idle_;  // The most recently used is last.
  std::list<Connection> busy_;
  HttpsStreams streams_;
};

}  // namespace keel
