// Every checkpoint of one VM that any replica was given. They form a tree, which forks where a generation
// did not adopt all that the one before it cut.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/ports/machine.h"

namespace keel::sim {

using EpochId = uint64_t;  // Unique in a run, across VMs. 0 is none.

// Each has a bank of its own.
inline constexpr std::array kOutlets{kDefaultOutlet, "other"};
inline size_t index_of_outlet(std::string_view name) {
  return std::ranges::find(kOutlets, name) - kOutlets.begin();
}

// A guest at the end of an epoch, as the fake machine itself reports it.
struct GuestState {
  EpochId epoch = 0;
  EpochId previous = 0;  // 0 for a newly loaded program, which keeps whatever disk it finds.
  uint64_t memory_digest = 0;
  uint64_t disk_digest = 0;
  std::array<uint64_t, kOutlets.size()> swaps_issued{};
  bool never_up = false;  // It is a program that crashes as it starts, so no checkpoint may have it.
  bool ended = false;     // By itself. A program that is replaced before that loses what only its memory had.
};

class Lineage {
 public:
  struct Cut {
    uint64_t checksum = 0;
    Duration at{};
    GuestState guest;
    Position guest_from;  // The latest checkpoint, up to this one, in which the guest changed.
    uint32_t programs_killed = 0;
  };

  const Cut* find(Position position) const {
    const auto run = runs_.find(position.generation);
    if (run == runs_.end()) return nullptr;
    const uint64_t index = position.number - run->second.base.number - 1;
    return index < run->second.cuts.size() ? &run->second.cuts[index] : nullptr;
  }

  // False if `parent` is not where its generation has got to.
  bool add(Position position, Position parent, const Cut& cut) {
    if (position.number != parent.number + 1 || position.generation < parent.generation) return false;
    const auto [run, first] = runs_.try_emplace(position.generation, Run{parent});
    auto& [base, cuts] = run->second;
    if (first ? parent.number > 0 && parent.generation == position.generation
              : parent != Position{position.generation, base.number + cuts.size()}) {
      return false;
    }
    cuts.push_back(cut);
    return true;
  }

  // The checkpoint with this number on the way to `tip`, or `tip` if it comes no further.
  Position ancestor(Position tip, CheckpointNumber number) const {
    if (number == 0) return {};
    if (number >= tip.number) return tip;
    while (runs_.at(tip.generation).base.number >= number) tip = runs_.at(tip.generation).base;
    return {tip.generation, number};
  }

  bool leads_to(Position earlier, Position tip) const { return ancestor(tip, earlier.number) == earlier; }

 private:
  struct Run {
    Position base;
    std::vector<Cut> cuts;
  };

  std::map<Generation, Run> runs_;
};

}  // namespace keel::sim
