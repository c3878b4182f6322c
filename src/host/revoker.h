// Keeps this host's revocations in step with the cluster's.
//
// Every host holds all of them, in memory and in a file. It compares them with the lease store's each second,
// and each side gets what it lacks, so a store that was emptied or put back is refilled and undoes nothing.
// While the store does not answer, hosts exchange them with each other instead. A host also does so when it
// starts, which makes it known, so that `keel cert revoke` can find it without the store.
//
// A host that has not compared them with the store lately may have missed one, whether it was down, frozen or
// cut off. It then takes a request only if it has lately compared them with most of that VM's hosts, or with
// most of all hosts. It goes by the hosts that it has heard of, so any two can be such a majority, and
// `keel cert revoke` succeeds only if at most one is silent, and the store then has the revocation.
#pragma once

#include <atomic>
#include <deque>

#include "host/api/router.h"
#include "host/bank_notices.h"
#include "host/revocation_file.h"
#include "host/services.h"

namespace keel::host {

// For a request that another host passes on. That host may have missed a revocation.
Result<> check_sender(const Revocations& revoked, const Submission& submission);

// For the core thread.
class Revoker {
 public:
  // `disk` is a thread that may wait for syncs.
  Revoker(const Services& services, Executor disk);

  void add_routes(Router& router);
  // From any thread. Whether the lease store has lately shown that the caller is not revoked.
  bool vouches_for(const Identity& caller) const { return has_the_store() && revoked_.check(caller); }
  // From any thread. A host that is behind delays `serve`, or refuses.
  void admit(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve);

 private:
  using Set = std::set<Revocation>;

  // An answer may have waited out a freeze, so it speaks only for the time of the question.
  struct Peer {
    Time asked_at = kLongAgo;
    Time compared_at = kLongAgo;
    bool asking = false;
  };
  struct Held {
    Exchange exchange;
    std::function<void()> serve;
    bool allowed_while_behind = false;
    Time until;
  };

  bool has_the_store() const;
  std::vector<HostId> hosts_of(const std::string& vm) const;
  std::vector<HostId> all_hosts() const;
  bool compared_with_most_of(const std::vector<HostId>& hosts) const;
  bool caught_up_for(const std::string& vm) const;
  void hold(Held request);
  bool settle(const Held& request);
  void settle_held();
  void look_further();
  void pass(const Exchange& exchange, const std::function<void()>& serve);
  void revoke(const Exchange& exchange);
  void take(const Set& more);
  void save(Callback<> done);
  void poll();
  void introduce();
  void merge_with_store(const Entry& digest, const Callback<>& done);
  void sync_with_store(const Callback<>& done);
  void ask_a_few_hosts();
  void ask(const std::vector<HostId>& hosts);
  void on_exchange(const Exchange& exchange);

  const Services& services_;
  const Executor disk_;
  Revocations& revoked_;
  RevocationFile file_;  // The disk thread's.
  BankNotices banks_;
  std::string digest_;
  Timer poller_;
  Timer patience_;
  bool syncing_ = false;
  bool introduced_ = false;  // Another host has answered an exchange.
  bool unsaved_ = true;
  std::atomic<Time> synced_at_ = kLongAgo;
  std::optional<Time> behind_since_;  // When it noticed that it lacks the store.
  std::map<HostId, Peer> peers_;
  std::deque<Held> held_;
};

}  // namespace keel::host
