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
  const Counters now{sum_of_metric(text, "keel_cpu_seconds_total{"),
                     sum_of_metric(text, R"(keel_network_bytes_total{direction="sent"})"),
                     sum_of_metric(text, R"(keel_disk_bytes_total{direction="written"})"),
                     sum_of_metric(text, R"(keel_lease_requests_total{about="vm"})")};
  Counters last = std::exchange(last_[host], now);
  if (now.net_bytes < last.net_bytes || now.lease_requests < last.lease_requests) last = {};  // A restart.
  total_.cpu_seconds += now.cpu_seconds - last.cpu_seconds;
  total_.net_bytes += now.net_bytes - last.net_bytes;
  total_.disk_bytes += now.disk_bytes - last.disk_bytes;
  total_.lease_requests += now.lease_requests - last.lease_requests;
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

// On this machine the kernel's own account is used, which also has the lease store and the runners.
void Meter::mark(Costs& into) {
  read_then([this, &into] {
    into.net_bytes = costs().net_bytes;
    if (!site_.local) into = costs();
  });
  if (!site_.local) return;
  run_soon(thread_.executor(), [this, &into] {
    const cluster::Usage usage = site_.local->usage();
    into = {to_seconds(usage.cpu), into.net_bytes, usage.disk_bytes, usage.overhead_bytes};
  });
}

void Meter::finish(History& history) {
  while (rounds_ > 0) std::this_thread::sleep_for(10ms);
  thread_.stop();
  history.costs = {at_end_.cpu_seconds - at_begin_.cpu_seconds, at_end_.net_bytes - at_begin_.net_bytes,
                   at_end_.disk_bytes - at_begin_.disk_bytes, at_end_.overhead_bytes};
  history.lease_counts = std::move(lease_counts_);
}

}  // namespace keel::bench
