// The lease store on stock etcd.
#pragma once

#include <memory>

#include "base/time.h"
#include "etcd/etcd_options.h"
#include "net/executor.h"
#include "net/tls.h"
#include "protocol/ports/lease_store.h"

namespace keel {

// Requests sent to the store. A batch counts once, and again for each further member that it is tried on.
struct LeaseRequests {
  uint64_t vm = 0;  // Those that claim or read a VM's record.
  uint64_t other = 0;
};

// No callback runs after it is destroyed.
class EtcdLeaseStore : public LeaseStore {
 public:
  static std::unique_ptr<EtcdLeaseStore> start(const Executor& executor, const Tls& tls,
                                               const EtcdOptions& options);

  // Asks every member about itself, and answers within half a second.
  virtual void members(std::function<void(std::vector<EtcdMember>)> done) = 0;
  virtual LeaseRequests requests() const = 0;  // From any thread.
};

// The same question for commands and tools, on the calling thread.
std::vector<EtcdMember> ask_etcd_members(const Tls& tls, const EtcdOptions& options);

// LeaseStore::list, on the calling thread.
Result<std::vector<Entry>> ask_etcd_list(const Tls& tls, const EtcdOptions& options, std::string_view prefix);

// A bound on a member's election timeout, in steps of two thirds of a second. On the calling thread.
Result<Duration> ask_etcd_election_bound(const Tls& tls, const Address& member);

}  // namespace keel
