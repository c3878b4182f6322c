#pragma once

#include <deque>

#include "etcd/etcd_options.h"
#include "etcd/etcd_txn.h"
#include "etcd/lookout.h"

namespace keel {

// Transactions on an etcd cluster. A request sent just before an election, or to a dead member, hangs for
// seconds. So one that is overdue is repeated as soon as the Lookout shows either. If the store is only slow
// it is not, since a fleet's repeats would keep it so. The first answer wins, and that member is asked first
// from then on.
// A transaction may therefore run more than once, even after its answer, and must guard its own writes.
// A callback may destroy the client.
class EtcdClient {
 public:
  static constexpr size_t kMaxOperations = 128;  // In one transaction, by etcd's default.

  EtcdClient(const Executor& executor, const Tls& tls, const EtcdOptions& options);

  // Answers within two seconds, with one response for each operation.
  // `sent`, if given, counts each attempt. `top_up` may append operations to a request that is being
  // repeated, and gives its counter from then on.
  using TopUp = std::function<std::atomic<uint64_t>*(etcd::TxnRequest&)>;
  void run(etcd::TxnRequest request, std::atomic<uint64_t>* sent, Callback<etcd::TxnResponse> done,
           TopUp top_up = {});
  void members(std::function<void(std::vector<EtcdMember>)> done);
  // To all members, since a fleet that loses one would otherwise shake hands with the rest all at once.
  void connect();

 private:
  // A question, with the calls that were made for it.
  struct Pending {
    explicit Pending(const Executor& executor)
        : next_review(executor), next_attempt(executor), deadline(executor) {}

    etcd::TxnRequest request;
    std::atomic<uint64_t>* sent = nullptr;
    Callback<etcd::TxnResponse> done;
    TopUp top_up;
    Time began = steady_now();
    Duration patience{};  // Until its next review.
    bool overdue = false;
    struct {
      size_t member = 0;
      Time made_at;
      uint64_t term = 0;  // The latest that was known then.
      bool failed = false;
    } latest;
    std::vector<std::pair<size_t, GrpcChannel::CallId>> attempts;
    size_t unsent = 0;  // Attempts that are known to have had no effect.
    std::string problem = "no member answers";
    Timer next_review;
    Timer next_attempt;
    Timer deadline;
  };

  void review_later(uint64_t id);
  void on_serving(size_t member, uint64_t term, Duration took);
  void repeat(uint64_t id, size_t member);
  void attempt_next(uint64_t id);
  void attempt(uint64_t id, size_t member);
  void answered(uint64_t id, size_t attempt, const Result<std::string>& answer);
  void finish(uint64_t id, Result<etcd::TxnResponse> result);
  void forget(uint64_t id);

  const Executor executor_;
  std::deque<GrpcChannel> channels_;
  Lookout lookout_;
  uint64_t term_ = 0;   // Of the latest leader that it knows of. 0 until a member has answered.
  Duration slowest_{};  // Of the recent requests.
  size_t preferred_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_id_ = 0;
};

}  // namespace keel
