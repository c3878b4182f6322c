#include "bench/generator.h"

#include <future>
#include <thread>

#include "net/io_thread.h"

namespace keel::bench {
namespace {

// Enough for a batch, or for 20 ms of the highest rate, to find its connections open.
size_t spare_connections(const Workload& workload, const Rates& rates, size_t pools) {
  constexpr size_t kMostInAll = 2048;
  double peak = 0;
  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    peak += std::ranges::max(rates.of(vm, RateKind::instructions).steps, {}, &load::Rate::Step::per_s).per_s;
  }
  auto wanted = static_cast<size_t>(0.02 * peak / static_cast<double>(pools));
  for (const VmClass& vms : workload.classes) {
    if (vms.instructions.arrival == Arrival::batch)
      wanted = std::max<size_t>(wanted, vms.instructions.batch.max);
  }
  return 2 + std::min({wanted, kMostInAll / pools, size_t{64}});
}

}  // namespace

struct Generator::Thread {
  Thread(const Tls& tls, size_t spare)
      : http(io.executor(), tls,
             {.spare_connections = spare, .max_connections = 4096, .max_waiting = 1 << 20}) {}

  IoThread io{"bench-load"};
  HttpClient http;
};

Generator::Generator(const Workload& workload, const Profile& profile, const Tls& tls,
                     std::vector<VmRoute> routes) {
  const Rates rates(workload);
  const size_t count = std::clamp(std::thread::hardware_concurrency() / 4, 1U, std::min(4U, workload.vms()));
  const size_t spare = spare_connections(workload, rates, count * profile.hosts.size());
  while (threads_.size() < count) threads_.push_back(std::make_unique<Thread>(tls, spare));

  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    Thread& thread = *threads_[vm % count];
    drivers_.push_back(std::make_unique<VmDriver>(
        thread.io.executor(), thread.http, profile, Arrivals(workload, rates, vm),
        workload.classes[workload.class_of(vm)].instructions.chain, std::move(routes[vm]), tally_));
  }
  for (const auto& thread : threads_) {
    run_soon(thread->io.executor(), [&http = thread->http, &profile] {
      for (const auto& [host, address] : profile.hosts) http.warm(address);
    });
  }
}

Generator::~Generator() { stop(); }

void Generator::with(VmIndex vm, std::function<void(VmDriver&)> action) {
  run_soon(threads_[vm % threads_.size()]->io.executor(),
           [&driver = *drivers_[vm], action = std::move(action)] { action(driver); });
}

Result<std::string> Generator::ask_raw(VmIndex vm, load::Order order, const std::function<bool()>& given_up) {
  const auto promise = std::make_shared<std::promise<Result<std::string>>>();
  std::future<Result<std::string>> answer = promise->get_future();
  with(vm, [promise, order = std::move(order)](VmDriver& driver) {
    driver.order(order, [promise](Result<std::string> reply) { promise->set_value(std::move(reply)); });
  });
  while (answer.wait_for(100ms) != std::future_status::ready) {
    if (given_up()) return fail(Errc::unknown, "the guest did not answer");
  }
  return answer.get();
}

void Generator::probe_until_answered(VmIndex vm) {
  ++tally_.awaited;
  with(vm, &VmDriver::probe_until_answered);
}

void Generator::stop() {
  for (const auto& thread : threads_) thread->io.stop();
}

void Generator::move_records_to(History& history) {
  for (VmIndex vm = 0; vm < drivers_.size(); ++vm) drivers_[vm]->move_record_to(history.vms[vm]);
}

}  // namespace keel::bench
