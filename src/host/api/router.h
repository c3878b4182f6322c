// Finds a request's route, and checks its caller, names and parameters before any handler sees it.
#pragma once

#include <atomic>

#include "host/api/exchange.h"
#include "host/api/shares.h"

namespace keel::host {

enum class Access : uint8_t {
  operators,  // And hosts, which pass on operators' requests.
  clients,    // Also the clients of the VM in the path.
  viewers,    // Also the read-only role. Nothing of a guest's data may be shown.
  hosts,
  anyone,  // With a certificate from the cluster's authority.
};

struct ApiRoute {
  std::string method;
  std::string pattern;  // With {vm}, {client}, {number}, {file} or {host} for a variable part.
  std::function<void(const Exchange&)> handler;
  std::vector<std::string> parameters;  // All that its query may have.
  Access access = Access::operators;
  size_t max_body = 1 * KiB;
  bool awaited = true;  // A daemon that is shutting down waits for its answer.
};

// The pattern under which the gate gets an operator's change that no route takes.
inline constexpr const char* kRefusedPattern = "refused";

// It changes nothing, and is a POST only because its question can be long.
inline constexpr const char* kRoomPattern = "/v1/room";

// Routes are added before the server starts. After that it is thread-safe.
class Router {
 public:
  // The host name "-" in a path stands for `self`.
  Router(HostId self, size_t connections) : self_(std::move(self)), shares_(connections) {}

  // It gets each change by an operator, on the routes that are added later, and refuses it or calls `handle`.
  using Condition = std::function<void(const Exchange&, const std::function<void(const Exchange&)>& handle)>;
  void set_condition(Condition condition) { condition_ = std::move(condition); }
  void add(ApiRoute route);
  // It gets each request that is allowed, and is to call the route's handler.
  using Gate = std::function<void(const ApiRoute&, const Exchange&)>;
  void set_gate(Gate gate) { gate_ = std::move(gate); }

  size_t body_limit(const HttpRequest& request) const;
  Result<std::shared_ptr<void>> admit(const HttpRequest& request, uint64_t large_body);
  // For a request that the server has refused by itself.
  void note_refusal(HttpRequest request, const Error& error);
  // Runs the gate on the calling thread.
  void handle(HttpRequest request, HttpRespond respond);

  // From now on a new request has its connection closed, so that its client goes to another host.
  void close() { closed_ = true; }
  size_t open_requests() const { return open_; }

 private:
  struct Entry {
    ApiRoute route;
    std::vector<std::string> segments;
  };
  struct Match {
    const ApiRoute* route = nullptr;
    PathNames names;
  };

  Result<Match> match(const HttpRequest& request) const;

  void refuse(HttpRequest request, const Error& error, HttpRespond respond);

  HostId self_;
  Shares shares_;
  std::vector<Entry> entries_;
  Gate gate_;
  Condition condition_;
  std::atomic<size_t> open_ = 0;
  std::atomic<bool> closed_ = false;
};

}  // namespace keel::host
