#pragma once

#include <deque>

#include "etcd/etcd_options.h"
#include "etcd/etcd_txn.h"
#include "etcd/grpc_channel.h"

namespace keel {

// Transactions on an etcd cluster. A request sent just before an election hangs for seconds, so one that is
// slow goes to the next member as well, and the first answer wins. That member is asked first from then on.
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
  void connect() { channels_[preferred_].connect(); }

 private:
  // A question, with the calls that were made for it.
  struct Pending {
    explicit Pending(const Executor& executor) : next_attempt(executor), deadline(executor) {}

    etcd::TxnRequest request;
    std::atomic<uint64_t>* sent = nullptr;
    Callback<etcd::TxnResponse> done;
    Time began = steady_now();
    Duration patience{};
    size_t first_member = 0;
    std::vector<std::pair<size_t, GrpcChannel::CallId>> attempts;
    size_t unsent = 0;  // Attempts that are known to have had no effect.
    std::string problem = "no member answers";
    Timer next_attempt;
    Timer deadline;
  };

  void attempt(uint64_t id);
  void answered(uint64_t id, size_t member, const Result<std::string>& answer);
  void finish(uint64_t id, Result<etcd::TxnResponse> result);
  void forget(uint64_t id);

  const Executor executor_;
  std::deque<GrpcChannel> channels_;
  Duration last_took_{};
  size_t preferred_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_id_ = 0;
};

}  // namespace keel
