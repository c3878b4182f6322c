#include "bench/meter.h"

#include <charconv>
#include <thread>

namespace keel::bench {
namespace {

constexpr Duration kTimeout = 1s;

}  // namespace

double sum_of_metric(std::string_view text, std::string_view prefix) {
  double sum = 0;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (!line.starts_with(prefix)) continue;
    double value = 0;
    std::from_chars(line.begin() + line.rfind(' ') + 1, line.end(), value);
    sum += value;
  }
  return sum;
}

Meter::Meter(const Site& site, RunClock clock)
    : site_(site), clock_(clock), http_(thread_.executor(), site.tls, {.spare_connections = 0}) {}

Meter::~Meter() { thread_.stop(); }

void Meter::take(const HostId& host, std::string_view text) {
  Counters now{sum_of_metric(text, "keel_cpu_seconds_total{"),
               sum_of_metric(text, R"(keel_network_bytes_total{direction="sent"})"),
               sum_of_metric(text, R"(keel_disk_bytes_total{direction="written"})"),
               sum_of_metric(text, R"(keel_lease_requests_total{about="vm"})"),
               sum_of_metric(text, "keel_commit_seconds_count"),
               sum_of_metric(text, "keel_waits_total")};
  for (size_t stage = 0; stage < kWaitStages.size(); ++stage) {
    now.waited[stage] =
        sum_of_metric(text, fmt::format(R"(keel_wait_seconds_total{{stage="{}"}})", kWaitStages[stage]));
  }
  Counters last = std::exchange(last_[host], now);
  if (now.net_bytes < last.net_bytes || now.lease_requests < last.lease_requests) last = {};  // A restart.
  total_.cpu_seconds += now.cpu_seconds - last.cpu_seconds;
  total_.net_bytes += now.net_bytes - last.net_bytes;
  total_.disk_bytes += now.disk_bytes - last.disk_bytes;
  total_.lease_requests += now.lease_requests - last.lease_requests;
  total_.checkpoints += now.checkpoints - last.checkpoints;
  total_.waits += now.waits - last.waits;
  for (size_t stage = 0; stage < kWaitStages.size(); ++stage)
    total_.waited[stage] += now.waited[stage] - last.waited[stage];
  memory_bytes_[host] = sum_of_metric(text, R"(keel_memory_bytes{of="daemon"})");
}

void Meter::read_then(std::function<void()> done) {
  ++rounds_;
  run_soon(thread_.executor(), [this, done = std::move(done)] {
    const size_t count = lease_counts_.size();
    lease_counts_.push_back({clock_.now(), static_cast<uint64_t>(total_.lease_requests)});
    // Runs when the last host has answered or failed.
    const std::shared_ptr<void> round(nullptr, [this, done](void*) {
      if (done) done();
      --rounds_;
    });
    for (const auto& [host, address] : site_.profile.hosts) {
      if (site_.local && site_.local->status(host.value).value().state != cluster::ServerState::up) continue;
      http_.send(address, {.target = "/metrics", .timeout = kTimeout},
                 [this, host = host, count, round](Result<HttpResponse> response) {
                   if (!response || response->status != 200) return;
                   take(host, response->body);
                   lease_counts_[count].requests = static_cast<uint64_t>(total_.lease_requests);
                 });
    }
  });
}

Costs Meter::costs() const {
  Costs costs{.cpu_seconds = total_.cpu_seconds,
              .net_bytes = static_cast<uint64_t>(total_.net_bytes),
              .disk_bytes = static_cast<uint64_t>(total_.disk_bytes)};
  for (const auto& [host, bytes] : memory_bytes_) costs.overhead_bytes += static_cast<uint64_t>(bytes);
  return costs;
}

void Meter::read() { read_then({}); }

void Meter::read_next() {
  run_soon(thread_.executor(), [this] {
    const auto& hosts = site_.profile.hosts;
    const auto& [host, address] = *std::next(hosts.begin(), static_cast<ptrdiff_t>(turn_++ % hosts.size()));
    http_.send(address, {.target = "/metrics", .timeout = kTimeout},
               [this, host = host](Result<HttpResponse> response) {
                 if (response && response->status == 200) take(host, response->body);
               });
  });
}

// On this machine the kernel's own account is used, which also has the lease store and the runners.
void Meter::mark(Mark& into) {
  read_then([this, &into] {
    into.total = total_;
    into.costs.net_bytes = costs().net_bytes;
    if (!site_.local) into.costs = costs();
  });
  run_soon(thread_.executor(), [this, &into] {
    if (site_.local) {
      const cluster::Usage usage = site_.local->usage();
      into.costs = {to_seconds(usage.cpu), into.costs.net_bytes, usage.disk_bytes, usage.overhead_bytes};
    }
    into.threads = ThreadTimes(site_);
  });
}

void Meter::finish(History& history) {
  while (rounds_ > 0) std::this_thread::sleep_for(10ms);
  thread_.stop();
  const auto& [costs_before, before, threads_before] = at_begin_;
  const auto& [costs, total, threads] = at_end_;
  history.traffic.busiest = threads.busiest_since(threads_before);
  history.costs = {costs.cpu_seconds - costs_before.cpu_seconds, costs.net_bytes - costs_before.net_bytes,
                   costs.disk_bytes - costs_before.disk_bytes, costs.overhead_bytes};
  history.traffic.checkpoints = static_cast<uint64_t>(std::max(total.checkpoints - before.checkpoints, 0.0));
  for (size_t stage = 0; total.waits > before.waits && stage < kWaitStages.size(); ++stage) {
    history.traffic.mean_wait.push_back((total.waited[stage] - before.waited[stage]) /
                                        (total.waits - before.waits));
  }
  history.lease_counts = std::move(lease_counts_);
}

}  // namespace keel::bench
