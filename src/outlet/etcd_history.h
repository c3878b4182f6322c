// Reads a stream's outcomes from etcd. Settled ones are deleted, but stay in its history until that is
// compacted.
#pragma once

#include "etcd/etcd_client.h"
#include "outlet/etcd_stream.h"

namespace keel {

// As Outlet::read. It gives what it finds within a few seconds, the lowest numbers first.
void read_etcd_history(EtcdClient& client, const EtcdStream& stream, uint64_t first, size_t count,
                       Callback<StreamHistory> done);

}  // namespace keel
