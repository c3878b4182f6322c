#pragma once

#include "config/host_config.h"
#include "outlet/etcd_outlet.h"
#include "outlet/http_outlet.h"

namespace keel::host {

inline std::unique_ptr<Outlet> make_outlet(const Executor& executor, const Tls& tls,
                                           const HostConfig& config) {
  const std::string& source = config.peer_address.host;
  if (config.outlet_kind == OutletKind::etcd) return make_etcd_outlet(executor, tls, {config.outlet, source});
  return make_http_outlet(executor, tls, config.outlet.front(), source);
}

}  // namespace keel::host
