#pragma once

#include <deque>

#include "etcd/etcd_options.h"
#include "etcd/etcd_txn.h"
#include "etcd/lookout.h"

namespace keel {

// Transactions on an etcd cluster. A request sent just before an election hangs for seconds, so one that is
// slow goes to the next member as well, and at once to a member that has a new leader. The first answer wins,
// and that member is asked first from then on.
// A transaction may therefore run more than once, even after its answer, and must guard its own writes.
// A callback may destroy the client.
class EtcdClient {
 public:
  static constexpr size_t kMaxOperations = 128;  // In one transaction, by etcd's default.

  EtcdClient(const Executor& executor, const Tls& tls, const EtcdOptions& options);

  // Answers within two seconds, with one response for each operation.
  // `sent`, if given, counts each attempt.
  void run(etcd::TxnRequest request, std::atomic<uint64_t>* sent, Callback<etcd::TxnResponse> done);
  void members(std::function<void(std::vector<EtcdMember>)> done);
  // To all members, since a fleet that loses one would otherwise shake hands with the rest all at once.
  void connect();

 private:
  // A question, with the calls that were made for it.
  struct Pending {
    explicit Pending(const Executor& executor)
        : next_attempt(executor), deadline(executor), overdue(executor) {}

    etcd::TxnRequest request;
    std::atomic<uint64_t>* sent = nullptr;
    Callback<etcd::TxnResponse> done;
    Time began = steady_now();
    Duration patience{};
    size_t next_member = 0;
    uint64_t term = 0;  // The latest that was known at its last attempt.
    std::vector<std::pair<size_t, GrpcChannel::CallId>> attempts;
    size_t unsent = 0;  // Attempts that are known to have had no effect.
    std::string problem = "no member answers";
    Timer next_attempt;
    Timer deadline;
    Timer overdue;
  };

  void attempt_next(uint64_t id);
  void attempt(uint64_t id, size_t member);
  bool any_overdue() const;
  void on_leader(size_t member, uint64_t term);
  void answered(uint64_t id, size_t member, const Result<std::string>& answer);
  void finish(uint64_t id, Result<etcd::TxnResponse> result);
  void forget(uint64_t id);

  const Executor executor_;
  std::deque<GrpcChannel> channels_;
  Lookout lookout_;
  uint64_t term_ = 0;  // Of the latest leader that it knows of. 0 until a member has answered.
  Duration last_took_{};
  size_t preferred_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_id_ = 0;
};

}  // namespace keel
