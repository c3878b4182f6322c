#include "bench/generator.h"

#include <future>
#include <numeric>
#include <thread>

#include "net/io_thread.h"
#include "os/scheduling.h"

namespace keel::bench {
namespace {

constexpr double kRateOfAThread = 4000;  // Keeps it about a third busy, so that it is seldom late.

// The most requests a second that a VM is sent.
double highest_rate(const Workload& workload, const Rates& rates, VmIndex vm) {
  const InstructionLoad& load = workload.classes[workload.class_of(vm)].instructions;
  const double peak =
      std::ranges::max(rates.of(vm, RateKind::instructions).steps, {}, &load::Rate::Step::per_s).per_s;
  return load.arrival == Arrival::on_off && load.off_s > 0 ? peak * (load.on_s + load.off_s) / load.on_s
                                                           : peak;
}

// An outage's probes and handshakes need a few, however low the rate is.
size_t count_threads(const std::vector<double>& rates) {
  const size_t processors = std::thread::hardware_concurrency();
  const auto wanted =
      static_cast<size_t>(std::ceil(std::reduce(rates.begin(), rates.end()) / kRateOfAThread));
  const size_t count = std::clamp(wanted, std::min<size_t>(processors / 2, 8), processors / 2);
  return std::clamp<size_t>(count, 1, rates.size());
}

}  // namespace

std::vector<size_t> share_out(const std::vector<double>& rates, size_t threads) {
  std::vector<size_t> order(rates.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t vm) { return rates[vm]; });
  std::vector<std::pair<double, size_t>> loads(threads);  // The rate, and then the count of VMs.
  std::vector<size_t> thread_of(rates.size());
  for (const size_t vm : order) {
    const auto least = std::ranges::min_element(loads);
    *least = {least->first + rates[vm], least->second + 1};
    thread_of[vm] = least - loads.begin();
  }
  return thread_of;
}

struct Generator::Thread {
  Thread(const Tls& tls, const Profile& profile, bool http2)
      : connections(io.executor(), tls, profile, http2) {}

  IoThread io{"bench-load"};
  Connections connections;
};

Generator::Generator(const Workload& workload, const Profile& profile, const Tls& tls,
                     std::vector<VmRoute> routes) {
  const Rates rates(workload);
  std::vector<double> highest;
  for (VmIndex vm = 0; vm < workload.vms(); ++vm) highest.push_back(highest_rate(workload, rates, vm));
  const size_t count = count_threads(highest);
  thread_of_ = share_out(highest, count);
  while (threads_.size() < count) threads_.push_back(std::make_unique<Thread>(tls, profile, workload.http2));

  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    Thread& thread = *threads_[thread_of_[vm]];
    drivers_.push_back(std::make_unique<VmDriver>(
        thread.io.executor(), thread.connections, Arrivals(workload, rates, vm),
        workload.classes[workload.class_of(vm)].instructions.chain, std::move(routes[vm]), tally_));
  }
  const bool uses_gateways = std::ranges::any_of(workload.classes, &VmClass::through_gateway);
  for (const auto& thread : threads_) {
    run_soon(thread->io.executor(), [&connections = thread->connections, uses_gateways] {
      ask_for_slice(0, kShortSlice);
      connections.warm(Door::api);
      if (uses_gateways) connections.warm(Door::gateway);
    });
  }
}

Generator::~Generator() { stop(); }

void Generator::with(VmIndex vm, std::function<void(VmDriver&)> action) {
  run_soon(threads_[thread_of_[vm]]->io.executor(),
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

bool Generator::at_rest(VmIndex vm) {
  const auto answer = std::make_shared<std::promise<bool>>();
  with(vm, [answer](VmDriver& driver) { answer->set_value(driver.at_rest()); });
  return answer->get_future().get();
}

void Generator::stop() {
  for (const auto& thread : threads_) thread->io.stop();
}

void Generator::move_records_to(History& history) {
  history.chain_keys.resize(drivers_.size());
  for (VmIndex vm = 0; vm < drivers_.size(); ++vm) {
    drivers_[vm]->move_record_to(history.vms[vm], history.chain_keys[vm]);
  }
}

}  // namespace keel::bench
