// What stands between a request that its role allows and the route's handler.
#pragma once

#include "host/audit/action.h"
#include "host/audit/trail.h"
#include "host/revoker.h"
#include "net/io_thread.h"

namespace keel::host {

class Oversight {
 public:
  Oversight(const Services& services, Router& router)
      : revoker_(services, disk_.executor()), trail_(services, disk_.executor()) {
    revoker_.add_routes(router);
    trail_.add_routes(router);
    router.set_gate([this](const ApiRoute& route, const Exchange& exchange) {
      // Guests' requests are most of all, and pay only for this test.
      if (!is_action(route, exchange.request()) && revoker_.vouches_for(exchange.request().caller))
        return route.handler(exchange);
      revoker_.admit(route, exchange, [this, &route, exchange] {
        trail_.record(route, exchange, [&route, exchange] { route.handler(exchange); });
      });
    });
  }
  Oversight(const Oversight&) = delete;
  ~Oversight() { disk_.stop(); }

 private:
  IoThread disk_{"keel-audit"};
  Revoker revoker_;
  AuditTrail trail_;
};

}  // namespace keel::host
