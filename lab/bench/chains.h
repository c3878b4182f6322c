// Times the swaps of one VM's instructions, leaving out the time that chains spend waiting for the bank.
#pragma once

#include <span>
#include <unordered_map>

#include "bench/checks.h"
#include "bench/placements.h"

namespace keel::bench {

class Chains {
 public:
  Chains(const History& history, VmIndex vm, const std::vector<Decided>& decided,
         const Placements& placements);

  // One for each swap, up to the first that is undecided, which has waited until the end. The first is timed
  // from the instruction's arrival, and each later one from the outcome before it.
  std::vector<Seconds> latencies(size_t id) const;

 private:
  // From a decision until the guest hears of it. A key has one swap open at a time, so its waits never
  // overlap.
  struct Wait {
    Seconds from = 0;
    Seconds to = 0;
    Seconds earlier = 0;  // The sum of the key's waits before this one.
  };

  Seconds heard(size_t id, size_t step) const;
  // How long the instruction's key had waited for the bank by then.
  Seconds waited_by(size_t id, Seconds time) const;

  const History& history_;
  VmIndex vm_;
  const std::vector<Decided>& decided_;
  const Placements& placements_;
  std::span<const uint64_t> keys_;
  std::unordered_map<uint64_t, std::vector<Wait>> waits_;
};

}  // namespace keel::bench
