// An ordinary client behind a load balancer. It knows nothing of where the VM runs, so its requests go to all
// hosts' gateways in turn. Each has an Idempotency-Key, and is repeated at the next host until it is
// answered.
#pragma once

#include "bench/connections.h"
#include "bench/courier.h"
#include "net/timer.h"

namespace keel::bench {

class GatewayClient final : public Courier {
 public:
  GatewayClient(const Executor& executor, Connections& connections, VmRoute& route)
      : connections_(connections), route_(route), timer_(executor) {}

  void submit(std::string body, Callback<std::string> done) override;
  uint64_t span() const override { return open_.empty() ? 0 : next_number_ - open_.begin()->first; }
  bool has_credit() const override;

 private:
  struct Request {
    std::string body;
    Callback<std::string> done;
    std::string host;
    Time sent;
    std::optional<Connections::CallId> call;  // Nothing while it waits for a retry.
  };

  std::string next_host();
  void send(uint64_t number, Request& request);
  void on_response(uint64_t number, Result<HttpResponse> response);
  void watch();
  void on_tick();

  Connections& connections_;
  VmRoute& route_;
  Timer timer_;
  bool watching_ = false;
  uint64_t next_number_ = 1;
  std::map<uint64_t, Request> open_;
  size_t turn_ = 0;
};

}  // namespace keel::bench
