// The outlet to a stock etcd. docs/guide/etcd.md gives the layout of its keys.
#pragma once

#include <memory>

#include "etcd/etcd_options.h"
#include "net/executor.h"
#include "net/tls.h"
#include "protocol/ports/outlet.h"

namespace keel {

// No callback runs after the outlet is destroyed.
std::unique_ptr<Outlet> make_etcd_outlet(const Executor& executor, const Tls& tls,
                                         const EtcdOptions& options);

}  // namespace keel
