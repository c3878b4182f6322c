// Calls to one HTTPS service that share connections of HTTP/2. One reset leaves all on a connection unknown,
// so these are only the calls that may be sent again.
#pragma once

#include <deque>
#include <set>

#include "net/http2_client.h"
#include "net/tls_dial.h"
#include "outlet/https_service.h"

namespace keel {

// One attempt, as in CallOutlet. `done` may only post, since it can run in the midst of a change in a pool.
struct HttpsErrand {
  CallRequest request;
  Permit permit;
  std::function<void(Attempt)> done;
};

class HttpsStreams {
 public:
  // For when the service turns out to want HTTP/1.1. It gets the errands that have not left, and any new
  // connection that speaks that.
  using FallBack = std::function<void(std::deque<HttpsErrand>, std::unique_ptr<TlsStream>)>;

  HttpsStreams(Executor executor, std::shared_ptr<const HttpsService> service, std::string source,
               size_t most_connections, FallBack fall_back);

  bool takes(const CallRequest& request) const;
  void send(HttpsErrand errand);

 private:
  struct Connection {
    Connection(std::unique_ptr<TlsStream> stream, std::function<void()> changed);

    Timer idle_timer;
    Http2Client client;
    size_t flights = 0;
    std::set<std::pair<Time, uint64_t>> cut_offs;  // Of the flights that may have more to write.
    bool has_opened = false;
    bool is_resting = false;
  };
  struct Flight {
    explicit Flight(const Executor& executor) : timer(executor), cut_off_timer(executor) {}

    uint64_t connection = 0;
    Http2Id stream = 0;
    bool head_only = false;
    std::string target;
    std::function<void(Attempt)> done;
    Timer timer;
    Time cut_off = Time::max();
    Timer cut_off_timer;
    // It has timed out, but its request may still be on the way. A later attempt must not overtake that.
    std::optional<Attempt> overdue;
  };

  enum class Probe : uint8_t { due, flying, done };

  void dispatch();
  void probe(Connection& connection);
  void dial();
  void dialled(Time hasty_until, Result<std::unique_ptr<TlsStream>> stream);
  void turn_back(const std::string& why);
  void review(uint64_t id);
  void transmit(uint64_t id, Connection& connection);
  void time_out(uint64_t id);
  void cut_off(uint64_t id);
  static void set_cut_off(Connection& connection, std::pair<Time, uint64_t> flight, bool holds);
  Attempt attempt_of(const Flight& flight, const Http2Outcome& outcome) const;
  void finish(uint64_t id, Attempt attempt);

  const Executor executor_;
  const std::shared_ptr<const HttpsService> service_;
  const std::string source_;
  const size_t most_connections_;
  const FallBack fall_back_;
  bool is_off_;
  Probe probe_ = Probe::due;
  Timer probe_timer_;
  TlsTicket ticket_;
  std::deque<HttpsErrand> waiting_;  // Only while a connection is being opened.
  std::optional<TlsDial> dial_;
  std::map<uint64_t, Connection> connections_;
  std::map<uint64_t, Flight> flights_;
  uint64_t last_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace keel
