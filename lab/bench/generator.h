// The load generator: a driver for each VM, spread over a few threads. Its calls may come from any thread.
#pragma once

#include <memory>

#include "base/codec.h"
#include "bench/vm_driver.h"

namespace keel::bench {

// Gives each VM a thread, so that the threads have about equal rates.
std::vector<size_t> share_out(const std::vector<double>& rates, size_t threads);

class Generator {
 public:
  Generator(const Workload& workload, const Profile& profile, const Tls& tls, std::vector<VmRoute> routes);
  ~Generator();

  // Runs `action` later, on the driver's thread.
  void with(VmIndex vm, std::function<void(VmDriver&)> action);
  // Gives the guest an order, and waits for its answer or until `given_up`.
  template <class Answer>
  Result<Answer> ask(VmIndex vm, load::Order order, const std::function<bool()>& given_up) {
    return ask_raw(vm, std::move(order), given_up).and_then([](std::string body) {
      return decode<Answer>(Bytes(std::move(body)));
    });
  }
  void probe_until_answered(VmIndex vm);
  // Whether all that was sent to the VM has been answered.
  bool at_rest(VmIndex vm);
  const Tally& tally() const { return tally_; }

  // Ends the threads. No callback runs afterwards.
  void stop();
  // After `stop`.
  void move_records_to(History& history);

 private:
  struct Thread;

  Result<std::string> ask_raw(VmIndex vm, load::Order order, const std::function<bool()>& given_up);

  Tally tally_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<size_t> thread_of_;  // By VM.
  std::vector<std::unique_ptr<VmDriver>> drivers_;
};

}  // namespace keel::bench
