// Keeps this host's revocations in step with the cluster's.
//
// Every host holds all of them, in memory and in a file. It compares them with the lease store's each second,
// and each side gets what it lacks, so a store that was emptied or put back is refilled and undoes nothing.
// While the store does not answer, hosts exchange them with each other instead. A host also does so when it
// starts, which makes it known, so that `keel cert revoke` can find it without the store.
//
// A host that has not compared them lately may have missed one, whether it was down, frozen or cut off. It is
// then behind, and takes no request until it has caught up.
#pragma once

#include <atomic>

#include "host/api/router.h"
#include "host/services.h"

namespace keel::host {

// For the core thread.
class Revoker {
 public:
  // `disk` is a thread that may wait for syncs.
  Revoker(const Services& services, Executor disk);

  void add_routes(Router& router);
  // From any thread. Whether the caller is known not to be revoked.
  bool vouches_for(const Identity& caller) const { return caught_up() && revoked_.check(caller); }
  // From any thread. A host that is behind delays `serve`, or refuses.
  void admit(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve);

 private:
  using Set = std::set<Revocation>;

  bool caught_up() const { return steady_now() < trusted_until_.load(); }
  void note_compared(Time asked_at);
  void hold_if_behind();
  void revoke(const Exchange& exchange);
  void take(const Set& more);
  void save(Callback<> done);
  void poll();
  void introduce();
  void merge_with_store(const Entry& digest, const Callback<>& done);
  void sync_with_store(const Callback<>& done);
  void ask_other_hosts();
  void on_answer(const HostId& host, Time asked_at, const std::string& theirs);
  void on_exchange(const Exchange& exchange);
  void release_held();

  const Services& services_;
  const Executor disk_;
  Revocations& revoked_;
  std::string digest_;
  Set saved_;  // The disk thread's.
  Timer poller_;
  Timer patience_;
  bool syncing_ = false;
  bool introduced_ = false;  // Another host has answered an exchange.
  bool unsaved_ = false;
  Time synced_at_ = kLongAgo;
  std::atomic<Time> trusted_until_ = kLongAgo;
  std::optional<HostId> voucher_;  // The last to answer. It is asked again, since most others may be dead.
  std::optional<Time> all_behind_since_;  // Since then only hosts that were behind too have answered.
  bool behind_ = false;                   // It has noticed.
  bool holding_ = false;
  std::vector<std::function<void()>> held_;
};

}  // namespace keel::host
