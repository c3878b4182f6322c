// Keeps a host from believing a lease store that was restored from a snapshot, until its records are rebuilt.
//
// One key, the seal, names the etcd cluster that the records were written in. A restore makes a new cluster,
// so the seal in the snapshot does not fit it. A host that is running also notices the revision falling.
#pragma once

#include "base/lifetime.h"
#include "lease/etcd_txn.h"
#include "protocol/ports/lease_store.h"

namespace keel {

class Seal {
 public:
  // `on_rebuilt`: the store that this host used was replaced, and the new one is now in service.
  Seal(LeaseStore& store, std::function<void()> on_rebuilt)
      : store_(store), on_rebuilt_(std::move(on_rebuilt)) {}

  // Give it every answer's header, with what `revision` was when the request left.
  void saw(const etcd::ResponseHeader& header, Revision before);
  Revision revision() const { return revision_; }

  // Runs `done` once it is known whether the store's records may be used.
  void check(Callback<> done);
  // For the answer that has just come, after a `check` that succeeded.
  Result<> intact() const;

  // Errc::conflict if the store is in service, and so must not be rebuilt.
  void check_broken(Callback<> done);
  void renew(Callback<> done);

 private:
  bool fits(const Entry& seal) const;
  void replace(const Entry& seal, Callback<Entry> done);
  void decide(const Result<Entry>& seal);
  void watch_replacement();

  LeaseStore& store_;
  std::function<void()> on_rebuilt_;
  uint64_t cluster_ = 0;  // That gave the latest answer.
  Revision revision_ = 0;
  std::string trusted_;  // The seal that this process has accepted. It accepts no other.
  bool replaced_ = false;
  bool watching_ = false;
  std::vector<Callback<>> waiting_;
  Lifetime life_;
};

}  // namespace keel
