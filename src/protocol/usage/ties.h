// Which request each of the latest swaps was made for. It is in the VM's state, so a trace has it after any
// failure. A holder of an older release only carries it along.
#pragma once

#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel::ties {

struct Tie {
  std::string client;
  uint64_t number = 0;
  uint64_t owner = 0;  // As in a Sighting.
  std::string outlet;
  uint64_t swap = 0;
  std::string key;
  bool alone = false;
};

// The oldest are dropped beyond this.
inline constexpr size_t kBytes = 256 * KiB;

void add(Journal& journal, std::vector<Tie> ties);
// To be called before the outcome is recorded as learned.
void note_outcome(Journal& journal, const std::string& outlet, uint64_t swap, bool swapped);
void forget(Journal& journal, const std::string& client);

std::vector<TiedSwap> swaps_of(const DeviceState& state, const std::string& client, uint64_t number,
                               uint64_t owner);
// Those whose outcomes the guest has yet to take.
std::vector<Tie> open(const DeviceState& state);

}  // namespace keel::ties
