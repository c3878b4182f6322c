#include "outlet/etcd_outlet.h"

#include <algorithm>
#include <list>

#include "etcd/etcd_client.h"
#include "outlet/etcd_history.h"

namespace keel {
namespace {

constexpr Duration kEarlyWait = 1s;
constexpr Duration kEarlyPoll = 100ms;
constexpr Duration kBatchDeadline = 2s;  // The transaction that is then under way may take as long again.

// What outlasts a stream's token.
struct StreamMemory {
  uint64_t dropped = 0;           // See SwapRun.
  size_t width = SwapRun::kMost;  // The most requests in the next run.
};

// The batches of one stream and token. One transaction is under way at a time, and takes all that it can.
class BatchQueue {
 public:
  // `drained` destroys it.
  BatchQueue(const Executor& executor, EtcdClient& client, EtcdStream stream, StreamMemory& memory,
             std::function<void()> drained)
      : client_(client),
        stream_(std::move(stream)),
        memory_(memory),
        drained_(std::move(drained)),
        timer_(executor) {}

  void add(Batch batch, Callback<std::vector<Outcome>> done) {
    const auto place =
        std::ranges::find_if(waiting_, [&](const Waiting& it) { return it.next() > batch.first; });
    waiting_.insert(place, {std::move(batch), std::move(done), steady_now()});
    if (!busy_) timer_.after({}, [this] { step(); });
  }

 private:
  struct Waiting {
    Batch batch;
    Callback<std::vector<Outcome>> done;
    Time since;
    std::vector<Outcome> outcomes;
    bool sent = false;  // Even a batch that only settles is answered only after its token was checked.

    uint64_t next() const { return batch.first + outcomes.size(); }
    bool decided() const { return outcomes.size() == batch.requests.size(); }
  };

  struct Contested {
    uint64_t first;
    int64_t read_at;
  };

  // An etcd transaction cannot write a key twice, so a run ends before a repeated one.
  SwapRun next_run() {
    SwapRun run{.first = waiting_.front().next(), .dropped = memory_.dropped};
    if (contested_ && contested_->first == run.first) run.read_at = contested_->read_at;
    for (Waiting& waiting : waiting_) {
      if (waiting.next() != run.first + run.requests.size()) break;
      waiting.sent = true;
      run.settled = std::max(run.settled, waiting.batch.settled);
      for (const SwapRequest& request : std::span(waiting.batch.requests).subspan(waiting.outcomes.size())) {
        if (run.requests.size() == memory_.width || (run.read_at != 0 && !values_.contains(request.key)) ||
            std::ranges::count(run.requests, request.key, &SwapRequest::key)) {
          return run;
        }
        const auto known = values_.find(request.key);
        run.guesses.push_back(known == values_.end() ? Guess{request.expected} : known->second);
        run.requests.push_back(request);
      }
    }
    return run;
  }

  void step() {
    if (waiting_.empty()) return std::function<void()>{drained_}();
    busy_ = true;
    SwapRun run = next_run();
    etcd::TxnRequest txn = stream_.decide(run);
    client_.run(std::move(txn), nullptr, [this, run = std::move(run)](const auto& response) {
      busy_ = false;
      take(run, response.and_then([&](const auto& got) { return stream_.decided(run, got); }));
    });
  }

  void take(const SwapRun& run, Result<RunResult> result) {
    // A guess that was right a moment ago is now wrong: others are changing these keys. A shorter run is
    // more likely to get through. So it is after a failure, which may be that the keys hold more than one
    // answer can carry.
    const bool shorten = !result || (!result->values.empty() && !values_.empty());
    memory_.width =
        std::clamp<size_t>(shorten ? (run.requests.size() + 1) / 2 : memory_.width + 1, 1, SwapRun::kMost);
    contested_.reset();
    if (result && shorten) contested_ = {run.first, result->read_at};
    if (!result) return finish([&](const Waiting&) { return result.error(); }, {});
    values_ = std::move(result->values);
    memory_.dropped = std::max(memory_.dropped, result->dropped);
    for (Waiting& waiting : waiting_) {
      for (const Outcome& outcome : result->outcomes) {
        if (!waiting.decided() && outcome.number == waiting.next()) waiting.outcomes.push_back(outcome);
      }
    }
    const bool early = result->early && waiting_.front().next() == run.first;
    const Time overdue = steady_now() - (early ? kEarlyWait : kBatchDeadline);
    const Error late = early ? Error{Errc::conflict, "the batches before this one did not come"}
                             : Error{Errc::unknown, "etcd did not decide the batch in time"};
    finish([&](const Waiting& it) { return it.since < overdue ? std::optional(late) : std::nullopt; },
           early ? kEarlyPoll : Duration());
  }

  // Answers the batches that are decided, and those for which `failure` gives an error.
  void finish(const std::function<std::optional<Error>(const Waiting&)>& failure, Duration pause) {
    std::vector<std::function<void()>> answers;
    for (auto waiting = waiting_.begin(); waiting != waiting_.end();) {
      const auto error = failure(*waiting);
      if (!error && !(waiting->sent && waiting->decided())) {
        ++waiting;
        continue;
      }
      Result<std::vector<Outcome>> result = std::move(waiting->outcomes);
      if (error) result = tl::unexpected(*error);
      answers.emplace_back(lifetime_.guard(std::bind_front(std::move(waiting->done), std::move(result))));
      waiting = waiting_.erase(waiting);
    }
    timer_.after(pause, [this] { step(); });
    for (const auto& answer : answers) answer();
  }

  EtcdClient& client_;
  const EtcdStream stream_;
  StreamMemory& memory_;
  const std::function<void()> drained_;
  std::list<Waiting> waiting_;  // In the order of their numbers.
  std::map<std::string, Guess> values_;
  std::optional<Contested> contested_;  // The run whose guesses have been wrong twice.
  bool busy_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

class EtcdOutlet final : public Outlet {
 public:
  EtcdOutlet(const Executor& executor, const Tls& tls, const EtcdOptions& options)
      : executor_(executor), client_(executor, tls, options) {
    client_.connect();
  }

  void open(const std::string& name, Token token, Callback<Opened> done) override {
    const EtcdStream stream(name, token);
    client_.run(stream.open(), nullptr, [this, name, stream, done = std::move(done)](const auto& response) {
      Result<Opened> opened = response.and_then([&](const auto& got) { return stream.opened(got); });
      if (opened) streams_[name].dropped = opened->last_applied - opened->outcomes.size();
      done(std::move(opened));
    });
  }

  void send(const std::string& name, Token token, Batch batch, Callback<std::vector<Outcome>> done) override {
    const std::pair key{name, token};
    queues_
        .try_emplace(key, executor_, client_, EtcdStream(name, token), streams_[name],
                     [this, key] { queues_.erase(key); })
        .first->second.add(std::move(batch), std::move(done));
  }

  void ping(Callback<> done) override {
    client_.run(EtcdStream::ping(), nullptr,
                [done = std::move(done)](const auto& response) { done(response.map([](const auto&) {})); });
  }

  void read(const std::string& name, uint64_t first, size_t count, Callback<StreamHistory> done) override {
    read_etcd_history(client_, EtcdStream(name, {}), first, count, std::move(done));
  }

 private:
  const Executor executor_;
  EtcdClient client_;
  std::map<std::string, StreamMemory> streams_;
  std::map<std::pair<std::string, Token>, BatchQueue> queues_;
};

}  // namespace

std::unique_ptr<Outlet> make_etcd_outlet(const Executor& executor, const Tls& tls,
                                         const EtcdOptions& options) {
  return std::make_unique<EtcdOutlet>(executor, tls, options);
}

}  // namespace keel
