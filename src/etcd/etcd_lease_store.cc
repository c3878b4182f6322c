#include "etcd/etcd_lease_store.h"

#include <list>
#include <map>
#include <ranges>
#include <set>

#include "etcd/etcd_client.h"
#include "protocol/records/record.h"

namespace keel {
namespace {

// A nested transaction may use only the operations that its parent leaves, and a swap needs up to four.
constexpr size_t kBatchCalls = EtcdClient::kMaxOperations - 4;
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
    swap_and_read(std::move(conditions), std::move(key), expected, std::move(value), {}, std::move(done));
  }

  void swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                     std::optional<std::string> value, const std::vector<std::string>& keys,
                     Callback<Swapped> done) override {
    etcd::RequestOp operation;
    etcd::TxnRequest& txn = *operation.mutable_request_txn();
    require_revision(txn, key, expected);
    KEEL_ASSERT(conditions.size() <= 3);
    for (const Entry& other : conditions)
      other.value.empty() ? require_revision(txn, other.key, other.revision)
                          : require_value(txn, other.key, other.value);
    value ? set_put(txn.add_success(), key, *value) : set_delete(txn.add_success(), key);
    set_get(txn.add_failure(), key);
    enqueue(
        key, std::move(operation),
        [key, value, done = std::move(done)](const Result<Answer>& answer) {
          done(answer.map([&](const Answer& got) {
            const etcd::TxnResponse& response = got.response->response_txn();
            if (!response.succeeded()) return Swapped{false, entry_in(found_at(response, 0), key), got.read};
            return Swapped{true, value ? Entry{key, *value, got.revision} : Entry{key}, got.read};
          }));
        },
        keys);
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
    std::vector<Entry> read;
  };
  using Take = std::function<void(const Result<Answer>&)>;

  struct Call {
    std::string key;
    etcd::RequestOp operation;
    Take take;
    Time made_at;
    std::vector<std::string> then_reads;
    // The places of all these in the batch's transaction.
    int place = 0;
    std::vector<int> places_of_reads;
  };
  using Batch = std::list<Call>;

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

  void enqueue(const std::string& key, etcd::RequestOp operation, Take take,
               std::vector<std::string> then_reads = {}) {
    if (waiting_.size() >= kMaxOpenCalls) {
      return run_soon(executor_, lifetime_.guard([take = std::move(take)] {
        take(fail(Errc::busy, "too many requests are waiting for etcd"));
      }));
    }
    waiting_.push_back({key, std::move(operation), std::move(take), steady_now(), std::move(then_reads)});
    send_soon();
  }

  void send_soon() {
    if (!std::exchange(about_to_send_, true)) run_soon(executor_, lifetime_.guard([this] { send(); }));
  }

  static bool writes(const Call& call) { return call.operation.has_request_txn(); }
  static bool only_reads(const Batch& batch) { return std::ranges::none_of(batch, writes); }

  // A claim does not wait for a routine read, which a distant store may take a third of a second over.
  bool may_send() const {
    return out_.empty()
               ? !waiting_.empty()
               : out_.size() == 1 && only_reads(out_.front()) && std::ranges::any_of(waiting_, writes);
  }

  // Adds the oldest calls that fit. Those for one key keep their order. Gives the counter that it falls
  // under.
  std::atomic<uint64_t>* fill(Batch& batch, etcd::TxnRequest& txn, bool may_add) {
    std::set<std::string> keys;
    std::set<std::string> closed;  // etcd refuses a transaction that could write one key twice.
    const auto note = [&](const Call& call) {
      keys.insert(call.key);
      if (writes(call)) closed.insert(call.key);
    };
    std::ranges::for_each(batch, note);
    size_t bytes = txn.ByteSizeLong();
    const size_t before = batch.size();
    std::map<std::string, int> reads;  // They come last, so that all the calls can share them.
    for (auto next = waiting_.begin(); may_add && next != waiting_.end();) {
      const auto call = next++;
      if (closed.contains(call->key)) continue;
      if (txn.success_size() + reads.size() + call->then_reads.size() >= kBatchCalls) break;
      bytes += call->operation.ByteSizeLong();
      if (bytes > kBatchBytes && !batch.empty()) break;
      note(*call);
      for (const std::string& key : call->then_reads) reads.try_emplace(key);
      call->place = txn.success_size();
      *txn.add_success() = call->operation;
      batch.splice(batch.end(), waiting_, call);
    }
    for (auto& [key, place] : reads) {
      place = txn.success_size();
      set_get(txn.add_success(), key);
    }
    for (Call& call : batch | std::views::drop(before)) {
      for (const std::string& key : call.then_reads) call.places_of_reads.push_back(reads.at(key));
    }
    return counter_for(keys);
  }

  // One batch with writes is out at a time. So the slower etcd is, the fewer and larger are the requests that
  // it gets. Calls that have waited for an election, as a lost site's claims do, join the batch when it is
  // repeated.
  void send() {
    about_to_send_ = false;
    if (!may_send()) return;
    const auto batch = out_.emplace(out_.end());
    etcd::TxnRequest txn;
    std::atomic<uint64_t>* counter = fill(*batch, txn, true);
    run(
        std::move(txn), counter,
        [this, batch](const Result<etcd::TxnResponse>& result) {
          const Batch answered = std::move(*batch);
          out_.erase(batch);
          hand_out(answered, result);
        },
        [this, batch](etcd::TxnRequest& repeated) {
          return fill(*batch, repeated, out_.size() == 1 || !only_reads(*batch));
        });
  }

  void hand_out(const Batch& batch, const Result<etcd::TxnResponse>& result) {
    send_soon();
    std::list<Call> overdue;
    while (!result && !waiting_.empty() && steady_now() - waiting_.front().made_at > kMostQueued)
      overdue.splice(overdue.end(), waiting_, waiting_.begin());
    // A caller may destroy the store.
    auto give = lifetime_.guard([](const Call& call, const Result<Answer>& answer) { call.take(answer); });
    for (const Call& call : batch) {
      give(call, result.map([&](const etcd::TxnResponse& response) {
        Answer answer{&response.responses(call.place), response.header().revision()};
        for (size_t index = 0; index < call.then_reads.size(); ++index)
          answer.read.push_back(
              entry_in(found_at(response, call.places_of_reads[index]), call.then_reads[index]));
        return answer;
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
  std::list<Batch> out_;
  bool about_to_send_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<EtcdLeaseStore> EtcdLeaseStore::start(const Executor& executor, const Tls& tls,
                                                      const EtcdOptions& options) {
  return std::make_unique<BatchingStore>(executor, tls, options);
}

}  // namespace keel
