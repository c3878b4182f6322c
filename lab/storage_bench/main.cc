// Times the store alone: several hosts on one disk, under the disk load of the standard workloads.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>

#include "storage_bench/bench_host.h"

namespace keel::storage {
namespace {

constexpr uint32_t pages(size_t bytes) { return bytes / kPageSize; }

// Sets one host's replicas, and returns the number of hosts.
size_t choose_load(const std::string& load, size_t writers, std::vector<Traffic>& replicas) {
  if (load == "steady") {
    replicas.assign(2, {{pages(2 * GiB), pages(512 * MiB)}, pages(128 * MiB), 300, 300, 1500, 225});
    replicas.insert(replicas.end(), 28,
                    {{pages(128 * MiB), pages(64 * MiB)}, pages(16 * MiB), 50, 335, 200, 50});
    return 6;
  }
  if (load == "burst") {
    replicas.assign(
        1, {.sizes = {pages(2 * GiB), 0}, .filled_pages = pages(2 * GiB), .burst_pages = pages(614 * MiB)});
    replicas.insert(replicas.end(), 28, {{pages(64 * MiB), pages(32 * MiB)}, pages(8 * MiB), 50, 0, 100, 20});
    return 3;
  }
  // These four are small, so that a short run overwrites them many times.
  if (load == "patches") {
    replicas.assign(12, {{pages(16 * MiB), 0}, pages(16 * MiB), 200, 0, 10000, 0});
    return 1;
  }
  if (load == "blocks") {
    replicas.assign(6, {{pages(16 * MiB), pages(48 * MiB)}, pages(16 * MiB), 100, 0, 500, 5000});
    return 1;
  }
  if (load == "churn") {
    replicas.assign(12,
                    {{pages(24 * MiB), pages(8 * MiB)}, pages(24 * MiB), 600, 0, 10000, 1000, 0, 512, true});
    return 1;
  }
  if (load == "skewed") {
    replicas.assign(6,
                    {{pages(16 * MiB), pages(96 * MiB)}, pages(16 * MiB), 200, 0, 500, 10000, 0, 1024, true});
    return 1;
  }
  if (load == "dense") {
    replicas.assign(60, {{pages(8 * MiB), pages(32 * MiB)}, pages(8 * MiB), 50, 0, 200, 5000, 0, 1024, true});
    return 1;
  }
  if (load == "cold") {
    replicas.assign(8, {{pages(256 * MiB), pages(16 * MiB)}, pages(256 * MiB), 50, 0, 0, 10000});
    return 1;
  }
  if (load == "full") {
    replicas.assign(60, {{pages(128 * MiB), pages(64 * MiB)}, pages(128 * MiB), 50, 0, 200, 50});
    return 1;
  }
  replicas.assign(writers * 3 / 4,
                  {{pages(256 * MiB), pages(256 * MiB)}, pages(32 * MiB), 100, 0, 500, 5000});
  return 4;
}

void on_each(std::deque<BenchHost>& hosts, const std::function<void(BenchHost&)>& work) {
  std::vector<std::future<void>> running;
  running.reserve(hosts.size());
  for (BenchHost& host : hosts) running.push_back(std::async(std::launch::async, work, std::ref(host)));
  for (auto& one : running) one.get();
}

void print_times(std::string_view name, const std::deque<BenchHost>& hosts,
                 std::vector<double> Measured::*field) {
  std::vector<double> all;
  for (const BenchHost& host : hosts) std::ranges::copy(host.measured().*field, std::back_inserter(all));
  if (all.empty()) return;
  std::ranges::sort(all);
  const auto at = [&](size_t thousandths) { return all[(all.size() - 1) * thousandths / 1000]; };
  fmt::print("{:<16}{:>8} times   p50 {:7.2f}   p99 {:7.2f}   p99.9 {:7.2f}   max {:7.2f} ms\n", name,
             all.size(), at(500), at(990), at(999), at(1000));
}

void report(const std::deque<BenchHost>& hosts, double seconds, double cpu_seconds) {
  print_times("append", hosts, &Measured::append_ms);
  print_times("append in burst", hosts, &Measured::append_in_burst_ms);
  print_times("apply", hosts, &Measured::apply_ms);
  print_times("burst", hosts, &Measured::burst_ms);
  print_times("reopen", hosts, &Measured::reopen_ms);
  const auto total = [&](uint64_t StoreStats::*field) {
    double sum = 0;
    for (const BenchHost& host : hosts) sum += static_cast<double>(host.measured().stats.*field);
    return sum;
  };
  double appended = 0;
  for (const BenchHost& host : hosts) appended += static_cast<double>(host.measured().appended_bytes);
  fmt::print(
      "{:.2f} cores with the load; in the second half, {:.0f} syncs a second and at most {:.0f} MiB held\n",
      cpu_seconds / seconds, total(&StoreStats::syncs) / (seconds / 2), total(&StoreStats::held_bytes) / MiB);
  fmt::print(
      "bytes written for each byte appended: {:.2f} by the log, {:.2f} by sweeps and {:.2f} of zeros\n",
      total(&StoreStats::log_bytes) / appended, total(&StoreStats::swept_bytes) / appended,
      total(&StoreStats::zero_bytes) / appended);
}

void measure(const BenchSettings& settings, size_t host_count) {
  std::deque<BenchHost> hosts;
  for (size_t index = 0; index < host_count; ++index) hosts.emplace_back(settings, index);
  on_each(hosts, &BenchHost::fill);
  const Time start = std::chrono::steady_clock::now() + 100ms;
  const std::clock_t cpu_before = std::clock();
  on_each(hosts, [start](BenchHost& host) { host.run(start); });
  const double cpu_seconds = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
  const double seconds = to_ms(std::chrono::steady_clock::now() - start) / 1000;
  for (BenchHost& host : hosts) host.reopen();
  report(hosts, seconds, cpu_seconds);
}

}  // namespace
}  // namespace keel::storage

int main(int argc, char** argv) {
  using namespace keel::storage;
  BenchSettings settings;
  std::string load;
  std::filesystem::path parent = ".";
  size_t seconds = 30;
  size_t writers = 8;
  size_t burst_checkpoint = keel::MiB;
  const CLI::AsSizeValue size(false);

  CLI::App app("Times Keel's store on this disk. It needs up to 10 GB there, which it frees afterwards.");
  app.add_option("load", load)
      ->required()
      ->check(CLI::IsMember(
          {"steady", "burst", "disk", "patches", "blocks", "churn", "skewed", "dense", "cold", "full"}));
  app.add_option("--in", parent, "A directory on the disk to time")->check(CLI::ExistingDirectory);
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--writers", writers, "VMs in the disk load")
      ->check(CLI::Range(2, 200))
      ->capture_default_str();
  app.add_option("--burst-checkpoint", burst_checkpoint)
      ->transform(size)
      ->check(CLI::Range(keel::kPageSize, keel::GiB));
  app.add_option("--least", settings.store.least, "The size below which a store does not clean")
      ->transform(size);
  app.add_option("--longest-chain", settings.store.longest_chain)
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--frames", settings.store.frames, "The most frames in flight")
      ->check(CLI::Range(1, 4))
      ->capture_default_str();
  app.add_option("--write", settings.store.write, "The most payload in one write")
      ->transform(size)
      ->check(CLI::Range(64 * keel::KiB, 2 * keel::MiB));
  app.add_option("--small-frame", settings.store.small_frame,
                 "Smaller frames go to segments filled with zeros")
      ->transform(size)
      ->check(CLI::PositiveNumber);
  app.add_option("--segment", settings.store.segment,
                 "Smaller ones make a small store clean as a large one does")
      ->transform(size)
      ->check(CLI::Range(256 * keel::KiB, 64 * keel::MiB));
  CLI11_PARSE(app, argc, argv);

  settings.directory = parent / fmt::format("storage-bench-{}", getpid());
  settings.duration = std::chrono::seconds(seconds);
  const size_t hosts = choose_load(load, writers, settings.replicas);
  if (load == "burst")
    settings.burst = ChangeMaker(std::random_device()()).burst(settings.replicas[0], burst_checkpoint);
  int status = 0;
  try {
    measure(settings, hosts);
  } catch (const std::exception& error) {
    fmt::print(stderr, "storage-bench: {}\n", error.what());
    status = 1;
  }
  std::filesystem::remove_all(settings.directory);
  return status;
}
