#include "storage_bench/bench_host.h"

#include <cmath>
#include <numeric>

namespace keel::storage {
namespace {

// Checkpoints of a burst that may be appended and not yet durable, and not yet applied.
constexpr size_t kBurstInFlight = 8;
constexpr size_t kBurstUnapplied = 64;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

BenchHost::BenchHost(const BenchSettings& settings, size_t index)
    : settings_(settings),
      directory_(settings.directory / fmt::format("host{}", index)),
      maker_(std::random_device()()) {
  for (const Traffic& traffic : settings.replicas) {
    vms_.push_back({VmId{vms_.size() + 1}, traffic, boost::asio::steady_timer(io_)});
  }
}

Recovered BenchHost::open() {
  const Options options{settings_.store, 0, [](const std::string& why) { throw std::runtime_error(why); }};
  auto opened = open_directory(directory_, io_.get_executor(), options);
  if (!opened) throw std::runtime_error(opened.error().message);
  store_ = std::move(opened->store);
  store_->allow_level(kNinthLevel);
  return std::move(opened->recovered);
}

void BenchHost::wait_for(const std::function<void(Store::Done)>& call) {
  bool done = false;
  call([&done] { done = true; });
  while (!done) io_.run_one();
}

void BenchHost::fill() {
  open();
  for (Vm& vm : vms_) {
    ReplicaMeta meta{.vm = vm.id, .name = "bench", .sizes = vm.traffic.sizes, .copying_over = 0};
    store_->save(meta, [] {});
    store_->begin_copy(vm.id, {}, [] {});
    std::vector<uint32_t> pages(256);
    for (uint32_t first = 0; first < vm.traffic.filled_pages; first += pages.size()) {
      std::iota(pages.begin(), pages.end(), first);
      wait_for([&](auto done) { store_->write_pages(vm.id, maker_.whole_pages(pages), done); });
    }
    meta.copying_over.reset();
    wait_for([&](auto done) { store_->save(meta, done); });
  }
}

void BenchHost::run(Time start) {
  start_ = start;
  for (Vm& vm : vms_) {
    ++unfinished_;
    vm.traffic.burst_pages > 0 ? start_burst(vm, start + settings_.duration / 4) : arrive(vm, start);
  }
  while (unfinished_ > 0) io_.run_one();
  const StoreStats now = store_->stats();
  const StoreStats before = at_half_.value_or(now);
  measured_.stats = {now.syncs - before.syncs, now.log_bytes - before.log_bytes,
                     now.swept_bytes - before.swept_bytes, now.zero_bytes - before.zero_bytes,
                     measured_.stats.held_bytes};
}

double BenchHost::rate(const Vm& vm, Time at) const {
  const bool in_spike = std::chrono::abs(at - start_ - settings_.duration / 2) < settings_.duration / 20;
  return in_spike && vm.traffic.spike_appends > 0 ? vm.traffic.spike_appends : vm.traffic.appends;
}

void BenchHost::arrive(Vm& vm, Time previous) {
  const std::chrono::duration<double> gap(-std::log(1 - maker_.uniform()) / rate(vm, previous));
  const Time due = previous + std::chrono::duration_cast<Duration>(gap);
  if (due > start_ + settings_.duration) {
    --unfinished_;
    return;
  }
  vm.timer.expires_at(due);
  vm.timer.async_wait([this, &vm, due](boost::system::error_code) {
    const auto durable = [this, due, in_burst = burst_start_.has_value()] {
      measured_.append_ms.push_back(to_ms(now() - due));
      if (in_burst) measured_.append_in_burst_ms.push_back(measured_.append_ms.back());
    };
    commit(vm, maker_.small(vm.traffic, rate(vm, due), ++vm.last, vm.appended), durable, [] {});
    arrive(vm, due);
  });
}

void BenchHost::start_burst(Vm& vm, Time at) {
  if (at > start_ + settings_.duration) {
    --unfinished_;
    return;
  }
  vm.timer.expires_at(at);
  vm.timer.async_wait([this, &vm, at](boost::system::error_code) {
    burst_start_ = at;
    burst_sent_ = burst_durable_ = burst_applied_ = 0;
    feed_burst(vm);
  });
}

void BenchHost::feed_burst(Vm& vm) {
  if (burst_applied_ == settings_.burst.size()) {
    measured_.burst_ms.push_back(to_ms(now() - *burst_start_));
    return start_burst(vm, *std::exchange(burst_start_, {}) + settings_.duration / 2);
  }
  const auto counting = [this, &vm](size_t& counter) {
    return [this, &vm, &counter] {
      ++counter;
      feed_burst(vm);
    };
  };
  while (burst_sent_ < std::min({settings_.burst.size(), burst_durable_ + kBurstInFlight,
                                 burst_applied_ + kBurstUnapplied})) {
    commit(vm, Checkpoint::seal({Generation{1}, ++vm.last}, settings_.burst[burst_sent_++], {}),
           counting(burst_durable_), counting(burst_applied_));
  }
}

void BenchHost::commit(Vm& vm, const Checkpoint& checkpoint, Store::Done durable, Store::Done applied) {
  ++unfinished_;
  if (now() > start_ + settings_.duration / 2) {
    if (!at_half_) at_half_ = store_->stats();
    measured_.appended_bytes += checkpoint.size();
    measured_.stats.held_bytes = std::max(measured_.stats.held_bytes, store_->stats().held_bytes);
  }
  store_->append(vm.id, checkpoint,
                 [this, &vm, checkpoint, durable = std::move(durable), applied = std::move(applied)] {
                   durable();
                   store_->apply(vm.id, checkpoint, [this, applied, began = now()] {
                     measured_.apply_ms.push_back(to_ms(now() - began));
                     applied();
                     --unfinished_;
                   });
                 });
}

void BenchHost::reopen() {
  store_.reset();
  const Time began = now();
  const Recovered recovered = open();
  measured_.reopen_ms.push_back(to_ms(now() - began));
  if (!recovered.damage.empty()) throw std::runtime_error(recovered.damage);
  size_t whole = 0;
  for (const RecoveredReplica& replica : recovered.replicas) {
    if (replica.applied.number + replica.log.size() == vms_.at(replica.meta.vm.value - 1).last) ++whole;
  }
  if (whole != vms_.size()) throw std::runtime_error("a replica lost checkpoints");
}

}  // namespace keel::storage
