#include "etcd/etcd_lease_store.h"

#include <list>
#include <set>

#include "etcd/etcd_client.h"
#include "protocol/records/record.h"

namespace keel {
namespace {

// A nested transaction may use only the operations that its parent leaves, and a swap needs up to three.
constexpr size_t kBatchCalls = EtcdClient::kMaxOperations - 3;
constexpr size_t kBatchBytes = 512 * KiB;  // etcd takes 1.5 MiB by default.
constexpr size_t kMaxOpenCalls = 32768;
constexpr Duration kMostQueued = 1s;  // Behind a batch that fails.
constexpr int64_t kPage = 1000;

Entry entry_of(const mvccpb::KeyValue& pair) { return {pair.key(), pair.value(), pair.mod_revision()}; }

Entry entry_in(const etcd::RangeResponse& range, const std::string& key) {
  return range.kvs().empty() ? Entry{key} : entry_of(range.kvs(0));
}

class BatchingStore final : public EtcdLeaseStore {
 public:
  BatchingStore(const Executor& executor, const Tls& tls, const EtcdOptions& options)
      : executor_(executor), client_(executor, tls, options) {
    client_.connect();
  }

  void get(std::string key, Callback<Entry> done) override {
    etcd::RequestOp operation;
    set_get(&operation, key);
    enqueue(key, std::move(operation), [key, done = std::move(done)](const Result<Answer>& answer) {
      done(answer.map([&](const Answer& got) { return entry_in(got.response->response_range(), key); }));
    });
  }

  void swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override {
    etcd::RequestOp operation;
    etcd::TxnRequest& txn = *operation.mutable_request_txn();
    require_revision(txn, key, expected);
    KEEL_ASSERT(conditions.size() <= 2);
    for (const Entry& other : conditions)
      require_value(txn, other.key, other.value.empty() ? std::nullopt : std::optional(other.value));
    value ? set_put(txn.add_success(), key, *value) : set_delete(txn.add_success(), key);
    set_get(txn.add_failure(), key);
    enqueue(key, std::move(operation), [key, value, done = std::move(done)](const Result<Answer>& answer) {
      done(answer.map([&](const Answer& got) {
        const etcd::TxnResponse& response = got.response->response_txn();
        if (!response.succeeded()) return Swapped{false, entry_in(found_at(response, 0), key)};
        return Swapped{true, value ? Entry{key, *value, got.revision} : Entry{key}};
      }));
    });
  }

  void list(std::string prefix, Callback<std::vector<Entry>> done) override {
    etcd::RequestOp first_page;
    set_get(&first_page, prefix.empty() ? std::string(1, '\0') : prefix, prefix_end(prefix)).set_limit(kPage);
    list_from(std::move(first_page), {}, std::move(done));
  }

  void members(std::function<void(std::vector<EtcdMember>)> done) override {
    client_.members(std::move(done));
  }

  LeaseRequests requests() const override { return {vm_requests_, other_requests_}; }

  uint64_t cluster() const override { return cluster_; }

 private:
  struct Answer {
    const etcd::ResponseOp* response = nullptr;
    Revision revision = 0;
  };
  using Take = std::function<void(const Result<Answer>&)>;

  struct Call {
    std::string key;
    etcd::RequestOp operation;
    Take take;
    Time made_at;
  };

  std::atomic<uint64_t>* counter_for(const std::set<std::string>& keys) {
    const auto key = keys.lower_bound(std::string(kVmKeyPrefix));
    return key != keys.end() && key->starts_with(kVmKeyPrefix) ? &vm_requests_ : &other_requests_;
  }

  void run(etcd::TxnRequest txn, std::atomic<uint64_t>* counter, Callback<etcd::TxnResponse> done,
           EtcdClient::TopUp top_up = {}) {
    auto take = [this, done = std::move(done)](Result<etcd::TxnResponse> result) {
      if (result) cluster_ = result->header().cluster_id();
      done(std::move(result));
    };
    client_.run(std::move(txn), counter, std::move(take), std::move(top_up));
  }

  void enqueue(const std::string& key, etcd::RequestOp operation, Take take) {
    if (waiting_.size() >= kMaxOpenCalls) {
      return run_soon(executor_, lifetime_.guard([take = std::move(take)] {
        take(fail(Errc::busy, "too many requests are waiting for etcd"));
      }));
    }
    waiting_.push_back({key, std::move(operation), std::move(take), steady_now()});
    if (!std::exchange(busy_, true)) send_soon();
  }

  void send_soon() {
    run_soon(executor_, lifetime_.guard([this] { send(); }));
  }

  // Adds the oldest calls that fit. Those for one key keep their order. Gives the counter that it falls
  // under.
  std::atomic<uint64_t>* fill(std::list<Call>& batch, etcd::TxnRequest& txn) {
    std::set<std::string> keys;
    std::set<std::string> closed;  // etcd refuses a transaction that could write one key twice.
    const auto note = [&](const Call& call) {
      keys.insert(call.key);
      if (call.operation.has_request_txn()) closed.insert(call.key);
    };
    std::ranges::for_each(batch, note);
    size_t bytes = txn.ByteSizeLong();
    for (auto next = waiting_.begin(); next != waiting_.end() && batch.size() < kBatchCalls;) {
      const auto call = next++;
      if (closed.contains(call->key)) continue;
      bytes += call->operation.ByteSizeLong();
      if (bytes > kBatchBytes && !batch.empty()) break;
      note(*call);
      *txn.add_success() = call->operation;
      batch.splice(batch.end(), waiting_, call);
    }
    return counter_for(keys);
  }

  // One batch is out at a time. So the slower etcd is, the fewer and larger are the requests that it gets.
  // Calls that have waited for an election, as a lost site's claims do, join the batch when it is repeated.
  void send() {
    busy_ = !waiting_.empty();
    if (!busy_) return;
    const auto batch = std::make_shared<std::list<Call>>();
    etcd::TxnRequest txn;
    std::atomic<uint64_t>* counter = fill(*batch, txn);
    run(
        std::move(txn), counter,
        [this, batch](const Result<etcd::TxnResponse>& result) { hand_out(*batch, result); },
        [this, batch](etcd::TxnRequest& repeated) { return fill(*batch, repeated); });
  }

  void hand_out(const std::list<Call>& batch, const Result<etcd::TxnResponse>& result) {
    send_soon();
    std::list<Call> overdue;
    while (!result && !waiting_.empty() && steady_now() - waiting_.front().made_at > kMostQueued)
      overdue.splice(overdue.end(), waiting_, waiting_.begin());
    // A caller may destroy the store.
    auto give = lifetime_.guard([](const Call& call, const Result<Answer>& answer) { call.take(answer); });
    int index = 0;
    for (const Call& call : batch) {
      give(call, result.map([&](const etcd::TxnResponse& response) {
        return Answer{&response.responses(index++), response.header().revision()};
      }));
    }
    for (const Call& call : overdue) give(call, fail(Errc::unavailable, "{}", result.error().message));
  }

  // Later pages are read at the first one's revision, so the list is of one instant.
  void list_from(etcd::RequestOp page, std::vector<Entry> entries, Callback<std::vector<Entry>> done) {
    etcd::TxnRequest txn;
    *txn.add_success() = page;
    auto* counter = counter_for({page.request_range().key()});
    run(std::move(txn), counter,
        [this, page = std::move(page), entries = std::move(entries),
         done = std::move(done)](const Result<etcd::TxnResponse>& result) mutable {
          if (!result) return done(pass_on(result));
          const etcd::RangeResponse& found = found_at(*result, 0);
          for (const mvccpb::KeyValue& pair : found.kvs()) entries.push_back(entry_of(pair));
          if (!found.more() || found.kvs().empty()) return done(std::move(entries));
          etcd::RangeRequest& range = *page.mutable_request_range();
          range.set_key(entries.back().key + '\0');
          if (range.revision() == 0) range.set_revision(result->header().revision());
          list_from(std::move(page), std::move(entries), std::move(done));
        });
  }

  const Executor executor_;
  std::atomic<uint64_t> vm_requests_ = 0;
  std::atomic<uint64_t> other_requests_ = 0;
  EtcdClient client_;
  uint64_t cluster_ = 0;
  std::list<Call> waiting_;
  bool busy_ = false;  // A batch is out, or about to be.
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<EtcdLeaseStore> EtcdLeaseStore::start(const Executor& executor, const Tls& tls,
                                                      const EtcdOptions& options) {
  return std::make_unique<BatchingStore>(executor, tls, options);
}

}  // namespace keel
