#include "bench/etcd_puts.h"

#include <queue>
#include <thread>

#include "bench/latency.h"
#include "etcd/etcd_txn.h"
#include "etcd/grpc_channel.h"
#include "load/teller.h"
#include "net/io_thread.h"
#include "protocol/limits.h"

namespace keel::bench {
namespace {

constexpr size_t kMostOpen = 4096;

class Putter {
 public:
  Putter(const Workload& workload, const Tls& tls, const Address& leader)
      : clock_{steady_now() + to_duration(workload.warmup + 0.2)},
        channel_(thread_.executor(), tls, leader, ""),
        timer_(thread_.executor()) {
    const Rates rates(workload);
    for (VmIndex vm = 0; vm < workload.vms(); ++vm)
      next_.emplace(vms_.emplace_back(workload, rates, vm).due(), vm);
    run_soon(thread_.executor(), [this] {
      channel_.connect();
      send_due();
    });
  }

  ~Putter() { thread_.stop(); }

  Result<std::vector<Seconds>> wait(Seconds until, const Cancelled& cancelled) {
    while (!done_ && !cancelled() && clock_.now() < until) std::this_thread::sleep_for(10ms);
    thread_.stop();
    if (failure_) return fail(Errc::io, "a put failed: {}", failure_->message);
    if (!done_) return fail(Errc::io, "{}", cancelled() ? "interrupted" : "etcd did not keep up");
    return std::move(latencies_);
  }

 private:
  void send_due() {
    while (open_ < kMostOpen && next_.top().first <= clock_.now()) {
      const auto [due, vm] = next_.top();
      next_.pop();
      put(due, vm, vms_[vm].take());
      next_.emplace(vms_[vm].due(), vm);
    }
    if (next_.top().first == kNever) {
      done_ = open_ == 0;
    } else if (open_ < kMostOpen) {
      timer_.at(clock_.at(next_.top().first), [this] { send_due(); });
    }
  }

  void put(Seconds due, VmIndex vm, const load::Instruction& instruction) {
    etcdserverpb::PutRequest request;
    request.set_key(fmt::format("/bench/{}/{}", vm, instruction.key));
    request.set_value(
        load::value_of({.fresh = ++sent_,
                        .size = static_cast<uint16_t>(std::min<size_t>(instruction.bytes, limits::kValue))}));
    ++open_;
    channel_.call({"/etcdserverpb.KV/Put", request.SerializeAsString()},
                  [this, due](const Result<std::string>& answer) {
                    if (!answer) failure_ = answer.error();
                    if (due >= 0) latencies_.push_back(clock_.now() - due);
                    --open_;
                    send_due();
                  });
  }

  RunClock clock_;
  IoThread thread_{"bench-etcd"};
  GrpcChannel channel_;
  Timer timer_;
  std::vector<Arrivals> vms_;
  using Due = std::pair<Seconds, VmIndex>;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> next_;
  uint64_t sent_ = 0;
  size_t open_ = 0;
  std::vector<Seconds> latencies_;
  std::optional<Error> failure_;
  std::atomic<bool> done_ = false;
};

}  // namespace

Result<Report> measure_etcd_puts(const Workload& workload, cluster::LocalOptions where,
                                 const Cancelled& cancelled) {
  where.hosts = where.racks = where.lease_members = 3;
  const auto local = cluster::LocalCluster::start(where);
  if (!local) return pass_on(local);
  const Result<Tls> tls = Tls::load((*local)->operator_credentials());
  if (!tls) return pass_on(tls);
  const Result<std::string> name = (*local)->lease_leader();
  if (!name) return pass_on(name);

  const cluster::Server& leader = *(*local)->find(*name);
  progress(fmt::format("putting to {} for {} s", *name, workload.warmup + workload.duration));
  const auto latencies = Putter(workload, *tls, {leader.address, leader.port})
                             .wait(workload.duration + workload.drain, cancelled);
  if (!latencies) return pass_on(latencies);
  return Report{{"puts", latencies->size()},
                {"p50_ms", percentile_ms(*latencies, 0.5)},
                {"p99_ms", percentile_ms(*latencies, 0.99)},
                {"p999_ms", percentile_ms(*latencies, 0.999)}};
}

}  // namespace keel::bench
