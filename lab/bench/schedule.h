// What each VM of a workload is asked to do, and when. All of it follows from the seed.
#pragma once

#include "bench/workload.h"

namespace keel::bench {

// One VM's rate from the start of warm-up to the end, with `vm_zipf`, `rate_scale` and spikes applied.
class Rates {
 public:
  explicit Rates(const Workload& workload);

  load::Rate of(VmIndex vm, RateKind kind) const;

 private:
  const Workload& workload_;
  std::vector<double> weights_;
};

// `keys` starts the name of every key of this run.
load::Setup setup_for(const Workload& workload, const Rates& rates, VmIndex vm, std::string_view keys);
std::string account_of(std::string_view run, VmIndex vm);  // At the bank, for a VM that pays by calls.

// What a whole run is expected to ask for, warm-up included.
struct Totals {
  uint64_t data_mib = 0;  // Filled at the start, on each of three replicas.
  double instructions = 0;
  double touches = 0;
  double block_writes = 0;
};
Totals totals_of(const Workload& workload);

// One VM's instructions, in order of arrival.
class Arrivals {
 public:
  Arrivals(const Workload& workload, const Rates& rates, VmIndex vm);

  Seconds due() const { return due_; }  // kNever after the last.
  // The instruction that is due, without its id and padding.
  load::Instruction take();

 private:
  void advance();

  InstructionLoad load_;
  load::Rate rate_;
  load::Random random_;
  load::Zipf own_keys_;
  load::Zipf shared_keys_;
  Seconds due_ = -kNever;
  uint32_t left_in_batch_ = 0;
  Seconds on_until_ = kNever;
};

}  // namespace keel::bench
